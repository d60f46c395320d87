package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.CompositeAccumulator;
import io.crossdock.execution.aggregate.accumulator.CountAccumulator;
import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.NarrowQuotients;
import java.util.List;

/** {@code avg}. The state is the count and then the state of the sum. */
public final class AverageAccumulator extends CompositeAccumulator {
  private final CountAccumulator counts;
  private final SumAccumulator sums;
  private final NarrowQuotients quotients = new NarrowQuotients();
  private final LongVector rowCounts = new LongVector(DataType.BIGINT);
  private final LongVector totals = new LongVector(DataType.BIGINT);

  public AverageAccumulator(SumAccumulator sums, int sumStateColumnCount, StateWords store) {
    counts = addPart(new CountAccumulator(store), 1);
    this.sums = addPart(sums, sumStateColumnCount);
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    counts.addRows(groupIds, arguments, rowCount);
    sums.addRows(groupIds, arguments, rowCount);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    if (sums instanceof ExactSumAccumulator exactSums
        && results instanceof BytesVector numbers
        && tryDivideBatch(exactSums, groupIds, count, numbers)) {
      return;
    }
    results.clear();
    for (int i = 0; i < count; i++) {
      long rowCount = counts.getCount(groupIds[i]);
      if (rowCount == 0) {
        results.appendNull();
      } else {
        sums.appendAverage(groupIds[i], rowCount, results);
      }
    }
  }

  /** Returns false if a total is large or a group has no rows. */
  private boolean tryDivideBatch(
      ExactSumAccumulator exactSums, int[] groupIds, int count, BytesVector results) {
    if (exactSums.hasCarries()) {
      return false;
    }
    counts.readResults(groupIds, count, rowCounts);
    exactSums.readResults(groupIds, count, totals);
    return quotients.tryDivide(
        totals.getValues(), exactSums.getScale(), rowCounts.getValues(), 0, count, results);
  }
}
