package io.crossdock.parquet.format;

import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.zip.CRC32C;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * CRC32C checksums for the parts of a file that Parquet leaves unprotected: the footer, the page
 * indexes and the Bloom filters. Other readers ignore them, and files without them are accepted.
 *
 * <p>A block that no offset refers to precedes the footer: a marker, the checksum of all that
 * follows it up to the footer's end, and the checksum of the page indexes. The marker is outside
 * the footer so that damage to the footer cannot disable the check. A Bloom filter's checksums are
 * in the key-value metadata of its column chunk.
 */
public final class MetadataChecksums {
  private static final byte[] MARKER = "XDCKCRC1".getBytes(StandardCharsets.US_ASCII);
  private static final String BLOOM_FILTER_KEY = "crossdock.bloom-crc32c";

  private static final String BLOOM_LAYOUT_KEY = "crossdock.bloom-parts";
  static final int BLOCK_BYTES = MARKER.length + 2 * Integer.BYTES;

  private MetadataChecksums() {}

  /**
   * Appends the block, the footer and its length to {@code tail}, which holds only the page
   * indexes.
   */
  public static void writeFooter(FileMetaData metadata, ByteSink tail) throws IOException {
    int pageIndexChecksum = computeChecksum(tail.getBytes(), 0, tail.getSize());
    tail.write(MARKER);
    tail.writeInt(0);
    int start = tail.getSize();
    tail.writeInt(pageIndexChecksum);
    Util.writeFileMetaData(metadata, tail);
    int length = tail.getSize() - start;
    LittleEndian.setInt(
        tail.getBytes(), start - Integer.BYTES, computeChecksum(tail.getBytes(), start, length));
    tail.writeInt(length - Integer.BYTES);
  }

  /**
   * Verifies the footer at {@code offset}, and returns the checksum of the page indexes if there is
   * one.
   */
  static OptionalInt verifyFooter(byte[] bytes, int offset, int length) {
    int blockStart = offset - BLOCK_BYTES;
    if (blockStart < 0
        || !Arrays.equals(
            bytes, blockStart, blockStart + MARKER.length, MARKER, 0, MARKER.length)) {
      return OptionalInt.empty();
    }
    int start = offset - Integer.BYTES;
    verifyChecksum(
        "the footer",
        LittleEndian.getInt(bytes, start - Integer.BYTES),
        computeChecksum(bytes, start, length + Integer.BYTES));
    return OptionalInt.of(LittleEndian.getInt(bytes, start));
  }

  public static void verifyPageIndex(ParquetFooter footer, byte[] bytes, int length) {
    footer
        .pageIndexChecksum()
        .ifPresent(expected ->
            verifyChecksum("the page index", expected, computeChecksum(bytes, 0, length)));
  }

  public static void recordBloomFilter(ColumnMetaData chunk, ByteSink filter) {
    chunk.addToKey_value_metadata(
        new KeyValue(BLOOM_FILTER_KEY)
            .setValue(Integer.toString(computeChecksum(filter.getBytes(), 0, filter.getSize()))));
    BloomFilterLayout layout = BloomFilterLayout.computeLayout(filter.getBytes(), filter.getSize());
    if (layout.checksums().length() > 1) {
      chunk.addToKey_value_metadata(new KeyValue(BLOOM_LAYOUT_KEY).setValue(layout.formatText()));
    }
  }

  public static @Nullable BloomFilterLayout findBloomLayout(ColumnMetaData chunk) {
    String text = findValue(chunk, BLOOM_LAYOUT_KEY);
    return text == null ? null : BloomFilterLayout.parseText(text);
  }

  public static void verifyBloomFilter(ColumnMetaData chunk, byte[] bytes) {
    String checksum = findValue(chunk, BLOOM_FILTER_KEY);
    if (checksum != null) {
      verifyChecksum(
          "a Bloom filter",
          Integer.parseInt(checksum),
          computeChecksum(bytes, 0, chunk.bloom_filter_length));
    }
  }

  private static @Nullable String findValue(ColumnMetaData chunk, String key) {
    for (KeyValue entry :
        Objects.requireNonNullElse(chunk.key_value_metadata, List.<KeyValue>of())) {
      if (entry.key.equals(key)) {
        return entry.value;
      }
    }
    return null;
  }

  static void verifyChecksum(String part, int expected, int actual) {
    if (expected != actual) {
      throw new ParquetFormatException(part + " does not match its checksum");
    }
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
