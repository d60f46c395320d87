package io.crossdock.parquet.read;

import io.crossdock.parquet.format.ParquetFormatException;

/** Decodes DELTA_BINARY_PACKED. The input is left after the last miniblock that holds a value. */
final class DeltaDecoder {
  private static final int MAX_BLOCK_SIZE = 1 << 24;

  private int[] deltas = new int[0];
  private int miniblockCount;
  private int miniblockSize;

  void decodeInts(ByteSource input, int[] output, int count) {
    int value = (int) readHeader(input, count);
    if (count > 0) {
      output[0] = value;
    }
    for (int index = 1; index < count; ) {
      int minDelta = (int) input.readZigzag();
      int bitWidths = input.takeBytes(miniblockCount);
      for (int miniblock = 0; miniblock < miniblockCount && index < count; miniblock++) {
        int bitWidth = getBitWidth(input, bitWidths + miniblock);
        int length = Math.min(miniblockSize, count - index);
        int offset = takeMiniblock(input, bitWidth, length);
        if (bitWidth <= Integer.SIZE) {
          BitUnpacker.unpackInts(input.bytes, offset, bitWidth, output, index, length);
        } else {
          // Some writers compute the deltas of 32-bit values in 64 bits.
          long[] wideDeltas = new long[length];
          BitUnpacker.unpackLongs(input.bytes, offset, bitWidth, wideDeltas, 0, length);
          for (int i = 0; i < length; i++) {
            output[index + i] = (int) wideDeltas[i];
          }
        }
        value = accumulateInts(output, index, length, value, minDelta);
        index += length;
      }
    }
  }

  void decodeLongs(ByteSource input, long[] output, int count) {
    long value = readHeader(input, count);
    if (count > 0) {
      output[0] = value;
    }
    if (deltas.length < Math.min(miniblockSize, count)) {
      deltas = new int[Math.min(miniblockSize, count)];
    }
    for (int index = 1; index < count; ) {
      long minDelta = input.readZigzag();
      int bitWidths = input.takeBytes(miniblockCount);
      for (int miniblock = 0; miniblock < miniblockCount && index < count; miniblock++) {
        int bitWidth = getBitWidth(input, bitWidths + miniblock);
        int length = Math.min(miniblockSize, count - index);
        int offset = takeMiniblock(input, bitWidth, length);
        if (bitWidth < Integer.SIZE) {
          BitUnpacker.unpackInts(input.bytes, offset, bitWidth, deltas, 0, length);
          value = accumulateNarrowDeltas(deltas, output, index, length, value, minDelta);
        } else {
          BitUnpacker.unpackLongs(input.bytes, offset, bitWidth, output, index, length);
          for (int i = index; i < index + length; i++) {
            value += output[i] + minDelta;
            output[i] = value;
          }
        }
        index += length;
      }
    }
  }

  private static int accumulateInts(int[] values, int offset, int count, int value, int minDelta) {
    for (int i = offset; i < offset + count; i++) {
      value += values[i] + minDelta;
      values[i] = value;
    }
    return value;
  }

  private static long accumulateNarrowDeltas(
      int[] deltas, long[] output, int offset, int count, long value, long minDelta) {
    for (int i = 0; i < count; i++) {
      value += deltas[i] + minDelta;
      output[offset + i] = value;
    }
    return value;
  }

  /** Reads the block layout and returns the first value. */
  private long readHeader(ByteSource input, int expectedCount) {
    long blockSize = input.readVarint();
    long declaredMiniblockCount = input.readVarint();
    long valueCount = input.readVarint();
    if (blockSize <= 0
        || blockSize > MAX_BLOCK_SIZE
        || declaredMiniblockCount <= 0
        || declaredMiniblockCount > blockSize
        || blockSize % (declaredMiniblockCount * Byte.SIZE) != 0) {
      throw new ParquetFormatException(
          "a delta block of %d values has %d miniblocks"
              .formatted(blockSize, declaredMiniblockCount));
    }
    if (valueCount != expectedCount) {
      throw new ParquetFormatException(
          "a delta page has %d values instead of %d".formatted(valueCount, expectedCount));
    }
    miniblockCount = (int) declaredMiniblockCount;
    miniblockSize = (int) (blockSize / declaredMiniblockCount);
    return input.readZigzag();
  }

  private static int getBitWidth(ByteSource input, int offset) {
    int bitWidth = input.bytes[offset] & 0xFF;
    if (bitWidth > Long.SIZE) {
      throw new ParquetFormatException("the delta bit width %d exceeds 64".formatted(bitWidth));
    }
    return bitWidth;
  }

  /** Consumes a miniblock, whose padding may be missing at the end of the page. */
  private int takeMiniblock(ByteSource input, int bitWidth, int valueCount) {
    long usedBytes = Math.ceilDiv((long) valueCount * bitWidth, Byte.SIZE);
    long paddedBytes = (long) miniblockSize / Byte.SIZE * bitWidth;
    return input.takeBytes(Math.max(usedBytes, Math.min(paddedBytes, input.available())));
  }
}
