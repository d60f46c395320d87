package io.crossdock.protocol;

/**
 * Determines the rows of each partition of a cached table.
 *
 * @param cacheLayout see {@link io.crossdock.plan.Stage#cacheLayout}
 */
public record PartitionCacheKey(
    String cacheLayout, int partitionCount, boolean keepsPages, FileSetVersion files) {}
