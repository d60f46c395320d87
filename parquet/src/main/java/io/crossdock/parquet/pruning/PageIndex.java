package io.crossdock.parquet.pruning;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.read.StatisticsDecoder;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The column and offset indexes of a file, parsed on demand. Immutable. An index that is missing or
 * inconsistent is ignored. Results refer to blocks of {@link RowBatch#MAX_ROW_COUNT} rows.
 */
public final class PageIndex {
  public static final PageIndex EMPTY = new PageIndex(new ByteRange(0, 0, 0), new byte[0]);

  private static final int MAX_SIZE_BYTES = 8 << 20;
  private static final int BLOCK_ROW_COUNT = RowBatch.MAX_ROW_COUNT;

  private final ByteRange range;
  private final byte[] bytes;

  public PageIndex(ByteRange range, byte[] bytes) {
    this.range = range;
    this.bytes = bytes;
  }

  /**
   * Returns the range that holds all indexes of a file, or null if it has none or they are too
   * large.
   */
  public static @Nullable ByteRange findRange(ParquetFooter footer, long fileSizeBytes) {
    long start = Long.MAX_VALUE;
    long end = 0;
    for (RowGroupMetadata rowGroup : footer.rowGroups()) {
      for (ColumnChunk chunk : rowGroup.chunks()) {
        if (chunk.column_index_length > 0) {
          start = Math.min(start, chunk.column_index_offset);
          end = Math.max(end, chunk.column_index_offset + chunk.column_index_length);
        }
        if (chunk.offset_index_length > 0) {
          start = Math.min(start, chunk.offset_index_offset);
          end = Math.max(end, chunk.offset_index_offset + chunk.offset_index_length);
        }
      }
    }
    return start > 0 && start < end && end <= fileSizeBytes && end - start <= MAX_SIZE_BYTES
        ? new ByteRange(start, (int) (end - start), 0)
        : null;
  }

  public long getSizeBytes() {
    return bytes.length;
  }

  /** Returns the bounds of each block of a flat column, or null if it has no usable index. */
  public @Nullable List<ColumnBounds> findBlockBounds(
      RowGroupMetadata rowGroup, LeafColumn leaf, DataType type, boolean hasColumnOrders) {
    List<PageLocation> pages = findPageLocations(rowGroup, leaf);
    ColumnIndex index =
        pages == null ? null : findColumnIndex(rowGroup.chunks().get(leaf.index()), pages.size());
    if (pages == null || index == null) {
      return null;
    }
    StatisticsDecoder decoder = new StatisticsDecoder(leaf, type, hasColumnOrders);
    List<ColumnBounds> blockBounds = new ArrayList<>();
    for (int page = 0; page < pages.size(); page++) {
      int firstRow = (int) pages.get(page).first_row_index;
      int endRow = getEndRow(rowGroup, pages, page);
      ColumnBounds bounds = decoder.decodePageBounds(index, page, endRow - firstRow);
      for (int block = firstRow / BLOCK_ROW_COUNT;
          block < Math.ceilDiv(endRow, BLOCK_ROW_COUNT);
          block++) {
        if (block < blockBounds.size()) {
          blockBounds.set(block, blockBounds.get(block).merge(type, bounds));
        } else {
          blockBounds.add(bounds);
        }
      }
    }
    return blockBounds;
  }

  /**
   * Returns the dictionary of a flat column and the runs of pages that have rows in {@code blocks}.
   */
  public List<ByteRange> selectPages(RowGroupMetadata rowGroup, LeafColumn leaf, BitSet blocks) {
    ByteRange chunk = ByteRange.ofChunk(rowGroup.getChunk(leaf));
    List<PageLocation> pages = findPageLocations(rowGroup, leaf);
    if (pages == null) {
      return List.of(chunk);
    }
    List<ByteRange> ranges = new ArrayList<>();
    if (pages.getFirst().offset > chunk.offset()) {
      ranges.add(
          new ByteRange(chunk.offset(), (int) (pages.getFirst().offset - chunk.offset()), 0));
    }
    for (int page = 0; page < pages.size(); page++) {
      PageLocation location = pages.get(page);
      int block = blocks.nextSetBit((int) location.first_row_index / BLOCK_ROW_COUNT);
      if (block < 0 || block * BLOCK_ROW_COUNT >= getEndRow(rowGroup, pages, page)) {
        continue;
      }
      if (!ranges.isEmpty() && ranges.getLast().getEnd() == location.offset) {
        ByteRange previous = ranges.removeLast();
        ranges.add(
            new ByteRange(
                previous.offset(),
                previous.length() + location.compressed_page_size,
                previous.firstRow()));
      } else {
        ranges.add(
            new ByteRange(
                location.offset, location.compressed_page_size, (int) location.first_row_index));
      }
    }
    return ranges;
  }

  private static int getEndRow(RowGroupMetadata rowGroup, List<PageLocation> pages, int page) {
    return page + 1 < pages.size()
        ? (int) pages.get(page + 1).first_row_index
        : rowGroup.rowCount();
  }

  private @Nullable List<PageLocation> findPageLocations(
      RowGroupMetadata rowGroup, LeafColumn leaf) {
    ColumnChunk chunk = rowGroup.chunks().get(leaf.index());
    List<PageLocation> pages;
    try {
      pages =
          Util.readOffsetIndex(openIndex(chunk.offset_index_offset, chunk.offset_index_length))
              .page_locations;
    } catch (IOException _) {
      return null;
    }
    ByteRange chunkRange = ByteRange.ofChunk(chunk.meta_data);
    long minOffset = chunkRange.offset();
    long minRow = 0;
    for (PageLocation page : pages) {
      if (page.offset < minOffset
          || page.compressed_page_size <= 0
          || page.offset > chunkRange.getEnd() - page.compressed_page_size
          || page.first_row_index < minRow
          || page.first_row_index >= rowGroup.rowCount()) {
        return null;
      }
      minOffset = page.offset + page.compressed_page_size;
      minRow = page.first_row_index + 1;
    }
    return pages.isEmpty() || pages.getFirst().first_row_index != 0 ? null : pages;
  }

  private @Nullable ColumnIndex findColumnIndex(ColumnChunk chunk, int pageCount) {
    ColumnIndex index;
    try {
      index = Util.readColumnIndex(openIndex(chunk.column_index_offset, chunk.column_index_length));
    } catch (IOException _) {
      return null;
    }
    boolean isConsistent =
        index.getNull_pagesSize() == pageCount
            && index.getMin_valuesSize() == pageCount
            && index.getMax_valuesSize() == pageCount
            && (!index.isSetNull_counts() || index.getNull_countsSize() == pageCount)
            && (!index.isSetNan_counts() || index.getNan_countsSize() == pageCount);
    return isConsistent ? index : null;
  }

  private InputStream openIndex(long offset, int length) throws IOException {
    if (length <= 0 || offset < range.offset() || offset > range.getEnd() - length) {
      throw new IOException("the chunk has no index");
    }
    return new ByteArrayInputStream(bytes, (int) (offset - range.offset()), length);
  }
}
