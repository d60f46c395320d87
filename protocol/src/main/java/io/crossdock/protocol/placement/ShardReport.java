package io.crossdock.protocol.placement;

import io.crossdock.plan.scan.ShardSet;

/**
 * The state of a worker's shard store, sent to each master with each heartbeat and after each map.
 *
 * @param storeId changes when the store is lost
 * @param hasData whether the worker has scanned or stored a shard
 * @param filledShards those of which it is the filling replica, and that it has copied
 */
public record ShardReport(long storeId, boolean hasData, ShardSet filledShards) {}
