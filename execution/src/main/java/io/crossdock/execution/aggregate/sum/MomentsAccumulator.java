package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.CompositeAccumulator;
import io.crossdock.execution.aggregate.accumulator.CountAccumulator;
import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Variance, covariance and regression from power sums. Welford's method depends on the order of
 * rows. Here each product is split exactly into two doubles and summed in 160 or more bits, so the
 * final subtraction loses no significant digits.
 */
public final class MomentsAccumulator extends CompositeAccumulator {
  private static final int BIN_COUNT = 5;

  private final Moments.Statistic statistic;
  private final int scale;

  private final int xIndex;
  private final int yIndex;
  private final MomentEstimator estimator;
  private final CountAccumulator counts = addPart(new CountAccumulator(new StateWords()), 1);

  /** The sums of x and x², and for two arguments those of y, y² and xy. */
  private final BinnedSumAccumulator[] sums;

  /**
   * The sums that the result depends on, in the order of {@link #sums}. A statistic of one of two
   * arguments reads only that argument's sums, because a stored state of the first release has
   * both.
   */
  private final BinnedSumAccumulator[] resultSums;

  private final NonNullRows rows = new NonNullRows();
  private double[] convertedValues = new double[0];
  private double[] products = new double[0];

  /** One argument can be of any number type; two, which are (y, x), are DOUBLE. */
  public MomentsAccumulator(
      String name, List<DataType> argumentTypes, Moments.Statistic statistic) {
    this.statistic = statistic;
    scale = argumentTypes.getFirst().scale();
    if (statistic instanceof Moments.MarginalStatistic marginal) {
      // Reading one argument as both x and y keeps a NaN in the other from affecting the result.
      xIndex = marginal.argumentIndex();
      yIndex = xIndex;
    } else {
      xIndex = argumentTypes.size() - 1;
      yIndex = 0;
    }
    sums = new BinnedSumAccumulator[getSumCount(argumentTypes.size())];
    for (int i = 0; i < sums.length; i++) {
      sums[i] = addPart(new BinnedSumAccumulator(BIN_COUNT), BIN_COUNT + 1);
    }
    if (statistic instanceof Moments.MarginalStatistic marginal) {
      int start = marginal.argumentIndex() == 0 ? 2 : 0;
      resultSums = Arrays.copyOfRange(sums, start, start + 2);
    } else {
      resultSums = sums;
    }
    estimator = new MomentEstimator(name, resultSums);
  }

  public static List<DataType> getStateTypes(int argumentCount) {
    List<DataType> types = new ArrayList<>(List.of(DataType.BIGINT));
    for (int i = 0; i < getSumCount(argumentCount); i++) {
      types.addAll(BinnedSumAccumulator.getStateTypes(BIN_COUNT));
    }
    return types;
  }

  private static int getSumCount(int argumentCount) {
    return argumentCount == 1 ? 2 : 5;
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    int count = rows.load(groupIds, arguments, rowCount).getRowCount();
    int[] groups = rows.getGroupIds();
    counts.addRows(groups, List.of(), count);
    FlatVector xs = rows.getColumn(xIndex);
    if (products.length < count) {
      products = new double[count];
      convertedValues = new double[xs instanceof DoubleVector ? 0 : count];
    }
    double[] x = convertExactly(xs, count);
    if (x == null) {
      for (int row = 0; row < count; row++) {
        addInteger(groups[row], Decimals.getHigh(xs, row), Decimals.getLow(xs, row));
      }
      return;
    }
    sums[0].addValues(groups, x, count);
    addProducts(sums[1], groups, x, x, count);
    if (arguments.size() == 2) {
      double[] y = ((DoubleVector) rows.getColumn(yIndex)).getValues();
      sums[2].addValues(groups, y, count);
      addProducts(sums[3], groups, y, y, count);
      addProducts(sums[4], groups, x, y, count);
    }
  }

  /** Returns the unscaled values as doubles, or null if one has more than 53 bits. */
  private double @Nullable [] convertExactly(FlatVector values, int count) {
    if (values instanceof DoubleVector doubles) {
      return doubles.getValues();
    }
    for (int row = 0; row < count; row++) {
      long low = Decimals.getLow(values, row);
      if (Decimals.getHigh(values, row) != low >> 63 || low >> 53 != low >> 63) {
        return null;
      }
      convertedValues[row] = (double) low;
    }
    return convertedValues;
  }

