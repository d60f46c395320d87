package io.crossdock.parquet.format;

import com.google.common.primitives.ImmutableIntArray;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Base64;
import java.util.stream.IntStream;
import org.apache.parquet.format.Util;

/**
 * Divides the bit set of a stored {@link BloomFilter} into parts with a checksum each, so that a
 * lookup reads and verifies only the part that has its block.
 */
public record BloomFilterLayout(int headerBytes, int bitSetBytes, ImmutableIntArray checksums) {
  private static final int MAX_PART_COUNT = 32;
  private static final int MIN_PART_BYTES = 4096;

  /** Computes the layout of the first {@code length} bytes: a header and a bit set. */
  public static BloomFilterLayout computeLayout(byte[] bytes, int length) {
    InputStream input = new ByteArrayInputStream(bytes, 0, length);
    int bitSetBytes;
    int headerBytes;
    try {
      bitSetBytes = Util.readBloomFilterHeader(input).numBytes;
      headerBytes = length - input.available();
    } catch (IOException failure) {
      throw new ParquetFormatException("a Bloom filter header cannot be parsed", failure);
    }
    if (bitSetBytes < BloomFilter.BLOCK_BYTES
        || bitSetBytes % BloomFilter.BLOCK_BYTES != 0
        || bitSetBytes > length - headerBytes) {
      throw new ParquetFormatException("a Bloom filter has the invalid size " + bitSetBytes);
    }
    int partCount =
        Math.min(
            Integer.lowestOneBit(bitSetBytes / BloomFilter.BLOCK_BYTES),
            Math.clamp(Integer.highestOneBit(bitSetBytes / MIN_PART_BYTES), 1, MAX_PART_COUNT));
    int partBytes = bitSetBytes / partCount;
    return new BloomFilterLayout(
        headerBytes,
        bitSetBytes,
        ImmutableIntArray.copyOf(
            IntStream.range(0, partCount)
                .map(part ->
                    MetadataChecksums.computeChecksum(
                        bytes, headerBytes + part * partBytes, partBytes))));
  }

  /** Returns the components as big-endian 32-bit integers in Base64. */
  String formatText() {
    ByteBuffer buffer = ByteBuffer.allocate((2 + checksums.length()) * Integer.BYTES);
    buffer.asIntBuffer().put(headerBytes).put(bitSetBytes).put(checksums.toArray());
    return Base64.getEncoder().encodeToString(buffer.array());
  }

  static BloomFilterLayout parseText(String text) {
    IntBuffer words = ByteBuffer.wrap(Base64.getDecoder().decode(text)).asIntBuffer();
    return new BloomFilterLayout(
        words.get(0),
        words.get(1),
        ImmutableIntArray.copyOf(IntStream.range(2, words.limit()).map(words::get)));
  }

  public int getPartBytes() {
    return bitSetBytes / checksums.length();
  }

  public int findPart(long hash) {
    return BloomFilter.getBlockOffset(hash, bitSetBytes) / getPartBytes();
  }

  /** Returns the offset of a part from the start of the header. */
  public int getPartOffset(int part) {
    return headerBytes + part * getPartBytes();
  }

  public void verifyPart(int part, byte[] partBytes) {
    MetadataChecksums.verifyChecksum(
        "a Bloom filter",
        checksums.get(part),
        MetadataChecksums.computeChecksum(partBytes, 0, getPartBytes()));
  }

  /** Tests {@code hash} against the bytes of its part. */
  public boolean mayContain(long hash, byte[] partBytes) {
    return BloomFilter.mayContain(
        partBytes, BloomFilter.getBlockOffset(hash, bitSetBytes) % getPartBytes(), hash);
  }
}
