package io.crossdock.worker;

import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
            () ->
                cachedInputs.openPartition(
                    exchange, read, () -> inputs.openRead(read, partitions, fillTasks)),
            () -> inputs.openRead(read, partitions, otherTasks)));
  }
}
