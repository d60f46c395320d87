package io.crossdock.connectors.bucket;

import io.crossdock.connectors.bucket.BucketLoader.OpenBucket;
import io.crossdock.connectors.bucket.BucketPruner.PlannedBlock;
import io.crossdock.connectors.bucket.BucketStore.BucketId;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.Counter;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Applies one table scan to stored buckets. One of its sources runs at a time. Not thread-safe. */
public final class BucketScanner {
  private static final Counter READ_BYTES = Counter.forName("bucketed_copy_read_bytes");

  /** The groups of one load. The extents of a column are adjacent, so they become one read. */
  private static final long LOAD_BYTES = 4 << 20;

  /** One bucket, and the columns of its part. */
  public record Bucket(BucketId id, List<TableColumn> columns, @Nullable TableColumn runColumn) {}

  private record PlannedGroup(BucketIndex.Group group, List<PlannedBlock> blocks, BitSet columns) {}

  /** Some groups of one bucket, and their extents, column by column. */
  private record Load(
      OpenBucket bucket, BlockReader.Layout layout, List<PlannedGroup> groups, long sizeBytes) {}

  private record StartedLoad(Load load, CompletableFuture<List<byte[]>> extents) {}

  private record LoadedBlock(
      BlockReader.Layout layout, BucketIndex.Group group, byte[][] extents, PlannedBlock block) {}

  private final List<TableColumn> sourceColumns;
  private final BucketLoader loader;
  private final BlockReader reader;
  private final long readAheadBytes;
  private final OperatorContext context;

  public BucketScanner(
      PlanNode.TableScan scan, BucketLoader loader, long readAheadBytes, OperatorContext context) {
    this.loader = loader;
    this.readAheadBytes = readAheadBytes;
    this.context = context;
    sourceColumns = scan.columns().stream().map(PlanNode.ScanColumn::source).toList();
    reader = new BlockReader(scan, context.getEvaluationContext());
  }

  /**
   * Returns the matching rows of {@code buckets}, and starts to read them.
   *
   * @param missHandler returns the exception for a bucket that cannot be read
   */
  public SourceOperator openBuckets(
      List<Bucket> buckets, BiFunction<BucketId, Throwable, RuntimeException> missHandler) {
    return new BucketSource(buckets, missHandler);
  }

  private BlockReader.Layout createLayout(Bucket bucket, BucketIndex index) {
    TableColumn runColumn = bucket.runColumn();
    int runColumnIndex = runColumn == null ? -1 : sourceColumns.indexOf(runColumn);
    FlatVector runValues = null;
    if (runColumn != null && runColumnIndex >= 0) {
      runValues = FlatVector.create(runColumn.type());
      for (ScalarValue value : index.runValues()) {
        value.appendTo(runValues);
      }
    }
    return new BlockReader.Layout(
        sourceColumns.stream().mapToInt(bucket.columns()::indexOf).toArray(),
        runColumnIndex,
        runValues);
  }

  private List<Load> planLoads(Bucket bucket, OpenBucket open) {
    BlockReader.Layout layout = createLayout(bucket, open.index());
    BucketPruner pruner =
        new BucketPruner(
            reader.columns,
            reader.conjuncts,
            layout.storedIndexes(),
            layout.runColumnIndex(),
            open.index().runValues());
    List<Load> loads = new ArrayList<>();
    List<PlannedGroup> groups = new ArrayList<>();
    long sizeBytes = 0;
    for (BucketIndex.Group group : open.index().groups()) {
      List<PlannedBlock> blocks = pruner.planBlocks(group);
      if (!blocks.isEmpty()) {
        BitSet columns = reader.findReadColumns(blocks);
        groups.add(new PlannedGroup(group, blocks, columns));
        sizeBytes +=
            columns.stream()
                .mapToLong(i -> group.extents().get(layout.storedIndexes()[i]).getLength())
                .sum();
      }
      if (!groups.isEmpty()
          && (sizeBytes >= Math.min(LOAD_BYTES, readAheadBytes / 2)
              || group == open.index().groups().getLast())) {
        loads.add(new Load(open, layout, groups, sizeBytes));
        groups = new ArrayList<>();
        sizeBytes = 0;
      }
    }
    return loads;
  }

  /** Visits the extents of {@code load} by scan column, and then by the index of their group. */
  private void visitExtents(Load load, BiConsumer<Integer, Integer> visitor) {
    for (int column = 0; column < sourceColumns.size(); column++) {
      for (int group = 0; group < load.groups().size(); group++) {
        if (load.groups().get(group).columns().get(column)) {
          visitor.accept(column, group);
        }
      }
    }
  }

