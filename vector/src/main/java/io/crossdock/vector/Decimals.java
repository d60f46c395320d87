package io.crossdock.vector;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.stream.IntStream;

/** Exact arithmetic on the unscaled values of NUMERIC types. Rounding is half away from zero. */
public final class Decimals {

  private static final long[] POWER_HIGHS = new long[DataType.MAX_PRECISION + 1];
  private static final long[] POWER_LOWS = new long[DataType.MAX_PRECISION + 1];
  private static final double[] INVERSE_POWERS_OF_TWO =
      IntStream.range(0, Long.SIZE).mapToDouble(exponent -> Math.scalb(1.0, -exponent)).toArray();
  private static final double[] DOUBLE_POWERS = new double[23];

  static {
    for (int i = 0; i < POWER_LOWS.length; i++) {
      BigInteger power = BigInteger.TEN.pow(i);
      POWER_HIGHS[i] = power.shiftRight(Long.SIZE).longValue();
      POWER_LOWS[i] = power.longValue();
      if (i < DOUBLE_POWERS.length) {
        DOUBLE_POWERS[i] = power.doubleValue();
      }
    }
  }

  private Decimals() {}

  /** Returns 10 to the power {@code exponent}, which is from 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWER_LOWS[exponent];
  }

  /** Returns true if the 128-bit integer equals its low word. */
  public static boolean fitsLong(long high, long low) {
    return high == low >> 63;
  }

  /**
   * Returns the high word of a row of physical type INT, LONG or INT128, or of a NUMERIC that fits
   * 128 bits.
   */
  public static long getHigh(FlatVector vector, int row) {
    if (vector instanceof BytesVector numbers) {
      return ScaledDecimals.getHigh(numbers, row);
    }
    return vector instanceof Int128Vector wide ? wide.getHighs()[row] : getLow(vector, row) >> 63;
  }

  /** Returns the low word of a row of physical type INT, LONG or INT128, or of any NUMERIC. */
  public static long getLow(FlatVector vector, int row) {
    if (vector instanceof LongVector longs) {
      return longs.getValues()[row];
    }
    if (vector instanceof IntVector ints) {
      return ints.getValues()[row];
    }
    return vector instanceof Int128Vector wide
        ? wide.getLows()[row]
        : ScaledDecimals.getLow((BytesVector) vector, row);
  }

  /** Returns true if the unscaled value of an integer or NUMERIC row equals its low word. */
  public static boolean fitsLong(FlatVector vector, int row) {
    return vector instanceof BytesVector numbers
        ? ScaledDecimals.fitsLong(numbers, row)
        : fitsLong(getHigh(vector, row), getLow(vector, row));
  }

  public static int getScale(FlatVector vector, int row) {
    return vector instanceof BytesVector numbers
        ? ScaledDecimals.getScale(numbers, row)
        : vector.getType().scale();
  }

  public static boolean fitsInt128(FlatVector vector, int row) {
    return !(vector instanceof BytesVector numbers) || ScaledDecimals.fitsInt128(numbers, row);
  }

  /** Returns the length of a 128-bit integer without its sign bit. */
  static int countBits(long high, long low) {
    long sign = high >> 63;
    return high == sign
        ? Long.SIZE - Long.numberOfLeadingZeros(low ^ sign)
        : 2 * Long.SIZE - Long.numberOfLeadingZeros(high ^ sign);
  }

  /** Returns 0 for zero. */
  static int countDigits(long high, long low) {
    // 1233 / 4096 approximates log10(2).
    int estimate = countBits(high, low) * 1233 / 4096;
    return fitsPrecision(high, low, estimate) ? estimate : estimate + 1;
  }

  /** Returns true if the 128-bit integer has at most {@code precision} digits. */
  public static boolean fitsPrecision(long high, long low, int precision) {
    long magnitudeHigh = high < 0 ? negateHigh(high, low) : high;
    long magnitudeLow = high < 0 ? -low : low;
    return magnitudeHigh == POWER_HIGHS[precision]
        ? Long.compareUnsigned(magnitudeLow, POWER_LOWS[precision]) < 0
        : Long.compareUnsigned(magnitudeHigh, POWER_HIGHS[precision]) < 0;
  }

  /** Returns the high word of the negated value. Its low word is {@code -low}. */
  public static long negateHigh(long high, long low) {
    return low == 0 ? -high : ~high;
  }

  /** Returns the carry, 0 or 1, of the unsigned sum of two low words. */
  public static long computeCarry(long left, long right) {
    return ((left & right) | ((left | right) & ~(left + right))) >>> 63;
  }

  /** Divides by a positive {@code divisor}. */
  public static long divideRounding(long dividend, long divisor) {
    long quotient = dividend / divisor;
    long remainder = Math.abs(dividend - quotient * divisor);
    return remainder >= divisor - remainder ? quotient + Long.signum(dividend) : quotient;
  }

