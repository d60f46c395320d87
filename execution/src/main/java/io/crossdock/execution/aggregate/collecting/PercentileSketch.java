package io.crossdock.execution.aggregate.collecting;

import io.crossdock.plan.Expression;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import java.util.Arrays;

/**
 * {@code approx_percentile}: a histogram of the values truncated toward zero to 9 significant bits.
 * The result is within 0.4% of {@code percentile_disc}.
 */
public final class PercentileSketch extends SketchAccumulator {
  private static final int DROPPED_BITS = 44;

  private final ScalarValue fraction;

  public PercentileSketch(Expression fractionArgument) {
    if (!(fractionArgument instanceof Expression.Literal literal)) {
      throw QueryException.createUnsupported(
          "approx_percentile with a fraction that is not a constant");
    }
    fraction = literal.value();
  }

  @Override
  void addValue(int groupId, FlatVector values, int row) {
    updateCell(
        groupId,
        flipNegative((int) (Double.doubleToLongBits(values.getDouble(row) + 0.0) >> DROPPED_BITS)),
        1);
  }

  /**
   * Converts between the high bits of a double and a cell with the same order, in both directions.
   */
  private static int flipNegative(int bits) {
    return bits < 0 ? bits ^ ((1 << (63 - DROPPED_BITS)) - 1) : bits;
  }

  @Override
  long combineNumbers(long number, long update) {
    return number + update;
  }

  @Override
  void appendResult(long[] cells, FlatVector results) {
    if (cells.length == 0 || !(fraction instanceof ScalarValue.DoubleValue(double value))) {
      results.appendNull();
      return;
    }
    long rowCount = Arrays.stream(cells).map(SketchAccumulator::getNumber).sum();
    long rank =
        Math.min(
            rowCount,
            (long) Math.ceil(CollectingFunctions.checkFraction(value) * (double) rowCount));
    int index = 0;
    for (; rank > getNumber(cells[index]); index++) {
      rank -= getNumber(cells[index]);
    }
    ((DoubleVector) results)
        .appendDouble(
            Double.longBitsToDouble((long) flipNegative(getCell(cells[index])) << DROPPED_BITS));
  }
}
