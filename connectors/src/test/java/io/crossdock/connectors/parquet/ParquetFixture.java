package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import io.crossdock.catalog.TableStore;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.vector.text.ValueText;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans, scans and writes files in a local directory, as a master and a worker do together. */
final class ParquetFixture implements OperatorContext, AutoCloseable {
  final BlobStore blobStore = BlobStores.create(null);
  final IoScheduler ioScheduler = new IoScheduler(2);
  final TableStore tableStore = new TableStore(blobStore);
  final MemoryPool pool;

  final ParquetConnector connector;
  private final Map<String, Long> metrics = new HashMap<>();

  ParquetFixture(boolean isColumnCacheEnabled) {
    this(isColumnCacheEnabled, 512 << 20);
  }

  ParquetFixture(boolean isColumnCacheEnabled, long poolBytes) {
    pool = new MemoryPool(poolBytes);
    connector =
        new ParquetConnector(
            blobStore,
            BlobCache.DISABLED,
            CopyOpener.DISABLED,
            ioScheduler,
            pool,
            isColumnCacheEnabled);
  }

  static TableScan createScan(ScanSource source, List<TableColumn> columns) {
    IdAllocator ids = new IdAllocator();
    return TableScan.of(
        0,
        source,
        columns.stream()
            .map(column -> new ScanColumn(ids.createColumn(column.name(), column.type()), column))
            .toList());
  }

  TableScan createFileScan(Path pattern) {
    return createScan(
        new ScanSource.ParquetFiles(pattern.toString()),
        tableStore.openParquetFiles(pattern.toString()).getColumns());
  }

  static TableScan withFilter(TableScan scan, Expression filter) {
    return new TableScan(0, scan.source(), scan.columns(), filter, scan.outputs(), false);
  }

  void runScan(TableScan scan, List<RuntimeFilter> runtimeFilters, Consumer<RowBatch> consumer) {
    metrics.clear();
    var splits =
        tableStore.planSplits(scan).stream().map(split -> ((Split.File) split).file()).toList();
    drainSource(connector.createScan(scan, splits, runtimeFilters, this), consumer);
    assertThat(pool.getUsedBytes(MemoryClass.INTERACTIVE)).isZero();
  }

  static void drainSource(SourceOperator operator, Consumer<RowBatch> consumer) {
    try (operator) {
      while (!operator.isFinished()) {
        RowBatch batch = operator.pollOutput();
        if (batch == null) {
          awaitFuture(operator.getBlockingFuture());
        } else {
          assertThat(batch.rowCount()).isBetween(1, RowBatch.MAX_ROW_COUNT);
          batch
              .columns()
              .forEach(column -> assertThat(column.getSize()).isEqualTo(batch.rowCount()));
          consumer.accept(batch);
        }
      }
    }
  }

  List<List<ScalarValue>> readRows(TableScan scan) {
    List<List<ScalarValue>> rows = new ArrayList<>();
    runScan(scan, List.of(), batch -> rows.addAll(toRows(batch)));
    return rows;
  }

  /** Returns each row as the text of its values, separated by {@code |}. */
  List<String> readTextRows(TableScan scan) {
    return readRows(scan).stream()
        .map(row ->
            IntStream.range(0, row.size())
                .mapToObj(i ->
                    row.get(i).isNull()
                        ? "null"
                        : ValueText.format(
                            scan.outputs().get(i).type(), row.get(i), ZoneOffset.UTC))
                .collect(Collectors.joining("|")))
        .toList();
  }

  static List<List<ScalarValue>> toRows(RowBatch batch) {
    List<List<ScalarValue>> rows = new ArrayList<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      int index = row;
      rows.add(batch.columns().stream().map(column -> ScalarValue.readRow(column, index)).toList());
    }
    return rows;
  }

  List<WrittenFile> writeBatches(WriteTarget target, List<RowBatch> batches) {
    try (TableWriter writer =
        new TableWriter(target, blobStore, BlobCache.DISABLED, ioScheduler, IoClass.BATCH, "job")) {
      for (RowBatch batch : batches) {
        RowBatch remainingRows = writer.appendInterleaved(batch, Long.MAX_VALUE);
        Preconditions.checkState(remainingRows.rowCount() == 0, "too many partitions for one pass");
        awaitFuture(writer.getBlockedFuture());
      }
      return writer.finish().join();
    }
  }

  /** Scans a file into a new one in {@code directory}, and returns its path. */
  Path copyFile(Path source, Path directory) {
    TableScan scan = createFileScan(source);
    WriteTarget target =
        WriteTarget.of(
            directory.toString(), scan.columns().stream().map(ScanColumn::source).toList());
    try (DataFileWriter writer =
        new DataFileWriter(
            target, List.of(), blobStore, BlobCache.DISABLED, ioScheduler, IoClass.BATCH, "job")) {
      runScan(scan, List.of(), writer::appendBatch);
      return Path.of(writer.finish().join().path());
    }
  }

  private static void awaitFuture(CompletableFuture<?> future) {
    if (future != null) {
      future.join();
    }
  }

  /** Returns a counter of the last scan. */
  long getMetric(String name) {
    return metrics.get(name);
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return new EvaluationContext(0, 0, "UTC", "test");
  }

  @Override
  public WorkloadClass getWorkloadClass() {
    return WorkloadClass.INTERACTIVE;
  }

  @Override
  public MemoryReservation createReservation() {
    return pool.createReservation(MemoryClass.INTERACTIVE);
  }

  @Override
  public SpillFile createSpillFile(List<DataType> types, int partitionCount) {
    throw new AssertionError("scans and writes do not spill");
  }

  @Override
  public void addMetric(String name, long value) {
    metrics.merge(name, value, Long::sum);
  }

  @Override
  public void close() {
    ioScheduler.close();
    blobStore.close();
  }
}
