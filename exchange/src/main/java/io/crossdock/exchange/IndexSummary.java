package io.crossdock.exchange;

import io.crossdock.storage.BlobReader;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;

/**
 * What stays in memory of a {@link SegmentIndex} that does not: the first partition and the
 * checksum of each page of entries. A reader of a few partitions then loads only their pages.
 * Immutable.
 */
final class IndexSummary {
  private static final int PAGE_ENTRY_COUNT = 256;
  private static final int PAGE_BYTES = PAGE_ENTRY_COUNT * SegmentIndex.ENTRY_BYTES;

  private final int frameCount;
  private final long entriesPosition;
  private final int[] firstPartitions;
  private final int[] checksums;

  IndexSummary(SegmentIndex index, long segmentBytes) {
    frameCount = index.partitions().length;
    entriesPosition = segmentBytes - index.getTrailerBytes();
    firstPartitions = new int[Math.ceilDiv(frameCount, PAGE_ENTRY_COUNT)];
    checksums = new int[firstPartitions.length];
    ByteSink entries = new ByteSink();
    for (int page = 0; page < checksums.length; page++) {
      int firstFrame = page * PAGE_ENTRY_COUNT;
      entries.clear();
      index.writeEntries(firstFrame, Math.min(frameCount, firstFrame + PAGE_ENTRY_COUNT), entries);
      firstPartitions[page] = index.partitions()[firstFrame];
      checksums[page] = BlockFrames.computeChecksum(entries.getBytes(), 0, entries.getSize());
    }
  }

  /** Reads and verifies a part of the index that has all frames of a range of partitions. */
  SegmentIndex readRange(BlobReader segment, int firstPartition, int endPartition)
      throws IOException {
    int firstPage = Math.max(0, SegmentIndex.countSmaller(firstPartitions, firstPartition) - 1);
    int endPage = Math.max(firstPage, SegmentIndex.countSmaller(firstPartitions, endPartition));
    int count = Math.min(frameCount, endPage * PAGE_ENTRY_COUNT) - firstPage * PAGE_ENTRY_COUNT;
    byte[] entries = new byte[count * SegmentIndex.ENTRY_BYTES];
    segment.readFully(entriesPosition + (long) firstPage * PAGE_BYTES, entries, 0, entries.length);
    for (int page = firstPage; page < endPage; page++) {
      int offset = (page - firstPage) * PAGE_BYTES;
      int length = Math.min(PAGE_BYTES, entries.length - offset);
      if (BlockFrames.computeChecksum(entries, offset, length) != checksums[page]) {
        throw new IOException(
            "the checksum of page %d of the segment index does not match".formatted(page));
      }
    }
    return SegmentIndex.parseEntries(entries, count, entriesPosition);
  }
}
