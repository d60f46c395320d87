package io.crossdock.vector.encoding;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/** Zstandard at level 1, with one native context per thread. Thread-safe. */
public final class ZstdCodec {
  private static final int LEVEL = 1;

  /** The frame has no window descriptor, and a content size of 4 bytes. */
  private static final int SINGLE_SEGMENT_DESCRIPTOR = 0xA0;

  private static final int MAX_BLOCK_BYTES = 128 << 10;
  private static final int BLOCK_HEADER_BITS = 24;
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));

  private ZstdCodec() {}

  /** Appends one frame to {@code sink}. */
  public static void compressBytes(byte[] input, int offset, int length, ByteSink sink) {
    int bound = Math.toIntExact(Zstd.compressBound(length));
    byte[] output = sink.reserve(bound);
    int start = sink.getSize();
    sink.setSize(
        start + COMPRESSOR.get().compressByteArray(output, start, bound, input, offset, length));
  }

  /** Appends a frame of uncompressed blocks (RFC 8878), which a decoder only copies. */
  public static void storeBytes(byte[] input, int offset, int length, ByteSink sink) {
    sink.writeInt(Zstd.magicNumber());
    sink.write(SINGLE_SEGMENT_DESCRIPTOR);
    sink.writeInt(length);
    int position = 0;
    do {
      int blockBytes = Math.min(MAX_BLOCK_BYTES, length - position);
      int header = (blockBytes << 3) | (position + blockBytes == length ? 1 : 0);
      for (int shift = 0; shift < BLOCK_HEADER_BITS; shift += Byte.SIZE) {
        sink.write(header >>> shift);
      }
      sink.write(input, offset + position, blockBytes);
      position += blockBytes;
    } while (position < length);
  }

  /** Returns the number of bytes written, which is at most {@code maxLength}. */
  public static int decompressBytes(
      byte[] input, int offset, int length, byte[] output, int outputOffset, int maxLength) {
    return DECOMPRESSOR
        .get()
        .decompressByteArray(output, outputOffset, maxLength, input, offset, length);
  }
}
