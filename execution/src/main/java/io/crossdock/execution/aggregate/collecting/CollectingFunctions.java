package io.crossdock.execution.aggregate.collecting;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.ValueOrder;
import java.util.List;

/** The {@link CollectingAccumulator.Finisher}s. */
public final class CollectingFunctions {
  private CollectingFunctions() {}

  public static void appendArray(List<ColumnVector> arguments, int[] rows, FlatVector results) {
    ArrayVector arrays = (ArrayVector) results;
    int start = arrays.getElements().getSize();
    arrays.getElements().appendRows(arguments.getFirst(), rows, 0, rows.length);
    arrays.appendView(start, rows.length);
  }

  /** Each value but the first is preceded by the delimiter of its own row. */
  public static void appendJoinedString(
      List<ColumnVector> arguments, int[] rows, FlatVector results) {
    BytesVector output = (BytesVector) results;
    int start = output.getDataSize();
    for (int i = 0; i < rows.length; i++) {
      if (i > 0 && !arguments.get(1).isNull(rows[i])) {
        copyBytes(arguments.get(1), rows[i], output);
      }
      copyBytes(arguments.getFirst(), rows[i], output);
    }
    output.appendView(start, output.getDataSize() - start);
  }

  private static void copyBytes(ColumnVector source, int row, BytesVector output) {
    BytesVector base = (BytesVector) source.getBase();
    int index = source.getBaseIndex(row);
    int position = output.allocateData(base.getLengths()[index]);
    System.arraycopy(
        base.getData(),
        base.getStarts()[index],
        output.getData(),
        position,
        base.getLengths()[index]);
  }

  /** Appends the first of the most frequent values. */
  public static void appendMode(List<ColumnVector> arguments, int[] rows, FlatVector results) {
    ColumnVector values = arguments.getFirst();
    int bestStart = 0;
    int bestLength = 0;
    for (int start = 0, end = 1; end <= rows.length; end++) {
      if (end == rows.length
          || ValueOrder.compareRows(values, rows[start], values, rows[end]) != 0) {
        if (end - start > bestLength) {
          bestStart = start;
          bestLength = end - start;
        }
        start = end;
      }
    }
    results.appendRow(values, rows[bestStart]);
  }

  /** The arguments are a fraction, or an array of fractions, and the value. */
  public static void appendPercentiles(
      List<ColumnVector> arguments, int[] rows, FlatVector results, boolean interpolates) {
    ColumnVector fractions = arguments.getFirst();
    if (fractions.isNull(rows[0]) || !(fractions.getBase() instanceof ArrayVector arrays)) {
      appendPercentile(fractions, rows[0], arguments.get(1), rows, results, interpolates);
      return;
    }
    int index = fractions.getBaseIndex(rows[0]);
    ArrayVector output = (ArrayVector) results;
    int start = output.getElements().getSize();
    for (int i = 0; i < arrays.getLengths()[index]; i++) {
      appendPercentile(
          arrays.getElements(),
          arrays.getStarts()[index] + i,
          arguments.get(1),
          rows,
          output.getElements(),
          interpolates);
    }
    output.appendView(start, arrays.getLengths()[index]);
  }

  private static void appendPercentile(
      ColumnVector fractions,
      int fractionRow,
      ColumnVector values,
      int[] rows,
      FlatVector results,
      boolean interpolates) {
    if (fractions.isNull(fractionRow)) {
      results.appendNull();
      return;
    }
    double fraction = checkFraction(fractions.getDouble(fractionRow));
    double position = findPercentilePosition(fraction, rows.length, interpolates);
    int lowerRow = rows[(int) Math.floor(position)];
    int upperRow = rows[(int) Math.ceil(position)];
    double weight = position - Math.floor(position);
    if (lowerRow == upperRow) {
      results.appendRow(values, lowerRow);
    } else if (results instanceof DoubleVector doubles) {
      doubles.appendDouble(
          interpolateValues(values.getDouble(lowerRow), values.getDouble(upperRow), position));
    } else {
      appendInterpolatedInterval(values, lowerRow, upperRow, weight, (Int128Vector) results);
    }
  }

  /**
   * Returns an index into {@code count} sorted values, which is an integer unless it {@code
   * interpolates}.
   */
  static double findPercentilePosition(double fraction, int count, boolean interpolates) {
    return interpolates ? fraction * (count - 1) : Math.max(0, Math.ceil(fraction * count) - 1);
  }

  /**
   * {@code lower} and {@code upper} are the values at the floor and the ceiling of {@code
   * position}.
   */
  static double interpolateValues(double lower, double upper, double position) {
    double weight = position - Math.floor(position);
    return weight == 0 ? lower : lower + weight * (upper - lower);
  }

  /** As in PostgreSQL, the fraction of a scaled field moves to the next smaller field. */
  private static void appendInterpolatedInterval(
      ColumnVector values, int lowerRow, int upperRow, double weight, Int128Vector results) {
    Int128Vector base = (Int128Vector) values.getBase();
    long lowerHigh = base.getHighs()[values.getBaseIndex(lowerRow)];
    long upperHigh = base.getHighs()[values.getBaseIndex(upperRow)];
    long lowerMicros = base.getLows()[values.getBaseIndex(lowerRow)];
    double months =
        weight * ((double) Intervals.getMonths(upperHigh) - Intervals.getMonths(lowerHigh));
    double days =
        weight * ((double) Intervals.getDays(upperHigh) - Intervals.getDays(lowerHigh))
            + (months % 1) * Intervals.DAYS_PER_MONTH;
    double micros =
        weight * ((double) base.getLows()[values.getBaseIndex(upperRow)] - (double) lowerMicros)
            + (days % 1) * Intervals.MICROS_PER_DAY;
    results.appendInt128(
        Intervals.packHigh(
            Intervals.getMonths(lowerHigh) + (int) months,
            Intervals.getDays(lowerHigh) + (int) days),
        lowerMicros + (long) Math.rint(micros));
  }

  static double checkFraction(double fraction) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1".formatted(fraction));
    }
    return fraction;
  }
}
