package io.crossdock.worker;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.pipeline.TaskOperatorFactory;
import io.crossdock.execution.shuffle.PartitionFilter;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.execution.shuffle.ShuffleReadOperator;
import io.crossdock.execution.shuffle.ShuffleWriteOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.rpc.Lane;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Connects the leaves and the root of a stage's plan to the inputs and the output of one attempt.
 */
final class StageTaskFactory implements TaskOperatorFactory {
  private static final long MIN_BUFFER_BYTES = 2 << 20;
  private static final long MAX_SHUFFLE_BUFFER_BYTES = 32 << 20;
  private static final long MAX_PREFETCH_BYTES = 4 << 20;

  private final WorkerContext worker;
  private final StartStage stage;
  private final TaskAssignment assignment;
  private final TaskContext context;
  private final CachedInputs cachedInputs;
  private final List<WriteResult> writeResults = new CopyOnWriteArrayList<>();
  private final AtomicLong inputRowCount = new AtomicLong();
  private @Nullable ShuffleWriteOperator sink;

  StageTaskFactory(
      WorkerContext worker, StartStage stage, TaskAssignment assignment, TaskContext context) {
    this.worker = worker;
    this.stage = stage;
    this.assignment = assignment;
    this.context = context;
    cachedInputs = new CachedInputs(worker, stage, assignment.firstPartition(), context);
  }

  /** Returns the output segment. Requires that the task has finished. */
  SealedSegment getOutput() {
    return Objects.requireNonNull(sink).getOutput();
  }

  WriteResult getWriteResult() {
    return WriteResult.combineResults(writeResults);
  }

  /** Returns the rows that the scans and exchange reads have returned so far. Thread-safe. */
  long getInputRowCount() {
    return inputRowCount.get();
  }

  @Override
  public SourceOperator createScan(PlanNode.TableScan scan, List<RuntimeFilter> runtimeFilters) {
    List<Split> splits =
        (scan.isReplicated() ? stage.replicatedSplits() : assignment.splits())
            .getOrDefault(scan.scanId(), List.of());
    RangePartitioning ranges = stage.stage().ranges();
    PlanNode.TableScan restricted =
        ranges == null || scan.isReplicated()
            ? scan
            : ranges.restrictScan(scan, assignment.firstPartition());
    SourceOperator rows =
        new CountingSource(
            worker.connectors().createScan(restricted, splits, runtimeFilters, context),
            inputRowCount);
    CachedExchange output = stage.cachedExchanges().get(stage.stage().id());
    return output == null || assignment.attempt().taskIndex() >= output.fillTaskCount()
        ? rows
        : new Pipeline(
            rows,
            new PartitionFilter(
                scan.getOutputTypes(),
                createPartitioner(scan.outputs()),
                output.shuffledPartitions()));
  }

  @Override
  public @Nullable CachedJoinBuild findCachedBuild(PlanNode.Join join) {
    return cachedInputs.findBuild(join);
  }

  @Override
  public SourceOperator createExchangeRead(PlanNode.ExchangeRead read) {
    return new CountingSource(openExchange(read), inputRowCount);
  }

  private SourceOperator openExchange(PlanNode.ExchangeRead read) {
    List<SegmentRef> segments =
        Objects.requireNonNull(
            stage.inputs().get(read.stageId()),
            () ->
                "stage %d has no commit list for input stage %d"
                    .formatted(stage.stage().id(), read.stageId()));
    CachedExchange exchange = stage.cachedExchanges().get(read.stageId());
    if (exchange == null) {
      return readSegments(read, segments);
    }
    int fillCount = exchange.fillOutputCount();
    return SequentialSource.concatenate(
        List.of(
            () ->
                cachedInputs.openPartition(
                    exchange, read, () -> readSegments(read, segments.subList(0, fillCount))),
            () -> readSegments(read, segments.subList(fillCount, segments.size()))));
  }

  private SourceOperator readSegments(PlanNode.ExchangeRead read, List<SegmentRef> segments) {
    int prefetchBytes = (int) getBufferBytes(MAX_PREFETCH_BYTES);
    ReadOptions options =
        new ReadOptions(0, Integer.MAX_VALUE, context.getIoClass(), false, prefetchBytes);
    if (!read.isReplicated()) {
      options =
          new ReadOptions(
              assignment.firstPartition(),
              assignment.endPartition(),
              context.getIoClass(),
              false,
              prefetchBytes);
      ProducerRange producers = assignment.producerRanges().get(read.stageId());
      segments =
          producers == null ? segments : segments.subList(producers.first(), producers.end());
    }
    return new ShuffleReadOperator(
        worker.segmentStore().getClient(),
        segments,
        read.getOutputTypes(),
        stage.hasSmallInputs() ? options.withLane(Lane.SHORT_QUERY) : options,
        context.createReservation());
  }

  @Override
  public Operator createTableWrite(PlanNode.TableWrite write) {
    return worker.connectors().createTableWrite(write, context, writeResults::add);
  }

  @Override
  public Operator createSink(List<Column> columns) {
    List<DataType> types = columns.stream().map(Column::type).toList();
    int partitionCount = stage.stage().partitionCount();
    SegmentOptions options =
        SegmentOptions.forShuffle(
            context.getIoClass(), stage.replication(), stage.inlineLimitBytes());
    SegmentWriter writer =
        worker
            .segmentStore()
            .createWriter(
                assignment.attempt().getOutputSegmentId(), types, partitionCount, options);
    sink =
        new ShuffleWriteOperator(
            writer,
            types,
            createPartitioner(columns),
            getBufferBytes(MAX_SHUFFLE_BUFFER_BYTES),
            context.createReservation());
    return sink;
  }

  private RowPartitioner createPartitioner(List<Column> columns) {
    List<Integer> columnIds = columns.stream().map(Column::id).toList();
    int[] keyIndexes =
        stage.stage().partitionKeys().stream()
            .mapToInt(key -> columnIds.indexOf(key.id()))
            .toArray();
    return new RowPartitioner(
        keyIndexes, stage.stage().partitionCount(), stage.stage().keepsPages());
  }

  /** Scales a task's buffer with the memory per core. */
  private long getBufferBytes(long maximumBytes) {
    return Math.clamp(
        worker.config().memoryBytes() / worker.config().coreCount() / 32,
        MIN_BUFFER_BYTES,
        maximumBytes);
  }

  private record CountingSource(SourceOperator source, AtomicLong rowCount)
      implements SourceOperator {
    @Override
    public @Nullable RowBatch pollOutput() {
      RowBatch batch = source.pollOutput();
      if (batch != null) {
        rowCount.addAndGet(batch.rowCount());
      }
      return batch;
    }

    @Override
    public boolean isFinished() {
      return source.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return source.getBlockingFuture();
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