  private final class BucketSource implements SourceOperator {
    private final BiFunction<BucketId, Throwable, RuntimeException> missHandler;
    private final MemoryReservation reservation = context.createReservation();
    private final Queue<Map.Entry<Bucket, CompletableFuture<OpenBucket>>> unplanned =
        new ArrayDeque<>();
    private final Queue<Load> plannedLoads = new ArrayDeque<>();
    private final Queue<StartedLoad> startedLoads = new ArrayDeque<>();
    private final Queue<LoadedBlock> blocks = new ArrayDeque<>();

    /** The size of the started loads, and of the one that {@link #blocks} are from. */
    private long bufferedBytes;

    private long currentLoadBytes;
    private long readBytes;

    BucketSource(
        List<Bucket> buckets, BiFunction<BucketId, Throwable, RuntimeException> missHandler) {
      this.missHandler = missHandler;
      buckets.forEach(bucket -> unplanned.add(Map.entry(bucket, loader.openBucket(bucket.id()))));
      startLoads();
    }

    private void startLoads() {
      while (bufferedBytes < readAheadBytes) {
        Load load = plannedLoads.poll();
        if (load != null) {
          List<BucketIndex.Extent> extents = new ArrayList<>();
          visitExtents(
              load,
              (column, group) ->
                  extents.add(
                      load.groups()
                          .get(group)
                          .group()
                          .extents()
                          .get(load.layout().storedIndexes()[column])));
          startedLoads.add(new StartedLoad(load, loader.loadExtents(load.bucket(), extents)));
          bufferedBytes += load.sizeBytes();
        } else if (!unplanned.isEmpty()
            && unplanned.element().getValue().state() == Future.State.SUCCESS) {
          Map.Entry<Bucket, CompletableFuture<OpenBucket>> next = unplanned.remove();
          plannedLoads.addAll(planLoads(next.getKey(), next.getValue().resultNow()));
        } else {
          break;
        }
      }
      reservation.forceResize(bufferedBytes);
    }

    @Override
    public @Nullable RowBatch pollOutput() {
      if (blocks.isEmpty()) {
        takeLoad();
      }
      LoadedBlock next = blocks.poll();
      return next == null
          ? null
          : reader.readBlock(next.layout(), next.group(), next.extents(), next.block());
    }

    private void takeLoad() {
      bufferedBytes -= currentLoadBytes;
      currentLoadBytes = 0;
      startLoads();
      StartedLoad started = startedLoads.peek();
      if (started == null && !unplanned.isEmpty()) {
        checkRead(unplanned.element().getKey().id(), unplanned.element().getValue());
      }
      if (started == null || !started.extents().isDone()) {
        return;
      }
      Load load = startedLoads.remove().load();
      checkRead(load.bucket().id(), started.extents());
      currentLoadBytes = load.sizeBytes();
      readBytes += load.sizeBytes();
      byte[][][] extentsByGroup = new byte[load.groups().size()][sourceColumns.size()][];
      Iterator<byte[]> arrays = started.extents().resultNow().iterator();
      visitExtents(load, (column, group) -> extentsByGroup[group][column] = arrays.next());
      for (int index = 0; index < extentsByGroup.length; index++) {
        PlannedGroup group = load.groups().get(index);
        for (PlannedBlock block : group.blocks()) {
          blocks.add(new LoadedBlock(load.layout(), group.group(), extentsByGroup[index], block));
        }
      }
    }

    private void checkRead(BucketId id, CompletableFuture<?> read) {
      if (read.isCompletedExceptionally()) {
        throw missHandler.apply(id, read.handle((_, failure) -> failure).join());
      }
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      if (!blocks.isEmpty()
          || (startedLoads.isEmpty() && (!plannedLoads.isEmpty() || unplanned.isEmpty()))) {
        return null;
      }
      CompletableFuture<?> read =
          startedLoads.isEmpty()
              ? unplanned.element().getValue()
              : startedLoads.element().extents();
      // The next poll reports a failure as a miss.
      return read.isDone() ? null : read.exceptionally(_ -> null);
    }

    @Override
    public boolean isFinished() {
      return blocks.isEmpty()
          && startedLoads.isEmpty()
          && plannedLoads.isEmpty()
          && unplanned.isEmpty();
    }

    @Override
    public void close() {
      reservation.close();
      READ_BYTES.add(readBytes);
      context.addMetric("scan_read_bytes", readBytes);
    }
  }
}
