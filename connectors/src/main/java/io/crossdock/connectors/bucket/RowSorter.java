package io.crossdock.connectors.bucket;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.parquet.write.BitPacker;
import io.crossdock.vector.FlatVector;
import java.util.Arrays;

/**
 * Orders rows by an integer key, with a radix sort. The lowest bits of a key with a wide range are
 * ignored, because no reader depends on the order. Not thread-safe.
 */
final class RowSorter {
  static final int BYTES_PER_ROW = 2 * Long.BYTES + Integer.BYTES;

  private static final int MAX_DIGIT_BITS = 12;

  private final int[] starts = new int[(1 << MAX_DIGIT_BITS) + 1];

  /** Each has the key and then the row, from the highest bits to the lowest. */
  private long[] entries = new long[0];

  private long[] scratch = new long[0];

  /** Returns the row indexes in order. */
  int[] sortRows(FlatVector key) {
    int rowCount = key.getSize();
    if (entries.length < rowCount) {
      entries = new long[rowCount];
      scratch = new long[rowCount];
    }
    int rowBits = BitPacker.getBitWidth(rowCount);
    int keyBits = rowCount == 0 ? 0 : initializeEntries(key, rowBits);
    for (int bit = 0, passCount = Math.ceilDiv(keyBits, MAX_DIGIT_BITS);
        passCount > 0;
        passCount--) {
      int digitBits = (keyBits - bit) / passCount;
      sortByDigit(rowCount, rowBits + bit, (1 << digitBits) - 1);
      bit += digitBits;
    }
    int[] rows = new int[rowCount];
    long[] sorted = entries;
    long rowMask = (1L << rowBits) - 1;
    for (int i = 0; i < rowCount; i++) {
      rows[i] = (int) (sorted[i] & rowMask);
    }
    return rows;
  }

  /** Returns the bit width of the keys in the entries. */
  private int initializeEntries(FlatVector key, int rowBits) {
    int rowCount = key.getSize();
    long[] keys = IntegerColumns.readValues(key, rowCount, scratch);
    long min = keys[0];
    long max = min;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, keys[row]);
      max = Math.max(max, keys[row]);
    }
    int bitWidth = BitPacker.getBitWidth(max - min);
    int shift = Math.max(0, bitWidth - (Long.SIZE - rowBits));
    long[] output = entries;
    for (int row = 0; row < rowCount; row++) {
      output[row] = (((keys[row] - min) >>> shift) << rowBits) | row;
    }
    return bitWidth - shift;
  }

  private void sortByDigit(int rowCount, int shift, int mask) {
    long[] input = entries;
    long[] output = scratch;
    int[] offsets = starts;
    Arrays.fill(offsets, 0, mask + 2, 0);
    for (int i = 0; i < rowCount; i++) {
      offsets[((int) (input[i] >>> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit <= mask; digit++) {
      offsets[digit] += offsets[digit - 1];
    }
    for (int i = 0; i < rowCount; i++) {
      output[offsets[(int) (input[i] >>> shift) & mask]++] = input[i];
    }
    entries = output;
    scratch = input;
  }
}
