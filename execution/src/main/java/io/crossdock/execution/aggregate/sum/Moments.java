package io.crossdock.execution.aggregate.sum;

import io.crossdock.vector.Quotients;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The exact power sums of a group, and the statistics that derive from them.
 *
 * @param spreadX n times the sum of squared deviations of x; likewise {@code spreadY}, and {@code
 *     coSpread} for the products
 * @param isNumeric true to round a variance and its root as PostgreSQL does for NUMERIC
 */
public record Moments(
    BigDecimal count,
    BigDecimal sumX,
    BigDecimal sumY,
    BigDecimal spreadX,
    BigDecimal spreadY,
    BigDecimal coSpread,
    boolean isNumeric) {
  private static final MathContext PRECISION = new MathContext(60);

  /** A statistic, which is null where it is undefined. */
  public interface Statistic {
    @Nullable BigDecimal computeValue(Moments moments);
  }

  /** The average, or else the sum of squared deviations, of one of the arguments (y, x). */
  record MarginalStatistic(int argumentIndex, boolean isAverage) implements Statistic {
    @Override
    public @Nullable BigDecimal computeValue(Moments moments) {
      return divide(isAverage ? moments.sumX : moments.spreadX, moments.count);
    }
  }

  public static Map<String, Statistic> getUnaryStatistics() {
    Statistic sampleVariance = moments -> moments.divideBySamplePairs(moments.spreadX);
    Statistic sampleDeviation =
        moments -> moments.computeRoot(sampleVariance.computeValue(moments));
    return Map.of(
        "var_pop",
        moments -> moments.divideByPairs(moments.spreadX),
        "stddev_pop",
        moments -> moments.computeRoot(moments.divideByPairs(moments.spreadX)),
        "var_samp",
        sampleVariance,
        "variance",
        sampleVariance,
        "stddev_samp",
        sampleDeviation,
        "stddev",
        sampleDeviation);
  }

  /** The statistics of arguments (y, x). */
  public static Map<String, Statistic> getBinaryStatistics() {
    return Map.ofEntries(
        Map.entry("covar_pop", moments -> moments.divideByPairs(moments.coSpread)),
        Map.entry("covar_samp", moments -> moments.divideBySamplePairs(moments.coSpread)),
        Map.entry(
            "corr",
            moments ->
                divide(
                    moments.coSpread, moments.spreadX.multiply(moments.spreadY).sqrt(PRECISION))),
        Map.entry("regr_avgx", new MarginalStatistic(1, true)),
        Map.entry("regr_avgy", new MarginalStatistic(0, true)),
        Map.entry("regr_sxx", new MarginalStatistic(1, false)),
        Map.entry("regr_syy", new MarginalStatistic(0, false)),
        Map.entry("regr_sxy", moments -> divide(moments.coSpread, moments.count)),
        Map.entry("regr_slope", moments -> divide(moments.coSpread, moments.spreadX)),
        Map.entry(
            "regr_intercept",
            moments ->
                divide(
                    moments
                        .sumY
                        .multiply(moments.spreadX)
                        .subtract(moments.sumX.multiply(moments.coSpread)),
                    moments.count.multiply(moments.spreadX))),
        Map.entry(
            "regr_r2",
            moments ->
                moments.spreadY.signum() == 0 && moments.spreadX.signum() != 0
                    ? BigDecimal.ONE
                    : divide(moments.coSpread.pow(2), moments.spreadX.multiply(moments.spreadY))));
  }

  private @Nullable BigDecimal divideByPairs(BigDecimal spread) {
    return divideSpread(spread, count.pow(2));
  }

  private @Nullable BigDecimal divideBySamplePairs(BigDecimal spread) {
    return divideSpread(spread, count.multiply(count.subtract(BigDecimal.ONE)));
  }

  private static @Nullable BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return divisor.signum() == 0 ? null : dividend.divide(divisor, PRECISION);
  }

  private @Nullable BigDecimal divideSpread(BigDecimal spread, BigDecimal divisor) {
    return isNumeric && divisor.signum() != 0
        ? spread.signum() == 0 ? BigDecimal.ZERO : Quotients.divide(spread, divisor)
        : divide(spread, divisor);
  }

  private @Nullable BigDecimal computeRoot(@Nullable BigDecimal value) {
    if (value == null) {
      return null;
    }
    if (!isNumeric) {
      return value.sqrt(PRECISION);
    }
    // Twice the root, truncated at the value's scale, decides the rounding.
    BigInteger doubledRoot =
        value.unscaledValue().multiply(BigInteger.TEN.pow(value.scale())).shiftLeft(2).sqrt();
    return new BigDecimal(doubledRoot.add(BigInteger.ONE).shiftRight(1), value.scale());
  }
}
