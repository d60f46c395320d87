package io.crossdock.execution.state;

import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;

/**
 * A Bloom filter of the key hashes of one file. All bits of a key are in one word, and the words
 * are in the order of the hashes, so sorted probes read them sequentially. Its stored form is the
 * least hash, the multiplier that maps hashes to words, and then the words.
 */
final class KeyFilter {
  static final List<DataType> TYPES = List.of(DataType.BIGINT);

  /** Gives about 0.5% of false positives. */
  static final int BYTES_PER_KEY = 2;

  private static final int HEADER_WORD_COUNT = 2;
  private static final int SET_BITS_PER_KEY = 5;

  private final LongVector words = new LongVector(DataType.BIGINT);

  /** Returns the filter of at least one ascending key hash. */
  static KeyFilter ofKeys(LongVector keyHashes) {
    KeyFilter filter = new KeyFilter();
    int keyCount = keyHashes.getSize();
    int wordCount = Math.ceilDiv(keyCount, Long.BYTES / BYTES_PER_KEY);
    filter.words.reset(HEADER_WORD_COUNT + wordCount);
    long[] values = filter.words.getValues();
    long[] keys = keyHashes.getValues();
    Arrays.fill(values, 0);
    values[0] = keys[0];
    values[1] =
        Long.divideUnsigned(-1L, keys[keyCount - 1] - keys[0] + RowLayout.ROW_HASH_MASK)
            * wordCount;
    for (int i = 0; i < keyCount; i++) {
      values[getWordIndex(values, keys[i])] |= computeBits(keys[i]);
    }
    return filter;
  }

  /** Appends a part of the stored form. */
  void appendBatch(RowBatch stored) {
    words.appendRange(stored.getColumn(0), 0, stored.rowCount());
  }

  RowBatch getBatch() {
    return RowBatch.of(words.getSize(), words);
  }

  boolean mayContainKey(long keyHash) {
    long[] values = words.getValues();
    if (keyHash < values[0]) {
      return false;
    }
    long bits = computeBits(keyHash);
    int index = getWordIndex(values, keyHash);
    return index < words.getSize() && (values[index] & bits) == bits;
  }

  long getRetainedBytes() {
    return words.getRetainedBytes();
  }

  private static int getWordIndex(long[] values, long keyHash) {
    return (int)
        Math.min(
            Integer.MAX_VALUE,
            HEADER_WORD_COUNT + Math.unsignedMultiplyHigh(keyHash - values[0], values[1]));
  }

  private static long computeBits(long keyHash) {
    long mixed = VectorHasher.hashLong(keyHash);
    long bits = 0;
    for (int i = 0; i < SET_BITS_PER_KEY; i++) {
      bits |= 1L << (mixed >>> (Byte.SIZE * i));
    }
    return bits;
  }
}
