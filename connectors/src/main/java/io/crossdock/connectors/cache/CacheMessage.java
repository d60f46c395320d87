package io.crossdock.connectors.cache;

import io.crossdock.storage.IoClass;
import org.roaringbitmap.RoaringBitmap;

/** The messages between the caches of two workers. Page indexes are in ascending order. */
sealed interface CacheMessage {
  /**
   * Requests pages. Answered by a {@link PagesReply}.
   *
   * @param mayFetch whether the receiver fetches the pages that it does not have
   */
  record ReadPages(Section section, int[] pages, boolean mayFetch, IoClass ioClass, String jobId)
      implements CacheMessage {
    ReadPages withPages(RoaringBitmap otherPages) {
      return new ReadPages(section, otherPages.toArray(), mayFetch, ioClass, jobId);
    }
  }

  /**
   * Precedes the bytes of the first requested pages that the sender has.
   *
   * @param isPending whether the sender is still fetching, so that the request should be repeated
   */
  record PagesReply(int[] pages, boolean isPending) {}

  /** Tells an owner of {@code section} that it can copy pages from the sender. One-way. */
  record OfferPages(Section section, int[] pages, OfferReason reason) implements CacheMessage {}

  /** Why an owner should copy pages. */
  enum OfferReason {
    /** Scans read the section repeatedly. */
    REUSED,
    /** The sender has written a file of a table that queries read. */
    WRITTEN_TO_QUERIED_TABLE,
    /** A stream on the sender has written another file, which is copied only when it is read. */
    WRITTEN_BY_STREAM,
    /** A batch job on the sender has written another file. */
    WRITTEN
  }
}
