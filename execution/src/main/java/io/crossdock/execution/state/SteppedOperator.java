package io.crossdock.execution.state;

import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A keyed operator whose pending work is a {@link StepQueue}. */
public abstract class SteppedOperator implements KeyedOperator {
  protected final StepQueue steps;
  private @Nullable CompletableFuture<?> blocker;
  private @Nullable RowBatch output;

  /** Null if the stage's rows have a weight. */
  private final @Nullable WeightExpander expander;

  protected SteppedOperator(StateContext context) {
    steps = context.steps();
    List<DataType> types =
        new ArrayList<>(StreamPlan.findLeaf(context.stage().transform()).getOutputTypes());
    types.add(DataType.BIGINT);
    expander =
        context.stage().hasWeightedHead() ? null : new WeightExpander(types, types.size() - 1);
  }

  /**
   * Adds a step that returns at most one batch of weighted rows, which must stay valid until the
   * step after it runs. A stage that only appends repeats each row instead.
   */
  protected final void addOutputStep(RowBatch changes) {
    if (expander == null) {
      steps.addAction(() -> output = changes);
    } else {
      steps.addStep(expander.createStep(changes, rows -> output = rows));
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
