package io.crossdock.worker;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.shuffle.ShuffleReadOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.rpc.Lane;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opens the input stages of one driver, for the partitions that it currently processes. */
final class ExchangeInputs {
  private static final long MAX_PREFETCH_BYTES = 4 << 20;

  private final WorkerContext worker;
  private final StartStage stage;
  private final TaskAssignment assignment;
  private final PartitionRange partitions;
  private final TaskContext context;
  private final CachedInputs cachedInputs;

  ExchangeInputs(SharedTaskState task, PartitionRange partitions) {
    worker = task.worker;
    stage = task.message;
    assignment = task.assignment;
    context = task.context;
    this.partitions = partitions;
    cachedInputs = new CachedInputs(worker, stage, partitions.first(), context);
  }

  @Nullable CachedJoinBuild findCachedBuild(PlanNode.Join join) {
    return cachedInputs.findBuild(join);
  }

  SourceOperator openExchange(PlanNode.ExchangeRead read) {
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
    int prefetchBytes = (int) context.getBufferBytes(MAX_PREFETCH_BYTES);
    ReadOptions options =
        new ReadOptions(0, Integer.MAX_VALUE, context.getIoClass(), false, prefetchBytes);
    if (!read.isReplicated()) {
      options =
          new ReadOptions(
              partitions.first(), partitions.end(), context.getIoClass(), false, prefetchBytes);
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
}
