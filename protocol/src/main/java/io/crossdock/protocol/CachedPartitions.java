package io.crossdock.protocol;

import java.util.Map;

/** The partitions of one key that a worker has in memory. */
public record CachedPartitions(PartitionCacheKey key, Map<Integer, Long> rowCountsByPartition) {}
