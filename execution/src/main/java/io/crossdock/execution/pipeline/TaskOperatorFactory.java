package io.crossdock.execution.pipeline;

import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates the operators through which one driver reads and writes. Called on its thread, when the
 * operator is about to run.
 */
public interface TaskOperatorFactory {
  /**
   * Returns a scan of the task's splits, or of all splits if the scan is replicated. A replicated
   * scan can be created more than once.
   *
   * @param runtimeFilters filters on output columns of the scan, which it may apply
   */
  SourceOperator createScan(PlanNode.TableScan scan, List<RuntimeFilter> runtimeFilters);

  /**
   * Returns a reader of the task's partitions, or of all partitions if the read is replicated. A
   * replicated read can be created more than once.
   */
  SourceOperator createExchangeRead(PlanNode.ExchangeRead read);

  /**
   * Returns null unless the states of the partial aggregation {@code node} can come from those of
   * earlier jobs.
   */
  default @Nullable SourceOperator tryReuseAggregates(PlanNode.Aggregate node) {
    return null;
  }

  /** Returns an operator that consumes the output of {@code write.input()} and has no output. */
  Operator createTableWrite(PlanNode.TableWrite write);

  /**
   * Returns the operator that consumes the rows of the root node. It is also created, without
   * columns, above a table write.
   */
  Operator createSink(List<Column> columns);

  /**
   * Returns the rows of {@code node}. A factory that divides its input into partitions can call
   * {@code sourceFactory} once for each, after the source of the previous one was closed.
   */
  default SourceOperator openNode(PlanNode node, Supplier<SourceOperator> sourceFactory) {
    return sourceFactory.get();
  }

  /**
   * Returns null unless other queries can reuse the hash table that this task builds for {@code
   * join}.
   */
  default @Nullable CachedJoinBuild findCachedBuild(PlanNode.Join join) {
    return null;
  }
}
