package io.crossdock.metastore.job;

import io.crossdock.metastore.system.InternalColumn;

/**
 * Totals over the task attempts of a job.
 *
 * @param lostOutputCount outputs of finished tasks whose only copy was lost
 * @param recomputedTaskCount the retries of tasks that had finished before
 * @param hasHiddenRows whether the totals include rows that the job's role may not select
 */
public record JobCounters(
    long taskCount,
    long finishedTaskCount,
    long retriedTaskCount,
    long lostOutputCount,
    long recomputedTaskCount,
    long shuffledBytes,
    long spilledBytes,
    long cpuMs,
    @InternalColumn boolean hasHiddenRows) {
  public static final JobCounters ZERO = new JobCounters(0, 0, 0, 0, 0, 0, 0, 0, false);

  public JobCounters addCounters(JobCounters other) {
    return new JobCounters(
        taskCount + other.taskCount,
        finishedTaskCount + other.finishedTaskCount,
        retriedTaskCount + other.retriedTaskCount,
        lostOutputCount + other.lostOutputCount,
        recomputedTaskCount + other.recomputedTaskCount,
        shuffledBytes + other.shuffledBytes,
        spilledBytes + other.spilledBytes,
        cpuMs + other.cpuMs,
        hasHiddenRows || other.hasHiddenRows);
  }
}
