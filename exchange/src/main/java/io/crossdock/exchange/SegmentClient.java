package io.crossdock.exchange;

import io.crossdock.exchange.SegmentMessage.PageHeader;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.exchange.SegmentMessage.RelayBlocks;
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
import java.util.HashMap;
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

  private static final Counter RELAY_FAILURE_COUNT = Counter.forName("relay_failure_count");

  private final Transport transport;
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final BlockPage.@Nullable SegmentLookup localSegments;
  private final @Nullable SegmentRelay localRelay;
  private final @Nullable RangeCopies localRanges;
  private final Set<NodeAddress> suspectedWorkers = new HashSet<>();
  private final Set<NodeAddress> unprobedWorkers = ConcurrentHashMap.newKeySet();
  private final Map<NodeAddress, Long> unavailableUntilNanos = new ConcurrentHashMap<>();

  public SegmentClient(Transport transport, BlobStore blobStore, IoScheduler ioScheduler) {
    this(transport, blobStore, ioScheduler, null, null, null);
  }

  SegmentClient(
      Transport transport,
      BlobStore blobStore,
      IoScheduler ioScheduler,
      BlockPage.@Nullable SegmentLookup localSegments,
      @Nullable SegmentRelay localRelay,
      @Nullable RangeCopies localRanges) {
    this.localRanges = localRanges;
    this.localRelay = localRelay;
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
    return new SegmentReader(createFetcher(feed, options), types);
  }

  /** Returns a group of partitions that are expected to fit in {@code options.prefetchBytes()}. */
  public PartitionGroup openGroup(SegmentFeed feed, ReadOptions options) {
    return new PartitionGroup(() -> createFetcher(feed, options), options);
  }

  private BlockFetcher createFetcher(SegmentFeed feed, ReadOptions options) {
    RelayRoute route = options.route();
    if (route == null) {
      return new BlockFetcher(feed, segment -> listSources(segment, options), options);
    }
    Map<NodeAddress, RelaySource> relays = new HashMap<>();
    return new BlockFetcher(
        feed,
        segment -> {
          List<BlockSource> sources = listSources(segment, options);
          if (!sources.isEmpty()
              && sources.getFirst() instanceof RemoteSource(_, NodeAddress holder)
              && !isUnavailable(holder)) {
            RelaySource relay =
                relays.computeIfAbsent(
                    route.selectRelay(holder), address -> new RelaySource(address, route));
            relay.holders.put(segment.id(), holder);
            sources.addFirst(relay);
          }
          return sources;
        },
        options);
  }

  BlockSource getSource(NodeAddress holder) {
    return localSegments != null && holder.equals(transport.getLocalAddress())
        ? new DirectSource(localSegments, ioScheduler)
        : new RemoteSource(this, holder);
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
  private List<BlockSource> listSources(SegmentRef segment, ReadOptions options) {
    byte[] inlineBytes = segment.inlineBytes();
    if (inlineBytes != null) {
      return List.of(new DirectSource(_ -> new SegmentContents.Inline(inlineBytes), ioScheduler));
    }
    List<BlockSource> sources = new ArrayList<>();
    for (NodeAddress holder : segment.holders()) {
      if (holder.equals(RangeHolders.ADDRESS)) {
        addRangeSources(sources, segment, options);
      } else {
        BlockSource source = getSource(holder);
        sources.add(source instanceof DirectSource ? 0 : sources.size(), source);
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

  /**
   * {@code sources} has the writer, unless that is lost or avoided. The range's first holder reads
   * through its own copy, and starts that if the writer has not yet asked for it.
   */
  private void addRangeSources(List<BlockSource> sources, SegmentRef segment, ReadOptions options) {
    RangeHolders.Range range =
        options.rangeHolders() == null
            ? null
            : options.rangeHolders().findRange(options.firstPartition(), options.endPartition());
    if (range == null) {
      return;
    }
    NodeAddress localAddress = transport.getLocalAddress();
    NodeAddress writer =
        range.firstHolder().equals(localAddress)
                && !sources.isEmpty()
                && sources.getFirst() instanceof RemoteSource(_, NodeAddress address)
            ? address
            : null;
    for (NodeAddress holder : range.listHolders()) {
      if (!holder.equals(localAddress)) {
        sources.add(new RangeSource(getSource(holder), range));
      } else if (localRanges != null) {
        BlockSource copy = localRanges.findSource(segment.id(), range, writer, options.ioClass());
        if (copy != null) {
          sources.addFirst(copy);
        }
      }
    }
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
      return client.requestPage(address, request, request.ioClass(), lane, READ_TIMEOUT);
    }
  }

  /** A relay of one reader, which calls it under its lock. */
  private final class RelaySource implements BlockSource {
    final Map<SegmentId, NodeAddress> holders = new HashMap<>();
    private final NodeAddress address;
    private final RelayRoute route;
    private volatile @Nullable Throwable failure;

    RelaySource(NodeAddress address, RelayRoute route) {
      this.address = address;
      this.route = route;
    }

    @Override
    public CompletableFuture<BlockPage> readPage(ReadBlocks read, Lane lane) {
      Throwable earlierFailure = failure;
      if (earlierFailure != null) {
        return CompletableFuture.failedFuture(earlierFailure);
      }
      RelayBlocks request =
          new RelayBlocks(
              read,
              read.segments().stream().map(holders::get).toList(),
              route.firstPartition(),
              route.endPartition(),
              lane);
      if (localRelay != null && address.equals(transport.getLocalAddress())) {
        // Completing a slice calls its other readers, so this reader's lock must not be held.
        SegmentRelay relay = localRelay;
        return CompletableFuture.supplyAsync(() -> relay.readPage(request))
            .thenCompose(page -> page);
      }
      return requestPage(
              address, request, read.ioClass(), lane, Duration.ofMillis(route.timeoutMillis()))
          .whenComplete((_, cause) -> {
            if (cause != null) {
              failure = cause;
              RELAY_FAILURE_COUNT.add(1);
            }
          });
    }
  }

  private CompletableFuture<BlockPage> requestPage(
      NodeAddress address, SegmentMessage request, IoClass ioClass, Lane lane, Duration timeout) {
    if (isUnavailable(address)) {
      return CompletableFuture.failedFuture(
          new IOException("worker %s is lost".formatted(address)));
    }
    Connection connection = transport.getConnection(address);
    probeSuspect(address);
    return connection
        .request(lane, request, PageHeader.class, timeout)
        .thenApply(response -> {
          String prefix = ioClass.name().toLowerCase(Locale.ROOT) + "_shuffle_";
          Counter.forName(prefix + "received_bytes").add(response.payload().length);
          Counter.forName(prefix + "requests").add(1);
          return new BlockPage(response.message(), List.of(ByteBuffer.wrap(response.payload())));
        });
  }
}
