package io.crossdock.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The values of NUMERIC without a precision, each of which has its own scale. A value is its scale
 * in two bytes, and then its unscaled value in big-endian two's complement: 8 or 16 bytes if those
 * suffice, and otherwise as few as possible.
 */
public final class ScaledDecimals {
  /** PostgreSQL's limit on fraction digits. */
  private static final int MAX_SCALE = 16_383;

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int LONG_VALUE_BYTES = Short.BYTES + Long.BYTES;
  private static final int INT128_VALUE_BYTES = LONG_VALUE_BYTES + Long.BYTES;
  private static final double MAX_ESTIMATE_ERROR = 1e-12;
  private static final double[] INVERSE_POWERS =
      IntStream.range(0, 100).mapToDouble(scale -> Math.pow(10, -scale)).toArray();

  private ScaledDecimals() {}

  public static int getScale(BytesVector vector, int row) {
    return (short) SHORTS.get(vector.getData(), vector.starts[row]);
  }

  public static boolean fitsLong(BytesVector vector, int row) {
    return vector.lengths[row] == LONG_VALUE_BYTES;
  }

  public static boolean fitsInt128(BytesVector vector, int row) {
    return vector.lengths[row] <= INT128_VALUE_BYTES;
  }

  /** Returns the high word of an unscaled value that fits 128 bits. */
  public static long getHigh(BytesVector vector, int row) {
    long firstWord = (long) LONGS.get(vector.getData(), vector.starts[row] + Short.BYTES);
    // Quotients have either length at random, so a branch would be mispredicted.
    return firstWord >> (((vector.lengths[row] - INT128_VALUE_BYTES) >> 31) & 63);
  }

  /** Returns the low word of the unscaled value. */
  public static long getLow(BytesVector vector, int row) {
    return (long)
        LONGS.get(vector.getData(), vector.starts[row] + vector.lengths[row] - Long.BYTES);
  }

  static BigDecimal decodeValue(byte[] data, int start, int length) {
    int scale = (short) SHORTS.get(data, start);
    return length == LONG_VALUE_BYTES
        ? BigDecimal.valueOf((long) LONGS.get(data, start + Short.BYTES), scale)
        : new BigDecimal(new BigInteger(data, start + Short.BYTES, length - Short.BYTES), scale);
  }

  /** Appends a 128-bit unscaled value that has at most 38 integer digits at {@code scale}. */
  public static void appendUnscaled(BytesVector vector, long high, long low, int scale) {
    int start = vector.allocateData(countValueBytes(high, low));
    setUnscaled(vector, vector.addRow(), start, high, low, scale);
  }

  /** Quotients have either length at random, so a branch would be mispredicted. */
  private static int countValueBytes(long high, long low) {
    long excessBits = high ^ (low >> 63);
    return LONG_VALUE_BYTES + (int) ((excessBits | -excessBits) >>> 63) * Long.BYTES;
  }

  /** Resets {@code vector} to rows of up to 128 bits, and returns the position for the first. */
  static int allocateRows(BytesVector vector, int rowCount) {
    vector.reset(rowCount);
    return vector.allocateData((long) rowCount * INT128_VALUE_BYTES);
  }

  /** Stores {@code row} at the allocated position {@code start}, and returns the next position. */
  static int setUnscaled(BytesVector vector, int row, int start, long high, long low, int scale) {
    int length = countValueBytes(high, low);
    byte[] data = vector.getData();
    SHORTS.set(data, start, (short) scale);
    LONGS.set(data, start + Short.BYTES, high);
    LONGS.set(data, start + length - Long.BYTES, low);
    vector.starts[row] = start;
    vector.lengths[row] = length;
    return start + length;
  }

