package io.crossdock.parquet.format;

import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.parquet.format.BloomFilterAlgorithm;
import org.apache.parquet.format.BloomFilterCompression;
import org.apache.parquet.format.BloomFilterHash;
import org.apache.parquet.format.BloomFilterHeader;
import org.apache.parquet.format.SplitBlockAlgorithm;
import org.apache.parquet.format.Uncompressed;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.XxHash;

/** Parquet's split block Bloom filter, over {@link XxHash64} hashes of plain-encoded values. */
public final class BloomFilter {
  private static final int BLOCK_WORDS = 8;
  static final int BLOCK_BYTES = BLOCK_WORDS * Integer.BYTES;
  private static final int[] SALTS = {
    0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31
  };
  private static final VectorSpecies<Integer> SPECIES =
      IntVector.SPECIES_PREFERRED.length() >= BLOCK_WORDS
          ? IntVector.SPECIES_256
          : IntVector.SPECIES_128;

  private final int[] words;
  private int blockCount;

  /** Creates an empty filter. A size that is a power of two allows {@link #shrink}. */
  public BloomFilter(int sizeBytes) {
    blockCount = sizeBytes / BLOCK_BYTES;
    words = new int[blockCount * BLOCK_WORDS];
  }

  public void addHashes(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      int start = getBlockStart(hashes[i]);
      for (int word = 0; word < BLOCK_WORDS; word += SPECIES.length()) {
        IntVector shifts =
            IntVector.fromArray(SPECIES, SALTS, word)
                .mul((int) hashes[i])
                .lanewise(VectorOperators.LSHR, 27);
        IntVector.broadcast(SPECIES, 1)
            .lanewise(VectorOperators.LSHL, shifts)
            .or(IntVector.fromArray(SPECIES, words, start + word))
            .intoArray(words, start + word);
      }
    }
  }

  /** Tests {@code hash} against its stored block, which starts at {@code offset}. */
  static boolean mayContain(byte[] bytes, int offset, long hash) {
    for (int word = 0; word < BLOCK_WORDS; word++) {
      int bits = LittleEndian.getInt(bytes, offset + word * Integer.BYTES);
      if ((bits & (1 << (((int) hash * SALTS[word]) >>> 27))) == 0) {
        return false;
      }
    }
    return true;
  }

  private int getBlockStart(long hash) {
    return getBlockOffset(hash, getSizeBytes()) / Integer.BYTES;
  }

  static int getBlockOffset(long hash, int bitSetBytes) {
    return (int) (((hash >>> 32) * (bitSetBytes / BLOCK_BYTES)) >>> 32) * BLOCK_BYTES;
  }

  /** Halves the filter, by merging adjacent blocks, while it keeps at least {@code minimumBits}. */
  public void shrink(long minimumBits) {
    while (blockCount % 2 == 0 && (long) getSizeBytes() / 2 * Byte.SIZE >= minimumBits) {
      blockCount /= 2;
      for (int block = 0; block < blockCount; block++) {
        int source = 2 * block * BLOCK_WORDS;
        for (int word = 0; word < BLOCK_WORDS; word++) {
          words[block * BLOCK_WORDS + word] =
              words[source + word] | words[source + BLOCK_WORDS + word];
        }
      }
    }
  }

  public int getSizeBytes() {
    return blockCount * BLOCK_BYTES;
  }

  public void writeTo(ByteSink output) throws IOException {
    int sizeBytes = getSizeBytes();
    Util.writeBloomFilterHeader(
        new BloomFilterHeader(
            sizeBytes,
            BloomFilterAlgorithm.BLOCK(new SplitBlockAlgorithm()),
            BloomFilterHash.XXHASH(new XxHash()),
            BloomFilterCompression.UNCOMPRESSED(new Uncompressed())),
        output);
    ByteBuffer.wrap(output.reserve(sizeBytes), output.getSize(), sizeBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .put(words, 0, blockCount * BLOCK_WORDS);
    output.setSize(output.getSize() + sizeBytes);
  }
}
