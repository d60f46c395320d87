package io.crossdock.worker.stream;

import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.state.KeyedOperator;
import io.crossdock.execution.state.StateSnapshot;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Returns, in its first step, the changes of a view that its reader has missed. It has no input and
 * no state.
 */
final class ViewScanOperator implements KeyedOperator {
  private final SharedJoinBuilds builds;
  private final SourceOperator rows;

  ViewScanOperator(WorkerContext worker, JobGraph.Node node, TaskContext context) {
    builds = new SharedJoinBuilds(context::createReservation);
    rows =
        SequentialSource.concatenate(
            node.output().viewScans().stream()
                .filter(part -> part.stageId() == node.stage().id())
                .<Supplier<SourceOperator>>map(part ->
                    () ->
                        SplitOperatorFactory.createSource(
                            part.plan(),
                            List.of(
                                SplitOperatorFactory.BoundScan.ofFiles(part.plan(), part.files())),
                            worker,
                            builds,
                            context,
                            _ -> {}))
                .toList());
  }

  @Override
  public boolean needsInput() {
    return rows.isFinished();
  }

  @Override
  public void addInput(int inputIndex, RowBatch changes) {
    throw new IllegalStateException("the scan of a view has no input " + inputIndex);
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    return rows.pollOutput();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return rows.getBlockingFuture();
  }

  @Override
  public CompletableFuture<StateSnapshot> finishStep(long nowMicros, long watermarkMicros) {
    return CompletableFuture.completedFuture(new StateSnapshot(List.of(), List.of(), 0));
  }

  @Override
  public void startMerges() {}

  @Override
  public void startSpill() {}

  @Override
  public long getRetainedBytes() {
    return 0;
  }

  @Override
  public void close() {
    Resources.closeAll(rows, builds);
  }
}
