package io.crossdock.exchange;

import io.crossdock.vector.encoding.ByteSink;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The stored form of a block: {@code crc32c:int length:int partition:int block}, little-endian. */
final class BlockFrames {
  static final int HEADER_BYTES = 12;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private BlockFrames() {}

  /** Reserves a header and returns its offset. The caller then appends the block. */
  static int startFrame(ByteSink sink) {
    return sink.allocate(HEADER_BYTES);
  }

  /** Fills in the header at {@code start} and returns the size of the frame. */
  static int finishFrame(ByteSink sink, int start, int partition) {
    int frameLength = sink.getSize() - start;
    sink.setInt(start + 4, frameLength - HEADER_BYTES);
    sink.setInt(start + 8, partition);
    sink.setInt(start, computeChecksum(sink.getBytes(), start + 4, frameLength - 4));
    return frameLength;
  }

  /** Consumes the next frame of a heap buffer. Returns null if it is truncated or corrupt. */
  static @Nullable Block readFrame(ByteBuffer frames) {
    byte[] bytes = frames.array();
    int start = frames.arrayOffset() + frames.position();
    int length = frames.remaining() < HEADER_BYTES ? -1 : (int) INTS.get(bytes, start + 4);
    if (length < 0
        || length > frames.remaining() - HEADER_BYTES
        || (int) INTS.get(bytes, start)
            != computeChecksum(bytes, start + 4, HEADER_BYTES - 4 + length)) {
      return null;
    }
    frames.position(frames.position() + HEADER_BYTES + length);
    return new Block((int) INTS.get(bytes, start + 8), bytes, start + HEADER_BYTES, length);
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
