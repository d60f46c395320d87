package io.crossdock.parquet.write;

import io.crossdock.vector.encoding.ByteSink;

/**
 * Encodes the run-length and bit-packing hybrid. Runs are found in whole groups of eight values.
 */
final class RleEncoder {
  private static final int GROUP_SIZE = 8;

  /** A shorter run saves a few bytes and costs the decoder more than unpacking it. */
  private static final int MIN_RUN_LENGTH = 64;

  private static final int MAX_PACKED_LENGTH = 1024;

  private final long[] widenedValues = new long[MAX_PACKED_LENGTH];

  void encodeValues(int[] values, int count, int bitWidth, ByteSink sink) {
    int packedStart = 0;
    for (int start = 0; start < count; ) {
      int end = start + 1;
      while (end < count && values[end] == values[start]) {
        end++;
      }
      end = end == count ? end : end & -GROUP_SIZE;
      if (end - start >= MIN_RUN_LENGTH) {
        writePackedValues(values, packedStart, start, bitWidth, sink);
        writeRun(values[start], end - start, bitWidth, sink);
        packedStart = end;
        start = end;
      } else {
        start += MIN_RUN_LENGTH / 2;
      }
    }
    writePackedValues(values, packedStart, count, bitWidth, sink);
  }

  static void writeRun(int value, int length, int bitWidth, ByteSink sink) {
    sink.writeVarint((long) length << 1);
    for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
      sink.write(value >>> shift);
    }
  }

  private void writePackedValues(int[] values, int from, int to, int bitWidth, ByteSink sink) {
    for (int start = from; start < to; start += MAX_PACKED_LENGTH) {
      int length = Math.min(MAX_PACKED_LENGTH, to - start);
      int groupCount = Math.ceilDiv(length, GROUP_SIZE);
      for (int i = 0; i < length; i++) {
        widenedValues[i] = values[start + i];
      }
      for (int i = length; i < groupCount * GROUP_SIZE; i++) {
        widenedValues[i] = 0;
      }
      sink.writeVarint((long) groupCount << 1 | 1);
      BitPacker.packLongs(widenedValues, 0, groupCount * GROUP_SIZE, bitWidth, sink);
    }
  }
}
