package io.crossdock.storage;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.annotations.VisibleForTesting;
import java.io.Closeable;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * A cache, a kind of derived data or a rewrite. All are enabled by default. For benchmarks only,
 * the system property {@code crossdock.disabledFeatures} disables a comma-separated list of them in
 * one process, to measure the gain of each. Disabling one costs time, and never changes a result.
 */
public enum FeatureFlag {
  /** A session reuses the name resolution of a query that it repeats with other values. */
  ANALYSIS_REUSE,

  /** A master keeps the row groups' bounds of the files in which queries often look up values. */
  ROW_GROUP_SELECTION,

  /** The files that a worker writes enter the stores of their shards' replicas. */
  WRITE_THROUGH,

  /** The second replica of a shard also stores the sections of table files. */
  CACHE_REPLICATION,

  /** Workers keep projections of repeatedly shuffled tables, bucketed by the shuffle's key. */
  BUCKETED_COPIES,

  /** Workers keep copies of table files sorted by the columns of frequent filters. */
  SORTED_COPIES,

  /** Workers keep copies of the rows of a table's most frequent groups. */
  FILTERED_COPIES,

  /** Workers index the columns of frequent lookups. */
  KEY_INDEXES,

  /** The replica of a large shuffle is a copy of each range on the worker that will read it. */
  RANGE_COPIES,

  /** Workers keep the hash tables of table data for later joins. */
  HASH_TABLE_CACHE,

  /** Workers keep the partial aggregates of each split for repeated queries. */
  AGGREGATE_REUSE,

  /** A scan below a top-N starts with the best row groups, and skips rows that cannot enter it. */
  TOP_N_PRUNING,

  /** A new aggregation by session stores sessions instead of events. See journal/large-keys.md. */
  SESSION_MERGING,

  /**
   * Each {@code min} and {@code max} of revised rows has its own stage. See journal/large-keys.md.
   */
  SPLIT_EXTREMES;

  private static final String PROPERTY_NAME = "crossdock.disabledFeatures";
  private static final Set<FeatureFlag> DISABLED =
      new CopyOnWriteArraySet<>(parseNames(System.getProperty(PROPERTY_NAME, "")));

  public boolean isEnabled() {
    return !DISABLED.contains(this);
  }

  /** Disables the feature in this process until the result is closed. */
  @VisibleForTesting
  public Closeable disableTemporarily() {
    DISABLED.add(this);
    return () -> DISABLED.remove(this);
  }

  /** Parses names such as {@code aggregate_reuse,key_indexes}, in any letter case. */
  static Set<FeatureFlag> parseNames(String names) {
    return Arrays.stream(names.split(","))
        .filter(name -> !name.isBlank())
        .map(FeatureFlag::parseName)
        .collect(toUnmodifiableSet());
  }

  private static FeatureFlag parseName(String name) {
    try {
      return valueOf(name.strip().toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "%s has the unknown name '%s'; the names are %s"
              .formatted(PROPERTY_NAME, name, Arrays.toString(values())),
          exception);
    }
  }

  /** Returns the disabled features. A node calls this at its start, to reject an unknown name. */
  public static Set<FeatureFlag> getDisabledFeatures() {
    return Set.copyOf(DISABLED);
  }
}
