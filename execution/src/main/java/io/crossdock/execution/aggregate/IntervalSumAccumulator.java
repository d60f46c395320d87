package io.crossdock.execution.aggregate;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.LongVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;

/** The sum of intervals: exact sums of their months, days and microseconds. */
final class IntervalSumAccumulator extends CompositeAccumulator implements SumAccumulator {
  static final List<DataType> STATE_TYPES = Collections.nCopies(6, DataType.BIGINT);

  private final ExactSumAccumulator months = addPart(new ExactSumAccumulator(DataType.BIGINT), 2);
  private final ExactSumAccumulator days = addPart(new ExactSumAccumulator(DataType.BIGINT), 2);
  private final ExactSumAccumulator micros = addPart(new ExactSumAccumulator(DataType.BIGINT), 2);
  private final NonNullRows rows = new NonNullRows();
  private final LongVector scratch = new LongVector(DataType.BIGINT);

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    int count = rows.load(groupIds, arguments, rowCount).getRowCount();
    Int128Vector intervals = (Int128Vector) rows.getColumn(0);
    long[] values = AbstractAccumulator.resetLongs(scratch, count);
    for (int row = 0; row < count; row++) {
      values[row] = Intervals.getMonths(intervals.getHighs()[row]);
    }
    months.addValues(rows.getGroupIds(), values, count);
    for (int row = 0; row < count; row++) {
      values[row] = Intervals.getDays(intervals.getHighs()[row]);
    }
    days.addValues(rows.getGroupIds(), values, count);
    micros.addValues(rows.getGroupIds(), intervals.getLows(), count);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.reset(count);
    for (int i = 0; i < count; i++) {
      if (micros.isEmpty(groupIds[i])) {
        results.setNull(i);
      } else {
        writeAverage(groupIds[i], 1, results, i);
      }
    }
  }

  /**
   * Divides as PostgreSQL does: the remainder of each field's quotient moves to the next smaller
   * field.
   */
  @Override
  public void writeAverage(int groupId, long rowCount, FlatVector results, int row) {
    BigInteger divisor = BigInteger.valueOf(rowCount);
    BigInteger[] monthParts = months.getTotal(groupId).divideAndRemainder(divisor);
    BigInteger[] dayParts = days.getTotal(groupId).divideAndRemainder(divisor);
    BigInteger[] monthDayParts =
        monthParts[1]
            .multiply(BigInteger.valueOf(Intervals.DAYS_PER_MONTH))
            .divideAndRemainder(divisor);
    BigInteger[] excessDayParts = dayParts[1].add(monthDayParts[1]).divideAndRemainder(divisor);
    BigInteger totalMicros =
        excessDayParts[1]
            .multiply(BigInteger.valueOf(Intervals.MICROS_PER_DAY))
            .add(micros.getTotal(groupId));
    Int128Vector output = (Int128Vector) results;
    try {
      output.getHighs()[row] =
          Intervals.packHigh(
              monthParts[0].intValueExact(),
              dayParts[0].add(monthDayParts[0]).add(excessDayParts[0]).intValueExact());
      output.getLows()[row] =
          new BigDecimal(totalMicros)
              .divide(new BigDecimal(divisor), 0, RoundingMode.HALF_EVEN)
              .longValueExact();
    } catch (ArithmeticException e) {
      throw ExactValues.createOverflow(DataType.INTERVAL);
    }
  }
}
