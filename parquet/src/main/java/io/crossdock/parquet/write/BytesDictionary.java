package io.crossdock.parquet.write;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;

/**
 * Assigns consecutive indexes to distinct byte strings, by open addressing. The other columns evict
 * it from the CPU cache between batches, so short loops load it first, and their misses overlap.
 */
final class BytesDictionary {
  private static final int MIN_SLOTS_PER_VALUE = 2;
  private static final long TAG_MASK = -1L << Integer.SIZE;

  private final BytesVector values = new BytesVector(DataType.BYTEA);

  /** The high half of a value's hash, and its index plus one; 0 marks an empty slot. */
  private long[] slots = new long[64];

  /** Writes the index of each row of {@code input}. {@code tags} is scratch space for as many. */
  void addValues(BytesVector input, long[] tags, int[] indexes, int offset) {
    int count = input.getSize();
    ensureCapacity(values.getSize() + count);
    byte[] data = input.getData();
    int[] starts = input.getStarts();
    int[] lengths = input.getLengths();
    for (int row = 0; row < count; row++) {
      tags[row] =
          VectorHasher.hashLong(VectorHasher.computeTransientWord(data, starts[row], lengths[row]))
              & TAG_MASK;
    }
    for (int row = 0; row < count; row++) {
      indexes[offset + row] = (int) slots[getHomeSlot(tags[row])] - 1;
    }
    if (values.getSize() > 0) {
      values.prefetchValues(indexes, offset, count);
    }
    for (int row = 0; row < count; row++) {
      indexes[offset + row] = addValue(input, row, tags[row]);
    }
  }

  private int getHomeSlot(long tag) {
    return (int) (tag >>> Integer.SIZE) & (slots.length - 1);
  }

  private int addValue(BytesVector input, int row, long tag) {
    int slot = getHomeSlot(tag);
    for (long entry; (entry = slots[slot]) != 0; slot = (slot + 1) & (slots.length - 1)) {
      if ((entry & TAG_MASK) == tag && input.computeDifference(row, values, (int) entry - 1) == 0) {
        return (int) entry - 1;
      }
    }
    values.appendBytes(input.getData(), input.getStarts()[row], input.getLengths()[row]);
    slots[slot] = tag | values.getSize();
    return values.getSize() - 1;
  }

  private void ensureCapacity(int valueCount) {
    if (valueCount * MIN_SLOTS_PER_VALUE <= slots.length) {
      return;
    }
    long[] oldSlots = slots;
    slots = new long[2 * Integer.highestOneBit(valueCount * MIN_SLOTS_PER_VALUE - 1)];
    for (long entry : oldSlots) {
      if (entry != 0) {
        int slot = getHomeSlot(entry);
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }

  BytesVector getValues() {
    return values;
  }

  void clear() {
    Arrays.fill(slots, 0);
    values.clear();
  }

  long getRetainedBytes() {
    return values.getRetainedBytes() + (long) slots.length * Long.BYTES;
  }
}
