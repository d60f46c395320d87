package io.crossdock.sql.optimizer.settings;

/** The cost-based rewrites that a session can disable, to measure or avoid one. */
public enum Rewrite {
  AGGREGATION_PUSHDOWN,
  BUCKET_PARTITIONING,
  JOIN_KEY_RANGES,
  MERGE_TREE,
  PAGE_PARTITIONING,
  PARTITION_CACHE,
  PERCENTILE_SELECTION,
  RANGE_PARTITIONING,
  RANK_LIMIT,
  SEMI_JOIN_REDUCTION,
  SHARED_SUBPLANS,
  TOP_N_AGGREGATION,
  WINDOW_AGGREGATION,
  WRITE_CLUSTERING
}
