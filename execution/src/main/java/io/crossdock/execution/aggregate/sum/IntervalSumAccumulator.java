package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.execution.aggregate.accumulator.CompositeAccumulator;
import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.execution.function.datetime.DateTimeArithmetic;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collections;
import java.util.List;

/** The sum of intervals: exact sums of their months, days and microseconds. */
public final class IntervalSumAccumulator extends CompositeAccumulator implements SumAccumulator {
  public static final List<DataType> STATE_TYPES = Collections.nCopies(6, DataType.BIGINT);

  private final StateWords store = new StateWords();
  private final ExactSumAccumulator months =
      addPart(new ExactSumAccumulator(DataType.BIGINT, store), 2);
  private final ExactSumAccumulator days =
      addPart(new ExactSumAccumulator(DataType.BIGINT, store), 2);
  private final ExactSumAccumulator micros =
      addPart(new ExactSumAccumulator(DataType.BIGINT, store), 2);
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
    results.clear();
    for (int i = 0; i < count; i++) {
      if (micros.isEmpty(groupIds[i])) {
        results.appendNull();
      } else {
        appendAverage(groupIds[i], 1, results);
      }
    }
  }

  @Override
  public void appendAverage(int groupId, long rowCount, FlatVector results) {
    long high;
    long low;
    try {
      high =
          Intervals.packHigh(
              months.getTotal(groupId).intValueExact(), days.getTotal(groupId).intValueExact());
      low = micros.getTotal(groupId).longValueExact();
    } catch (ArithmeticException e) {
      throw new QueryException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range", e);
    }
    if (rowCount == 1) {
      ((Int128Vector) results).appendInt128(high, low);
    } else {
      DateTimeArithmetic.appendIntervalQuotient(results, high, low, rowCount);
    }
  }
}
