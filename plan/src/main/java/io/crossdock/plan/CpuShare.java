package io.crossdock.plan;

/**
 * A job's resource group, as workers see it. Within a workload class, busy groups get CPU time in
 * proportion to their weights.
 */
public record CpuShare(String groupName, int weight) {
  public static final CpuShare DEFAULT = new CpuShare("default", 1);
}
