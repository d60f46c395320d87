package io.crossdock.execution.pipeline;

import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Counts the rows and the time of each plan node of one task. Thread-safe. */
final class OperatorProfiler {
  private final Map<PlanNode, OperatorMetrics> metricsByNode =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /** Returns {@code source}, the operator of {@code node} above its inputs, with measurement. */
  SourceOperator measureSource(PlanNode node, SourceOperator source) {
    addMetrics(node, new OperatorMetrics(1, 0, 0));
    return new SourceOperator() {
      @Override
      public @Nullable RowBatch pollOutput() {
        long startNanos = System.nanoTime();
        RowBatch batch = source.pollOutput();
        addMetrics(
            node,
            new OperatorMetrics(
                0, batch == null ? 0 : batch.rowCount(), System.nanoTime() - startNanos));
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
    };
  }

  /** Returns the metrics of the nodes below {@code root}, in pre-order. */
  List<OperatorMetrics> listMetrics(PlanNode root) {
    return root.findNodes(PlanNode.class).stream()
        .map(node -> metricsByNode.getOrDefault(node, OperatorMetrics.ZERO))
        .toList();
  }

  private void addMetrics(PlanNode node, OperatorMetrics metrics) {
    metricsByNode.merge(node, metrics, OperatorMetrics::addMetrics);
  }
}
