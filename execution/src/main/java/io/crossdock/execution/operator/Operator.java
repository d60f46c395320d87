package io.crossdock.execution.operator;

import io.crossdock.vector.RowBatch;

/** A step of a pipeline that consumes batches. A sink is an operator that returns no output. */
public interface Operator extends SourceOperator {
  /**
   * Returns true if the operator has no pending output or work and no longer reads its last input.
   */
  boolean needsInput();

  /**
   * Lends {@code batch} to the operator. It stays valid until this operator and all operators after
   * it need input again, so an output may include input vectors. Requires that {@link
   * #needsInput()} returned true.
   */
  void addInput(RowBatch batch);

  /**
   * Signals the end of input, once, when the operator needs input. Polling continues until it is
   * finished.
   */
  void finishInput();
}
