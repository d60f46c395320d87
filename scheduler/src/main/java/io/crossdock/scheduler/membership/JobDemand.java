package io.crossdock.scheduler.membership;

import io.crossdock.plan.CpuShare;
import io.crossdock.vector.WorkloadClass;

/**
 * What a job is estimated to need of the whole cluster.
 *
 * @param scannedRowCount a measure of the time that the job will run
 * @param diskBytes the shuffle output
 * @param groupName the job's resource group
 * @param ageNanos the time since a running job was submitted
 */
public record JobDemand(
    WorkloadClass workloadClass,
    long memoryBytes,
    long scannedRowCount,
    long diskBytes,
    String groupName,
    long ageNanos) {
  public JobDemand(
      WorkloadClass workloadClass, long memoryBytes, long scannedRowCount, long diskBytes) {
    this(workloadClass, memoryBytes, scannedRowCount, diskBytes, CpuShare.DEFAULT.groupName(), 0);
  }

  public JobDemand withGroupName(String name) {
    return new JobDemand(workloadClass, memoryBytes, scannedRowCount, diskBytes, name, ageNanos);
  }

  public JobDemand withAgeNanos(long nanos) {
    return new JobDemand(workloadClass, memoryBytes, scannedRowCount, diskBytes, groupName, nanos);
  }

  public boolean isBatch() {
    return workloadClass == WorkloadClass.BATCH;
  }

  public JobDemand withOnlyDisk() {
    return new JobDemand(workloadClass, 0, 0, diskBytes, groupName, ageNanos);
  }
}
