package io.crossdock.execution.pipeline;

import io.crossdock.execution.aggregate.DeferredRows;
import io.crossdock.execution.aggregate.PartitionAggregator;
import io.crossdock.execution.hash.LocalPartitioner;
import io.crossdock.execution.operator.DriverGroup;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SlicingSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the partial aggregates or top-N rows of a task's drivers before they are encoded.
 * Thread-safe.
 *
 * <p>Each driver deposits its last rows, ordered by hash bucket. When all have, they take ranges of
 * buckets, and each range is merged in a table that fits the CPU cache. The next stage merges the
 * same rows again, so any row may skip this step: one that does not fit in memory does, and so do
 * the remaining buckets if the drivers turn out to have different groups. A driver can also deposit
 * {@link DeferredRows}, which are then aggregated only once.
 */
public final class OutputMerger implements AutoCloseable {
  private static final int BUCKET_COUNT = DeferredRows.PARTITION_COUNT;
  private static final int ROWS_PER_RANGE = 1 << 15;

  /** A merge that keeps a larger fraction of its rows costs more than their exchange would. */
  private static final double MAX_KEPT_FRACTION = 0.7;

  /** Rows in the order of their buckets. Bucket {@code i} starts at {@code offsets[i]}. */
  private record Chunk(RowBatch rows, int[] offsets, long maxRowBytes) {}

  private final PlanNode root;
  private final @Nullable PlanNode mergeNode;
  private final DriverGroup drivers;
  private final OperatorContext context;
  private final CompletableFuture<Void> allDeposited = new CompletableFuture<>();

  // Guarded by this object's lock, and constant after allDeposited.
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<DeferredRows> deferredRows = new ArrayList<>();
  private final List<OperatorMemory> memories = new ArrayList<>();
  private int finishedDriverCount;
  private int depositCount;
  private int rangeCount;

  private final AtomicInteger nextRangeIndex = new AtomicInteger();
  private volatile boolean isIneffective;

  public OutputMerger(PlanNode root, DriverGroup drivers, OperatorContext context) {
    this.root = root;
    this.drivers = drivers;
    this.context = context;
    mergeNode =
        switch (root) {
          case PlanNode.Aggregate node when node.step().outputsStates() ->
              new PlanNode.Aggregate(
                  node, node.groupKeys(), node.calls(), PlanNode.AggregateStep.INTERMEDIATE);
          case PlanNode.TopN node -> new PlanNode.TopN(node, node.keys(), node.count());
          default -> null;
        };
  }

  /** Takes ownership of one driver's rows of the root, and returns its share of the merged rows. */
  public SourceOperator mergeOutput(SourceOperator source) {
    PlanNode node = mergeNode;
    // The condition must be the same for all drivers, because the merge waits for each of them.
    return node == null ? source : new DriverOutput(node, source);
  }

  private void finishDeposit(List<Chunk> deposit) {
    synchronized (this) {
      chunks.addAll(deposit);
      depositCount += deposit.isEmpty() ? 0 : 1;
      if (++finishedDriverCount < drivers.closeGroup()) {
        return;
      }
      long rowCount = chunks.stream().mapToLong(chunk -> chunk.rows().rowCount()).sum();
      int maxRangeCount = mergeNode instanceof PlanNode.TopN ? 1 : BUCKET_COUNT;
      rangeCount = (int) Math.min(Math.ceilDiv(rowCount, ROWS_PER_RANGE), maxRangeCount);
      rangeCount = deferredRows.isEmpty() ? rangeCount : BUCKET_COUNT;
      isIneffective = depositCount == 1;
    }
    allDeposited.complete(null);
  }

  private synchronized void addDeferredRows(DeferredRows rows) {
    deferredRows.add(rows);
  }

  private synchronized boolean hasDeferredRows() {
    return !deferredRows.isEmpty();
  }

  private synchronized OperatorMemory createMemory() {
    memories.add(new OperatorMemory(context));
    return memories.getLast();
  }

  @Override
  public synchronized void close() {
    chunks.clear();
    Resources.closeAll(() -> Resources.closeAll(deferredRows), () -> Resources.closeAll(memories));
  }

  /** The rows that one driver passes on, and then the ranges that it merges. */
  private final class DriverOutput extends SequentialSource {
    private final PlanNode node;
    private final Depositor depositor;
    private @Nullable SourceOperator unopenedInput;
    private @Nullable PartitionAggregator partitionAggregator;
    private boolean isDeposited;

    DriverOutput(PlanNode node, SourceOperator source) {
      this.node = node;
      depositor = new Depositor(node, source);
      unopenedInput = new Pipeline(new SlicingSource(source, node.getOutputTypes()), depositor);
      if (source instanceof Pipeline pipeline
          && pipeline.getOperator() instanceof DeferredRows.Producer producer) {
        producer.setDeferredRowsConsumer(OutputMerger.this::addDeferredRows);
      }
    }

