package io.crossdock.sql.optimizer;

/**
 * The cluster for which a plan is made.
 *
 * @param coreCount the cores of all workers together
 * @param workerMemoryBytes the memory pool of one worker
 */
public record OptimizerSettings(int workerCount, int coreCount, long workerMemoryBytes) {
  public OptimizerSettings {
    workerCount = Math.max(1, workerCount);
    coreCount = Math.max(workerCount, coreCount);
  }
}
