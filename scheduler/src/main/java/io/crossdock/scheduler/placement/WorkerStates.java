package io.crossdock.scheduler.placement;

import io.crossdock.plan.scan.ShardSet;
import java.util.Map;
import java.util.Set;

/**
 * What the leader knows of the live workers.
 *
 * @param filledShardsByWorker has each worker that is not draining
 */
public record WorkerStates(Map<String, ShardSet> filledShardsByWorker, Set<String> drainingNames) {
  static final WorkerStates NONE = new WorkerStates(Map.of(), Set.of());
}
