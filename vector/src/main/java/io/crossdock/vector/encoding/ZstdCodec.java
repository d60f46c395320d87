package io.crossdock.vector.encoding;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/** Zstandard at level 1, with one native context per thread. Thread-safe. */
public final class ZstdCodec {
  private static final int LEVEL = 1;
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

  /** Returns the number of bytes written, which is at most {@code maxLength}. */
  public static int decompressBytes(
      byte[] input, int offset, int length, byte[] output, int outputOffset, int maxLength) {
    return DECOMPRESSOR
        .get()
        .decompressByteArray(output, outputOffset, maxLength, input, offset, length);
  }
}
