package io.crossdock.connectors.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;

/** What the scans of this worker have read recently. Thread-safe. */
final class ScanHistory {
  /** Queries count as active for this long after one has started to scan a section. */
  private static final Duration QUERY_ACTIVITY_PERIOD = Duration.ofSeconds(10);

  private static final Duration TABLE_ACTIVITY_PERIOD = Duration.ofHours(24);

  /** An offer is repeated after this time, which keeps the other owner's copy from eviction. */
  private static final Duration OFFER_INTERVAL = Duration.ofMinutes(5);

  private static final int MAX_TABLE_COUNT = 10_000;
  private static final String DATA_DIRECTORY = "/data/";

  /** The use of one section. */
  static final class SectionUse {
    private int scanCount;
    private int offerHash;
    private long offerNanos;

    synchronized boolean isReused() {
      return scanCount > 1;
    }

    private synchronized void countScan() {
      scanCount = Math.min(2, scanCount + 1);
    }

    /** Returns false if an offer with {@code hash} was recorded recently. */
    synchronized boolean recordOffer(int hash) {
      if (hash == offerHash && System.nanoTime() - offerNanos < OFFER_INTERVAL.toNanos()) {
        return false;
      }
      offerHash = hash;
      offerNanos = System.nanoTime();
      return true;
    }
  }

  /** By the hash of the section. A collision only changes when a section is cached or offered. */
  private final Cache<Integer, SectionUse> sections;

  private final Cache<String, Boolean> queriedTables = createTableSet();
  private final Cache<String, Boolean> streamTables = createTableSet();
  private volatile long queryActivityEndNanos = System.nanoTime();

  ScanHistory(long maxSectionCount) {
    sections = Caffeine.newBuilder().executor(Runnable::run).maximumSize(maxSectionCount).build();
  }

  SectionUse recordScan(Section section, boolean isQuery) {
    if (isQuery) {
      queryActivityEndNanos = System.nanoTime() + QUERY_ACTIVITY_PERIOD.toNanos();
      queriedTables.put(getTableDirectory(section.blob().location()), true);
    }
    SectionUse use = sections.get(section.hashCode(), _ -> new SectionUse());
    use.countScan();
    return use;
  }

  boolean isReused(Section section) {
    SectionUse use = sections.getIfPresent(section.hashCode());
    return use != null && use.isReused();
  }

  boolean hasActiveQueries() {
    return queryActivityEndNanos - System.nanoTime() > 0;
  }

  /** Returns whether queries read the table that has a data file at {@code location}. */
  boolean isInQueriedTable(String location) {
    return queriedTables.getIfPresent(getTableDirectory(location)) != null;
  }

  void recordStreamWrite(String location) {
    streamTables.put(getTableDirectory(location), true);
  }

  /** Returns whether a stream writes the table that has a data file at {@code location}. */
  boolean isInStreamTable(String location) {
    return streamTables.getIfPresent(getTableDirectory(location)) != null;
  }

  private static Cache<String, Boolean> createTableSet() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumSize(MAX_TABLE_COUNT)
        .expireAfterWrite(TABLE_ACTIVITY_PERIOD)
        .build();
  }

  private static String getTableDirectory(String location) {
    return location.substring(0, location.lastIndexOf(DATA_DIRECTORY) + 1);
  }
}