  /** Like {@link #addProduct} for each row. */
  private void addProducts(
      BinnedSumAccumulator sum, int[] groupIds, double[] left, double[] right, int count) {
    double[] terms = products;
    for (int row = 0; row < count; row++) {
      terms[row] = left[row] * right[row];
    }
    sum.addValues(groupIds, terms, count);
    double maxError = 0;
    for (int row = 0; row < count; row++) {
      terms[row] = Math.fma(left[row], right[row], -terms[row]);
      maxError = Math.max(maxError, Math.abs(terms[row]));
    }
    for (int row = 0; !Double.isFinite(maxError) && row < count; row++) {
      terms[row] = Double.isFinite(terms[row]) ? terms[row] : 0;
    }
    if (maxError != 0) {
      sum.addValues(groupIds, terms, count);
    }
  }

  private void addInteger(int groupId, long high, long low) {
    if (high == low >> 63 && high == low >> 53) {
      addSplitValue(groupId, (double) low, 0);
    } else {
      BigInteger value = Decimals.toBigInteger(high, low);
      double head = value.doubleValue();
      addSplitValue(
          groupId, head, value.subtract(new BigDecimal(head).toBigInteger()).doubleValue());
    }
  }

  /** Adds the value {@code head + tail} as x. */
  private void addSplitValue(int groupId, double head, double tail) {
    sums[0].addValue(groupId, head);
    addProduct(sums[1], groupId, head, head);
    if (tail != 0) {
      sums[0].addValue(groupId, tail);
      addProduct(sums[1], groupId, head, 2 * tail);
      addProduct(sums[1], groupId, tail, tail);
    }
  }

  private static void addProduct(BinnedSumAccumulator sum, int groupId, double left, double right) {
    double product = left * right;
    sum.addValue(groupId, product);
    double error = Math.fma(left, right, -product);
    if (error != 0 && Double.isFinite(product)) {
      sum.addValue(groupId, error);
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      int groupId = groupIds[i];
      if (!resultSums[0].isFinite(groupId)
          || (resultSums.length > 2 && !resultSums[2].isFinite(groupId))) {
        appendNonFinite(groupId, (DoubleVector) results);
        continue;
      }
      if (results instanceof DoubleVector doubles) {
        double estimate = estimator.estimateStatistic(groupId, (double) counts.getCount(groupId));
        if (Double.isFinite(estimate)) {
          doubles.appendDouble(estimate);
          continue;
        }
      } else if (estimator.tryAppendNumeric(groupId, counts.getCount(groupId), scale, results)) {
        continue;
      }
      BigDecimal value =
          statistic.computeValue(readMoments(groupId, !(results instanceof DoubleVector)));
      if (value == null) {
        results.appendNull();
      } else if (results instanceof DoubleVector doubles) {
        ExactValues.appendFinite(doubles, value.doubleValue());
      } else {
        Decimals.appendBigDecimal(results, value);
      }
    }
  }

  /**
   * A statistic of an infinite or NaN value is NaN, unless it is an average or the row count alone
   * makes it undefined.
   */
  private void appendNonFinite(int groupId, DoubleVector results) {
    long rowCount = counts.getCount(groupId);
    BigDecimal one = BigDecimal.ONE;
    if (statistic instanceof Moments.MarginalStatistic marginal && marginal.isAverage()) {
      resultSums[0].appendAverage(groupId, rowCount, results);
    } else if (statistic.computeValue(
            new Moments(BigDecimal.valueOf(rowCount), one, one, one, one, one, false))
        == null) {
      results.appendNull();
    } else {
      results.appendDouble(Double.NaN);
    }
  }

  private Moments readMoments(int groupId, boolean isNumeric) {
    BigDecimal[] totals = new BigDecimal[getSumCount(2)];
    for (int i = 0; i < totals.length; i++) {
      if (i < resultSums.length && !resultSums[i].isFinite(groupId)) {
        throw Decimals.createOverflow(DataType.DOUBLE);
      }
      totals[i] = i < resultSums.length ? resultSums[i].getTotal(groupId) : BigDecimal.ZERO;
    }
    BigDecimal count = BigDecimal.valueOf(counts.getCount(groupId));
    return new Moments(
        count,
        totals[0],
        totals[2],
        count
            .multiply(totals[1])
            .subtract(totals[0].pow(2))
            .max(BigDecimal.ZERO)
            .movePointLeft(2 * scale),
        count.multiply(totals[3]).subtract(totals[2].pow(2)).max(BigDecimal.ZERO),
        count.multiply(totals[4]).subtract(totals[0].multiply(totals[2])),
        isNumeric);
  }
}
