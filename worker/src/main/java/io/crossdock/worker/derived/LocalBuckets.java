package io.crossdock.worker.derived;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crossdock.connectors.bucket.BucketStore;
import io.crossdock.connectors.bucket.BucketStore.BucketId;
import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.RangeRead;
import io.crossdock.connectors.cache.Section;
import io.crossdock.connectors.cache.ShardStore;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.protocol.derived.BucketReport;
import io.crossdock.protocol.derived.LiveParts;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.storage.IoClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of projections in a worker's {@link ShardStore}. Reports them to the masters, and
 * deletes those of the parts that the log lacks. Thread-safe.
 */
public final class LocalBuckets implements BucketStore {
  /** A peer can send a bucket of a new part before a master has sent its name. */
  private static final Duration UNKNOWN_PART_TIMEOUT = Duration.ofSeconds(3);

  private final ShardStore store;
  private final long limitBytes;
  private final Consumer<DeletedFiles> memoryEvictor;
  private final Map<Connection, Map<String, BucketReport.Holding>> reportedHoldings =
      new HashMap<>();
  private final Map<String, Long> unknownSinceNanosByPartId = new HashMap<>();
  private Map<String, BucketReport.Holding> holdings = Map.of();
  private long holdingsVersion = -1;
  private @Nullable LiveParts liveParts;

  /** {@code memoryEvictor} removes the cached contents of deleted parts. */
  public LocalBuckets(ShardStore store, long limitBytes, Consumer<DeletedFiles> memoryEvictor) {
    this.store = store;
    this.limitBytes = limitBytes;
    this.memoryEvictor = memoryEvictor;
  }

  private static Section toSection(BucketId id, long sizeBytes) {
    return Section.ofObject(
        id.getLocation(),
        sizeBytes,
        ProjectionPart.computePlacementHash(id.bucket(), id.bucketCount()));
  }

  @Override
  public CompletableFuture<?> storeBucket(BucketId id, byte[] bytes, IoClass ioClass) {
    return store.storeObject(toSection(id, bytes.length), bytes, ioClass);
  }

  @Override
  public CompletableFuture<?> readRanges(
      BucketId id, List<RangeRead> reads, IoClass ioClass, String jobId) {
    return store.readRanges(toSection(id, Blob.UNKNOWN_SIZE), reads, ioClass, jobId);
  }

  @Override
  public void discardBucket(BucketId id) {
    store.evictFiles(List.of(id.getLocation()));
  }

  /** Never blocks. */
  public synchronized void applyLiveParts(LiveParts parts) {
    if (liveParts == null) {
      liveParts = parts;
    } else if (parts.logIndex() > liveParts.logIndex()) {
      deleteParts(Sets.difference(liveParts.partIds(), parts.partIds()));
      liveParts = parts;
    }
  }

  private void deleteParts(Set<String> partIds) {
    List<String> locations = partIds.stream().map(BucketId::formatPartLocation).toList();
    if (!locations.isEmpty()) {
      store.evictFiles(locations);
      memoryEvictor.accept(new DeletedFiles(Set.copyOf(locations), false));
    }
  }

  /**
   * Sends each master the changes that it does not know, and deletes unknown parts. Never blocks.
   */
  public synchronized void reportBuckets(List<Connection> masters) {
    updateHoldings();
    deleteUnknownParts();
    reportedHoldings.keySet().retainAll(masters);
    for (Connection master : masters) {
      Map<String, BucketReport.Holding> reported = reportedHoldings.put(master, holdings);
      if (reported != holdings) {
        Map<String, BucketReport.Holding> changes = new HashMap<>(holdings);
        Objects.<Map<String, BucketReport.Holding>>requireNonNullElse(reported, Map.of())
            .forEach((partId, holding) -> {
              if (!changes.remove(partId, holding)) {
                changes.putIfAbsent(partId, BucketReport.Holding.EMPTY);
              }
            });
        master.send(Lane.CONTROL, new BucketReport(changes, limitBytes));
      }
    }
  }

  private void updateHoldings() {
    long version = store.getObjectVersion();
    if (version == holdingsVersion) {
      return;
    }
    holdingsVersion = version;
    Map<String, SortedMap<Integer, Long>> sizesByPartId = new HashMap<>();
    for (Section object : store.listObjects()) {
      String location = object.blob().location();
      int separator = location.lastIndexOf('/');
      sizesByPartId
          .computeIfAbsent(
              location.substring(Blob.DERIVED_PREFIX.length(), separator), _ -> new TreeMap<>())
          .put(Integer.parseInt(location.substring(separator + 1)), object.blob().sizeBytes());
    }
    holdings =
        new HashMap<>(
            Maps.transformValues(
                sizesByPartId,
                sizes ->
                    new BucketReport.Holding(
                        List.copyOf(sizes.keySet()),
                        sizes.values().stream().mapToLong(Long::longValue).sum())));
  }

  private void deleteUnknownParts() {
    if (liveParts == null) {
      return;
    }
    Set<String> unknownIds = Sets.difference(holdings.keySet(), liveParts.partIds());
    unknownSinceNanosByPartId.keySet().retainAll(unknownIds);
    long nowNanos = System.nanoTime();
    deleteParts(
        unknownIds.stream()
            .filter(id ->
                nowNanos - unknownSinceNanosByPartId.computeIfAbsent(id, _ -> nowNanos)
                    > UNKNOWN_PART_TIMEOUT.toNanos())
            .collect(Collectors.toSet()));
  }
}
