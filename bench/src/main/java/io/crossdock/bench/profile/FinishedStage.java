package io.crossdock.bench.profile;

/**
 * A row of {@code system.finished_stages}. Its start and ends are on the run's clock.
 *
 * @param description the operators and tables, which identify the stage among a template's plans
 */
record FinishedStage(
    String jobId,
    String description,
    int workerCount,
    double startSeconds,
    double p50EndSeconds,
    double p90EndSeconds,
    double endSeconds,
    double cpuSeconds,
    double blockedSeconds,
    long outputBytes,
    String lastWorker,
    double lastWorkerRowRatio,
    double lastWorkerCpuRatio,
    String operatorTimes) {}
