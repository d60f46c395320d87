package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.Pages.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.List;

/** Receives pages of one blob, in any order and on several threads. It may block. */
interface PageSink {
  PageSink DISCARD = (_, _, _) -> {};

  /** The pages start at index 0 of {@code source}, at intervals of {@code strideBytes}. */
  void acceptPages(Pages.Run run, ByteBuffer source, int strideBytes);

  default PageSink andThen(PageSink next) {
    return (run, source, strideBytes) -> {
      acceptPages(run, source, strideBytes);
      next.acceptPages(run, source, strideBytes);
    };
  }

  /** Returns a sink that copies to {@code reads} the bytes that they ask for. */
  static PageSink ofReads(List<RangeRead> reads) {
    return (run, source, strideBytes) -> {
      long runOffset = run.getOffset();
      for (RangeRead read : reads) {
        long end = Math.min(read.getEnd(), (long) run.endPage() * PAGE_BYTES);
        for (long position = Math.max(read.offset(), runOffset); position < end; ) {
          int index = (int) (position - runOffset);
          int count = (int) Math.min(end - position, PAGE_BYTES - index % PAGE_BYTES);
          source.get(
              index / PAGE_BYTES * strideBytes + index % PAGE_BYTES,
              read.destination(),
              (int) (position - read.offset()),
              count);
          position += count;
        }
      }
    };
  }
}
