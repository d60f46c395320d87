package io.crossdock.execution.stream;

import io.crossdock.execution.operator.Operator;

/** Reduces the rows that a sender passes to a keyed stage. It never blocks. */
public interface Combiner extends Operator {
  /** Makes all retained rows pending output. Requires {@link #needsInput}. */
  void flushOutput();
}
