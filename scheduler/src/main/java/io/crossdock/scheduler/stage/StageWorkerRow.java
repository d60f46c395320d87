package io.crossdock.scheduler.stage;

import java.time.Instant;

/**
 * One row of {@code system.stage_workers}: the totals of the attempts that one worker has finished
 * in one stage. The times are those of the job's master.
 *
 * @param blockedMs the time that the attempts' drivers waited for disk, network or memory
 */
public record StageWorkerRow(
    String jobId,
    int stageId,
    String workerName,
    long taskCount,
    long inputRowCount,
    long outputRowCount,
    long outputBytes,
    long spilledBytes,
    long cpuMs,
    long blockedMs,
    Instant startedAt,
    Instant finishedAt) {}
