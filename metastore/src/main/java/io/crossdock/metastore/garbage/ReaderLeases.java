package io.crossdock.metastore.garbage;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Delays the deletion of files for external readers, which never report the end of a scan. A lease
 * is in the log, so it outlasts its master. Each master measures its age from when it first saw it,
 * which needs no common clock. Readers of a table that start close together share a lease.
 * Thread-safe.
 */
public final class ReaderLeases {
  private static final int LEASES_PER_DURATION = 16;
  private static final Keyspace<Lease> KEYSPACE = new Keyspace<>("reader_leases", Lease.class);

  /**
   * Protects the files that become garbage after its log entry.
   *
   * @param tableKey the {@link TablePins#getKey} of their table; null for all, before cluster
   *     version 5
   */
  record Lease(long durationNanos, @Nullable String tableKey) {}

  private final MetadataLog log;
  private final Ticker ticker;
  private final long durationNanos;
  private final long sharingNanos;
  private final Map<String, Long> firstSeenNanos = new ConcurrentHashMap<>();
  private final Map<Lease, Long> sharingEndNanos = new ConcurrentHashMap<>();

  public ReaderLeases(MetadataLog log, Duration duration, Ticker ticker) {
    this.log = log;
    this.ticker = ticker;
    durationNanos = duration.toNanos();
    sharingNanos = durationNanos / LEASES_PER_DURATION;
  }

  /** Returns the log index of the oldest lease of all tables, or Long.MAX_VALUE. */
  static long getOldestIndex(MetadataSnapshot snapshot) {
    return Maps.filterValues(snapshot.list(KEYSPACE), lease -> lease.tableKey() == null)
        .keySet()
        .stream()
        .mapToLong(key -> snapshot.getVersion(KEYSPACE.name(), key))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the log index of each other table's oldest lease. */
  static Map<String, Long> getIndexesByTable(MetadataSnapshot snapshot) {
    Map<String, Long> indexes = new HashMap<>();
    snapshot
        .list(KEYSPACE)
        .forEach((key, lease) -> {
          if (lease.tableKey() != null) {
            indexes.merge(lease.tableKey(), snapshot.getVersion(KEYSPACE.name(), key), Math::min);
          }
        });
    return indexes;
  }

  /**
   * Protects, for at least the duration, the files of every snapshot that is read after this call
   * and belongs to the table of {@code metadataLocation}.
   */
  public void acquireLease(String metadataLocation) {
    long startNanos = ticker.read();

    Lease lease = new Lease(durationNanos + sharingNanos, TablePins.getKey(metadataLocation));
    if (startNanos - sharingEndNanos.getOrDefault(lease, startNanos) >= 0) {
      String key = UUID.randomUUID().toString();
      log.update(transaction -> transaction.put(KEYSPACE, key, lease));
      firstSeenNanos.put(key, ticker.read());
      sharingEndNanos.put(lease, startNanos + sharingNanos);
    }
  }

  public void releaseExpiredLeases() {
    Map<String, Lease> leases = log.getLocalSnapshot().list(KEYSPACE);
    sharingEndNanos.values().removeIf(endNanos -> ticker.read() - endNanos >= 0);
    firstSeenNanos.keySet().retainAll(leases.keySet());
    Set<String> expiredKeys =
        Set.copyOf(
            Maps.filterEntries(
                    leases,
                    lease -> getAgeNanos(lease.getKey()) >= lease.getValue().durationNanos())
                .keySet());
    if (!expiredKeys.isEmpty()) {
      log.update(transaction -> expiredKeys.forEach(key -> transaction.remove(KEYSPACE, key)));
    }
  }

  private long getAgeNanos(String key) {
    long nowNanos = ticker.read();
    return nowNanos - firstSeenNanos.computeIfAbsent(key, _ -> nowNanos);
  }
}
