package io.crossdock.master.job;

/**
 * Totals over the task attempts of a job.
 *
 * @param lostOutputCount outputs of finished tasks whose only copy was lost
 * @param recomputedTaskCount the retries of tasks that had finished before
 */
public record JobCounters(
    long taskCount,
    long finishedTaskCount,
    long retriedTaskCount,
    long lostOutputCount,
    long recomputedTaskCount,
    long shuffledBytes,
    long spilledBytes,
    long cpuMs) {
  public static final JobCounters ZERO = new JobCounters(0, 0, 0, 0, 0, 0, 0, 0);
}
