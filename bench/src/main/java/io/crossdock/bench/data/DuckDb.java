package io.crossdock.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.sun.management.OperatingSystemMXBean;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.Function;
import org.duckdb.DuckDBConnection;
import tools.jackson.databind.json.JsonMapper;

/**
 * An embedded DuckDB with a view on each table of a dataset: the oracle, and the peer to compare.
 */
public final class DuckDb implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();

  private final DuckDBConnection database;
  private final Path cacheDirectory;

  /** {@code threadCount} is 0 for one thread per processor. */
  public DuckDb(Dataset dataset, int threadCount, Path spillDirectory)
      throws SQLException, IOException {
    Properties settings = new Properties();
    settings.setProperty(
        "threads",
        Integer.toString(
            threadCount > 0 ? threadCount : Runtime.getRuntime().availableProcessors()));
    // The default is 80% of the machine for each instance, although a cluster runs beside them.
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    settings.setProperty("memory_limit", machineBytes / 4 + "B");
    settings.setProperty("preserve_insertion_order", "false");
    settings.setProperty("temp_directory", spillDirectory.toString());
    this.database = openDatabase(settings);
    this.cacheDirectory = Files.createDirectories(dataset.directory().resolve("expected-results"));
    try (SqlClient client = createClient()) {
      client.executeSql("SET GLOBAL parquet_metadata_cache = true");
      // Without this, short queries are up to 10 times slower for seconds after a heavy query.
      client.executeSql("SET GLOBAL allocator_background_threads = true");
      // A client of a remote cluster may have only the stored results.
      for (String table : dataset.listLocalTables()) {
        client.executeSql(
            "CREATE VIEW "
                + table
                + " AS FROM "
                + Dataset.formatScan(dataset.directory().toString(), table));
      }
    }
  }

  /** Opens an empty in-memory database that never downloads an extension. */
  public static DuckDBConnection openDatabase(Properties settings) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(settings);
    properties.setProperty("autoinstall_known_extensions", "false");
    return (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", properties);
  }

  public static String formatCopy(String query, Path parquetFile) {
    return "COPY ("
        + query
        + ") TO "
        + SqlResources.quoteLiteral(parquetFile)
        + " (FORMAT parquet, COMPRESSION zstd)";
  }

  public SqlClient createClient() {
    return new SqlClient(database::duplicate);
  }

  /** Returns the result of a query on the dataset. Results are stored beside the data for reuse. */
  public QueryResult getExpectedResult(String sql) throws SQLException, IOException {
    Path cacheFile = cacheDirectory.resolve(Hashing.sha256().hashString(sql, UTF_8) + ".json");
    if (Files.exists(cacheFile)) {
      return JSON.readValue(cacheFile, QueryResult.class);
    }
    try (SqlClient client = createClient()) {
      QueryResult result = client.executeSql(sql);
      Path temporaryFile = Files.createTempFile(cacheDirectory, "", ".tmp");
      JSON.writeValue(temporaryFile, result);
      Files.move(temporaryFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
      return result;
    }
  }

  /**
   * Describes each execution whose result differs from DuckDB's. Skips those that have no result.
   */
  public List<String> findWrongResults(List<Execution> executions)
      throws SQLException, IOException {
    return findWrongResults(executions, Query::sql);
  }

  /** {@code oracleQueries} returns the SQL that computes a query's expected result. */
  public List<String> findWrongResults(
      List<Execution> executions, Function<Query, String> oracleQueries)
      throws SQLException, IOException {
    List<String> failures = new ArrayList<>();
    for (Execution execution : executions) {
      Query query = execution.query();
      if (execution.result() != null) {

        execution
            .result()
            .findDifference(getExpectedResult(oracleQueries.apply(query)))
            .ifPresent(difference ->
                failures.add(query.name() + ": " + difference + "; SQL: " + query.sql()));
      }
    }
    return failures;
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }
}
