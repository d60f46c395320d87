package io.crossdock.connectors.cache;

import io.crossdock.connectors.cache.CacheMessage.PagesReply;
import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.rpc.MessageContext;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;

/** Answers the page requests of other workers. Thread-safe; no method blocks. */
final class PageServer {
  private static final int MAX_REPLY_BYTES = 512 << 10;

  /** A reply within this time tells the reader that the blob store is slow, and not this worker. */
  private static final Duration PENDING_REPLY_DELAY = PeerReader.QUERY_TIMEOUT.dividedBy(4);

  private final DiskCache disk;
  private final PageFetcher fetcher;
  private final IoScheduler ioScheduler;

  PageServer(DiskCache disk, PageFetcher fetcher, IoScheduler ioScheduler) {
    this.disk = disk;
    this.fetcher = fetcher;
    this.ioScheduler = ioScheduler;
  }

  void handleRequest(ReadPages request, MessageContext origin) {
    RoaringBitmap pages = RoaringBitmap.bitmapOf(request.pages());
    RoaringBitmap missingPages = disk.findMissingPages(request.section().blob(), pages);
    if (missingPages.isEmpty() || !disk.canAdmit(Pages.countBytes(pages))) {
      sendCachedPages(request, pages, origin);
      return;
    }
    CompletableFuture<?> fetch =
        request.mayFetch()
            ? fetcher.fetchPages(
                request.section(),
                pages,
                PageFetcher.Mode.FOR_PEER,
                request.ioClass(),
                request.jobId())
            : fetcher.copyFromWriter(
                request.section(), missingPages, request.ioClass(), request.jobId());
    // After a failed fetch, the reader gets the error from its own request to the blob store.
    fetch
        .handle((_, _) -> true)
        .completeOnTimeout(false, PENDING_REPLY_DELAY.toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(hasEnded -> {
          if (hasEnded) {
            sendCachedPages(request, pages, origin);
          } else {
            origin.reply(new PagesReply(new int[0], true));
          }
        });
  }

  private void sendCachedPages(ReadPages request, RoaringBitmap pages, MessageContext origin) {
    Blob blob = request.section().blob();
    RoaringBitmap cachedPages =
        disk.findCachedPages(blob, pages).limit(MAX_REPLY_BYTES / Pages.PAGE_BYTES);
    if (cachedPages.isEmpty()) {
      origin.reply(new PagesReply(new int[0], false));
    } else {
      ioScheduler.run(
          request.ioClass(),
          () -> {
            sendPages(blob, cachedPages, origin);
            if (request.ioClass() == IoClass.REPLICATION) {
              disk.recordCopy(blob, cachedPages);
            }
          });
    }
  }

  private void sendPages(Blob blob, RoaringBitmap pages, MessageContext origin) {
    List<ByteRange> readRanges = new ArrayList<>();
    List<ByteBuffer> payload = new ArrayList<>();
    for (ByteRange range : Pages.listRanges(blob, pages, 0, MAX_REPLY_BYTES)) {
      byte[] bytes = new byte[range.length()];
      if (disk.tryRead(blob, range.offset(), bytes, 0, bytes.length)) {
        readRanges.add(range);
        payload.add(ByteBuffer.wrap(bytes));
      }
    }
    origin.reply(
        new PagesReply(Pages.coverRanges(blob, readRanges).toArray(), false),
        payload.toArray(ByteBuffer[]::new));
  }
}
