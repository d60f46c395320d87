package io.crossdock.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Tasks;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The TPC-DS tables from Trino's generator, and the queries from Spark's test jar. */
public final class TpcdsGenerator {
  private static final Set<Integer> TWO_PART_QUERIES = Set.of(14, 23, 24, 39);
  private static final List<Table> TABLES =
      Table.getBaseTables().stream().filter(table -> table != Table.DBGEN_VERSION).toList();

  private TpcdsGenerator() {}

  public static Dataset openDataset(Path dataRoot, double scaleFactor)
      throws IOException, SQLException, InterruptedException {
    List<String> definitions =
        TABLES.stream()
            .map(table ->
                "CREATE TABLE %s (%s)".formatted(table.getName(), joinColumns(table, "%s %s")))
            .toList();
    return Dataset.openOrGenerate(
        dataRoot.resolve("tpcds-scale-" + scaleFactor),
        definitions,
        outputDirectory ->
            Tasks.runInParallel(
                TABLES.stream()
                    .<Callable<Path>>map(table ->
                        () ->
                            writeTable(
                                table,
                                scaleFactor,
                                Files.createDirectory(outputDirectory.resolve(table.getName()))))
                    .toList()));
  }

  public static List<Query> listQueries() throws IOException {
    List<Query> queries = new ArrayList<>();
    for (int number = 1; number <= 99; number++) {
      for (String part : TWO_PART_QUERIES.contains(number) ? List.of("a", "b") : List.of("")) {
        String sql =
            Resources.toString(Resources.getResource("tpcds/q" + number + part + ".sql"), UTF_8);
        queries.add(new Query("tpcds_q" + number + part, "tpcds", translateQuery(sql)));
      }
    }
    return queries;
  }

  /** Rewrites Spark's dialect into SQL that PostgreSQL and DuckDB read alike. */
  private static String translateQuery(String sql) {
    return sql.replace('`', '"')
        .replaceAll("(?i)interval (\\d+) days?", "INTERVAL '$1' DAY")
        .replace("c_last_review_date", "c_last_review_date_sk")
        .replace(") at,", ") \"at\",")
        // Small data has no rows for the divisor of query 90.
        .replace("cast(pmc AS", "cast(nullif(pmc, 0) AS");
  }

  private static Path writeTable(Table table, double scaleFactor, Path tableDirectory)
      throws IOException, SQLException {
    Path textPath = tableDirectory.resolve("rows.txt");
    try (BufferedWriter writer = Files.newBufferedWriter(textPath)) {
      for (List<List<String>> rows :
          Results.constructResults(
              table, Session.getDefaultSession().withScale(scaleFactor).withTable(table))) {
        writer.write(
            rows.getFirst().stream()
                .map(value -> Objects.toString(value, ""))
                .collect(Collectors.joining("|", "", "\n")));
      }
    }
    try (SqlClient client = new SqlClient(() -> DuckDb.openDatabase(new Properties()))) {
      client.executeSql(
          DuckDb.formatCopy(
              "FROM read_csv('%s', delim = '|', header = false, auto_detect = false, columns = {%s})"
                  .formatted(textPath, joinColumns(table, "'%s': '%s'")),
              tableDirectory.resolve("part.parquet")));
    }
    Files.delete(textPath);
    return tableDirectory;
  }

  private static String joinColumns(Table table, String format) {
    return Stream.of(table.getColumns())
        .map(column -> String.format(format, column.getName(), getSqlType(column.getType())))
        .collect(Collectors.joining(", "));
  }

  private static String getSqlType(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DECIMAL ->
          "DECIMAL(%d,%d)"
              .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
      case CHAR, VARCHAR -> "VARCHAR";
      case INTEGER, DATE, TIME -> type.getBase().name();
    };
  }
}
