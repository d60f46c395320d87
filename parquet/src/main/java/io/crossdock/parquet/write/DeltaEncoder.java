package io.crossdock.parquet.write;

import io.crossdock.vector.encoding.ByteSink;
import java.util.Arrays;

/** Encodes DELTA_BINARY_PACKED. */
final class DeltaEncoder {
  private static final int MINIBLOCK_COUNT = 4;
  private static final int MINIBLOCK_SIZE = 128;
  private static final int BLOCK_SIZE = MINIBLOCK_COUNT * MINIBLOCK_SIZE;

  private final long[] deltas = new long[BLOCK_SIZE];
  private final long[] previousValues = new long[BLOCK_SIZE];

  /** Encodes the values. The deltas of an INT32 column wrap at 32 bits. */
  void encodeValues(long[] values, int count, boolean isInt32, ByteSink sink) {
    sink.writeVarint(BLOCK_SIZE);
    sink.writeVarint(MINIBLOCK_COUNT);
    sink.writeVarint(count);
    sink.writeZigzag(count == 0 ? 0 : values[0]);
    for (int start = 1; start < count; start += BLOCK_SIZE) {
      encodeBlock(
          values, start, Math.min(BLOCK_SIZE, count - start), isInt32 ? Integer.SIZE : 0, sink);
    }
  }

  private void encodeBlock(long[] values, int start, int length, int wrapShift, ByteSink sink) {
    long[] block = deltas;
    long minDelta = Long.MAX_VALUE;
    // The JIT vectorizes a loop only if its arrays of one type have the same index.
    long[] previous = previousValues;
    System.arraycopy(values, start, block, 0, length);
    System.arraycopy(values, start - 1, previous, 0, length);
    for (int i = 0; i < length; i++) {
      block[i] = (block[i] - previous[i]) << wrapShift >> wrapShift;
    }
    for (int i = 0; i < length; i++) {
      minDelta = Math.min(minDelta, block[i]);
    }
    Arrays.fill(block, length, BLOCK_SIZE, minDelta);
    for (int i = 0; i < BLOCK_SIZE; i++) {
      block[i] -= minDelta;
    }
    sink.writeZigzag(minDelta);
    int bitWidthsOffset = sink.getSize();
    sink.writeInt(0);
    for (int miniblock = 0; miniblock * MINIBLOCK_SIZE < length; miniblock++) {
      int offset = miniblock * MINIBLOCK_SIZE;
      long usedBits = 0;
      for (int i = offset; i < offset + MINIBLOCK_SIZE; i++) {
        usedBits |= block[i];
      }
      int bitWidth = BitPacker.getBitWidth(usedBits);
      sink.getBytes()[bitWidthsOffset + miniblock] = (byte) bitWidth;
      if (bitWidth > 0) {
        BitPacker.packLongs(block, offset, MINIBLOCK_SIZE, bitWidth, sink);
      }
    }
  }
}
