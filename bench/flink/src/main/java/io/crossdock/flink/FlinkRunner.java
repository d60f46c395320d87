package io.crossdock.flink;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.CloseableIterable;

/** Runs Flink jobs in this JVM. Each input line is a command with tab-separated arguments, and gets one line in reply. */
public final class FlinkRunner {
  private final TableEnvironment environment = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
  private final StatementSet inserts = environment.createStatementSet();
  private final List<TableResult> jobs = new ArrayList<>();

  /** Replaces the table of q13, because no bundled connector has lookups. */
  public static final class SideInput extends ScalarFunction {
    private static final Map<Long, String> VALUES =
        LongStream.range(0, 10_000).boxed().collect(Collectors.toMap(key -> key, key -> "value " + key));

    public String eval(Long key) {
      return VALUES.get(key);
    }
  }

  public static void main(String[] arguments) {
    try {
      FlinkRunner runner = new FlinkRunner();
      Scanner input = new Scanner(System.in, StandardCharsets.UTF_8);
      while (input.hasNextLine()) {
        String line = input.nextLine();
        runner = line.equals("reset") ? new FlinkRunner() : runner;
        System.out.println(runner.runCommand(line.split("\t", -1)));
      }
    } catch (Throwable failure) {
      failure.printStackTrace();
      // Flink's threads would keep the JVM alive.
      System.exit(1);
    }
    System.exit(0);
  }

  /** Returns the row count for {@code count}, and otherwise 0. */
  private long runCommand(String[] fields) throws Exception {
    switch (fields[0]) {
      case "reset" -> System.gc();
      case "set" -> environment.getConfig().set(fields[1], fields[2]);
      case "sql" -> environment.executeSql(fields[1]);
      case "view" -> addView(fields[1], fields[2], environment.sqlQuery(fields[3]));
      case "start" -> jobs.add(inserts.execute());
      case "await" -> jobs.getLast().await();
      case "count" -> {
        return countRows(fields[1]);
      }
      default -> throw new IllegalArgumentException("unknown command " + fields[0]);
    }
    return 0;
  }

  /** Writes {@code query} to a new table, with upserts unless {@code primaryKey} is empty. */
  private void addView(String name, String primaryKey, Table query) {
    String columns =
        query.getResolvedSchema().getColumns().stream()
            .map(column -> column.getName() + " " + column.getDataType().getLogicalType().asSerializableString())
            .collect(Collectors.joining(", "));
    environment.executeSql(
        "CREATE TABLE sink.results.%s (%s%s) WITH ('write.upsert.enabled' = '%s', 'write.parquet.compression-level' = '1')"
            .formatted(
                name,
                columns,
                primaryKey.isEmpty() ? "" : ", PRIMARY KEY (" + primaryKey + ") NOT ENFORCED",
                !primaryKey.isEmpty()));
    inserts.addInsert("sink.results." + name, query);
  }

  private static long countRows(String tableLocation) throws IOException {
    long rowCount = 0;
    try (CloseableIterable<?> rows =
        IcebergGenerics.read(new HadoopTables().load(tableLocation)).build()) {
      for (Object row : rows) {
        rowCount++;
      }
    }
    return rowCount;
  }
}
