package io.crossdock.connectors.cache;

import io.crossdock.storage.DirectFiles;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The pages in which blobs are stored and transferred. A blob's last page is padded with zeros. A
 * set of pages is a bitmap of their indexes.
 */
final class Pages {
  /** With its checksum, a page is one block of direct I/O. */
  static final int PAGE_BYTES = DirectFiles.ALIGNMENT_BYTES - Integer.BYTES;

  /** 512 KB. A request of a query waits behind at most one such transfer on a connection. */
  static final int TRANSFER_PAGE_COUNT = 128;

  /** The pages from {@code firstPage} to before {@code endPage}. */
  record Run(int firstPage, int endPage) {
    int getPageCount() {
      return endPage - firstPage;
    }

    long getOffset() {
      return (long) firstPage * PAGE_BYTES;
    }
  }

  private Pages() {}

  /** Returns the pages that overlap {@code [startOffset, endOffset)}. */
  static RoaringBitmap coverRange(long startOffset, long endOffset) {
    return startOffset < endOffset
        ? RoaringBitmap.bitmapOfRange(startOffset / PAGE_BYTES, Math.ceilDiv(endOffset, PAGE_BYTES))
        : new RoaringBitmap();
  }

  static RoaringBitmap coverRuns(List<Run> runs) {
    RoaringBitmap pages = new RoaringBitmap();
    runs.forEach(run -> pages.add((long) run.firstPage(), run.endPage()));
    pages.runOptimize();
    return pages;
  }

  static long countBytes(RoaringBitmap pages) {
    return pages.getLongCardinality() * PAGE_BYTES;
  }

  /** Returns the longest runs of {@code pages}, in ascending order. */
  static List<Run> listRuns(RoaringBitmap pages) {
    return listRuns(pages, 0, Integer.MAX_VALUE);
  }

  /** Returns ascending runs of at most {@code maxPageCount} that together contain {@code pages}. */
  static List<Run> listRuns(RoaringBitmap pages, int maxGapPageCount, int maxPageCount) {
    List<Run> runs = new ArrayList<>();
    for (long page = pages.nextValue(0); page >= 0; ) {
      int first = (int) page;
      int end = (int) Math.min(pages.nextAbsentValue(first), page + maxPageCount);
      if (!runs.isEmpty()
          && first - runs.getLast().endPage() <= maxGapPageCount
          && end - runs.getLast().firstPage() <= maxPageCount) {
        first = runs.removeLast().firstPage();
      }
      runs.add(new Run(first, end));
      page = pages.nextValue(end);
    }
    return runs;
  }
}
