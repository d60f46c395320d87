package io.crossdock.vector.encoding;

import org.jspecify.annotations.Nullable;

/** Boolean arrays as one bit per value, least significant bit first. */
final class Bitmaps {
  private Bitmaps() {}

  static int getByteCount(int bitCount) {
    return (bitCount + 7) >>> 3;
  }

  static void write(boolean[] values, int offset, int count, ByteSink sink) {
    int start = sink.allocate(getByteCount(count));
    byte[] bytes = sink.getBytes();
    for (int first = 0; first < count; first += 8) {
      int bits = 0;
      for (int bit = 0; bit < Math.min(8, count - first); bit++) {
        bits |= (values[offset + first + bit] ? 1 : 0) << bit;
      }
      bytes[start + (first >>> 3)] = (byte) bits;
    }
  }

  static void read(byte[] bytes, int offset, int @Nullable [] rows, int count, boolean[] output) {
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      output[i] = (bytes[offset + (row >>> 3)] >>> (row & 7) & 1) != 0;
    }
  }
}
