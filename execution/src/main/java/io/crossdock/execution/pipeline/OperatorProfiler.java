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
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts the rows and the time of each plan node of one task. Thread-safe. */
final class OperatorProfiler {
  private record Counters(
      AtomicLong instanceCount, AtomicLong rowCount, AtomicLong busyNanos, AtomicLong waitNanos) {}

  private final Map<PlanNode, Counters> countersByNode =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /** Returns {@code source}, the operator of {@code node} above its inputs, with measurement. */
  SourceOperator measureSource(PlanNode node, SourceOperator source) {
    Counters counters = getCounters(node);
    counters.instanceCount.incrementAndGet();
    return new SourceOperator() {
      private long lastPollEndNanos = System.nanoTime();
      private boolean wasBlocked;

      @Override
      public @Nullable RowBatch pollOutput() {
        long startNanos = System.nanoTime();
        if (wasBlocked) {
          wasBlocked = false;
          counters.waitNanos.addAndGet(startNanos - lastPollEndNanos);
        }
        RowBatch batch = source.pollOutput();
        lastPollEndNanos = System.nanoTime();
        counters.busyNanos.addAndGet(lastPollEndNanos - startNanos);
        if (batch != null) {
          counters.rowCount.addAndGet(batch.rowCount());
        }
        return batch;
      }

      @Override
      public boolean isFinished() {
        return source.isFinished();
      }

      @Override
      public @Nullable CompletableFuture<?> getBlockingFuture() {
        CompletableFuture<?> future = source.getBlockingFuture();
        wasBlocked |= future != null && !future.isDone();
        return future;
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
        .map(this::getCounters)
        .map(counters ->
            new OperatorMetrics(
                counters.instanceCount.get(),
                counters.rowCount.get(),
                counters.busyNanos.get(),
                counters.waitNanos.get()))
        .toList();
  }

  private Counters getCounters(PlanNode node) {
    return countersByNode.computeIfAbsent(
        node,
        _ -> new Counters(new AtomicLong(), new AtomicLong(), new AtomicLong(), new AtomicLong()));
  }
}
