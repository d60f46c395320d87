package io.crossdock.execution.aggregate.sum;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimal128;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleDouble;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.ScaledDecimals;

/**
 * Computes the common statistics of {@link Moments} in double-double precision, with an error bound
 * that shows whether the result is the double nearest to the exact value.
 */
final class MomentEstimator {
  /** Sums of squares in this range and its inverse neither overflow nor underflow in products. */
  private static final double MAX_MAGNITUDE = 1e100;

  /** Double-double arithmetic on integers below this is exact. */
  private static final double MAX_EXACT_MAGNITUDE = 0x1p100;

  private final String name;
  private final BinnedSumAccumulator[] sums;
  private final DoubleDouble sumX = new DoubleDouble();
  private final DoubleDouble sumY = new DoubleDouble();
  private final DoubleDouble spreadX = new DoubleDouble();
  private final DoubleDouble spreadY = new DoubleDouble();
  private final DoubleDouble coSpread = new DoubleDouble();
  private final DoubleDouble product = new DoubleDouble();
  private final FlatVector variance = FlatVector.create(DataType.NUMERIC);
  private final Decimal128 deviation = new Decimal128();

  /** {@code sums} are those of x and x², and for two arguments those of y, y² and xy. */
  MomentEstimator(String name, BinnedSumAccumulator[] sums) {
    this.name = name;
    this.sums = sums;
  }

  /** Returns NaN if the result is uncertain or undefined. */
  double estimateStatistic(int groupId, double count) {
    double magnitudeX = computeSpread(0, groupId, count, sumX, spreadX);
    double conditionNumber = magnitudeX / Math.abs(spreadX.getHigh());
    if (sums.length > 2) {
      double magnitudeY = computeSpread(2, groupId, count, sumY, spreadY);
      sums[4]
          .estimateTotal(groupId, coSpread)
          .multiply(count, 0)
          .subtract(product.setValue(sumX).multiply(sumY));
      conditionNumber +=
          magnitudeY / Math.abs(spreadY.getHigh())
              + Math.sqrt(magnitudeX * magnitudeY) / Math.abs(coSpread.getHigh());
    }
    DoubleDouble value =
        switch (name) {
          case "var_pop" -> divideByPairs(spreadX, count, count);
          case "var_samp", "variance" -> divideByPairs(spreadX, count, count - 1);
          case "stddev_pop" -> divideByPairs(spreadX, count, count).takeSquareRoot();
          case "stddev_samp", "stddev" -> divideByPairs(spreadX, count, count - 1).takeSquareRoot();
          case "covar_pop" -> divideByPairs(coSpread, count, count);
          case "covar_samp" -> divideByPairs(coSpread, count, count - 1);
          case "corr" -> coSpread.divide(spreadX.multiply(spreadY).takeSquareRoot());
          case "regr_r2" -> coSpread.multiply(coSpread).divide(spreadX.multiply(spreadY));
          case "regr_slope" -> coSpread.divide(spreadX);
          default -> product.setSum(Double.NaN, 0);
        };
    return value.roundToDouble(conditionNumber * DoubleDouble.MAX_ERROR);
  }

  /**
   * Appends the NUMERIC variance or deviation of integers that have {@code scale}, or returns
   * false.
   */
  boolean tryAppendNumeric(int groupId, long count, int scale, FlatVector results) {
    // The spread is NaN if either sum has carries.
    if (count > Integer.MAX_VALUE
        || !(computeSpread(0, groupId, (double) count, sumX, spreadX) < MAX_EXACT_MAGNITUDE)
        || !(spreadX.getHigh() <= 0x1p62)) {
      return false;
    }
    long spread = (long) spreadX.getHigh() + (long) spreadX.getLow();
    long pairCount = count * (name.endsWith("_pop") ? count : count - 1);
    if (pairCount == 0) {
      results.appendNull();
    } else if (spread == 0) {
      ScaledDecimals.appendUnscaled((BytesVector) results, 0, 0, 0);
    } else if (name.startsWith("var")) {
      Quotients.appendQuotient(results, spread, 2 * scale, pairCount, 0);
    } else {
      variance.clear();
      Quotients.appendQuotient(variance, spread, 2 * scale, pairCount, 0);
      if (!product
          .setDecimal(variance, 0)
          .takeSquareRoot()
          .tryRound(Decimals.getScale(variance, 0), 0, deviation)) {
        return false;
      }
      deviation.appendTo(results);
    }
    return true;
  }

  /** Sets {@code sum} and {@code spread}, and returns the magnitude of the spread's terms. */
  private double computeSpread(
      int sumIndex, int groupId, double count, DoubleDouble sum, DoubleDouble spread) {
    sums[sumIndex].estimateTotal(groupId, sum);
    double magnitude =
        sums[sumIndex + 1].estimateTotal(groupId, spread).multiply(count, 0).getHigh();
    spread.subtract(product.setValue(sum).multiply(sum));
    return magnitude < MAX_MAGNITUDE && magnitude > 1 / MAX_MAGNITUDE ? magnitude : Double.NaN;
  }

  private static DoubleDouble divideByPairs(
      DoubleDouble spread, double count, double degreesOfFreedom) {
    return spread.divide(count, 0).divide(degreesOfFreedom, 0);
  }
}
