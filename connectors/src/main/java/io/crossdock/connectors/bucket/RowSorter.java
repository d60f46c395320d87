package io.crossdock.connectors.bucket;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.parquet.write.BitPacker;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.vector.FlatVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of one bucket by their run and an integer key, with a radix sort. The lowest bits
 * of a key with a wide range are ignored, because no reader depends on the order. Not thread-safe.
 */
final class RowSorter {
  static final int BYTES_PER_ROW = 2 * Long.BYTES + Integer.BYTES;

  private static final int RUN_BITS = BitPacker.getBitWidth(CopyPart.MAX_RUN_COUNT - 1);
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private final int[] starts = new int[DIGIT_MASK + 2];
  private final int[] runSizes = new int[CopyPart.MAX_RUN_COUNT];

  /** Each has the run, the key and the row, from the highest bits to the lowest. */
  private long[] entries = new long[0];

  private long[] scratch = new long[0];
  private int[] rows = new int[0];

  /** Returns the row indexes in order, valid until the next call. */
  int[] sortRows(int rowCount, int @Nullable [] runIndexes, @Nullable FlatVector key) {
    if (rows.length < rowCount) {
      rows = new int[rowCount];
      entries = new long[rows.length];
      scratch = new long[rows.length];
    }
    int rowBits = BitPacker.getBitWidth(rowCount);
    int keyBits = initializeEntries(rowCount, rowBits, key);
    Arrays.fill(runSizes, 0);
    runSizes[0] = runIndexes == null ? rowCount : 0;
    for (int row = 0; runIndexes != null && row < rowCount; row++) {
      int run = Math.min(runIndexes[row], CopyPart.MAX_RUN_COUNT - 1);
      runSizes[run]++;
      entries[row] |= (long) run << (rowBits + keyBits);
    }
    for (int bit = 0; bit < keyBits + (runIndexes == null ? 0 : RUN_BITS); bit += DIGIT_BITS) {
      sortByDigit(rowCount, rowBits + bit);
    }
    for (int i = 0; i < rowCount; i++) {
      rows[i] = (int) (entries[i] & ((1L << rowBits) - 1));
    }
    return rows;
  }

  /** Returns the row count of a run in the last result of {@link #sortRows}. */
  int getRunSize(int run) {
    return runSizes[run];
  }

  /** Returns the bit width of the keys in the entries. */
  private int initializeEntries(int rowCount, int rowBits, @Nullable FlatVector key) {
    if (key == null || rowCount == 0) {
      Arrays.setAll(entries, row -> row);
      return 0;
    }
    long[] keys = IntegerColumns.readValues(key, rowCount, scratch);
    long min = keys[0];
    long max = min;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, keys[row]);
      max = Math.max(max, keys[row]);
    }
    int bitWidth = BitPacker.getBitWidth(max - min);
    int shift = Math.max(0, bitWidth - (Long.SIZE - RUN_BITS - rowBits));
    for (int row = 0; row < rowCount; row++) {
      entries[row] = (((keys[row] - min) >>> shift) << rowBits) | row;
    }
    return bitWidth - shift;
  }

  private void sortByDigit(int rowCount, int shift) {
    long[] input = entries;
    long[] output = scratch;
    Arrays.fill(starts, 0);
    for (int i = 0; i < rowCount; i++) {
      starts[((int) (input[i] >>> shift) & DIGIT_MASK) + 1]++;
    }
    for (int digit = 1; digit <= DIGIT_MASK; digit++) {
      starts[digit] += starts[digit - 1];
    }
    for (int i = 0; i < rowCount; i++) {
      output[starts[(int) (input[i] >>> shift) & DIGIT_MASK]++] = input[i];
    }
    entries = output;
    scratch = input;
  }
}
