package io.crossdock.connectors.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;

/** What the scans of this worker have read recently. Thread-safe. */
final class ScanHistory {
  /** Queries count as active for this long after one has started to scan a section. */
  private static final Duration QUERY_ACTIVITY_PERIOD = Duration.ofSeconds(10);

  private static final Duration TABLE_ACTIVITY_PERIOD = Duration.ofHours(24);

  private static final int MAX_TABLE_COUNT = 10_000;
  private static final String DATA_DIRECTORY = "/data/";

  private final Cache<String, Boolean> queriedTables = createTableSet();
  private final Cache<String, Boolean> streamTables = createTableSet();
  private volatile long queryActivityEndNanos = System.nanoTime();

  void recordActivity() {
    queryActivityEndNanos = System.nanoTime() + QUERY_ACTIVITY_PERIOD.toNanos();
  }

  /** Records that a query scans the data file at {@code location}. */
  void recordQuery(String location) {
    recordActivity();
    queriedTables.put(getTableDirectory(location), true);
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
