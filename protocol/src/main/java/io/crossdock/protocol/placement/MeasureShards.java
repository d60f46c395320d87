package io.crossdock.protocol.placement;

import java.util.Map;

/** Asks a worker what it stores of each of {@code shardCount} shards. */
public record MeasureShards(int shardCount) {
  /** The reply, which omits empty shards. */
  public record ShardSizes(Map<Integer, Long> bytesByShard) {}
}
