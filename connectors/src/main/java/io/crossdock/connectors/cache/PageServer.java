package io.crossdock.connectors.cache;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.connectors.cache.CacheMessage.PagesReply;
import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.rpc.MessageContext;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;

/** Answers the page requests of other workers. Thread-safe; no method blocks. */
final class PageServer {
  /** A reply within this time tells the reader that the blob store is slow, and not this worker. */
  private static final Duration PENDING_REPLY_DELAY = PeerReader.QUERY_TIMEOUT.dividedBy(4);

  private static final Duration BUDGET_TIMEOUT = Duration.ofSeconds(2);
  private static final PagesReply EMPTY_REPLY = new PagesReply(List.of(), false);
  private static final PagesReply PENDING_REPLY = new PagesReply(List.of(), true);

  private final LocalSections disk;
  private final PageFetcher fetcher;
  private final CopyBudget budget;
  private final IoScheduler ioScheduler;

  PageServer(LocalSections disk, PageFetcher fetcher, CopyBudget budget, IoScheduler ioScheduler) {
    this.disk = disk;
    this.fetcher = fetcher;
    this.budget = budget;
    this.ioScheduler = ioScheduler;
  }

  void handleRequest(ReadPages request, MessageContext origin) {
    RoaringBitmap pages = Pages.coverRuns(request.pages());
    if (!request.mayFetch()) {
      sendStoredPages(request, pages, origin);
      return;
    }
    // After a failed fetch, the reader gets the error from its own request to the blob store.
    fetcher
        .fetchForPeer(request, pages)
        .handle((_, _) -> true)
        .completeOnTimeout(false, PENDING_REPLY_DELAY.toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(hasEnded -> {
          if (hasEnded) {
            sendStoredPages(request, pages, origin);
          } else {
            origin.reply(PENDING_REPLY);
          }
        });
  }

  private void sendStoredPages(ReadPages request, RoaringBitmap pages, MessageContext origin) {
    Blob blob = request.section().blob();
    RoaringBitmap storedPages =
        RoaringBitmap.andNot(pages, disk.findMissingPages(blob, pages))
            .limit(Pages.TRANSFER_PAGE_COUNT);
    Runnable sender =
        () -> ioScheduler.run(request.ioClass(), () -> sendPages(blob, storedPages, origin));
    if (storedPages.isEmpty()) {
      origin.reply(EMPTY_REPLY);
    } else if (request.ioClass() != IoClass.REPLICATION) {
      disk.recordRead(blob, storedPages);
      sender.run();
    } else {
      Thread.startVirtualThread(() -> {
        if (budget.tryAcquireBytes(Pages.countBytes(storedPages), BUDGET_TIMEOUT)) {
          sender.run();
        } else {
          Uninterruptibles.sleepUninterruptibly(PENDING_REPLY_DELAY);
          origin.reply(PENDING_REPLY);
        }
      });
    }
  }

  private void sendPages(Blob blob, RoaringBitmap pages, MessageContext origin) {
    List<Pages.Run> runs = Pages.listRuns(pages);
    List<RangeRead> reads =
        runs.stream()
            .map(run -> {
              int length = run.getPageCount() * Pages.PAGE_BYTES;
              return new RangeRead(run.getOffset(), length, new byte[length]);
            })
            .toList();
    if (disk.readPages(blob, pages, PageSink.ofReads(reads)).isEmpty()) {
      origin.reply(
          new PagesReply(runs, false),
          reads.stream()
              .map(read -> ByteBuffer.wrap(read.destination()))
              .toArray(ByteBuffer[]::new));
    } else {
      origin.reply(EMPTY_REPLY);
    }
  }
}
