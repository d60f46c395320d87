package io.crossdock.execution.operator;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;

/** The values of an input column that can affect the result of an operator. Thread-safe. */
public interface ValueSet {
  /** Returns a predicate on {@code column} that all these values satisfy. */
  Expression createPredicate(Column column);

  long getRetainedBytes();
}
