package io.crossdock.connectors.parquet;

import io.crossdock.parquet.format.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * The arrays into which one scan reads ahead from the shard store. A column has about the same size
 * in each row group, so the arrays of a scanned row group fit the next. Thread-safe.
 */
final class PageArrays {
  /** A smaller array costs less to allocate than to find. */
  private static final int MIN_REUSED_BYTES = 8 << 10;

  private List<byte[]> freeArrays = new ArrayList<>();

  /** Returns an array for {@code length} bytes of pages and their padding. */
  synchronized byte[] takeArray(int length) {
    int minLength = length + LittleEndian.PADDING_BYTES;
    if (minLength < MIN_REUSED_BYTES) {
      return new byte[minLength];
    }
    for (int i = 0; i < freeArrays.size(); i++) {
      int spareBytes = freeArrays.get(i).length - minLength;
      if (spareBytes >= 0 && spareBytes <= minLength / 4) {
        return freeArrays.remove(i);
      }
    }
    return new byte[minLength + minLength / 16];
  }

  /** Keeps {@code arrays} instead of those that no read has taken. */
  synchronized void returnArrays(List<byte[]> arrays) {
    freeArrays = new ArrayList<>(arrays);
    freeArrays.removeIf(array -> array.length < MIN_REUSED_BYTES);
  }

  synchronized long getRetainedBytes() {
    return freeArrays.stream().mapToLong(array -> array.length).sum();
  }
}
