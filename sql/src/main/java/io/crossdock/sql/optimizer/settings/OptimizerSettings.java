package io.crossdock.sql.optimizer.settings;

import java.util.Set;

/**
 * The cluster for which a plan is made.
 *
 * @param coreCount the cores of all workers together
 * @param workerMemoryBytes the memory pool of one worker
 * @param hostCount the machines on which the workers run
 */
public record OptimizerSettings(
    int workerCount,
    int coreCount,
    long workerMemoryBytes,
    int hostCount,
    Set<Rewrite> disabledRewrites) {
  public OptimizerSettings {
    workerCount = Math.max(1, workerCount);
    hostCount = Math.max(1, hostCount);
    coreCount = Math.max(workerCount, coreCount);
  }

  public OptimizerSettings(int workerCount, int coreCount, long workerMemoryBytes) {
    this(workerCount, coreCount, workerMemoryBytes, 1, Set.of());
  }

  public boolean isEnabled(Rewrite rewrite) {
    return !disabledRewrites.contains(rewrite);
  }
}
