package io.crossdock.storage;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Arrays;
import java.util.Locale;
import java.util.Set;

/**
 * A mechanism that protects one workload from another or from a failure. All are enabled by
 * default. For benchmarks only, the system property {@code crossdock.disabledFeatures} disables a
 * comma-separated list of them in one process, so that a scenario can measure the gain of each.
 * Disabling one costs time or memory, and never changes a result.
 */
public enum FeatureFlag {
  /** The I/O scheduler orders operations by class, and limits the threads of the lower classes. */
  IO_PRIORITY,

  /**
   * The bytes in flight to and from an S3 store adapt to its latency, and batch jobs yield first.
   */
  STORE_CONGESTION_CONTROL,

  /** Bulk writes bypass the page cache, so that an fsync does not wait for their writeback. */
  DIRECT_IO,

  /** Task threads read the bytes that the page cache has, without an I/O thread. */
  PAGE_CACHE_READS,

  /** Few bulk writes are in the device queue, and none starts during a checkpoint's write. */
  DISK_GATE,

  /** A background replica pauses while the peer's disk is slow. */
  REPLICA_PACING,
  /** Background replicas send at most 4 MiB per second and core, the cheapest segments first. */
  REPLICA_BUDGET,
  /** An aggregation by a dense integer key addresses its states by the key, without an index. */
  DIRECT_AGGREGATION,
  /** An aggregation without calls packs its keys into words, and partitions those for the cache. */
  PACKED_DISTINCT,
  /** A running statement delays the deletion of only the table versions that it reads. */
  NARROW_PINS,
  /** The leader merges the small files of tables. */
  TABLE_COMPACTION,
  /** Concurrent small inserts into one table share one write and one commit. */
  GROUP_COMMIT,
  /** Several tasks read one large CSV, COPY text or JSON file. */
  TEXT_FILE_SPLITS,
  /** The usual records of such files are parsed from their bytes, without strings. */
  BYTE_PARSING,
  /** Several threads of a master encode the rows of a large result. */
  PARALLEL_ENCODING,
  /** A session reuses the name resolution of a query that it repeats with other values. */
  ANALYSIS_REUSE,
  /** A master keeps the row groups' bounds of the files in which queries often look up values. */
  ROW_GROUP_SELECTION,

  /** Jobs leave a worker that is far slower than the others. */
  SLOW_WORKER_AVOIDANCE,

  /** On a slow blob store, a view that writes little runs with one key group. */
  KEY_GROUP_MERGING,

  /**
   * With many outputs, the small files of a checkpoint share one object per node. See
   * journal/stream-object-count.md.
   */
  CHECKPOINT_PACKS,

  /** In a large cluster, queries and batch jobs avoid the few workers that run streams. */
  STREAM_WORKER_RESERVATION,

  /** Each user has an admission queue, instead of one queue for all. */
  FAIR_QUEUES,

  /** Beside other resource groups, one with many jobs runs one recent query per core. */
  FLOOD_LIMIT,

  /** Large queries wait while others need the cluster's memory or blob store bandwidth. */
  DEMAND_ADMISSION,

  /** A join partition that is far larger than the others is divided between several tasks. */
  PARTITION_SPLITTING,

  /** Of the jobs of one class, the one with the least CPU time runs, instead of each in turn. */
  LEAST_ATTAINED_SERVICE,

  /** Batch tasks leave the cores idle between the quanta of a short query. */
  BATCH_PAUSE,

  /** A lagging stream reduces the limits of batch jobs, and then of queries. */
  LAG_THROTTLING,
  /** The senders of a streaming top-N drop the rows that cannot be in its result. */
  RANK_COMBINER,

  /**
   * Each {@code min} and {@code max} of revised rows has its own stage. See journal/large-keys.md.
   */
  SPLIT_EXTREMES,

  /** A top-N or session reads only the needed range of a large key. See journal/large-keys.md. */
  LARGE_KEY_RANGES,

