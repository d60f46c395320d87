package io.crossdock.parquet.format;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.encoding.ZstdCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Page compression. Thread-safe. */
public final class PageCodec {
  private static final int HADOOP_FRAME_HEADER_BYTES = 8;

  private PageCodec() {}

  /** Decompresses exactly {@code outputLength} bytes to the start of {@code output}. */
  public static void decompress(
      CompressionCodec codec,
      byte[] input,
      int offset,
      int length,
      byte[] output,
      int outputLength) {
    if (outputLength == 0) {
      return;
    }
    int actualLength;
    try {
      actualLength =
          switch (codec) {
            case ZSTD -> ZstdCodec.decompressBytes(input, offset, length, output, 0, outputLength);
            case LZ4_RAW -> decompressLz4(input, offset, length, output, 0, outputLength);
            case LZ4 -> decompressHadoopLz4(input, offset, length, output, outputLength);
            case SNAPPY -> {
              // The native decoder does not know the size of the output array.
              int declaredLength = Snappy.uncompressedLength(input, offset, length);
              yield declaredLength == outputLength
                  ? Snappy.uncompress(input, offset, length, output, 0)
                  : declaredLength;
            }
            case GZIP, BROTLI -> {
              InputStream compressed = new ByteArrayInputStream(input, offset, length);
              try (InputStream stream =
                  codec == CompressionCodec.GZIP
                      ? new GZIPInputStream(compressed, 1 << 14)
                      : new BrotliInputStream(compressed)) {
                yield stream.readNBytes(output, 0, outputLength);
              }
            }
            default -> throw QueryException.createUnsupported("Parquet compression codec " + codec);
          };
    } catch (IOException failure) {
      throw new ParquetFormatException(
          "a %s page cannot be decompressed".formatted(codec), failure);
    }
    if (actualLength != outputLength) {
      throw new ParquetFormatException(
          "a page decompresses to %d bytes instead of %d".formatted(actualLength, outputLength));
    }
  }

  private static int decompressLz4(
      byte[] input, int offset, int length, byte[] output, int outputOffset, int outputLength) {
    return LZ4Factory.fastestInstance()
        .safeDecompressor()
        .decompress(input, offset, length, output, outputOffset, outputLength);
  }

  /**
   * The deprecated LZ4 codec holds Hadoop frames, or one raw block if an old Arrow version wrote
   * it.
   */
  private static int decompressHadoopLz4(
      byte[] input, int offset, int length, byte[] output, int outputLength) {
    ByteBuffer frames = ByteBuffer.wrap(input, offset, length);
    int writtenBytes = 0;
    while (frames.hasRemaining()) {
      boolean hasHeader = frames.remaining() >= HADOOP_FRAME_HEADER_BYTES;
      int rawLength = hasHeader ? frames.getInt() : -1;
      int compressedLength = hasHeader ? frames.getInt() : -1;
      if (rawLength < 0
          || rawLength > outputLength - writtenBytes
          || compressedLength < 0
          || compressedLength > frames.remaining()) {
        return decompressLz4(input, offset, length, output, 0, outputLength);
      }
      writtenBytes +=
          decompressLz4(
              input, frames.position(), compressedLength, output, writtenBytes, rawLength);
      frames.position(frames.position() + compressedLength);
    }
    return writtenBytes;
  }

  /** Replaces the contents of {@code output} with the compressed contents of {@code input}. */
  public static void compress(CompressionCodec codec, ByteSink input, ByteSink output) {
    int length = input.getSize();
    output.clear();
    try {
      switch (codec) {
        case ZSTD -> ZstdCodec.compressBytes(input.getBytes(), 0, length, output);
        case LZ4_RAW -> {
          LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
          output.setSize(
              compressor.compress(
                  input.getBytes(),
                  0,
                  length,
                  output.reserve(compressor.maxCompressedLength(length)),
                  0));
        }
        case SNAPPY ->
            output.setSize(
                Snappy.compress(
                    input.getBytes(),
                    0,
                    length,
                    output.reserve(Snappy.maxCompressedLength(length)),
                    0));
        case GZIP -> {
          try (OutputStream stream = new GZIPOutputStream(output, 1 << 14)) {
            stream.write(input.getBytes(), 0, length);
          }
        }
        default -> throw new IllegalArgumentException("cannot compress with codec " + codec);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
