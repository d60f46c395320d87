package io.crossdock.sql.optimizer.cost;

import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.DoubleValue;
import io.crossdock.vector.ScalarValue.Int128Value;
import io.crossdock.vector.ScalarValue.LongValue;
import org.jspecify.annotations.Nullable;

/**
 * Estimates for one column of a node.
 *
 * @param domainSize the number of values from which the column's are drawn; filters on other
 *     columns do not reduce it
 * @param sourceRowCount the row count of the scan or aggregation that produced the column
 * @param minimum NaN if unknown
 * @param maximum NaN if unknown
 * @param origin null for a computed column
 */
public record ColumnEstimate(
    double domainSize,
    double sourceRowCount,
    double nullFraction,
    double minimum,
    double maximum,
    @Nullable Origin origin) {
  /** A scan, and the rows that pass its filter. They bound the combinations of its columns. */
  record Origin(int scanId, double rowCount) {}

  public static ColumnEstimate ofDomain(double domainSize, double sourceRowCount) {
    return new ColumnEstimate(
        Math.max(1, domainSize), sourceRowCount, 0, Double.NaN, Double.NaN, null);
  }

  ColumnEstimate withOrigin(@Nullable Origin newOrigin) {
    return new ColumnEstimate(
        domainSize, sourceRowCount, nullFraction, minimum, maximum, newOrigin);
  }

  /** Returns the estimate of the values within the bounds. Requires a known, non-empty range. */
  ColumnEstimate narrowRange(double lowerBound, double upperBound) {
    double newMinimum = Math.max(minimum, lowerBound);
    double newMaximum = Math.min(maximum, upperBound);
    double fraction = Math.min(1, (newMaximum - newMinimum) / (maximum - minimum));
    return new ColumnEstimate(
        Math.max(1, domainSize * fraction), sourceRowCount, 0, newMinimum, newMaximum, origin);
  }

  /** Returns the position of a value on the number line, or NaN if it has none. */
  static double toNumber(ScalarValue value) {
    return switch (value) {
      case LongValue(long number) -> (double) number;
      case DoubleValue(double number) -> number;
      case Int128Value wide -> wide.toBigInteger().doubleValue();
      default -> Double.NaN;
    };
  }
}
