package io.crossdock.scheduler.stage;

import com.google.common.collect.Maps;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.metastore.job.JobState;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.vector.QueryException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The counters of one job and its stages, for the system tables and EXPLAIN ANALYZE. */
final class JobStatistics {
  private final JobSpec spec;
  private final List<StageRun> stages;
  private final List<StageMetrics> stageMetrics;
  private final long[] stageElapsedNanos;
  private final Map<Integer, String> slowestWorkersByStage = new HashMap<>();
  private final StageWorkers stageWorkers;

  /** From heartbeats. They count if the job ends before the attempt's own report. */
  private final Map<AttemptId, TaskMetrics> runningMetrics = new HashMap<>();

  private @Nullable StageRun failedStage;
  private long cpuNanos;
  private long lastEventNanos;

  JobStatistics(JobSpec spec, List<StageRun> stages) {
    this.spec = spec;
    this.stages = stages;
    stageWorkers = new StageWorkers(spec.jobId(), Instant.now(), System.nanoTime());
    stageMetrics = new ArrayList<>(Collections.nCopies(stages.size(), StageMetrics.ZERO));
    stageElapsedNanos = new long[stages.size()];
  }

  /** Returns the CPU time of the attempts that have ended. */
  long getCpuNanos() {
    return cpuNanos;
  }

  long countOutputRows(int stageId) {
    return stageMetrics.get(stageId).outputRowCount();
  }

  List<StageMetrics> getStageMetrics() {
    return List.copyOf(stageMetrics);
  }

  void recordProgress(AttemptId attempt, TaskMetrics metrics) {
    runningMetrics.put(attempt, metrics);
  }

  private void recordMetrics(AttemptId attempt, TaskMetrics metrics) {
    runningMetrics.remove(attempt);
    cpuNanos += metrics.cpuNanos();
    stageMetrics.set(attempt.stageId(), stageMetrics.get(attempt.stageId()).addAttempt(metrics));
  }

  void recordFinishedAttempt(AttemptId attempt, TaskMetrics metrics, String workerName) {
    if (metrics.elapsedNanos() >= stageMetrics.get(attempt.stageId()).maxElapsedNanos()) {
      slowestWorkersByStage.put(attempt.stageId(), workerName);
    }
    recordMetrics(attempt, metrics);
    stageWorkers.addAttempt(attempt.stageId(), workerName, metrics, lastEventNanos);
  }

  List<StageWorkerRow> listWorkerRows() {
    return stageWorkers.listRows();
  }

  void recordFailedAttempt(TaskMetrics metrics) {
    cpuNanos += metrics.cpuNanos();
  }

  /** Counts the last progress of the attempts that are still running. */
  void recordRunningMetrics() {
    Map.copyOf(Maps.filterKeys(runningMetrics, this::isRunning)).forEach(this::recordMetrics);
  }

  private boolean isRunning(AttemptId id) {
    Task task = stages.get(id.stageId()).tasks.get(id.taskIndex());
    return task.attempts.stream().anyMatch(attempt -> attempt.id().equals(id));
  }

  /** Includes the last progress of the attempts that are still running. */
  private List<OperatorMetrics> sumOperatorMetrics(int stageId) {
    StageMetrics total = stageMetrics.get(stageId);
    for (Map.Entry<AttemptId, TaskMetrics> entry : runningMetrics.entrySet()) {
      if (entry.getKey().stageId() == stageId && isRunning(entry.getKey())) {
        total = total.addAttempt(entry.getValue());
      }
    }
    return total.operators();
  }

  void setFailedStage(StageRun stage) {
    failedStage = stage;
  }

  /** Adds the time since the previous call to the running stages whose inputs are complete. */
  void recordElapsedTime(long nowNanos) {
    long elapsedNanos = lastEventNanos == 0 ? 0 : nowNanos - lastEventNanos;
    for (StageRun stage : stages) {
      if (stage.isNeeded && stage.hasChosenLayout && stage.hasCompleteInputs()) {
        stageElapsedNanos[stage.stage.id()] += elapsedNanos;
      }
    }
    lastEventNanos = nowNanos;
  }

  long getElapsedNanos(StageRun stage) {
    return stageElapsedNanos[stage.stage.id()];
  }

  JobCounters getCounters() {
    return new JobCounters(
        stages.stream().mapToLong(StageRun::countReportedTasks).sum(),
        stages.stream().mapToLong(JobStatistics::countFinishedTasks).sum(),
        stages.stream().mapToLong(stage -> stage.retriedTaskCount).sum(),
        stages.stream().mapToLong(stage -> stage.lostOutputCount).sum(),
        stages.stream().mapToLong(stage -> stage.recomputedTaskCount).sum(),
        stageMetrics.stream().limit(stages.size() - 1).mapToLong(StageMetrics::outputBytes).sum(),
        stageMetrics.stream().mapToLong(StageMetrics::spilledBytes).sum(),
        TimeUnit.NANOSECONDS.toMillis(cpuNanos),
        spec.plan().plan().hasHiddenCounters());
  }

  /** {@code failure} is null until the job has ended. */
  List<StageSummary> summarizeStages(@Nullable QueryException failure) {
    return stages.stream()
        .map(stage -> summarizeStage(stage, getStageState(stage, failure)))
        .toList();
  }

  private StageSummary summarizeStage(StageRun stage, JobState state) {
    StageMetrics metrics = stageMetrics.get(stage.stage.id());
    return new StageSummary(
        spec.jobId(),
        stage.stage.id(),
        stage.inputs.stream()
            .map(input -> String.valueOf(input.stage.id()))
            .collect(Collectors.joining(",")),
        state,
        stage.countReportedTasks(),
        countFinishedTasks(stage),
        stage.retriedTaskCount,
        metrics.inputRowCount(),
        metrics.maxInputRowCount(),
        metrics.outputRowCount(),
        metrics.outputBytes(),
        metrics.spilledBytes(),
        TimeUnit.NANOSECONDS.toMillis(metrics.cpuNanos()),
        TimeUnit.NANOSECONDS.toMillis(stageElapsedNanos[stage.stage.id()]),
        spec.userName(),
        StageSummary.formatOperators(stage.stage),
        StageSummary.formatTableNames(stage.stage),
        StageSummary.formatOperatorTimes(stage.stage, sumOperatorMetrics(stage.stage.id())),
        TimeUnit.NANOSECONDS.toMillis(metrics.blockedNanos()),
        TimeUnit.NANOSECONDS.toMillis(metrics.maxElapsedNanos()),
        slowestWorkersByStage.get(stage.stage.id()),
        StageTail.summarizeWorkers(stageWorkers.listRows(stage.stage.id())),
        spec.roleId(),
        spec.plan().plan().hasHiddenCounters());
  }

  private JobState getStageState(StageRun stage, @Nullable QueryException failure) {
    if (!stage.isNeeded) {
      return JobState.SUCCEEDED;
    }
    if (failedStage == null ? stage.hasCompleteInputs() : failedStage == stage) {
      return failure == null ? JobState.RUNNING : JobState.ofOutcome(failure);
    }
    return failure == null ? JobState.QUEUED : JobState.CANCELLED;
  }

  private static long countFinishedTasks(StageRun stage) {
    return stage.isNeeded
        ? stage.getCommittedCount() - stage.countVoidTasks()
        : stage.countReportedTasks();
  }
}
