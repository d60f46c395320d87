package io.crossdock.parquet.write;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;

/** Assigns consecutive indexes to distinct byte strings, by open addressing. */
final class BytesDictionary {
  private static final int SLOTS_PER_VALUE = 2;

  private final BytesVector values = new BytesVector(DataType.BYTEA);
  private int[] hashes = new int[64];

  /** The index of a value plus one; 0 marks an empty slot. */
  private int[] slots = new int[hashes.length * SLOTS_PER_VALUE];

  int addValue(byte[] data, int start, int length) {
    int hash = (int) VectorHasher.hashLong(VectorHasher.computeBytesWord(data, start, length));
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (int index; (index = slots[slot] - 1) >= 0; slot = (slot + 1) & mask) {
      int valueStart = values.getStarts()[index];
      if (hashes[index] == hash
          && Arrays.equals(
              data,
              start,
              start + length,
              values.getData(),
              valueStart,
              valueStart + values.getLengths()[index])) {
        return index;
      }
    }
    int index = values.getSize();
    values.appendBytes(data, start, length);
    hashes[index] = hash;
    slots[slot] = index + 1;
    if (values.getSize() == hashes.length) {
      grow();
    }
    return index;
  }

  private void grow() {
    hashes = Arrays.copyOf(hashes, 2 * hashes.length);
    slots = new int[hashes.length * SLOTS_PER_VALUE];
    int mask = slots.length - 1;
    for (int index = 0; index < values.getSize(); index++) {
      int slot = hashes[index] & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = index + 1;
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
    return values.getRetainedBytes() + ((long) hashes.length + slots.length) * Integer.BYTES;
  }
}
