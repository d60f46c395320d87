package io.crossdock.scheduler.membership;

import io.crossdock.vector.WorkloadClass;

/**
 * What a job is estimated to need of the whole cluster.
 *
 * @param uncachedBytes the bytes to read from the blob store
 * @param diskBytes the shuffle output
 */
public record JobDemand(
    WorkloadClass workloadClass, long memoryBytes, long uncachedBytes, long diskBytes) {
  public boolean isBatch() {
    return workloadClass == WorkloadClass.BATCH;
  }

  public JobDemand withOnlyDisk() {
    return new JobDemand(workloadClass, 0, 0, diskBytes);
  }
}
