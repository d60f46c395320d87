package io.crossdock.parquet.format;

import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.math.BigDecimal;

/**
 * What statistics guarantee about a column in a file, row group or page.
 *
 * @param min at most every value in the order of {@link ValueOrder}; NULL if unknown
 * @param max at least every value in that order, in which NaN is the greatest; NULL if unknown
 * @param mayHaveValues false only if every row is NULL
 */
public record ColumnBounds(
    ScalarValue min, ScalarValue max, boolean mayHaveNulls, boolean mayHaveValues) {
  public static final ColumnBounds UNKNOWN =
      new ColumnBounds(ScalarValue.ofNull(), ScalarValue.ofNull(), true, true);
  public static final ColumnBounds ONLY_NULLS =
      new ColumnBounds(ScalarValue.ofNull(), ScalarValue.ofNull(), true, false);

  public static ColumnBounds ofConstant(ScalarValue value) {
    return value.isNull() ? ONLY_NULLS : new ColumnBounds(value, value, false, true);
  }

  /** Returns the bounds of the union of both row sets. */
  public ColumnBounds merge(DataType type, ColumnBounds other) {
    boolean mergedNulls = mayHaveNulls || other.mayHaveNulls;
    if (!mayHaveValues || !other.mayHaveValues) {
      ColumnBounds source = mayHaveValues ? this : other;
      return new ColumnBounds(source.min, source.max, mergedNulls, source.mayHaveValues);
    }
    return new ColumnBounds(
        selectBound(type, min, other.min, -1),
        selectBound(type, max, other.max, 1),
        mergedNulls,
        true);
  }

  /** Returns {@code distinctCount}, or the number of integers in the bounds if that is smaller. */
  public long limitDistinctCount(long distinctCount) {
    if (min instanceof ScalarValue.LongValue(long least)
        && max instanceof ScalarValue.LongValue(long greatest)
        && greatest - least >= 0
        && greatest - least < distinctCount) {
      return greatest - least + 1;
    }
    return distinctCount;
  }

  private static ScalarValue selectBound(
      DataType type, ScalarValue first, ScalarValue second, int direction) {
    if (first.isNull() || second.isNull()) {
      return ScalarValue.ofNull();
    }
    return Integer.signum(ValueOrder.compareValues(type, first, second)) == direction
        ? first
        : second;
  }

  /**
   * Converts the bounds of stored values to those of a column of {@code type}; see {@link
   * StoredNumerics}.
   */
  public ColumnBounds convertFromStored(DataType type) {
    if (type.hasCustomStringOrder()) {
      // The stored bounds are in the order of the text, and a truncated one is not valid JSON.
      return new ColumnBounds(
          ScalarValue.ofNull(), ScalarValue.ofNull(), mayHaveNulls, mayHaveValues);
    }
    return type.isUnconstrainedNumeric()
        ? new ColumnBounds(widenDecimal(min, -1), widenDecimal(max, 1), mayHaveNulls, mayHaveValues)
        : this;
  }

  /** The stored decimals are rounded, so a bound moves outward by one unit. */
  private static ScalarValue widenDecimal(ScalarValue bound, int direction) {
    return bound.isNull()
        ? bound
        : ScalarValue.ofNumeric(
            DataType.NUMERIC,
            bound
                .toBigDecimal(StoredNumerics.DECIMAL_TYPE)
                .add(BigDecimal.valueOf(direction, StoredNumerics.DECIMAL_TYPE.scale())));
  }
}
