package io.crossdock.execution.hash;

import java.util.Arrays;

/**
 * A list of ids below 65,536 for random access. Each takes one byte while all fit, and otherwise
 * two, so that a column of a large dimension stays in the CPU cache.
 */
final class NarrowIds {
  private byte[] lowBytes = new byte[0];

  /** Empty while all ids fit one byte. */
  private byte[] highBytes = new byte[0];

  private int size;

  int getSize() {
    return size;
  }

  void ensureCapacity(int capacity) {
    if (lowBytes.length < capacity) {
      lowBytes = Arrays.copyOf(lowBytes, Math.max(capacity, size + size / 2));
    }
  }

  /**
   * Appends the first {@code count} of {@code ids}. They and all earlier ids are below {@code
   * idLimit}.
   */
  void appendIds(int[] ids, int count, int idLimit) {
    ensureCapacity(size + count);
    storeBytes(ids, count, 0, lowBytes, size);
    if (idLimit > 1 << Byte.SIZE) {
      if (highBytes.length < size + count) {
        highBytes = Arrays.copyOf(highBytes, lowBytes.length);
      }
      storeBytes(ids, count, Byte.SIZE, highBytes, size);
    }
    size += count;
  }

  private static void storeBytes(int[] ids, int count, int shift, byte[] output, int offset) {
    for (int i = 0; i < count; i++) {
      output[offset + i] = (byte) (ids[i] >> shift);
    }
  }

  /** Writes the ids at the first {@code count} of {@code rows} to another array. */
  void gatherIds(int[] rows, int count, int[] output) {
    byte[] lows = lowBytes;
    for (int i = 0; i < count; i++) {
      output[i] = Byte.toUnsignedInt(lows[rows[i]]);
    }
    byte[] highs = highBytes;
    for (int i = 0; highs.length > 0 && i < count; i++) {
      output[i] |= Byte.toUnsignedInt(highs[rows[i]]) << Byte.SIZE;
    }
  }

  int[] copyRange(int offset, int count) {
    int[] rows = new int[count];
    Arrays.setAll(rows, i -> offset + i);
    int[] ids = new int[count];
    gatherIds(rows, count, ids);
    return ids;
  }

  long getRetainedBytes() {
    return (long) lowBytes.length + highBytes.length;
  }
}
