package io.crossdock.exchange;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one reader, which can arrive or be replaced while it reads. The reader calls it
 * under its own lock, so no method may block or call the reader.
 */
public interface SegmentFeed {
  /** Returns the segments that have arrived since the previous call. */
  List<SegmentRef> pollSegments();

  /** Returns whether {@link #pollSegments} has returned the last segment. */
  boolean isExhausted();

  /**
   * Returns {@code segment} with other holders, or another segment with equivalent rows, or null if
   * the reader must wait for one.
   *
   * @throws SegmentLostException {@code cause}, if there will be no replacement
   */
  @Nullable SegmentRef findReplacement(SegmentRef segment, SegmentLostException cause);

  /** Returns whether {@link #findReplacement} would return a segment with another first holder. */
  default boolean isSuperseded(SegmentRef segment) {
    return false;
  }

  /** Returns a future that completes at the next arrival or replacement. It never fails. */
  CompletableFuture<?> getChangeFuture();

  /** Returns a feed of a final list. */
  static SegmentFeed of(List<SegmentRef> segments) {
    return new SegmentFeed() {
      private boolean isExhausted;

      @Override
      public List<SegmentRef> pollSegments() {
        List<SegmentRef> remaining = isExhausted ? List.of() : segments;
        isExhausted = true;
        return remaining;
      }

      @Override
      public boolean isExhausted() {
        return isExhausted;
      }

      @Override
      public SegmentRef findReplacement(SegmentRef segment, SegmentLostException cause) {
        throw cause;
      }

      @Override
      public CompletableFuture<?> getChangeFuture() {
        return new CompletableFuture<>();
      }
    };
  }
}
