package io.crossdock.parquet.write;

import io.crossdock.parquet.format.BloomFilter;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.PageCodec;
import io.crossdock.parquet.format.PlainValues;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.encoding.ZstdCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Compresses and frames the pages of one column chunk, and collects their metadata. */
final class ChunkBuilder {
  /**
   * A chunk of numbers is compressed only if that leaves at most this share of its first page, and
   * a page of dictionary indexes only if that leaves this share of itself.
   */
  private static final double MAX_COMPRESSED_RATIO = 0.75;

  /** A complete chunk. The offsets in its metadata are those of the file. */
  record EncodedChunk(
      List<ByteSink> parts,
      ColumnChunk metadata,
      @Nullable ColumnIndex columnIndex,
      OffsetIndex offsetIndex,
      @Nullable BloomFilter bloomFilter) {}

  private final LeafColumn leaf;
  private final PageBuffers buffers;
  private final ByteSink dataPages = new ByteSink();
  private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
  private final List<PageLocation> pageLocations = new ArrayList<>();
  private final ColumnIndex columnIndex =
      new ColumnIndex(
          new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), BoundaryOrder.UNORDERED);
  private CompressionCodec codec;
  private boolean hasColumnIndex;
  private ValueStatistics statistics = ValueStatistics.EMPTY;
  private long entryCount;
  private long rowCount;
  private long uncompressedBytes;

  ChunkBuilder(LeafColumn leaf, PageBuffers buffers, CompressionCodec codec) {
    this.leaf = leaf;
    this.buffers = buffers;
    this.codec = codec;
    this.hasColumnIndex = hasOrder();
  }

  /** An interval is stored as fixed bytes, whose order differs from its own. */
  private boolean hasOrder() {
    return leaf.type().kind() != TypeKind.INTERVAL;
  }

  /** Adds the page whose levels and values are in {@link PageBuffers#rawPage}. */
  void addDataPage(
      Encoding encoding,
      int pageEntryCount,
      int pageRowCount,
      ValueStatistics pageStatistics,
      int expectedChunkBytes) {
    ByteSink body = compressPage();
    if (pageLocations.isEmpty()) {
      dataPages.reserve(expectedChunkBytes);
      boolean isTypical =
          pageStatistics.nullCount() < pageEntryCount && leaf.storageType() != Type.BYTE_ARRAY;
      if (isTypical && body.getSize() > MAX_COMPRESSED_RATIO * buffers.rawPage.getSize()) {
        codec = CompressionCodec.UNCOMPRESSED;
        body = buffers.rawPage;
      }
    }
    if (codec == CompressionCodec.ZSTD
        && encoding == Encoding.RLE_DICTIONARY
        && body.getSize() > MAX_COMPRESSED_RATIO * buffers.rawPage.getSize()) {
      // The chunk keeps its codec for the dictionary, and for pages that follow if that gets full.
      body.clear();
      ZstdCodec.storeBytes(buffers.rawPage.getBytes(), 0, buffers.rawPage.getSize(), body);
    }
    int offset = dataPages.getSize();
    writePage(
        new PageHeader(PageType.DATA_PAGE, 0, 0)
            .setData_page_header(
                new DataPageHeader(pageEntryCount, encoding, Encoding.RLE, Encoding.RLE)),
        body,
        dataPages);
    pageLocations.add(new PageLocation(offset, dataPages.getSize() - offset, rowCount));
    indexPage(pageStatistics, pageStatistics.nullCount() == pageEntryCount);
    encodings.add(encoding);
    statistics = statistics.merge(leaf.type(), pageStatistics);
    entryCount += pageEntryCount;
    rowCount += pageRowCount;
  }

  private ByteSink compressPage() {
    if (codec == CompressionCodec.UNCOMPRESSED) {
      return buffers.rawPage;
    }
    PageCodec.compress(codec, buffers.rawPage, buffers.compressedPage);
    return buffers.compressedPage;
  }

  private void writePage(PageHeader header, ByteSink body, ByteSink output) {
    CRC32 checksum = new CRC32();
    checksum.update(body.getBytes(), 0, body.getSize());
    header
        .setUncompressed_page_size(buffers.rawPage.getSize())
        .setCompressed_page_size(body.getSize())
        .setCrc((int) checksum.getValue());
    int start = output.getSize();
    try {
      Util.writePageHeader(header, output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    uncompressedBytes += output.getSize() - start + buffers.rawPage.getSize();
    output.write(body.getBytes(), 0, body.getSize());
  }

  private void indexPage(ValueStatistics page, boolean hasOnlyNulls) {
    ScalarValue upperBound = page.getUpperBound();
    hasColumnIndex &= page.nanCount() == 0 && (hasOnlyNulls || !upperBound.isNull());
    if (hasColumnIndex) {
      columnIndex.addToNull_pages(hasOnlyNulls);
      columnIndex.addToNull_counts(page.nullCount());
      columnIndex.addToMin_values(encodeBound(page.getLowerBound()));
      columnIndex.addToMax_values(encodeBound(upperBound));
      if (leaf.type().isFloatingPoint()) {
        columnIndex.addToNan_counts(0);
      }
    }
  }

  private ByteBuffer encodeBound(ScalarValue value) {
    return ByteBuffer.wrap(value.isNull() ? new byte[0] : PlainValues.encodeValue(leaf, value));
  }

  /**
   * Completes the chunk, with the dictionary in {@link PageBuffers#rawPage} if its size is not 0.
   */
  EncodedChunk finishChunk(
      List<String> path, int dictionarySize, @Nullable BloomFilter bloomFilter, long fileOffset) {
    ByteSink dictionaryPage = new ByteSink();
    if (dictionarySize > 0) {
      writePage(
          new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
              .setDictionary_page_header(new DictionaryPageHeader(dictionarySize, Encoding.PLAIN)),
          compressPage(),
          dictionaryPage);
      encodings.add(Encoding.PLAIN);
    }
    long dataOffset = fileOffset + dictionaryPage.getSize();
    pageLocations.forEach(location -> location.setOffset(location.offset + dataOffset));
    ColumnMetaData metadata =
        new ColumnMetaData(
                leaf.storageType(),
                List.copyOf(encodings),
                path,
                codec,
                entryCount,
                uncompressedBytes,
                (long) dictionaryPage.getSize() + dataPages.getSize(),
                dataOffset)
            .setStatistics(createStatistics());
    if (dictionarySize > 0) {
      metadata.setDictionary_page_offset(fileOffset);
    }
    return new EncodedChunk(
        List.of(dictionaryPage, dataPages),
        new ColumnChunk(0).setMeta_data(metadata),
        hasColumnIndex ? columnIndex : null,
        new OffsetIndex(pageLocations),
        bloomFilter);
  }

  private Statistics createStatistics() {
    Statistics result = new Statistics().setNull_count(statistics.nullCount());
    if (leaf.type().isFloatingPoint()) {
      result.setNan_count(statistics.nanCount());
    }
    ScalarValue lowerBound = statistics.getLowerBound();
    ScalarValue upperBound = statistics.getUpperBound();
    // Readers that predate nan_count would skip the NaN rows of a chunk with bounds.
    // Iceberg's Java library compares UUID bounds as signed numbers, and would skip matching rows.
    if (hasOrder()
        && !upperBound.isNull()
        && statistics.nanCount() == 0
        && leaf.type().kind() != TypeKind.UUID) {
      result
          .setMin_value(encodeBound(lowerBound))
          .setIs_min_value_exact(lowerBound.equals(statistics.min()));
      result
          .setMax_value(encodeBound(upperBound))
          .setIs_max_value_exact(upperBound.equals(statistics.max()));
    }
    return result;
  }

  ValueStatistics getStatistics() {
    return statistics;
  }

  ByteSink getDataPages() {
    return dataPages;
  }
}