  /** Returns true for a dividend below 2^110 and a divisor below 2^60, neither negative. */
  static boolean canDivide(long dividendHigh, long divisor) {
    return ((dividendHigh >>> 46) | (divisor >>> 60)) == 0;
  }

  /** Returns the low word of the truncated quotient. Requires {@link #canDivide}. */
  static long divideToLowWord(long high, long low, long divisor) {
    // The estimate is too small by less than 2^-48 of itself, so its remainder fits 63 bits.
    double estimate =
        ((double) high * 0x1p64 + (double) (low >>> 1) * 2) * (1 - 0x1p-49) / (double) divisor;
    int shift = Math.max(0, Math.getExponent(estimate) - 60);
    long quotient = (long) (estimate * INVERSE_POWERS_OF_TWO[shift]) << shift;
    return quotient + (low - quotient * divisor) / divisor;
  }

  public static BigInteger toBigInteger(long high, long low) {
    return fitsLong(high, low)
        ? BigInteger.valueOf(low)
        : new ScalarValue.Int128Value(high, low).toBigInteger();
  }

  public static BigDecimal toBigDecimal(long high, long low, int scale) {
    return fitsLong(high, low)
        ? BigDecimal.valueOf(low, scale)
        : new BigDecimal(toBigInteger(high, low), scale);
  }

  /** Returns a non-NULL row of an integer or NUMERIC vector. */
  public static BigDecimal toBigDecimal(ColumnVector vector, int row) {
    int scale = vector.getType().scale();
    if (vector.getBase() instanceof Int128Vector wide) {
      int index = vector.getBaseIndex(row);
      return toBigDecimal(wide.getHighs()[index], wide.getLows()[index], scale);
    }
    if (vector.getBase() instanceof BytesVector bytes) {
      int index = vector.getBaseIndex(row);
      return ScaledDecimals.decodeValue(bytes.getData(), bytes.starts[index], bytes.lengths[index]);
    }
    return BigDecimal.valueOf(vector.getLong(row), scale);
  }

  /** Returns the nearest double. */
  public static double toDouble(long high, long low, int scale) {
    if (fitsLong(high, low) && low > -(1L << 53) && low < 1L << 53 && scale < 23) {
      // Both operands are exact, so the one division rounds correctly.
      return (double) low / DOUBLE_POWERS[scale];
    }
    double estimate =
        new DoubleDouble().setDecimal(high, low, scale).roundToDouble(DoubleDouble.MAX_ERROR);
    return Double.isNaN(estimate) ? toBigDecimal(high, low, scale).doubleValue() : estimate;
  }

  /** Returns the double nearest to a non-NULL row of an integer or NUMERIC vector. */
  public static double toDouble(FlatVector vector, int row) {
    return fitsInt128(vector, row)
        ? toDouble(getHigh(vector, row), getLow(vector, row), getScale(vector, row))
        : toBigDecimal(vector, row).doubleValue();
  }

  /** Appends an unscaled value to a NUMERIC vector, or fails if it exceeds the precision. */
  public static void appendUnscaled(FlatVector vector, long high, long low) {
    if (!fitsPrecision(high, low, vector.getType().precision())) {
      throw createOverflow(vector.getType());
    }
    if (vector instanceof LongVector longs) {
      longs.appendLong(low);
    } else {
      ((Int128Vector) vector).appendInt128(high, low);
    }
  }

  /** Rounds {@code value} to the scale of a NUMERIC vector, if it has one, and appends it. */
  public static void appendBigDecimal(FlatVector vector, BigDecimal value) {
    DataType type = vector.getType();
    // The magnitude is tested first, because rescaling a value like 1e999999999 is expensive.
    long integerDigits = (long) value.precision() - value.scale();
    if (vector instanceof BytesVector bytes) {
      if (value.signum() != 0 && integerDigits > DataType.MAX_PRECISION) {
        throw createOverflow(type);
      }
      ScaledDecimals.appendValue(bytes, value);
      return;
    }
    if (value.signum() == 0 || integerDigits < -type.scale()) {
      appendUnscaled(vector, 0, 0);
      return;
    }
    if (integerDigits > type.precision() - type.scale()) {
      throw createOverflow(type);
    }
    BigInteger unscaled = value.setScale(type.scale(), RoundingMode.HALF_UP).unscaledValue();
    appendUnscaled(vector, unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
  }

  /** Returns the 22003 error for a value that does not fit {@code type}. */
  public static QueryException createOverflow(DataType type) {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        type.kind() == TypeKind.NUMERIC
            ? "numeric field overflow: the value does not fit type "
                + type
                + (type.isUnconstrainedNumeric() ? "; use double precision" : "")
            : type + " out of range");
  }

  /** Returns at least the largest magnitude of the first {@code count} values, within rounding. */
  public static double computeMagnitudeBound(long[] values, int count) {
    long magnitudeBits = 0;
    for (int row = 0; row < count; row++) {
      magnitudeBits |= values[row] ^ (values[row] >> 63);
    }
    return (double) magnitudeBits + 1;
  }
}
