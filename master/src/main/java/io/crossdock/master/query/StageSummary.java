package io.crossdock.master.query;

import io.crossdock.master.job.JobState;

/**
 * One row of {@code system.stages}.
 *
 * @param inputStageIds separated by commas
 */
public record StageSummary(
    String jobId,
    int stageId,
    String inputStageIds,
    JobState state,
    long taskCount,
    long finishedTaskCount,
    long retriedTaskCount,
    long inputRowCount,
    long maxTaskInputRowCount,
    long outputRowCount,
    long outputBytes,
    long spilledBytes,
    long cpuMs) {}
