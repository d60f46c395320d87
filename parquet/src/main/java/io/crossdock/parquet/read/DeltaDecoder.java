package io.crossdock.parquet.read;

import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.encoding.BitUnpacker;
import io.crossdock.vector.encoding.DeltaUnpacker;

/** Decodes DELTA_BINARY_PACKED. The input is left after the last miniblock that holds a value. */
final class DeltaDecoder {
  private static final int MAX_BLOCK_SIZE = 1 << 24;

  private int miniblockCount;
  private int miniblockSize;

  /** The number of adjacent miniblocks of equal bit width that are being unpacked in one call. */
  private int runLength;

  void decodeInts(ByteSource input, int[] output, int count) {
    int value = (int) readHeader(input, count);
    if (count > 0) {
      output[0] = value;
    }
    for (int index = 1; index < count; ) {
      int minDelta = (int) input.readZigzag();
      int bitWidths = input.takeBytes(miniblockCount);
      for (int miniblock = 0; miniblock < miniblockCount && index < count; miniblock += runLength) {
        int bitWidth = getBitWidth(input, bitWidths + miniblock);
        int length = findRun(input, bitWidths, miniblock, count - index);
        int offset = takeRun(input, bitWidth, length);
        if (bitWidth <= Integer.SIZE) {
          value =
              DeltaUnpacker.sumInts(
                  input.bytes, offset, bitWidth, minDelta, value, output, index, length);
        } else {
          // Some writers compute the deltas of 32-bit values in 64 bits.
          long[] wideDeltas = new long[length];
          BitUnpacker.unpackLongs(input.bytes, offset, bitWidth, minDelta, wideDeltas, 0, length);
          for (int i = 0; i < length; i++) {
            value += (int) wideDeltas[i];
            output[index + i] = value;
          }
        }
        index += length;
      }
    }
  }

  void decodeLongs(ByteSource input, long[] output, int count) {
    long value = readHeader(input, count);
    if (count > 0) {
      output[0] = value;
    }
    for (int index = 1; index < count; ) {
      long minDelta = input.readZigzag();
      int bitWidths = input.takeBytes(miniblockCount);
      for (int miniblock = 0; miniblock < miniblockCount && index < count; miniblock += runLength) {
        int bitWidth = getBitWidth(input, bitWidths + miniblock);
        int length = findRun(input, bitWidths, miniblock, count - index);
        int offset = takeRun(input, bitWidth, length);
        value =
            DeltaUnpacker.sumLongs(
                input.bytes, offset, bitWidth, minDelta, value, output, index, length);
        index += length;
      }
    }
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

  /** Sets {@link #runLength}, and returns the run's value count. */
  private int findRun(ByteSource input, int bitWidths, int firstMiniblock, int maxValueCount) {
    int start = bitWidths + firstMiniblock;
    runLength = 1;
    while (firstMiniblock + runLength < miniblockCount
        && runLength * miniblockSize < maxValueCount
        && input.bytes[start + runLength] == input.bytes[start]) {
      runLength++;
    }
    return Math.min(runLength * miniblockSize, maxValueCount);
  }

  /** Consumes a run, whose padding may be missing at the end of the page. */
  private int takeRun(ByteSource input, int bitWidth, int valueCount) {
    long usedBytes = Math.ceilDiv((long) valueCount * bitWidth, Byte.SIZE);
    long paddedBytes = (long) runLength * miniblockSize / Byte.SIZE * bitWidth;
    return input.takeBytes(Math.max(usedBytes, Math.min(paddedBytes, input.available())));
  }
}
