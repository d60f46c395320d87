package io.crossdock.bench.serial;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An embedded DuckDB that reads the dataset's Parquet files, or a copy in its own format. */
public final class DuckDbEngine implements Engine {
  private static final Pattern FINAL_LIMIT = Pattern.compile("(?i)\\s*(LIMIT \\d+)?\\s*\\z");

  private final boolean usesNativeFormat;
  private final int threadCount;
  private final Path directory;
  private @Nullable DuckDb database;
  private @Nullable SqlClient client;

  /** {@code threadCount} is 0 for one thread per processor. */
  public DuckDbEngine(boolean usesNativeFormat, int threadCount, Path directory) {
    this.usesNativeFormat = usesNativeFormat;
    this.threadCount = threadCount;
    this.directory = directory;
  }

  @Override
  public void loadDataset(Dataset dataset) throws IOException, SQLException {
    close();
    Files.createDirectories(getOutputDirectory());
    database = new DuckDb(dataset, threadCount, directory.resolve("spill"));
    client = database.createClient();
    client.executeSql("SET integer_division = true");
    client.executeSql("SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
    if (usesNativeFormat) {
      client.executeSql("ATTACH %s AS native".formatted(SqlResources.quoteLiteral(getFile())));
      // The order of the rows decides how well the zone maps prune.
      client.executeSql("SET preserve_insertion_order = true");
      for (String table : dataset.tableDefinitions().keySet()) {
        client.executeSql("CREATE TABLE native.%1$s AS FROM %1$s".formatted(table));
      }
      client.executeSql("SET preserve_insertion_order = false");
      client.executeSql("CHECKPOINT native");
      client.executeSql("USE native");
    }
  }

  /** Appends all columns to the query's final ORDER BY, so that ties have one correct order. */
  public Query completeOrder(Query query) throws SQLException {
    int columnCount;
    try (PreparedStatement statement =
        requireNonNull(client).getConnection().prepareStatement(query.sql())) {
      columnCount = statement.getMetaData().getColumnCount();
    }
    Matcher limit = FINAL_LIMIT.matcher(query.sql());
    String body = limit.find() ? query.sql().substring(0, limit.start()) : query.sql();
    int orderIndex = body.toUpperCase(Locale.ROOT).lastIndexOf("ORDER BY");
    boolean hasOrder =
        orderIndex >= 0
            && body.chars()
                    .skip(orderIndex)
                    .map(character -> character == '(' ? 1 : character == ')' ? -1 : 0)
                    .sum()
                == 0;
    String ordinals =
        IntStream.rangeClosed(1, columnCount)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    return new Query(
        query.name(),
        query.queryClass(),
        body + (hasOrder ? "\n, " : "\nORDER BY ") + ordinals + limit.group());
  }

  /** Describes each of {@code executions} whose result is not DuckDB's. */
  public List<String> findWrongOutputs(NightlyJob job, List<Execution> executions)
      throws IOException, SQLException {
    return requireNonNull(database).findWrongResults(executions, job::formatOracleQuery);
  }

  /** {@code CREATE TABLE AS} writes one Parquet file, without a table commit. */
  @Override
  public Execution runQuery(Query query) throws SQLException {
    TableCreation creation = TableCreation.parseStatement(query);
    if (creation == null) {
      return Execution.runQuery(requireNonNull(client), query);
    }
    Path outputFile = getOutputDirectory().resolve(creation.tableName() + ".parquet");
    Execution execution = writeRows(query, creation.selectSql(), outputFile);
    requireNonNull(client)
        .executeSql(
            "CREATE OR REPLACE VIEW %s AS FROM %s"
                .formatted(creation.tableName(), SqlResources.quoteLiteral(outputFile)));
    return execution;
  }

  private Execution writeRows(Query query, String selectSql, Path outputFile) {
    return Execution.runQuery(
        requireNonNull(client),
        new Query(query.name(), query.queryClass(), DuckDb.formatCopy(selectSql, outputFile)));
  }

  /** Writes the job's rows to one Parquet file, without a table commit. */
  @Override
  public List<Execution> runNightlyJob(NightlyJob job) throws IOException {
    Path outputFile = directory.resolve("enriched_events.parquet");

    try {
      return List.of(writeRows(job.getJobQuery(), job.getSelectSql(), outputFile));
    } finally {
      Files.deleteIfExists(outputFile);
    }
  }

  @Override
  public void close() throws IOException {
    if (client != null && database != null) {
      client.close();
      try {
        database.close();
      } catch (SQLException failure) {
        throw new IOException("could not close DuckDB in " + directory, failure);
      }
      client = null;
      Files.deleteIfExists(getFile());
      LocalCluster.deleteDirectory(getOutputDirectory());
    }
  }

  private Path getOutputDirectory() {
    return directory.resolve("output");
  }

  private Path getFile() {
    return directory.resolve("tables.duckdb");
  }
}
