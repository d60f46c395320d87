package io.crossdock.vector.encoding;

import io.crossdock.vector.encoding.BlockCompressor.Method;
import io.crossdock.vector.memory.HeapSizes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Restores the blocks of a {@link BlockCompressor}. Not thread-safe. */
final class BlockDecompressor {
  private static final Method[] METHODS = Method.values();

  private final ByteSink block = new ByteSink();
  private long[] values = new long[0];

  /** Returns an array that starts with the original block, and that the next call overwrites. */
  byte[] decompressBlock(byte[] bytes, int offset) {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(offset + 1);
    block.clear();
    while (true) {
      switch (METHODS[input.get()]) {
        case END -> {
          return block.getBytes();
        }
        case PLAIN -> {
          int length = input.getInt();
          int start = block.allocate(length);
          input.get(block.getBytes(), start, length);
        }
        case INTEGERS -> {
          int count = readValueCount(input);
          IntegerCompression.decompressValues(input, bytes, values, count);
          PackedIntegers.write(values, 0, count, block);
        }
        case FIXED_LENGTH_STRINGS -> {
          int count = readValueCount(input);
          FixedLengthStrings.decompressStrings(input, bytes, input.getInt(), count, block);
        }
        case ZSTD -> {
          int length = input.getInt();
          int frameLength = input.getInt();
          int start = block.allocate(length);
          ZstdCodec.decompressBytes(
              bytes, input.position(), frameLength, block.getBytes(), start, length);
          input.position(input.position() + frameLength);
        }
      }
    }
  }

  long getRetainedBytes() {
    return HeapSizes.getArrayBytes(block.getBytes().length)
        + HeapSizes.getArrayBytes((long) values.length * Long.BYTES);
  }

  /** Also makes room for that many {@link #values}. */
  private int readValueCount(ByteBuffer input) {
    int count = input.getInt();
    if (values.length < count) {
      values = new long[Math.max(count, 2 * values.length)];
    }
    return count;
  }
}
