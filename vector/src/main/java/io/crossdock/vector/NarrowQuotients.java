package io.crossdock.vector;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The quotients of {@link Quotients} for batches of small operands with fixed scales, without an
 * integer division or a branch per row. Not thread-safe.
 */
public final class NarrowQuotients {
  private static final int MAX_OPERAND_BITS = 40;
  private static final int MAX_OPERAND_SCALE = 12;
  private static final int GROUP_BITS = 14;

  /** A floating-point estimate supplies the bits of a quotient above these. */
  private static final int LOW_QUOTIENT_BITS = 20;

  private static final double MAX_UPPER_QUOTIENT = 0x1p50;
  private static final long[] POWER_LOW_WORDS =
      LongStream.iterate(1, power -> power * 10).limit(64).toArray();
  private static final double[] SCALED_POWERS =
      IntStream.range(0, 64)
          .mapToDouble(i -> Math.scalb(Math.pow(10, i), -LOW_QUOTIENT_BITS))
          .toArray();
  private static final List<Magnitudes> MAGNITUDES_BY_SCALE =
      IntStream.rangeClosed(0, MAX_OPERAND_SCALE).mapToObj(Magnitudes::new).toList();

  /** By digit count, the constants that give the weight and first group of a value of one scale. */
  private static final class Magnitudes {
    private static final int MAX_DIGITS = DataType.MAX_LONG_PRECISION + 1;

    private final int[] shiftedWeights = new int[MAX_DIGITS + 1];
    private final double[] factors = new double[MAX_DIGITS + 1];

    /** Half a unit keeps the rounding error of a reciprocal from changing the group. */
    private final double[] offsets = new double[MAX_DIGITS + 1];

    Magnitudes(int scale) {
      for (int digitCount = 1; digitCount <= MAX_DIGITS; digitCount++) {
        int weight = Quotients.getWeight(digitCount, scale);
        int lowerDigitCount = scale + weight * Quotients.GROUP_DIGITS;
        shiftedWeights[digitCount] = weight << GROUP_BITS;
        factors[digitCount] = Math.pow(10, -lowerDigitCount);
        offsets[digitCount] = lowerDigitCount > 0 ? 0.5 : 0;
      }
    }

    /**
     * Returns the weight of {@code magnitude}, above {@link #GROUP_BITS} bits with its first group.
     */
    int computeKey(long magnitude) {
      int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
      int digitCount = estimate + 1 + (int) ((magnitude - POWER_LOW_WORDS[estimate]) >> 63);
      return shiftedWeights[digitCount]
          + (int) (((double) magnitude + offsets[digitCount]) * factors[digitCount]);
    }
  }

  private int[] scales = new int[0];

  /** Returns false, and leaves {@code result} empty, for a large operand or a divisor of zero. */
  public boolean tryDivide(
      long[] dividends,
      int dividendScale,
      long[] divisors,
      int divisorScale,
      int count,
      BytesVector result) {
    long excessBits = 0;
    for (int i = 0; i < count; i++) {
      excessBits |= (Math.abs(dividends[i]) | (Math.abs(divisors[i]) - 1)) >>> MAX_OPERAND_BITS;
    }
    int minScale = Math.max(dividendScale, divisorScale);
    if (excessBits != 0 || minScale > MAX_OPERAND_SCALE) {
      return false;
    }
    scales = scales.length < count ? new int[count] : scales;
    Magnitudes dividendMagnitudes = MAGNITUDES_BY_SCALE.get(dividendScale);
    Magnitudes divisorMagnitudes = MAGNITUDES_BY_SCALE.get(divisorScale);
    for (int i = 0; i < count; i++) {
      // The subtraction borrows from the weight unless the dividend's first group is larger.
      int weight =
          (dividendMagnitudes.computeKey(Math.abs(dividends[i]))
                  - divisorMagnitudes.computeKey(Math.abs(divisors[i]))
                  - 1)
              >> GROUP_BITS;
      scales[i] =
          Math.max(Quotients.MIN_SIGNIFICANT_DIGITS - weight * Quotients.GROUP_DIGITS, minScale);
    }
    return tryAppendQuotients(dividends, divisors, divisorScale - dividendScale, count, result);
  }

  private boolean tryAppendQuotients(
      long[] dividends, long[] divisors, int scaleDifference, int count, BytesVector result) {
    int position = ScaledDecimals.allocateRows(result, count);
    for (int i = 0; i < count; i++) {
      long numerator = Math.abs(dividends[i]);
      long denominator = Math.abs(divisors[i]);
      int shift = scales[i] + scaleDifference;
      double reciprocal = 1 / (double) denominator;
      double estimate = (double) numerator * SCALED_POWERS[shift] * reciprocal;
      if (estimate >= MAX_UPPER_QUOTIENT) {
        result.clear();
        return false;
      }
      long upper = (long) estimate;
      long low = upper << LOW_QUOTIENT_BITS;
      // The remainder fits 62 bits, so the low words of its terms suffice.
      long remainder = numerator * POWER_LOW_WORDS[shift] + (denominator >> 1) - low * denominator;
      // The correction is first the exact one or one less.
      long correction = (long) Math.floor((double) remainder * reciprocal - 0.25);
      correction += (denominator - 1 - (remainder - correction * denominator)) >>> 63;
      long high =
          (upper >>> (Long.SIZE - LOW_QUOTIENT_BITS))
              + (correction >> 63)
              + Decimals.computeCarry(low, correction);
      low += correction;
      long sign = (dividends[i] ^ divisors[i]) >> 63;
      position =
          ScaledDecimals.setUnscaled(
              result,
              i,
              position,
              (high ^ sign) + ((sign & ~(low | -low)) >>> 63),
              (low ^ sign) - sign,
              scales[i]);
    }
    return true;
  }
}
