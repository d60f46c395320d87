package io.crossdock.connectors.cache;

import io.crossdock.plan.scan.ShardSet;
import io.crossdock.storage.IoClass;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The messages between the shard stores of two workers. */
sealed interface CacheMessage {
  /**
   * Requests pages. Answered by a {@link PagesReply}.
   *
   * @param mayFetch whether the receiver fetches the pages that it does not have
   */
  record ReadPages(
      Section section, List<Pages.Run> pages, boolean mayFetch, IoClass ioClass, String jobId)
      implements CacheMessage {
    ReadPages withPages(RoaringBitmap otherPages) {
      return new ReadPages(section, Pages.listRuns(otherPages), mayFetch, ioClass, jobId);
    }
  }

  /**
   * Precedes the bytes of the first requested pages that the sender has.
   *
   * @param isPending whether the request should be repeated, because the sender is still fetching
   *     or has spent its budget
   */
  record PagesReply(List<Pages.Run> pages, boolean isPending) {}

  /** Precedes pages of a new blob, for one of its replicas. Answered by a {@link WriteReply}. */
  record WritePages(Section section, Pages.Run pages, int useCount, IoClass ioClass)
      implements CacheMessage {}

  /**
   * Asks the receiver to copy the pages of {@code shards} that scans have read from the sender,
   * which is draining. Answered by a {@link WriteReply}.
   */
  record CopyShards(ShardSet shards) implements CacheMessage {}

  /** The outcome of a {@link WritePages} or a {@link CopyShards}. */
  record WriteReply(boolean isStored) {}

  /** All pages of {@code blob} have been sent, and the blob store has it. One-way. */
  record FinishWrite(Blob blob) implements CacheMessage {}

  /** Asks what the receiver has of {@code shards}. Answered by a {@link SectionList}. */
  record ListSections(ShardSet shards) implements CacheMessage {}

  /**
   * Sections that the receiver can copy. A replica also sends those that have changed, one-way.
   *
   * @param isSenderBusy whether queries run on the sender
   */
  record SectionList(List<SectionSummary> sections, boolean isSenderBusy) implements CacheMessage {}
}
