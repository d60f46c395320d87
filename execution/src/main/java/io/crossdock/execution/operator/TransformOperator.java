package io.crossdock.execution.operator;

import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** An operator that turns each input batch into any number of output batches, and keeps no rows. */
public abstract class TransformOperator implements Operator {
  private @Nullable RowBatch input;
  private boolean isInputFinished;

  /**
   * Returns the next output for {@code batch}, or null. It is called again until it calls {@link
   * #releaseInput}.
   */
  protected abstract @Nullable RowBatch transformBatch(RowBatch batch);

  protected final void releaseInput() {
    input = null;
  }

  @Override
  public final boolean needsInput() {
    return input == null && !isInputFinished;
  }

  @Override
  public final void addInput(RowBatch batch) {
    input = batch;
  }

  @Override
  public final void finishInput() {
    isInputFinished = true;
  }

  @Override
  public final @Nullable RowBatch pollOutput() {
    RowBatch output = input == null ? null : transformBatch(input);
    return output == null || output.rowCount() == 0 ? null : output;
  }

  @Override
  public boolean isFinished() {
    return isInputFinished && input == null;
  }
}
