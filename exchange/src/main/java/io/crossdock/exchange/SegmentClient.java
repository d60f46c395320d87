package io.crossdock.exchange;

import io.crossdock.exchange.SegmentMessage.PageHeader;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens readers on segments anywhere in the cluster. Thread-safe. A master uses one to read
 * results.
 */
public final class SegmentClient {
  /** One location from which pages can be read. Sources that are equal can share a request. */
  interface BlockSource {
    CompletableFuture<BlockPage> readPage(ReadBlocks request, Lane lane);
  }

  /**
   * Only a stalled disk reaches this timeout: a closed connection or a lost worker fails a read
   * sooner.
   */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);
  private static final Duration UNAVAILABLE_PERIOD = Duration.ofSeconds(30);

  private final Transport transport;
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final BlockPage.@Nullable SegmentLookup localSegments;
  private final Set<NodeAddress> suspectedWorkers = new HashSet<>();
  private final Set<NodeAddress> unprobedWorkers = ConcurrentHashMap.newKeySet();
  private final Map<NodeAddress, Long> unavailableUntilNanos = new ConcurrentHashMap<>();

  public SegmentClient(Transport transport, BlobStore blobStore, IoScheduler ioScheduler) {
    this(transport, blobStore, ioScheduler, null);
  }

  SegmentClient(
      Transport transport,
      BlobStore blobStore,
      IoScheduler ioScheduler,
      BlockPage.@Nullable SegmentLookup localSegments) {
    this.transport = transport;
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
    this.localSegments = localSegments;
  }

  /** Returns a reader of rows of {@code types}, which starts to prefetch at once. */
  public SegmentReader openReader(
      List<SegmentRef> segments, List<DataType> types, ReadOptions options) {
    return openReader(SegmentFeed.of(segments), types, options);
  }

  /** Returns a reader of the segments that {@code feed} supplies, in the order of their arrival. */
  public SegmentReader openReader(SegmentFeed feed, List<DataType> types, ReadOptions options) {
    return new SegmentReader(new BlockFetcher(feed, this::listSources, options), types);
  }

  /** Returns a group of partitions that are expected to fit in {@code options.prefetchBytes()}. */
  public PartitionGroup openGroup(SegmentFeed feed, ReadOptions options) {
    return new PartitionGroup(() -> new BlockFetcher(feed, this::listSources, options), options);
  }

  /** Fails the pending reads from a lost worker, and makes new reads skip it for a while. */
  public void markUnavailable(NodeAddress worker) {
    unavailableUntilNanos.put(worker, System.nanoTime() + UNAVAILABLE_PERIOD.toNanos());
    transport.disconnect(worker);
  }

  /**
   * Marks a worker that one master has lost as unavailable, unless it answers a probe: the other
   * masters may still use it. Without a connection, the probe waits for the first read, so that a
   * worker that is only slow does not get a new connection from every other.
   */
  public void suspectWorker(NodeAddress worker) {
    synchronized (suspectedWorkers) {
      suspectedWorkers.add(worker);
    }
    unprobedWorkers.add(worker);
    if (transport.hasConnection(worker)) {
      probeSuspect(worker);
    }
  }

  private void probeSuspect(NodeAddress worker) {
    if (!unprobedWorkers.remove(worker)) {
      return;
    }
    ReadBlocks probe = new ReadBlocks(List.of(), new int[0], 0, 0, null, 0, IoClass.QUERY);
    transport
        .getConnection(worker)
        .request(Lane.CONTROL, probe, PageHeader.class, PROBE_TIMEOUT)
        .whenComplete((_, failure) -> {
          synchronized (suspectedWorkers) {
            if (suspectedWorkers.remove(worker) && failure != null) {
              markUnavailable(worker);
            }
          }
        });
  }

  public void markAvailable(NodeAddress worker) {
    synchronized (suspectedWorkers) {
      suspectedWorkers.remove(worker);
    }
    unprobedWorkers.remove(worker);
    unavailableUntilNanos.remove(worker);
  }

  private boolean isUnavailable(NodeAddress worker) {
    return unavailableUntilNanos.computeIfPresent(
            worker, (_, untilNanos) -> untilNanos - System.nanoTime() > 0 ? untilNanos : null)
        != null;
  }

  /** Returns the sources of a segment, cheapest first. */
  private List<BlockSource> listSources(SegmentRef segment) {
    byte[] inlineBytes = segment.inlineBytes();
    if (inlineBytes != null) {
      return List.of(new DirectSource(_ -> new SegmentContents.Inline(inlineBytes), ioScheduler));
    }
    List<BlockSource> sources = new ArrayList<>();
    for (NodeAddress holder : segment.holders()) {
      if (localSegments != null && holder.equals(transport.getLocalAddress())) {
        sources.addFirst(new DirectSource(localSegments, ioScheduler));
      } else {
        sources.add(new RemoteSource(this, holder));
      }
    }
    if (segment.blobLocation() != null) {
      // The blob store always has the segment, so a worker that may be frozen is not worth waiting
      // for.
      sources.clear();
      if (localSegments != null) {
        sources.add(new DirectSource(localSegments, ioScheduler));
      }
      SegmentContents.Blob blob = new SegmentContents.Blob(blobStore, segment.blobLocation());
      sources.add((request, _) -> BlockPage.readBlob(request, blob, ioScheduler));
    }
    return sources;
  }

  private record DirectSource(BlockPage.SegmentLookup lookup, IoScheduler ioScheduler)
      implements BlockSource {
    @Override
    public CompletableFuture<BlockPage> readPage(ReadBlocks request, Lane lane) {
      return BlockPage.read(request, lookup, ioScheduler)
          .orTimeout(2 * READ_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private record RemoteSource(SegmentClient client, NodeAddress address) implements BlockSource {
    @Override
    public CompletableFuture<BlockPage> readPage(ReadBlocks request, Lane lane) {
      if (client.isUnavailable(address)) {
        return CompletableFuture.failedFuture(
            new IOException("worker %s is lost".formatted(address)));
      }
      Connection connection = client.transport.getConnection(address);
      client.probeSuspect(address);
      return connection
          .request(lane, request, PageHeader.class, READ_TIMEOUT)
          .thenApply(response -> {
            String prefix = request.ioClass().name().toLowerCase(Locale.ROOT) + "_shuffle_";
            Counter.forName(prefix + "received_bytes").add(response.payload().length);
            Counter.forName(prefix + "requests").add(1);
            return new BlockPage(response.message(), List.of(ByteBuffer.wrap(response.payload())));
          });
    }
  }
}
