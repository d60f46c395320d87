package io.crossdock.execution.operator;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of a top-N's first sort key that can still enter its result. The set only shrinks. */
public final class TopNBound implements ValueSet {
  private final SortKey key;
  private volatile @Nullable ScalarValue lastValue;

  public TopNBound(SortKey key) {
    this.key = key;
  }

  public SortKey getKey() {
    return key;
  }

  /** Returns the key of the last of the best N rows so far, or null while that is unknown. */
  public @Nullable ScalarValue getLastValue() {
    return lastValue;
  }

  public void setLastValue(ScalarValue value) {
    lastValue = value;
  }

  @Override
  public Expression createPredicate(Column column) {
    ScalarValue value = lastValue;
    if (value == null || (value.isNull() && !key.nullsFirst())) {
      return Expression.Literal.ofBoolean(true);
    }
    if (value.isNull()) {
      return new Expression.IsNull(column);
    }
    Expression comparison =
        new Expression.Comparison(
            key.isAscending()
                ? ComparisonOperator.LESS_OR_EQUAL
                : ComparisonOperator.GREATER_OR_EQUAL,
            column,
            new Expression.Literal(column.type(), value));
    return key.nullsFirst()
        ? new Expression.Or(List.of(comparison, new Expression.IsNull(column)))
        : comparison;
  }

  @Override
  public long getRetainedBytes() {
    return 0;
  }
}
