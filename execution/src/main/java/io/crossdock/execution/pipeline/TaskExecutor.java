package io.crossdock.execution.pipeline;

import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.plan.PlanNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task: the plan of its stage into its sink. Operators are created in the first quantum,
 * so a queued task holds no memory.
 */
public final class TaskExecutor implements CooperativeTask {
  private final PlanNode root;
  private final TaskOperatorFactory factory;
  private final PlanCompiler compiler;
  private @Nullable SourceOperator pipeline;

  public TaskExecutor(
      PlanNode root,
      TaskOperatorFactory factory,
      SharedJoinBuilds sharedBuilds,
      OperatorContext context) {
    this.root = root;
    this.factory = factory;
    compiler = new PlanCompiler(factory, sharedBuilds, context);
  }

  /**
   * Polls {@code source}, and discards its output, until it finishes, blocks or passes {@code
   * deadlineNanos}.
   *
   * @return the future to wait for, or null
   */
  public static @Nullable CompletableFuture<?> driveSource(
      SourceOperator source, long deadlineNanos) {
    while (!source.isFinished()) {
      CompletableFuture<?> future = source.getBlockingFuture();
      if (future != null && future.state() != Future.State.SUCCESS) {
        return future;
      }
      source.pollOutput();
      if (System.nanoTime() - deadlineNanos >= 0) {
        break;
      }
    }
    return null;
  }

  @Override
  public @Nullable CompletableFuture<?> runQuantum(long deadlineNanos) {
    if (pipeline == null) {
      pipeline =
          PlanCompiler.appendOperator(
              compiler.createSource(root), () -> factory.createSink(root.getOutputColumns()));
    }
    return driveSource(pipeline, deadlineNanos);
  }

  /** Returns the metrics of the plan's nodes in pre-order, or none unless the job is profiled. */
  public List<OperatorMetrics> listOperatorMetrics() {
    return compiler.listMetrics(root);
  }

  @Override
  public boolean isFinished() {
    return pipeline != null && pipeline.isFinished();
  }

  @Override
  public void close() {
    Resources.closeAll(pipeline);
    pipeline = null;
  }
}
