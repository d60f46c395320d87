package io.crossdock.master.job;

/** Totals over the task attempts of a job. */
public record JobCounters(
    long taskCount,
    long finishedTaskCount,
    long retriedTaskCount,
    long shuffledBytes,
    long spilledBytes,
    long cpuMs) {
  public static final JobCounters ZERO = new JobCounters(0, 0, 0, 0, 0, 0);
}
