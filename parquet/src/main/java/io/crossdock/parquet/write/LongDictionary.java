package io.crossdock.parquet.write;

import java.util.Arrays;

/** Assigns consecutive indexes to distinct longs, by open addressing. */
final class LongDictionary {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int SLOTS_PER_VALUE = 4;

  private long[] values = new long[16];

  /** The index of a value plus one; 0 marks an empty slot. */
  private int[] slots = new int[values.length * SLOTS_PER_VALUE];

  private int size;

  /**
   * Writes the index of each value. Returns false, partway, if the size would exceed {@code
   * sizeLimit}.
   */
  boolean tryAddValues(long[] input, int count, int[] indexes, int sizeLimit) {
    for (int i = 0; i < count; i++) {
      int slot = findSlot(input[i]);
      int index = slots[slot] - 1;
      if (index < 0) {
        if (size >= sizeLimit) {
          return false;
        }
        index = size++;
        values[index] = input[i];
        slots[slot] = size;
        if (size == values.length) {
          grow();
        }
      }
      indexes[i] = index;
    }
    return true;
  }

  private int findSlot(long value) {
    int mask = slots.length - 1;
    int slot = (int) ((value * MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && values[slots[slot] - 1] != value) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    values = Arrays.copyOf(values, 2 * size);
    slots = new int[values.length * SLOTS_PER_VALUE];
    for (int index = 0; index < size; index++) {
      slots[findSlot(values[index])] = index + 1;
    }
  }

  long[] getValues() {
    return values;
  }

  int getSize() {
    return size;
  }

  void clear() {
    if (size > 0) {
      Arrays.fill(slots, 0);
      size = 0;
    }
  }

  long getRetainedBytes() {
    return (long) values.length * Long.BYTES + (long) slots.length * Integer.BYTES;
  }
}
