package io.crossdock.bench.data;

import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Tasks;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the TPC-H tables as zstd Parquet, and provides the 22 queries. */
public final class TpchGenerator {
  private static final int QUERY_COUNT = 22;

  private TpchGenerator() {}

  /** Returns the dataset below {@code dataRoot}, which is generated on first use. */
  public static Dataset openDataset(Path dataRoot, double scaleFactor)
      throws IOException, SQLException, InterruptedException {
    List<String> definitions =
        TpchTable.getTables().stream()
            .map(table ->
                "CREATE TABLE %s (%s)"
                    .formatted(
                        table.getTableName(),
                        joinColumns(
                            table, column -> column.getColumnName() + " " + getSqlType(column))))
            .toList();
    return Dataset.openOrGenerate(
        dataRoot.resolve("tpch-scale-" + scaleFactor),
        definitions,
        outputDirectory -> writeTables(outputDirectory, scaleFactor));
  }

  private static void writeTables(Path outputDirectory, double scaleFactor)
      throws IOException, InterruptedException {
    List<Callable<Path>> tasks = new ArrayList<>();
    for (TpchTable<?> table : TpchTable.getTables()) {
      Path tableDirectory = Files.createDirectory(outputDirectory.resolve(table.getTableName()));
      int partCount =
          switch (table.getTableName()) {
            case "lineitem", "orders" -> 16;
            case "partsupp", "part", "customer" -> 4;
            default -> 1;
          };
      IntStream.rangeClosed(1, partCount)
          .forEach(part ->
              tasks.add(() ->
                  writePart(
                      table,
                      table.createGenerator(scaleFactor, part, partCount),
                      tableDirectory,
                      part)));
    }
    Tasks.runInParallel(tasks);
  }

  private static Path writePart(
      TpchTable<?> table, Iterable<? extends TpchEntity> entities, Path tableDirectory, int part)
      throws IOException, SQLException {
    Path textPath = tableDirectory.resolve(part + ".tbl");
    try (BufferedWriter writer = Files.newBufferedWriter(textPath)) {
      for (TpchEntity entity : entities) {
        String line = entity.toLine();
        writer.write(line, 0, line.length() - 1); // Omits the trailing delimiter.
        writer.write('\n');
      }
    }
    String query =
        "FROM read_csv(%s, delim = '|', header = false, auto_detect = false, columns = {%s})"
            .formatted(
                SqlResources.quoteLiteral(textPath),
                joinColumns(
                    table,
                    column -> "'" + column.getColumnName() + "': '" + getSqlType(column) + "'"));
    Path path = tableDirectory.resolve("part-%05d.parquet".formatted(part));
    Properties settings = new Properties();
    settings.setProperty("threads", "2");
    try (SqlClient client = new SqlClient(() -> DuckDb.openDatabase(settings))) {
      client.executeSql(DuckDb.formatCopy(query, path));
    }
    Files.delete(textPath);
    return path;
  }

  private static String joinColumns(TpchTable<?> table, Function<TpchColumn<?>, String> format) {
    return table.getColumns().stream().map(format).collect(Collectors.joining(", "));
  }

  private static String getSqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DOUBLE -> "DECIMAL(15,2)";
      default -> column.getType().getBase().name();
    };
  }

  public static List<Query> listQueries(double scaleFactor) {
    return IntStream.rangeClosed(1, QUERY_COUNT)
        .mapToObj(number ->
            new Query("tpch_q%02d".formatted(number), "tpch", readQuery(number, scaleFactor)))
        .toList();
  }

  /** Reads a query from the generator's jar and rewrites it as one portable statement. */
  private static String readQuery(int number, double scaleFactor) {
    List<String> statements =
        SqlResources.readStatements("io/trino/tpch/queries/q" + number + ".sql");
    String sql = statements.getFirst();
    return switch (number) {
      case 6 -> sql.replaceAll("decimal '([0-9.]+)'", "$1");
      // The specification divides the fraction by the scale factor; ps_partkey makes the order
      // total.
      case 11 -> sql.replace("0.0001", "%.10f".formatted(0.0001 / scaleFactor)) + ", ps_partkey";
      case 15 ->
          sql.replaceFirst("CREATE OR REPLACE VIEW revenue AS (.*)", "WITH revenue AS ($1) ")
              + statements.get(1);
      case 20 -> sql.replaceAll("date\\(('[0-9-]+')\\)", "DATE $1");
      default -> sql;
    };
  }
}
