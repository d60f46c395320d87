package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.CompositeAccumulator;
import io.crossdock.execution.aggregate.accumulator.CountAccumulator;
import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import java.math.BigDecimal;
import java.util.List;

/** The variance or deviation of unconstrained NUMERIC values, from exact sums of x and x². */
public final class ScaledMomentsAccumulator extends CompositeAccumulator {
  public static final List<DataType> STATE_TYPES =
      List.of(DataType.BIGINT, DataType.NUMERIC, DataType.NUMERIC);

  private final Moments.Statistic statistic;
  private final CountAccumulator counts = addPart(new CountAccumulator(new StateWords()), 1);
  private final ScaledSumAccumulator sums = addPart(new ScaledSumAccumulator(), 1);
  private final ScaledSumAccumulator squareSums = addPart(new ScaledSumAccumulator(), 1);

  public ScaledMomentsAccumulator(Moments.Statistic statistic) {
    this.statistic = statistic;
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    counts.addRows(groupIds, arguments, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (!arguments.getFirst().isNull(row)) {
        BigDecimal value = Decimals.toBigDecimal(arguments.getFirst(), row);
        sums.addValue(groupIds[row], value);
        squareSums.addValue(groupIds[row], value.multiply(value));
      }
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      BigDecimal rowCount = BigDecimal.valueOf(counts.getCount(groupIds[i]));
      BigDecimal sum = sums.getTotal(groupIds[i]);
      BigDecimal spread = rowCount.multiply(squareSums.getTotal(groupIds[i])).subtract(sum.pow(2));
      BigDecimal value =
          statistic.computeValue(
              new Moments(
                  rowCount, sum, BigDecimal.ZERO, spread, BigDecimal.ZERO, BigDecimal.ZERO, true));
      if (value == null) {
        results.appendNull();
      } else {
        Decimals.appendBigDecimal(results, value);
      }
    }
  }
}
