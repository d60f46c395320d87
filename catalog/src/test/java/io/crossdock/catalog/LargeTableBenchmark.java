package io.crossdock.catalog;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue.LongValue;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Prints the cost of planning one day of a table of 30 columns, and of a sink's commits to it. The
 * argument is the file count. The table is loaded 100 days at a time, in random order within each.
 */
public final class LargeTableBenchmark {
  private static final int COLUMN_COUNT = 30;
  private static final int FILES_PER_LOAD = 10_000;
  private static final int DAYS_PER_LOAD = 100;
  private static final int SINK_COMMIT_COUNT = 40;

  private final BlobStore blobStore = BlobStores.create(null);
  private final Random random = new Random(1);
  private final Map<String, List<Long>> nanosByStep = new LinkedHashMap<>();
  private final String directory;
  private String location = "";

  private LargeTableBenchmark(String directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws IOException {
    LargeTableBenchmark benchmark =
        new LargeTableBenchmark(Files.createTempDirectory("large-table-benchmark").toString());
    int loadCount = Integer.parseInt(arguments[0]) / FILES_PER_LOAD;
    benchmark.loadTable(loadCount);
    benchmark.measureTable(loadCount * DAYS_PER_LOAD);
    benchmark.blobStore.deleteDirectory(benchmark.directory);
  }

  private void loadTable(int loadCount) {
    TableStore store = new TableStore(blobStore);
    List<TableColumn> columns =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(index ->
                TableColumn.of("c" + index, index == 0 ? DataType.TIMESTAMP : DataType.BIGINT))
            .toList();
    location = store.createTable(directory, columns, Map.of("partitioning", "day(c0)"));
    for (int load = 0; load < loadCount; load++) {
      int firstDay = load * DAYS_PER_LOAD;
      location =
          store.prepareCommit(
              location,
              createAppend(random.ints(FILES_PER_LOAD, firstDay, firstDay + DAYS_PER_LOAD)));
    }
  }

  private void measureTable(int today) {
    TableStore store = new TableStore(blobStore);
    measureStep("plan with empty caches", () -> planDay(store));
    for (int commit = 1; commit <= SINK_COMMIT_COUNT; commit++) {
      TableChange append = createAppend(IntStream.of(today));
      location =
          commit % 10 == 0
              ? measureStep(
                  "commit and expiry",
                  () -> store.prepareCommitAndExpire(location, append, 5).metadataLocation())
              : measureStep("commit", () -> store.prepareCommit(location, append));
      measureStep("first plan of a version", () -> planDay(store));
      measureStep("second plan", () -> planDay(store));
    }
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "live heap: %d MB%n",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    measureStep(
        "overwrite", () -> store.prepareCommit(location, TableChange.ofOverwrite(List.of())));
    nanosByStep.forEach((step, nanos) -> {
      Collections.sort(nanos);
      System.out.printf("%s: median %.1f ms%n", step, nanos.get(nanos.size() / 2) / 1e6);
    });
  }

  private int planDay(TableStore store) {
    ScanSource source = new ScanSource.IcebergTable("t", location);
    store.getStatistics(source);
    Column time = new Column(0, "c0", DataType.TIMESTAMP);
    Expression day = Expression.Literal.ofLong(DataType.TIMESTAMP, 77 * Intervals.MICROS_PER_DAY);
    var columns =
        List.of(new PlanNode.ScanColumn(time, store.loadTable(location).getColumns().getFirst()));
    Expression filter = new Expression.Comparison(ComparisonOperator.EQUAL, time, day);
    return store
        .planSplits(new PlanNode.TableScan(0, source, columns, filter, List.of(), false))
        .size();
  }

  private TableChange createAppend(IntStream days) {
    return TableChange.ofAppend(days.mapToObj(this::createFile).toList());
  }

  private WrittenFile createFile(int day) {
    List<WrittenFile.ColumnMetrics> metrics = new ArrayList<>();
    for (int id = 1; id <= COLUMN_COUNT; id++) {
      long min = id == 1 ? day * Intervals.MICROS_PER_DAY : random.nextInt(1 << 20);
      metrics.add(
          new WrittenFile.ColumnMetrics(
              id,
              random.nextInt(1 << 22),
              0,
              0,
              new LongValue(min),
              new LongValue(min + random.nextInt(1 << 20)),
              new byte[0]));
    }
    String path = "%s/data/%s.parquet".formatted(directory, UUID.randomUUID());
    return new WrittenFile(
        path, 1 << 27, 1 << 20, List.of(new LongValue(day)), List.of(4L), metrics);
  }

  private <T> T measureStep(String step, Supplier<T> action) {
    long startNanos = System.nanoTime();
    T result = action.get();
    nanosByStep.computeIfAbsent(step, _ -> new ArrayList<>()).add(System.nanoTime() - startNanos);
    return result;
  }
}
