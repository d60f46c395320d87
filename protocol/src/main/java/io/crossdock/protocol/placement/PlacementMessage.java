package io.crossdock.protocol.placement;

import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;

/** Distributes the placement map. One-way, on the CONTROL lane of a worker's registration. */
public sealed interface PlacementMessage {
  /**
   * From a master: a logged map, sent at a registration and after each change. A worker keeps the
   * highest version. An outdated map costs cache misses, and never changes a result.
   */
  record UpdateMap(PlacementMap map) implements PlacementMessage {}

  /**
   * From a worker: it has copied these shards, whose filling replica it is in {@code mapVersion}.
   * Repeated until a later map makes it their replica.
   */
  record ShardsFilled(long mapVersion, ShardSet shards) implements PlacementMessage {}
}
