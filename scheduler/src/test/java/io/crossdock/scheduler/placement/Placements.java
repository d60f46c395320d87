package io.crossdock.scheduler.placement;

import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.scheduler.membership.LiveWorker;
import java.util.List;

/** Placement maps for tests. */
public final class Placements {
  private Placements() {}

  /** Returns the map of a new cluster. */
  public static PlacementMap createMap(List<LiveWorker> workers) {
    return ShardAssigner.assignShards(
        PlacementMap.EMPTY,
        workers.stream()
            .map(worker ->
                new ShardHolder(worker.name(), worker.failureDomain(), worker.coreCount(), 0))
            .toList());
  }
}
