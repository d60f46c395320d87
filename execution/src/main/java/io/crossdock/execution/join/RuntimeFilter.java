package io.crossdock.execution.join;

import io.crossdock.execution.operator.TopNBound;
import io.crossdock.execution.operator.ValueSet;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;

/**
 * The values of a column that a later operator needs: the {@link KeySummary} of a finished join
 * build, which rejects NULL, or a {@link TopNBound}. Applying it is optional, so a scan should stop
 * using one that rejects few rows. Thread-safe.
 */
public record RuntimeFilter(Column column, ValueSet keys) {
  /** Returns a predicate that every needed value satisfies, for pruning by statistics. */
  public Expression getPruningPredicate() {
    return keys.createPredicate(column);
  }
}
