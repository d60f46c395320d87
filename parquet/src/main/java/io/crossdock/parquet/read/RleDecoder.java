package io.crossdock.parquet.read;

import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.encoding.BitUnpacker;
import java.util.Arrays;

/** Decodes the run-length and bit-packing hybrid of levels, dictionary indexes and booleans. */
final class RleDecoder {
  private RleDecoder() {}

  static void decodeValues(ByteSource input, int bitWidth, int[] output, int count) {
    if (bitWidth > Integer.SIZE) {
      throw new ParquetFormatException("the bit width %d exceeds 32".formatted(bitWidth));
    }
    int decodedCount = 0;
    while (decodedCount < count) {
      long header = input.readVarint();
      long runLength = Math.min(header >>> 1, Integer.MAX_VALUE);
      if ((header & 1) == 0) {
        int length = (int) Math.min(runLength, count - decodedCount);
        Arrays.fill(output, decodedCount, decodedCount + length, readRunValue(input, bitWidth));
        decodedCount += length;
      } else {
        // Some writers omit the padding of the last group, so only the used bytes are required.
        int length = (int) Math.min(runLength * 8, count - decodedCount);
        int offset = input.takeBytes(Math.ceilDiv((long) length * bitWidth, Byte.SIZE));
        BitUnpacker.unpackInts(input.bytes, offset, bitWidth, 0, output, decodedCount, length);
        decodedCount += length;
      }
    }
  }

  /**
   * Returns true if the first run repeats {@code value} at least {@code count} times. Consumes
   * nothing.
   */
  static boolean startsWithRun(ByteSource input, int bitWidth, int value, int count) {
    ByteSource copy = new ByteSource(input.bytes, input.getPosition(), input.available());
    long header = copy.readVarint();
    return (header & 1) == 0 && header >>> 1 >= count && readRunValue(copy, bitWidth) == value;
  }

  /**
   * Decodes the deprecated BIT_PACKED level encoding, which stores the most significant bit first.
   */
  static void decodeLegacyLevels(ByteSource input, int bitWidth, int[] output, int count) {
    int offset = input.takeBytes(Math.ceilDiv((long) count * bitWidth, Byte.SIZE));
    long bit = 0;
    for (int i = 0; i < count; i++) {
      int level = 0;
      for (int j = 0; j < bitWidth; j++, bit++) {
        level = (level << 1) | ((input.bytes[offset + (int) (bit >>> 3)] >> (7 - (bit & 7))) & 1);
      }
      output[i] = level;
    }
  }

  private static int readRunValue(ByteSource input, int bitWidth) {
    int value = 0;
    for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
      value |= input.readUnsignedByte() << shift;
    }
    return value;
  }
}
