package io.crossdock.connectors.cache;

import io.crossdock.parquet.pruning.ByteRange;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The aligned pages in which objects are cached. A set of pages is a bitmap of their indexes. */
final class Pages {
  /** Small, so that reading a column chunk fetches few bytes of its neighbors. */
  static final int PAGE_BYTES = 16 << 10;

  private Pages() {}

  /** Returns the pages of {@code blob} that overlap {@code [startOffset, endOffset)}. */
  static RoaringBitmap coverRange(Blob blob, long startOffset, long endOffset) {
    long start = Math.max(0, startOffset);
    long end = Math.min(endOffset, blob.sizeBytes());
    return start < end
        ? RoaringBitmap.bitmapOfRange(start / PAGE_BYTES, Math.ceilDiv(end, PAGE_BYTES))
        : new RoaringBitmap();
  }

  static RoaringBitmap coverRanges(Blob blob, List<ByteRange> ranges) {
    RoaringBitmap pages = new RoaringBitmap();
    ranges.forEach(range -> pages.or(coverRange(blob, range.offset(), range.getEnd())));
    return pages;
  }

  /** Returns the pages that a scan of {@code section} can read, which include the footer. */
  static RoaringBitmap coverSection(Section section) {
    RoaringBitmap pages = coverRanges(section.blob(), List.of(section.blob().getTailRange()));
    pages.or(coverRange(section.blob(), section.startOffset(), section.endOffset()));
    return pages;
  }

  /** Returns whether {@code pages} has more of {@code section} than it shares with others. */
  static boolean containsData(Section section, RoaringBitmap pages) {
    long endOffset = Math.min(section.endOffset(), section.blob().getTailRange().offset());
    return RoaringBitmap.intersects(
        pages,
        coverRange(section.blob(), section.startOffset() + PAGE_BYTES, endOffset - PAGE_BYTES));
  }

  static long countBytes(RoaringBitmap pages) {
    return pages.getLongCardinality() * PAGE_BYTES;
  }

  /** Returns ascending ranges of at most {@code maxBytes} that together contain {@code pages}. */
  static List<ByteRange> listRanges(Blob blob, RoaringBitmap pages, int maxGapBytes, int maxBytes) {
    List<ByteRange> ranges = new ArrayList<>();
    for (int page : pages) {
      long start = (long) page * PAGE_BYTES;
      long end = Math.min(start + PAGE_BYTES, blob.sizeBytes());
      if (!ranges.isEmpty()
          && start - ranges.getLast().getEnd() <= maxGapBytes
          && end - ranges.getLast().offset() <= maxBytes) {
        start = ranges.removeLast().offset();
      }
      ranges.add(new ByteRange(start, (int) (end - start), 0));
    }
    return ranges;
  }
}