    @Override
    protected @Nullable SourceOperator createNextSource() {
      SourceOperator input = unopenedInput;
      if (input != null) {
        unopenedInput = null;
        return input;
      }
      if (!isDeposited) {
        isDeposited = true;
        finishDeposit(depositor.deposit);
      }
      if (!allDeposited.isDone()) {
        // The last driver merges a few rows in less time than it takes to wake another.
        return depositor.deposit.size() > 1 || hasDeferredRows()
            ? SourceOperator.awaitFuture(allDeposited)
            : null;
      }
      int index = nextRangeIndex.getAndIncrement();
      if (index >= rangeCount) {
        return null;
      }
      BucketReader reader =
          new BucketReader(
              node, index * BUCKET_COUNT / rangeCount, (index + 1) * BUCKET_COUNT / rangeCount);
      if (!deferredRows.isEmpty()) {
        if (partitionAggregator == null) {
          partitionAggregator = new PartitionAggregator((PlanNode.Aggregate) root, context);
        }
        return partitionAggregator.openPartition(index, deferredRows, List.of(reader));
      }
      return isIneffective
          ? reader
          : new Pipeline(
              new Pipeline(reader, Operators.create(node, context)), new ReductionCheck(reader));
    }

    @Override
    public void close() {
      Resources.closeAll(super::close, unopenedInput, partitionAggregator);
    }
  }

  /** Copies the rows that the root returns after the end of its input, and passes on the others. */
  private final class Depositor extends TransformOperator {
    final List<Chunk> deposit = new ArrayList<>();
    private final SourceOperator root;
    private final List<DataType> types;
    private final LocalPartitioner partitioner;
    private final OperatorMemory memory = createMemory();
    private long retainedBytes;
    private boolean isFull;

    Depositor(PlanNode node, SourceOperator root) {
      this.root = root;
      types = node.getOutputTypes();
      int keyCount =
          node instanceof PlanNode.Aggregate aggregate ? aggregate.groupKeys().size() : 0;
      partitioner = new LocalPartitioner(IntStream.range(0, keyCount).toArray(), BUCKET_COUNT, 0);
    }

    @Override
    protected @Nullable RowBatch transformBatch(RowBatch batch) {
      releaseInput();
      boolean hasEndedInput = root instanceof Pipeline pipeline && pipeline.isSourceFinished();
      if (isFull || !hasEndedInput || drivers.closeGroup() == 1) {
        return batch;
      }

      RowBuffer rows = new RowBuffer(types);
      rows.appendRows(
          batch, partitioner.sortRows(batch, null, batch.rowCount()), 0, batch.rowCount());
      retainedBytes += rows.getRetainedBytes();
      isFull = retainedBytes > context.getWorkingSetBytes() || !memory.tryReserve(retainedBytes);
      if (isFull) {
        return batch;
      }
      int[] offsets = new int[BUCKET_COUNT + 1];
      Arrays.setAll(offsets, partitioner::getStart);
      deposit.add(new Chunk(rows.getBatch(), offsets, batch.getMaxRowBytes()));
      return null;
    }
  }

  /** Returns the deposited rows of a range of buckets. */
  private final class BucketReader implements SourceOperator {
    long rowCount;
    private final RowBuffer rows;
    private final int firstBucket;
    private final int endBucket;
    private int chunkIndex;

    BucketReader(PlanNode node, int firstBucket, int endBucket) {
      rows = new RowBuffer(node.getOutputTypes());
      this.firstBucket = firstBucket;
      this.endBucket = endBucket;
    }

    @Override
    public @Nullable RowBatch pollOutput() {
      rows.clear();
      long byteCount = 0;
      for (; !isFinished() && byteCount < RowBatch.MAX_BYTES; chunkIndex++) {
        Chunk chunk = chunks.get(chunkIndex);
        int count = chunk.offsets()[endBucket] - chunk.offsets()[firstBucket];
        if (rows.getRowCount() + count > RowBatch.MAX_ROW_COUNT) {
          break;
        }
        rows.appendRange(chunk.rows(), chunk.offsets()[firstBucket], count);
        byteCount += count * chunk.maxRowBytes();
      }
      rowCount += rows.getRowCount();
      return rows.getRowCount() == 0 ? null : rows.getBatch();
    }

    @Override
    public boolean isFinished() {
      return chunkIndex == chunks.size();
    }
  }

  /** Passes on the merged rows of one range, and ends the merging if they are hardly fewer. */
  private final class ReductionCheck extends TransformOperator {
    private final BucketReader input;
    private long rowCount;

    ReductionCheck(BucketReader input) {
      this.input = input;
    }

    @Override
    protected RowBatch transformBatch(RowBatch batch) {
      releaseInput();
      rowCount += batch.rowCount();
      if ((double) rowCount > MAX_KEPT_FRACTION * (double) input.rowCount) {
        isIneffective = true;
      }
      return batch;
    }
  }
}
