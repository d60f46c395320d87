package io.crossdock.connectors.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.connectors.cache.CacheMessage.PagesReply;
import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.exchange.Lanes;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads pages from the stores of other workers. Thread-safe. */
final class PeerReader {
  private static final Logger LOG = LoggerFactory.getLogger(PeerReader.class);

  /** A replica that waits for the blob store replies well within this time that it is pending. */
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(10);

  /** A replica that is pending for this long may be cut off from the blob store. */
  private static final Duration PENDING_TIMEOUT = Duration.ofSeconds(15);

  /** Longer than the masters need to remove a frozen worker from their lists. */
  private static final Duration SUSPICION_PERIOD = Duration.ofSeconds(5);

  /** A footer or a small file, which should not wait behind the shuffles of large queries. */
  private static final int MAX_SHORT_REQUEST_PAGE_COUNT = 32;

  private static final Counter READ_BYTES = Counter.forName("peer_cache_read_bytes");
  private static final Counter COPIED_BYTES = Counter.forName("peer_cache_copied_bytes");
  private static final Counter FAILURE_COUNT = Counter.forName("peer_cache_failure_count");

  /** A timeout of bulk traffic says nothing about the lane of queries. */
  private record PeerLane(NodeAddress peer, Lane lane) {}

  private final IoScheduler ioScheduler;
  private final Transport transport;
  private final Cache<PeerLane, Boolean> suspectedLanes =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(SUSPICION_PERIOD).build();

  PeerReader(IoScheduler ioScheduler, Transport transport) {
    this.ioScheduler = ioScheduler;
    this.transport = transport;
  }

  /**
   * Passes the requested pages that {@code peer} supplies to {@code sink}, and gives the others. A
   * failure of the peer does not fail the future.
   */
  CompletableFuture<RoaringBitmap> readPages(NodeAddress peer, ReadPages request, PageSink sink) {
    return readPages(peer, request, sink, false, computePendingDeadline());
  }

  /** Like {@link #readPages}, for pages that have no other source. Waits for a slow peer. */
  CompletableFuture<RoaringBitmap> readPagesFromLastSource(
      NodeAddress peer, ReadPages request, PageSink sink) {
    return readPages(peer, request, sink, true, computePendingDeadline());
  }

  private static long computePendingDeadline() {
    return System.nanoTime() + PENDING_TIMEOUT.toNanos();
  }

  private CompletableFuture<RoaringBitmap> readPages(
      NodeAddress peer,
      ReadPages request,
      PageSink sink,
      boolean isLastSource,
      long pendingDeadlineNanos) {
    Section section = request.section();
    RoaringBitmap pages = Pages.coverRuns(request.pages());
    IoClass ioClass = request.ioClass();
    boolean isBulk = isLastSource || ioClass.compareTo(IoClass.BATCH) >= 0;
    PeerLane peerLane = new PeerLane(peer, selectLane(request));
    if (pages.isEmpty() || (!isLastSource && suspectedLanes.getIfPresent(peerLane) != null)) {
      return CompletableFuture.completedFuture(pages);
    }
    return transport
        .getConnection(peer)
        .request(peerLane.lane(), request, PagesReply.class, isBulk ? BULK_TIMEOUT : QUERY_TIMEOUT)
        .thenCompose(response -> {
          if (response.payload().length == 0) {
            return response.message().isPending() && pendingDeadlineNanos - System.nanoTime() > 0
                ? readPages(peer, request, sink, isLastSource, pendingDeadlineNanos)
                : CompletableFuture.completedFuture(pages);
          }
          List<Pages.Run> runs = response.message().pages();
          RoaringBitmap received = Pages.coverRuns(runs);
          (ioClass == IoClass.REPLICATION ? COPIED_BYTES : READ_BYTES)
              .add(response.payload().length);
          return ioScheduler
              .run(ioClass, () -> deliverPages(runs, response.payload(), sink))
              .thenCompose(_ ->
                  readPages(
                      peer,
                      request.withPages(RoaringBitmap.andNot(pages, received)),
                      sink,
                      isLastSource,
                      computePendingDeadline()));
        })
        .exceptionally(failure -> {
          LOG.debug("Cannot read {} from the cache of {}", section, peer, failure);
          FAILURE_COUNT.add(1);
          suspectedLanes.put(peerLane, true);
          return pages;
        });
  }

  void suspectPeer(NodeAddress peer) {
    suspectedLanes.put(new PeerLane(peer, Lane.SHORT_QUERY), true);
    suspectedLanes.put(new PeerLane(peer, Lanes.getLane(IoClass.QUERY)), true);
  }

  private static Lane selectLane(ReadPages request) {
    return request.ioClass() == IoClass.QUERY
            && request.pages().stream().mapToInt(Pages.Run::getPageCount).sum()
                <= MAX_SHORT_REQUEST_PAGE_COUNT
        ? Lane.SHORT_QUERY
        : Lanes.getLane(request.ioClass());
  }

  private static void deliverPages(List<Pages.Run> runs, byte[] payload, PageSink sink) {
    int offset = 0;
    for (Pages.Run run : runs) {
      int length = run.getPageCount() * Pages.PAGE_BYTES;
      sink.acceptPages(run, ByteBuffer.wrap(payload).slice(offset, length), Pages.PAGE_BYTES);
      offset += length;
    }
  }
}
