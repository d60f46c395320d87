package io.crossdock.metastore.garbage;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Delays the deletion of files for external readers, which never report the end of a scan. A lease
 * is in the log, so it outlasts its master. Each master measures its age from when it first saw it,
 * which needs no common clock. Readers that start close together share a lease. Thread-safe.
 */
public final class ReaderLeases {
  private static final int LEASES_PER_DURATION = 16;
  private static final Keyspace<Lease> KEYSPACE = new Keyspace<>("reader_leases", Lease.class);

  /** Protects the files that become garbage after its log entry. */
  record Lease(long durationNanos) {}

  private final MetadataLog log;
  private final Ticker ticker;
  private final long durationNanos;
  private final long sharingNanos;
  private final Map<String, Long> firstSeenNanos = new ConcurrentHashMap<>();
  private volatile long sharingEndNanos;

  public ReaderLeases(MetadataLog log, Duration duration, Ticker ticker) {
    this.log = log;
    this.ticker = ticker;
    durationNanos = duration.toNanos();
    sharingNanos = durationNanos / LEASES_PER_DURATION;
    sharingEndNanos = ticker.read();
  }

  /** Returns the log index of the oldest lease, or Long.MAX_VALUE. */
  static long getOldestIndex(MetadataSnapshot snapshot) {
    return snapshot.list(KEYSPACE).keySet().stream()
        .mapToLong(key -> snapshot.getVersion(KEYSPACE.name(), key))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Protects the files of every snapshot that is read after this call, for at least the duration.
   */
  public void acquireLease() {
    long startNanos = ticker.read();
    if (startNanos - sharingEndNanos >= 0) {
      String key = UUID.randomUUID().toString();
      log.update(
          transaction -> transaction.put(KEYSPACE, key, new Lease(durationNanos + sharingNanos)));
      firstSeenNanos.put(key, ticker.read());
      sharingEndNanos = startNanos + sharingNanos;
    }
  }

  public void releaseExpiredLeases() {
    Map<String, Lease> leases = log.getLocalSnapshot().list(KEYSPACE);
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