  /** A new aggregation by session stores sessions instead of events. See journal/large-keys.md. */
  SESSION_MERGING,
  /** A lookup of stream rows skips the state files whose Bloom filter lacks the key. */
  STATE_KEY_FILTER,

  /** A worker's JIT compiler does not inline the methods that process a whole batch. */
  INLINING_DIRECTIVES,

  /** A new worker replays recent queries before it gets tasks. */
  WORKER_WARM_UP,

  /** The second owner of a reused section of a file keeps a copy in its disk cache. */
  CACHE_REPLICATION,

  /** The files that a worker writes enter the disk caches of their owners. */
  WRITE_THROUGH,

  /** A task is a worker's share of a stage, and has several drivers. */
  WORKER_TASKS,
  /** The other workers divide a query's tasks that a lost worker leaves. */
  TASK_DIVISION,
  /** A task fetches its partitions in groups, and one group ahead. */
  SHUFFLE_READ_AHEAD,
  /** From 64 workers, the small shuffles and broadcasts of a query pass through relays. */
  SHUFFLE_RELAYS,
  /** A consumer starts while its producers run. */
  STAGE_OVERLAP,
  /** A reader waits for the replacement of a lost segment, and does not restart. */
  INPUT_REPLACEMENT,
  /** A stage below a LIMIT starts in waves, and ends when it has enough rows. */
  EARLY_LIMIT,
  /** A job keeps the outputs of its finished stages while the workers' disks have room. */
  OUTPUT_RETENTION,
  /** Timeouts of workers and tasks grow if many workers have been late, or most lack CPU. */
  ADAPTIVE_FAILURE_DETECTION,
  /** The reruns of all jobs share a part of the cores. */
  RERUN_BUDGET,
  /** A short query repeats the work that it has on a worker that does not answer. */
  HEDGING,
  /** The event loop that receives a small job's report also applies it. */
  INLINE_REPORTS,

  /** A scan moves splits from its most loaded workers to their second owners. */
  SCAN_BALANCING,
  /** The drivers of a task merge their partial aggregates and top-N rows before the exchange. */
  DRIVER_MERGE,
  /** A driver that waits for a broadcast table builds those of the later joins meanwhile. */
  CONCURRENT_BUILDS,
  /** Workers keep copies of repeatedly shuffled tables on disk, bucketed by the shuffle's key. */
  BUCKETED_COPIES,
  /** A second worker holds each bucket of a copy, so that a worker loss causes no scan. */
  BUCKET_REPLICAS,
  /** Workers keep copies of table files sorted by the columns of frequent filters. */
  SORTED_COPIES,
  /** Every task measures its operators, for system.stages. Otherwise only EXPLAIN ANALYZE does. */
  OPERATOR_TIMES,
  /** Workers index the columns of frequent lookups. */
  KEY_INDEXES,
  /** Workers keep the hash tables of table data for later joins. */
  HASH_TABLE_CACHE,
  /** Workers keep the partial aggregates of each split for repeated queries. */
  AGGREGATE_REUSE,
  /** A scan below a top-N starts with the best row groups, and skips rows that cannot enter it. */
  TOP_N_PRUNING,

  /** Shuffle output and spills are compressed if they cross hosts or exceed the memory for them. */
  SHUFFLE_COMPRESSION,

  /** A query's shuffle output waits longer for its disk write and replica than a batch job's. */
  QUERY_REPLICA_DELAY,

  /** Shuffle output is copied to a peer in the background. */
  SHUFFLE_REPLICATION;

  private static final String PROPERTY_NAME = "crossdock.disabledFeatures";
  private static final Set<FeatureFlag> DISABLED =
      parseNames(System.getProperty(PROPERTY_NAME, ""));

  public boolean isEnabled() {
    return !DISABLED.contains(this);
  }

  /** Parses names such as {@code fair_queues,speculation}, in any letter case. */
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
    return DISABLED;
  }
}
