package io.crossdock.parquet.write;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.vector.encoding.ByteSink;

/** Packs values least significant bit first. */
public final class BitPacker {
  private BitPacker() {}

  public static int getBitWidth(long maxValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
  }

  /**
   * Packs {@code count} values of at most {@code bitWidth} bits; {@code count} is a multiple of 8.
   */
  public static void packLongs(long[] values, int offset, int count, int bitWidth, ByteSink sink) {
    int byteCount = count / Byte.SIZE * bitWidth;
    byte[] output = sink.reserve(byteCount);
    int position = sink.getSize();
    sink.setSize(position + byteCount);
    // Several narrow values are joined first, which shortens the dependency chain of the stores.
    if (bitWidth <= 14) {
      packNarrowValues(values, offset, count, bitWidth, output, position);
    } else if (bitWidth <= 28) {
      packMediumValues(values, offset, count, bitWidth, output, position);
    } else {
      packWideValues(values, offset, count, bitWidth, output, position);
    }
  }

  private static void packNarrowValues(
      long[] values, int offset, int count, int bitWidth, byte[] output, int position) {
    int halfBits = 4 * bitWidth;
    for (int i = offset; i < offset + count; i += 8, position += bitWidth) {
      long first =
          values[i]
              | values[i + 1] << bitWidth
              | values[i + 2] << (2 * bitWidth)
              | values[i + 3] << (3 * bitWidth);
      long second =
          values[i + 4]
              | values[i + 5] << bitWidth
              | values[i + 6] << (2 * bitWidth)
              | values[i + 7] << (3 * bitWidth);
      LittleEndian.setLong(output, position, first);
      LittleEndian.setLong(
          output,
          position + (halfBits >>> 3),
          first >>> (halfBits & ~7) | second << (halfBits & 7));
    }
  }

  private static void packMediumValues(
      long[] values, int offset, int count, int bitWidth, byte[] output, int position) {
    long buffer = 0;
    int bitCount = 0;
    for (int i = offset; i < offset + count; i += 2) {
      buffer |= (values[i] | values[i + 1] << bitWidth) << bitCount;
      bitCount += 2 * bitWidth;
      LittleEndian.setLong(output, position, buffer);
      position += bitCount >>> 3;
      buffer >>>= bitCount & ~7;
      bitCount &= 7;
    }
  }

  private static void packWideValues(
      long[] values, int offset, int count, int bitWidth, byte[] output, int position) {
    long buffer = 0;
    int bitCount = 0;
    for (int i = offset; i < offset + count; i++) {
      buffer |= values[i] << bitCount;
      bitCount += bitWidth;
      if (bitCount >= Long.SIZE) {
        LittleEndian.setLong(output, position, buffer);
        position += Long.BYTES;
        bitCount -= Long.SIZE;
        buffer = bitCount == 0 ? 0 : values[i] >>> (bitWidth - bitCount);
      }
    }
    LittleEndian.setLong(output, position, buffer);
  }
}
