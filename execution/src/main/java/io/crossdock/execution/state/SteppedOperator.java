package io.crossdock.execution.state;

import io.crossdock.execution.stream.StepQueue;
import io.crossdock.vector.RowBatch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A keyed operator whose pending work is a {@link StepQueue}. */
public abstract class SteppedOperator implements KeyedOperator {
  protected final StepQueue steps;
  private @Nullable CompletableFuture<?> blocker;
  private @Nullable RowBatch output;

  protected SteppedOperator(StepQueue steps) {
    this.steps = steps;
  }

  /**
   * Adds a step that returns at most one batch, which must stay valid until the step after it runs.
   */
  protected final void addOutputStep(RowBatch changes) {
    if (changes.rowCount() > 0) {
      steps.addAction(() -> output = changes);
    }
  }

  @Override
  public final boolean needsInput() {
    return steps.isEmpty();
  }

  @Override
  public final @Nullable RowBatch pollOutput() {
    output = null;
    blocker = steps.isEmpty() ? null : steps.runStep();
    return output;
  }

  @Override
  public final @Nullable CompletableFuture<?> getBlockingFuture() {
    return blocker;
  }
}