  /** Returns false unless each row fits 64 bits. An empty row, which is NULL, is read as 0. */
  static boolean tryReadLongs(BytesVector vector, int rowCount, long[] values, int[] scales) {
    byte[] data = vector.getData();
    if (data.length < LONG_VALUE_BYTES) {
      return false;
    }
    for (int i = 0; i < rowCount; i++) {
      int valueMask = -vector.lengths[i] >> 31;
      if (vector.lengths[i] != (LONG_VALUE_BYTES & valueMask)) {
        return false;
      }
      int start = vector.starts[i] & valueMask;
      scales[i] = (short) SHORTS.get(data, start) & valueMask;
      values[i] = (long) LONGS.get(data, start + Short.BYTES) & valueMask;
    }
    return true;
  }

  static void setLongs(BytesVector vector, int rowCount, long[] values, int[] scales) {
    vector.reset(rowCount);
    int start = vector.allocateData((long) rowCount * LONG_VALUE_BYTES);
    byte[] data = vector.getData();
    Arrays.fill(vector.lengths, 0, rowCount, LONG_VALUE_BYTES);
    for (int i = 0; i < rowCount; i++, start += LONG_VALUE_BYTES) {
      vector.starts[i] = start;
      SHORTS.set(data, start, (short) scales[i]);
      LONGS.set(data, start + Short.BYTES, values[i]);
    }
  }

  /** Appends {@code value} without rounding, and without a limit on its integer digits. */
  public static void appendValue(BytesVector vector, BigDecimal value) {
    if (value.scale() > MAX_SCALE) {
      throw Decimals.createOverflow(vector.getType());
    }
    appendState(vector, value);
  }

  /**
   * Like {@link #appendValue}, for an aggregate's sum of values or of their squares. The scale of a
   * square still fits in two bytes.
   */
  public static void appendState(BytesVector vector, BigDecimal value) {
    int scale = Math.max(0, value.scale());
    BigInteger unscaled = value.setScale(scale).unscaledValue();
    if (unscaled.bitLength() < Long.SIZE) {
      appendUnscaled(vector, unscaled.longValue() >> 63, unscaled.longValue(), scale);
    } else if (unscaled.bitLength() < 2 * Long.SIZE) {
      appendUnscaled(
          vector, unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue(), scale);
    } else {
      byte[] bytes = unscaled.toByteArray();
      int position = appendScale(vector, scale, bytes.length);
      System.arraycopy(bytes, 0, vector.getData(), position, bytes.length);
    }
  }

  static int compareRows(BytesVector left, int i, BytesVector right, int j) {
    double first = estimateValue(left, i);
    double second = estimateValue(right, j);
    if (areDistinctEstimates(first, second)) {
      return Double.compare(first, second);
    }
    return ValueOrder.compareBytes(left, i, right, j) == 0
        ? 0
        : Decimals.toBigDecimal(left, i).compareTo(Decimals.toBigDecimal(right, j));
  }

  /** Returns NaN for a value with many digits. */
  public static double estimateValue(BytesVector vector, int row) {
    int scale = getScale(vector, row);
    if (!fitsInt128(vector, row) || scale >= INVERSE_POWERS.length) {
      return Double.NaN;
    }
    return estimateValue(getHigh(vector, row), getLow(vector, row), scale);
  }

  /** Requires a scale below 100. */
  public static double estimateValue(long high, long low, int scale) {
    return (((double) high + (double) (low >>> 63)) * 0x1p64 + (double) low)
        * INVERSE_POWERS[scale];
  }

  /** Returns true if the values of two estimates have the order of the estimates. */
  public static boolean areDistinctEstimates(double first, double second) {
    return Math.abs(first - second) > MAX_ESTIMATE_ERROR * Math.abs(first);
  }

  /** Appends a row, and returns the position of its unscaled value of {@code byteCount} bytes. */
  private static int appendScale(BytesVector vector, int scale, int byteCount) {
    int length = Short.BYTES + byteCount;
    int start = vector.allocateData(length);
    SHORTS.set(vector.getData(), start, (short) scale);
    vector.appendView(start, length);
    return start + Short.BYTES;
  }
}
