package io.crossdock.execution.pipeline;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.Resources;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Operators in sequence, as one operator. Each poll advances the last operator that has work, so
 * batches stay borrowed and in cache.
 */
public final class OperatorChain implements Operator {
  private final List<Operator> operators;
  private final boolean[] isInputFinished;

  /** Takes ownership of at least one operator. */
  public OperatorChain(List<? extends Operator> operators) {
    this.operators = List.copyOf(operators);
    isInputFinished = new boolean[operators.size()];
  }

  /**
   * Returns true if every operator needs input, which means that all earlier input has been
   * processed.
   */
  @Override
  public boolean needsInput() {
    return findActiveIndex() < 0;
  }

  @Override
  public void addInput(RowBatch batch) {
    operators.getFirst().addInput(batch);
  }

  @Override
  public void finishInput() {
    isInputFinished[0] = true;
    operators.getFirst().finishInput();
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    int index = findActiveIndex();
    if (index < 0 || isFinished()) {
      return null;
    }
    Operator operator = operators.get(index);
    if (operator.isFinished()) {
      isInputFinished[index + 1] = true;
      operators.get(index + 1).finishInput();
      return null;
    }
    RowBatch batch = operator.isReady() ? operator.pollOutput() : null;
    if (batch == null || index == operators.size() - 1) {
      return batch;
    }
    operators.get(index + 1).addInput(batch);
    return null;
  }

  @Override
  public boolean isFinished() {
    return operators.getLast().isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    int index = findActiveIndex();
    return index < 0 || operators.get(index).isFinished()
        ? null
        : operators.get(index).getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(operators);
  }

  /** Returns the index of the last operator that does not wait for input, or -1. */
  private int findActiveIndex() {
    int index = operators.size() - 1;
    while (index >= 0
        && !isInputFinished[index]
        && !operators.get(index).isFinished()
        && operators.get(index).needsInput()) {
      index--;
    }
    return index;
  }
}
