package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.LONGS;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the distinct values in a range of strings, and stops early if there are too many. */
final class StringDictionaryBuilder {
  private static final int MAX_ENTRY_COUNT = 1024;

  /** Fewer rows are not worth a dictionary. */
  static final int MIN_ROW_COUNT = 32;

  /** The attempt ends if this many leading rows are nearly all distinct. */
  private static final int SAMPLE_ROW_COUNT = 128;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Entry index plus one; 0 marks an empty slot. */
  private final short[] slots = new short[4 * MAX_ENTRY_COUNT];

  private final int[] entryRows = new int[MAX_ENTRY_COUNT];
  private final int[] entryLengths = new int[MAX_ENTRY_COUNT];
  private final long[] entryPrefixes = new long[MAX_ENTRY_COUNT];
  private final long[] entrySuffixes = new long[MAX_ENTRY_COUNT];

  /** Returns the first row of each entry of the last dictionary. */
  int[] getEntryRows() {
    return entryRows;
  }

  /**
   * Writes each row's entry index to {@code indexes} and returns the entry count, or -1 if a
   * dictionary would not be smaller. All NULL rows share one NULL entry.
   */
  int build(BytesVector vector, int offset, int count, long[] indexes) {
    int entryLimit = Math.min(MAX_ENTRY_COUNT, count / 2);
    int slotMask = Math.min(slots.length, Integer.highestOneBit(entryLimit) * 8) - 1;
    Arrays.fill(slots, 0, slotMask + 1, (short) 0);
    byte[] data = vector.getData();
    int[] starts = vector.getStarts();
    int[] lengths = vector.getLengths();
    boolean[] nulls = vector.getNulls();
    int entryCount = 0;
    for (int i = 0; i < count; i++) {
      int row = offset + i;
      int start = starts[row];
      int length = nulls != null && nulls[row] ? -1 : lengths[row];
      long prefix = loadPrefix(data, start, length);
      long suffix = length > Long.BYTES ? (long) LONGS.get(data, start + length - Long.BYTES) : 0;
      long middle = length > 2 * Long.BYTES ? (long) LONGS.get(data, start + length / 2 - 4) : 0;
      int slot =
          (int)
                  ((((prefix * MULTIPLIER + suffix) * MULTIPLIER + middle + length) * MULTIPLIER)
                      >>> 52)
              & slotMask;
      int entry;
      while ((entry = slots[slot] - 1) >= 0) {
        if (entryPrefixes[entry] == prefix
            && entrySuffixes[entry] == suffix
            && entryLengths[entry] == length
            && (length <= 2 * Long.BYTES
                || Arrays.equals(
                    data,
                    start,
                    start + length,
                    data,
                    starts[entryRows[entry]],
                    starts[entryRows[entry]] + length))) {
          break;
        }
        slot = (slot + 1) & slotMask;
      }
      if (entry < 0) {
        if (entryCount == entryLimit
            || (entryCount == SAMPLE_ROW_COUNT && i < SAMPLE_ROW_COUNT + 4)) {
          return -1;
        }
        entry = entryCount++;
        slots[slot] = (short) entryCount;
        entryRows[entry] = row;
        entryLengths[entry] = length;
        entryPrefixes[entry] = prefix;
        entrySuffixes[entry] = suffix;
      }
      indexes[i] = entry;
    }
    return entryCount;
  }

  /**
   * Like {@link #build}, for rows that have a dictionary, which it reduces to the entries in use.
   *
   * @param rows null for the consecutive rows from {@code offset}
   */
  int renumberEntries(
      DictionaryVector vector, int @Nullable [] rows, int offset, int count, long[] indexes) {
    if (vector.getBase().getSize() > slots.length) {
      return -1;
    }
    Arrays.fill(slots, 0, vector.getBase().getSize(), (short) 0);
    int entryLimit = Math.min(MAX_ENTRY_COUNT, count / 2);
    int[] oldIndexes = vector.getIndexes();
    int entryCount = 0;
    for (int i = 0; i < count; i++) {
      int oldIndex = oldIndexes[rows == null ? offset + i : rows[offset + i]];
      if (slots[oldIndex] == 0) {
        if (entryCount == entryLimit) {
          return -1;
        }
        entryRows[entryCount++] = oldIndex;
        slots[oldIndex] = (short) entryCount;
      }
      indexes[i] = slots[oldIndex] - 1L;
    }
    return entryCount;
  }

  /** Returns the first {@code min(length, 8)} bytes of a value, padded with zeros. */
  private static long loadPrefix(byte[] data, int start, int length) {
    if (length <= 0) {
      return 0;
    }
    if (start <= data.length - Long.BYTES) {
      return (long) LONGS.get(data, start)
          & (-1L >>> (Long.SIZE - 8 * Math.min(length, Long.BYTES)));
    }
    long prefix = 0;
    for (int i = 0; i < length; i++) {
      prefix |= (data[start + i] & 0xFFL) << (8 * i);
    }
    return prefix;
  }
}
