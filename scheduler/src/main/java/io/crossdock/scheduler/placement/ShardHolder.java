package io.crossdock.scheduler.placement;

/**
 * A worker of the placement map, which outlives its processes.
 *
 * @param storeId changes when the worker's shard store is lost
 */
public record ShardHolder(String name, String failureDomain, int coreCount, long storeId) {}
