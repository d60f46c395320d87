package io.crossdock.vector;

import java.util.Arrays;

/** NUMERIC values of more than 18 digits in two's complement, UUID values and INTERVAL values. */
public final class Int128Vector extends FlatVector {
  private long[] highs = new long[0];
  private long[] lows = new long[0];

  public Int128Vector(DataType type) {
    super(type, PhysicalType.INT128);
  }

  /** Returns the backing array of high words, which is replaced when the vector grows. */
  public long[] getHighs() {
    return highs;
  }

  /** Returns the backing array of low words, which is replaced when the vector grows. */
  public long[] getLows() {
    return lows;
  }

  public void appendInt128(long high, long low) {
    int row = addRow();
    highs[row] = high;
    lows[row] = low;
  }

  /** Returns true if each of the first {@code rowCount} values equals its signed low word. */
  public boolean fitsLongs(int rowCount) {
    long[] highWords = highs;
    long[] lowWords = lows;
    long difference = 0;
    for (int row = 0; row < rowCount; row++) {
      difference |= highWords[row] ^ (lowWords[row] >> 63);
    }
    return difference == 0;
  }

  /** Sets each value to its signed low word. */
  public void extendSigns() {
    long[] highWords = highs;
    long[] lowWords = lows;
    for (int row = 0, end = size; row < end; row++) {
      highWords[row] = lowWords[row] >> 63;
    }
  }

  @Override
  void growValues(int capacity) {
    highs = Arrays.copyOf(highs, capacity);
    lows = Arrays.copyOf(lows, capacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int count, int targetRow) {
    Int128Vector input = (Int128Vector) source;
    System.arraycopy(input.highs, offset, highs, targetRow, count);
    System.arraycopy(input.lows, offset, lows, targetRow, count);
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    Int128Vector input = (Int128Vector) source;
    for (int i = 0; i < count; i++) {
      int row = rows[offset + i];
      highs[targetRow + i] = input.highs[row];
      lows[targetRow + i] = input.lows[row];
    }
  }

  @Override
  long getValueBytes() {
    return 2L * highs.length * Long.BYTES;
  }
}
