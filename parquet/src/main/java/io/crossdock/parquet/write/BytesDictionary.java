package io.crossdock.parquet.write;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Assigns consecutive indexes to distinct byte strings, by open addressing. */
final class BytesDictionary {
  private static final int SLOTS_PER_VALUE = 2;

  /** Values of up to this length are hashed and compared as two words. */
  private static final int INLINE_BYTES = 2 * Long.BYTES;

  private static final long[] WORD_MASKS =
      LongStream.rangeClosed(0, Long.BYTES)
          .map(byteCount -> byteCount == 0 ? 0 : -1L >>> (Long.SIZE - byteCount * Byte.SIZE))
          .toArray();

  private final BytesVector values = new BytesVector(DataType.BYTEA);
  private int[] hashes = new int[64];

  /** The index of a value plus one; 0 marks an empty slot. */
  private int[] slots = new int[hashes.length * SLOTS_PER_VALUE];

  int addValue(byte[] data, int start, int length) {
    long first = readWord(data, start, length);
    long second = readWord(data, start + Long.BYTES, length - Long.BYTES);
    long rest = length > INLINE_BYTES ? VectorHasher.computeBytesWord(data, start, length) : length;
    int hash = (int) VectorHasher.combineHash(VectorHasher.hashLong(first + rest), second);
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (int index; (index = slots[slot] - 1) >= 0; slot = (slot + 1) & mask) {
      if (hashes[index] == hash && values.getLengths()[index] == length) {
        byte[] stored = values.getData();
        int storedStart = values.getStarts()[index];
        boolean isEqual =
            length > INLINE_BYTES
                ? Arrays.equals(
                    data, start, start + length, stored, storedStart, storedStart + length)
                : first == readWord(stored, storedStart, length)
                    && second == readWord(stored, storedStart + Long.BYTES, length - Long.BYTES);
        if (isEqual) {
          return index;
        }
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

  /**
   * Returns the first {@code length} bytes, at most 8, without a branch on the unpredictable
   * length.
   */
  private static long readWord(byte[] data, int start, int length) {
    int byteCount = Math.max(0, Math.min(length, Long.BYTES));
    if (start <= data.length - Long.BYTES) {
      return LittleEndian.getLong(data, start) & WORD_MASKS[byteCount];
    }
    long word = 0;
    for (int i = 0; i < byteCount; i++) {
      word |= (data[start + i] & 0xFFL) << (i * Byte.SIZE);
    }
    return word;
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
