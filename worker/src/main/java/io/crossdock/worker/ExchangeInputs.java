package io.crossdock.worker;

import io.crossdock.protocol.TaskAssignment;
import io.crossdock.execution.shuffle.ShuffleReadOperator;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.execution.operator.SequentialSource;
import org.jspecify.annotations.Nullable;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.plan.PlanNode;
import io.crossdock.rpc.Lane;
import io.crossdock.worker.context.WorkerContext;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.exchange.ReadOptions;
import java.util.Objects;
import io.crossdock.execution.join.CachedJoinBuild;
import java.util.List;
import io.crossdock.execution.operator.SourceOperator;
/** Opens the input stages of one driver, for the partitions that it currently processes. */
final class ExchangeInputs {
  private final ShuffleInputs inputs;
 private final PartitionRange partitions;
 private final CachedInputs cachedInputs;

  ExchangeInputs(SharedTaskState task, PartitionRange partitions) {
    inputs = task.inputs;
 this.partitions = partitions;
 cachedInputs = new CachedInputs(task.worker, task.message, partitions.first(), task.context);
 }

  @Nullable CachedJoinBuild findCachedBuild(PlanNode.Join join) {
    return cachedInputs.findBuild(join);
  }

  SourceOperator openExchange(PlanNode.ExchangeRead read) {
    CachedExchange exchange = inputs.getDeployment().cachedExchanges().get(read.stageId());
    if (exchange == null) {
      return inputs.openRead(read, partitions);
    }
    ProducerRange fillTasks = new ProducerRange(0, exchange.fillTaskCount());
    ProducerRange otherTasks = new ProducerRange(fillTasks.end(), Integer.MAX_VALUE);
    return SequentialSource.concatenate(
        List.of(
            () -> cachedInputs.openPartition(exchange, read, () -> inputs.openRead(read, partitions, fillTasks)),
            () -> inputs.openRead(read, partitions, otherTasks)));
  }

}
