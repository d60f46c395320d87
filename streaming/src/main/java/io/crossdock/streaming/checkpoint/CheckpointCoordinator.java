package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.metastore.stream.Replay;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.UploadProgress;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobStores;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.streaming.placement.Placement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates one epoch of a stream job. One thread calls it; the clock, the network, the log and
 * the tables are injected. The outputs that read one another are one <i>deployment</i>, which
 * starts, checkpoints, fails and stops without the others. A failure of a worker, the log or the
 * blob store ends the epoch, so that the next coordinator restores the last completed checkpoints.
 *
 * <pre>
 * STARTING -> RUNNING  the restart delay has passed, the earlier uploads have ended and a worker has reported its clock
 * STARTING -> IDLE     no output is running
 * any -> ENDING        a failure or timeout, a commit after which the job should move, a change of an idle job, or no deployment remains
 * ENDING -> STOPPED    the log has the next epoch
 * any -> STOPPED       the lease is lost
 * </pre>
 */
public final class CheckpointCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointCoordinator.class);
  private static final long RETRY_DELAY_MILLIS = 200;

  /** The first interval is short, because the view is already stale by the time of the restart. */
  private static final long MAX_FIRST_INTERVAL_MILLIS = 1000;

  private static final long IDLE_CHECK_MILLIS = 1000;
  private static final long UPLOAD_CHECK_MILLIS = 20;

  /** A checkpoint is logged if it takes longer than both this and its interval. */
  private static final long MIN_SLOW_MILLIS = 2000;

  public enum State {
    STARTING,
    IDLE,
    RUNNING,
    ENDING,
    STOPPED
  }

  public sealed interface Event {}

  /** The time has reached {@link #getDeadlineMillis}. An early one has no effect. */
  public record TimerFired() implements Event {}

  public record ReportReceived(StreamReport report) implements Event {}

  public record UploadProgressed(UploadProgress progress) implements Event {}

  public record WorkerLost(NodeAddress worker) implements Event {}

  public record WorkerDraining(NodeAddress worker) implements Event {}

  public record LeaseLost() implements Event {}

  /** The local log has another version of {@link StreamCatalog#OUTPUTS}, or a new hold. */
  public record OutputsChanged() implements Event {}

  /** The clocks, the workers and Kafka. Only {@link #readPartitionCount} blocks. */
  public interface Environment {
    long getMonotonicMillis();

    long getEpochMillis();

    /** See {@link io.crossdock.streaming.placement.ClusterClock#getConfirmedMillis}. */
    OptionalLong getConfirmedMillis();

    /** See {@link io.crossdock.streaming.placement.ClusterClock#getLatestMillis}. */
    OptionalLong getLatestMillis();

    /** Returns empty unless Kafka answers within about a second. */
    OptionalInt readPartitionCount(SourceDefinition source);

    List<NodeAddress> getLiveWorkers();

    /** Returns true if the worker is alive, but waits for its tasks to move so that it can exit. */
    boolean isDraining(NodeAddress worker);

    /** A command to a worker that is no longer alive is dropped. */
    void sendCommand(NodeAddress worker, StreamCommand command);
  }

  private final JobEpoch job;
  private final Environment environment;
  private final MetadataLog log;
  private final StreamTables tables;
  private final CheckpointLog checkpointLog;
  private final JobHistory history;
  private final EpochFailures failures;
  private final WorkerHealth workerHealth;
  private final StagingEnvironment staging;
  private final StagedUploads uploads;
  private final Deployments deployments;
  private State state = State.STARTING;
  private long deadlineMillis;
  private @Nullable JobProgress progress;
  private @Nullable List<DeploymentStart> firstStarts;
  private @Nullable UploadRecovery uploadRecovery;

  /** The time since which a commit has been waiting for uploads without progress. */
  private @Nullable Long uploadWaitMillis;

  private long intervalMillis;
  private long commitDurationMillis;

  /** The retention clock of the latest interval. It never goes back within an epoch. */
  private long retentionMicros;

  /** The highest confirmed time of this epoch, or 0. */
  private long confirmedMillis;

  public CheckpointCoordinator(
      JobLease lease,
      Environment environment,
      MetadataLog log,
      StreamTables tables,
      Executor executor,
      JobHistory history,
      StagingEnvironment staging) {
    this.staging = staging;
    this.environment = environment;
    this.log = log;
    this.tables = tables;
    this.history = history;
    job = new JobEpoch(lease.jobId(), lease.epoch());
    failures = new EpochFailures(job, log, tables, history);
    workerHealth = new WorkerHealth(job, history);
    uploads = new StagedUploads(job, environment, staging);
    checkpointLog = new CheckpointLog(log, tables, lease, executor, uploads);
    deployments =
        new Deployments(
            job, log, tables, history, environment::sendCommand, checkpointLog::recordStop);
    deadlineMillis = getNowMillis() + history.getRestartDelay().toMillis();
  }

  public State getState() {
    return state;
  }

  /** Returns the monotonic time of the next {@link TimerFired}. */
  public long getDeadlineMillis() {
    return deadlineMillis;
  }

  /** Blocks while it writes to the log or to table metadata. */
  public void handleEvent(Event event) {
    if (state == State.STOPPED) {
      return;
    }
    try {
      try {
        dispatchEvent(event);
      } catch (OutputFailedException | TableCommitException e) {
        handleOutputFailure(e);
      }
    } catch (JobLease.FencedException e) {
      stop();
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.debug("Stream job {} failed in state {}", job, state, e);
      if (state == State.ENDING) {
        deadlineMillis = getNowMillis() + RETRY_DELAY_MILLIS;
      } else {
        abortEpoch(QueryException.from(e).getMessage());
      }
    }
  }

  private void dispatchEvent(Event event) {
    switch (event) {
      case TimerFired() -> handleTimer();
      case ReportReceived(StreamReport report) -> handleReport(report);
      case UploadProgressed(UploadProgress progressed) -> handleUploadProgress(progressed);
      case LeaseLost() -> stop();
      case OutputsChanged() -> {
        if (state == State.RUNNING || state == State.IDLE) {
          requestTimer();
        }
      }
      case WorkerDraining(NodeAddress worker) -> {
        if (deployments.getWorkers().contains(worker)) {
          deployments.getAll().forEach(deployment -> deployment.requestCheckpoint(getNowMillis()));
          requestTimer();
        }
      }
      case WorkerLost(NodeAddress worker) -> {
        if (deployments.getWorkers().contains(worker)) {
          abortEpoch("worker %s was lost".formatted(worker));
        }
      }
    }
  }

  /** The timer follows the events that are already queued, so they share its work. */
  private void requestTimer() {
    deadlineMillis = Math.min(deadlineMillis, getNowMillis());
  }

  private void handleTimer() {
    if (getNowMillis() < deadlineMillis) {
      return;
    }
    switch (state) {
      case STARTING -> startEpoch();
      case RUNNING -> runNextAction();
      case ENDING -> {
        failures.logFailures(checkpointLog, true);
        transitionTo(State.STOPPED, Long.MAX_VALUE);
      }
      case IDLE -> {
        resumeFailedJoins();
        deployments.applyChanges(getNowMillis());
        if (deployments.getStartMillis() <= getNowMillis()) {
          endEpoch();
        } else {
          deadlineMillis =
              log.getLocalSnapshot().list(StreamCatalog.FAILED_JOINS).isEmpty()
                  ? Long.MAX_VALUE
                  : getNowMillis() + IDLE_CHECK_MILLIS;
        }
      }
      case STOPPED -> {}
    }
  }

  private void startEpoch() {
    if (progress == null) {
      if (!tryFinishUploads()) {
        deadlineMillis = getNowMillis() + UPLOAD_CHECK_MILLIS;
        return;
      }
      progress = checkpointLog.beginEpoch();
    }
    if (firstStarts == null) {
      firstStarts = logStarts();
    }
    List<DeploymentStart> starts = firstStarts;
    List<NodeAddress> usableWorkers = getUsableWorkers();
    updateConfirmedTime();
    if (starts.stream().noneMatch(DeploymentStart::needsTasks)) {
      releaseOtherWorkers();
      transitionTo(State.IDLE, getNowMillis());
      startDeployments(starts, new Deployment.IntervalSettings(0, 0, 0));
    } else if (usableWorkers.isEmpty() || confirmedMillis == 0) {
      deadlineMillis = getNowMillis() + RETRY_DELAY_MILLIS;
    } else if (!stopFutureOutputs(starts)) {
      deployments.setWorkers(
          Placement.selectWorkers(
              job.jobId(),
              usableWorkers,
              starts.stream().mapToInt(DeploymentStart::getMaxWorkerCount).max().orElseThrow()));
      if (checkpointLog.stagesFiles()) {
        uploads.setWorkers(deployments.getWorkers(), log.getLocalSnapshot());
      }
      history.getRetentionClock().restoreValue(progress, confirmedMillis, getNowMillis());
      firstStarts = null;
      transitionTo(State.RUNNING, getNowMillis());
      startDeployments(starts, advanceClocks(checkpointLog.getNextCheckpointId()));
      releaseOtherWorkers();
    }
  }

  /** Returns false while the checkpoints of an earlier epoch wait for their upload. */
  private boolean tryFinishUploads() {
    if (uploadRecovery == null) {
      // The local log has the lease, and so every entry of the earlier epochs.
      MetadataSnapshot snapshot = log.getLocalSnapshot();
      if (snapshot.get(PendingUploads.KEYSPACE, job.jobId()).isEmpty()) {
        return true;
      }
      uploadRecovery = new UploadRecovery(staging, job.jobId(), snapshot);
    }
    UploadRecovery.Result result =
        uploadRecovery.pollResult(
            environment.getLiveWorkers(), getNowMillis(), environment.getEpochMillis());
    if (result == UploadRecovery.Result.WAITING) {
      if (uploadRecovery.isOverdue(getNowMillis())) {
        history.setLastError(
            "the job waits for the workers that hold its last checkpoints to upload them");
      }
      return false;
    }
    if (result == UploadRecovery.Result.LOST) {
      LOGGER.warn(
          "Stream job {} computes its last checkpoints again, because no worker has their files",
          job);
    }
    checkpointLog.finishUploads(result == UploadRecovery.Result.LOST);
    return true;
  }

  private void handleUploadProgress(UploadProgress progressed) {
    if (state != State.RUNNING) {
      return;
    }
    if (progressed.error() != null) {
      abortEpoch(
          "worker %s cannot upload: %s"
              .formatted(
                  deployments.getWorkers().get(progressed.workerIndex()), progressed.error()));
      return;
    }
    if (uploads.recordProgress(progressed) && uploadWaitMillis != null) {
      uploadWaitMillis = getNowMillis();
      requestTimer();
    }
    deadlineMillis = Math.min(deadlineMillis, getRetirementMillis());
  }

  private long getRetirementMillis() {
    return Math.max(getNowMillis(), uploads.getRetirementMillis(log.getLocalSnapshot()));
  }

  private List<DeploymentStart> logStarts() {
    return checkpointLog.startGroups(
        snapshot -> deployments.listWaitingGroups(snapshot, getNowMillis()),
        history.getSmallOutputs());
  }

  private void startDeployments(
      List<DeploymentStart> starts, Deployment.IntervalSettings settings) {
    intervalMillis =
        StreamJobs.getCheckpointInterval(log.getLocalSnapshot(), job.jobId()).toMillis();
    deployments.startDeployments(
        starts,
        settings,
        checkpointLog.getWorkerPackPrefix(),
        checkpointLog.stagesFiles(),
        getNowMillis(),
        getNowMillis() + Math.min(intervalMillis, MAX_FIRST_INTERVAL_MILLIS),
        this::handleOutputFailure);
  }

  /** The previous owner may be frozen, and so never stop its tasks. */
  private void releaseOtherWorkers() {
    StreamCommand stop = new StreamCommand.Stop(new JobEpoch(job.jobId(), job.epoch() - 1), true);
    environment.getLiveWorkers().stream()
        .filter(worker -> !deployments.getWorkers().contains(worker))
        .forEach(worker -> environment.sendCommand(worker, stop));
  }

  /** Does the most urgent work that is due, or sets the timer. */
  private void runNextAction() {
    long nowMillis = getNowMillis();
    if (deployments.hasChanges()) {
      deployments.applyChanges(nowMillis);
    }
    deployments.stopConnectedDeployments();
    CheckpointSchedule schedule = computeSchedule(nowMillis);
    uploadWaitMillis = schedule.commitMillis() <= nowMillis ? uploadWaitMillis : null;
    if (deployments.getAll().isEmpty()) {
      // The next epoch selects its workers for the new outputs.
      endEpoch();
    } else if (uploads.getRetirementMillis(log.getLocalSnapshot()) <= nowMillis) {
      checkpointLog.retireUploads();
    } else if (schedule.commitMillis() <= nowMillis) {
      commitOrWaitForUploads();
    } else if (schedule.timeoutMillis() <= nowMillis) {
      handleTimeouts();
    } else if (deployments.getStartMillis() <= nowMillis) {
      List<DeploymentStart> starts = logStarts();
      updateConfirmedTime();
      if (!stopFutureOutputs(starts)) {
        boolean isPackOpen = deployments.getAll().stream().anyMatch(RunningDeployment::isIdle);
        startDeployments(
            starts, advanceClocks(checkpointLog.getNextCheckpointId() + (isPackOpen ? 0 : 1)));
      }
      // A series of statements must not starve the checkpoints.
      if (state == State.RUNNING && computeSchedule(nowMillis).triggerMillis() <= nowMillis) {
        triggerCheckpoint();
      }
    } else if (schedule.triggerMillis() <= nowMillis) {
      triggerCheckpoint();
    } else {
      deadlineMillis =
          Longs.min(
              schedule.getDeadlineMillis(), deployments.getStartMillis(), getRetirementMillis());
    }
  }

  private CheckpointSchedule computeSchedule(long nowMillis) {
    return CheckpointSchedule.compute(deployments.getAll(), commitDurationMillis, nowMillis);
  }

  private void handleTimeouts() {
    for (RunningDeployment stalled :
        deployments.list(deployment ->
            deployment.isWaitingForTasks() && deployment.getTimeoutMillis() <= getNowMillis())) {
      if (!stalled.getStaleIds().isEmpty()) {
        // An output that a statement has stopped can be the cause.
        deployments.stopDeployment(stalled);
        continue;
      }
      abortAfterTimeout(stalled.listStalledWorkers(), "acknowledge");
      return;
    }
  }

  private void abortAfterTimeout(List<NodeAddress> stalledWorkers, String operation) {
    String error =
        "workers %s did not %s within %d s"
            .formatted(stalledWorkers, operation, history.getCheckpointTimeout().toSeconds());
    history.recordTimeout(stalledWorkers, getNowMillis());
    abortEpoch(error);
  }

  private void updateConfirmedTime() {
    confirmedMillis = Math.max(confirmedMillis, environment.getConfirmedMillis().orElse(0));
  }

  private Deployment.IntervalSettings advanceClocks(long packId) {
    retentionMicros = Math.max(retentionMicros, readRetentionMicros());
    return new Deployment.IntervalSettings(
        packId, retentionMicros, TimeUnit.MILLISECONDS.toMicros(confirmedMillis));
  }

  /** A restored time in the future must not reach the outputs that are created afterwards. */
  private long readRetentionMicros() {
    long millis =
        history.getRetentionClock().advanceClock(environment.getEpochMillis(), getNowMillis());
    return TimeUnit.MILLISECONDS.toMicros(
        readFutureClocks().isInFuture(millis) ? confirmedMillis : millis);
  }

  private FutureClocks readFutureClocks() {
    return new FutureClocks(environment.getLatestMillis());
  }

  private boolean stopFutureOutputs(List<DeploymentStart> starts) {
    return failFutureOutputs(starts.stream().flatMap(start -> start.outputs().stream()).toList());
  }

  /** Fails those of {@code outputs} whose clock is in the future; returns true if there is one. */
  private boolean failFutureOutputs(List<StreamOutput> outputs) {
    Optional<EpochFailures.Restart> restart =
        failures.handleFutureClocks(outputs, readFutureClocks());
    restart.ifPresent(this::restartTasks);
    return restart.isPresent();
  }

  private void triggerCheckpoint() {
    long startMillis = getNowMillis();
    List<RunningDeployment> idle = deployments.list(RunningDeployment::isIdle);
    markLaggingDeployments(idle);
    if (idle.stream().anyMatch(deployment -> deployment.getPlan().readsTables())) {
      var _ = log.readSnapshot();
    }
    updateConfirmedTime();
    Deployment.IntervalSettings settings = advanceClocks(checkpointLog.getNextCheckpointId() + 1);
    long nextIntervalMillis = Math.max(intervalMillis, uploads.getMinIntervalMillis());
    List<StreamCommand.Barrier> barriers = new ArrayList<>();
    Map<RunningDeployment, RuntimeException> errors = new LinkedHashMap<>();
    for (RunningDeployment deployment : idle) {
      try {
        CheckpointInterval next =
            deployment
                .getPlan()
                .buildInterval(log, deployment.getInterval().checkpointId() + 1, settings);
        barriers.add(
            deployment.startCheckpoint(
                next, startMillis, nextIntervalMillis, history.getCheckpointTimeout()));
      } catch (OutputFailedException | TableCommitException e) {
        errors.put(deployment, e);
      }
    }
    StreamCommand trigger = new StreamCommand.TriggerCheckpoint(job, barriers);
    deployments.getWorkers().forEach(worker -> environment.sendCommand(worker, trigger));
    errors.values().forEach(this::handleOutputFailure);
  }

  /** An attached deployment lags only if another attached one goes {@code ahead} of it. */
  private void markLaggingDeployments(List<RunningDeployment> ahead) {
    boolean hasAttached = ahead.stream().anyMatch(RunningDeployment::isAttached);
    deployments
        .list(deployment ->
            deployment.isWaitingForTasks() && (hasAttached || !deployment.isAttached()))
        .forEach(deployment -> deployment.markLagging(getNowMillis()));
  }

  private void handleReport(StreamReport report) {
    RunningDeployment deployment = deployments.find(report.deployment());
    if (deployment == null) {
      return;
    }
    Deployment plan = deployment.getPlan();
    plan.rewrites().recordReport(report, getNowMillis());
    switch (report) {
      case StreamReport.TaskFailed failure
          when !Collections.disjoint(deployment.getStaleIds(), failure.outputIds()) -> {
        // The files of a dropped output can be gone.
        deployments.stopDeployment(deployment);
        requestTimer();
      }
      case StreamReport.TaskFailed failure ->
          restartTasks(failures.handleTaskFailure(failure, plan, getNowMillis()));
      case StreamReport.FilesCompacted result -> plan.compactions().recordResult(result);
      case StreamReport.MessagesPublished result -> {
        if (plan.publications().recordSuccess(result, getNowMillis())) {
          history.setPublicationError(result.outputId(), null);
        }
      }
      case StreamReport.PublicationFailed failure -> {
        if (plan.publications().recordFailure(failure)) {
          failures.handlePublicationFailure(failure).ifPresent(this::restartTasks);
        }
      }
      case StreamReport.KeyGroupBlocked blocked -> deployment.recordBlockedTask(blocked.task());
      case StreamReport.CheckpointProgressed progressed ->
          deployment.recordProgress(
              progressed.task(), getNowMillis() + history.getCheckpointTimeout().toMillis());
      case StreamReport.Acknowledgement acknowledgement -> {
        if (deployment.recordAcknowledgement(acknowledgement, getNowMillis())) {
          history.recordCpuTime(acknowledgement);
          uploads.requireStagedBatches();
          if (deployment.isAcknowledged()) {
            requestTimer();
          }
        }
      }
    }
  }

  private void commitOrWaitForUploads() {
    List<RunningDeployment> acknowledged = deployments.list(RunningDeployment::isAcknowledged);
    boolean isEarly = uploads.canCommitEarly(log.getLocalSnapshot(), acknowledged);
    List<NodeAddress> uploadingWorkers = uploads.listUploadingWorkers();
    if (isEarly || uploadingWorkers.isEmpty()) {
      uploadWaitMillis = null;
      commitCheckpoint(acknowledged, isEarly);
      return;
    }
    uploadWaitMillis = requireNonNullElse(uploadWaitMillis, getNowMillis());
    long timeoutMillis = uploadWaitMillis + history.getCheckpointTimeout().toMillis();
    if (timeoutMillis <= getNowMillis()) {
      abortAfterTimeout(uploadingWorkers, "upload their files");
    } else {
      // A hold can end meanwhile.
      deadlineMillis = Math.min(timeoutMillis, getNowMillis() + RETRY_DELAY_MILLIS);
    }
  }

  private void commitCheckpoint(List<RunningDeployment> acknowledged, boolean isEarly) {
    boolean isPartial = acknowledged.size() < deployments.getAll().size();
    markLaggingDeployments(acknowledged);
    Map<SourceDefinition, OptionalInt> partitionCounts = new HashMap<>();
    List<String> advancedOutputIds = new ArrayList<>();
    for (RunningDeployment deployment : acknowledged) {
      deployment.prepareCommit();
      PendingCheckpoint checkpoint = deployment.getCheckpoint();
      checkpoint.holdWatermarks(
          NewPartitions.findAffectedOutputIds(
              log.getLocalSnapshot(),
              deployment.listCommittingOutputs(),
              checkpoint,
              source -> partitionCounts.computeIfAbsent(source, environment::readPartitionCount)));
      advancedOutputIds.addAll(checkpoint.listAdvancedOutputIds(log.getLocalSnapshot()));
    }
    CheckpointStatistics statistics =
        new CheckpointStatistics(checkpointLog.getNextCheckpointId(), acknowledged);
    Supplier<CheckpointSummary> summary =
        () -> statistics.buildSummary(environment.getEpochMillis(), getNowMillis(), null);
    long acknowledgedMillis = getNowMillis();
    try {
      checkpointLog.commitCheckpoint(
          acknowledged,
          isPartial,
          isEarly,
          history.getPackPolicy().needsMetadataPack(acknowledgedMillis),
          statistics,
          summary);
    } catch (CheckpointLog.OutputsChangedException _) {
      return;
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      throw new OutputFailedException(
          PendingCheckpoint.findLargestStateChange(statistics.getKeyGroups()).orElseThrow(() -> e),
          "a checkpoint changes too many state files of a view; restore or lower its parallelism, or give the masters more memory:  "
              + e.getMessage());
    }
    commitDurationMillis = getNowMillis() - acknowledgedMillis;
    recordCompletion(statistics, summary.get(), commitDurationMillis, isPartial);
    advancedOutputIds.forEach(history::recordOutputProgress);
    continueAfterCommit(acknowledged, statistics.getKeyGroups());
  }

  private void recordCompletion(
      CheckpointStatistics statistics,
      CheckpointSummary summary,
      long commitMillis,
      boolean isPartial) {
    history.recordCheckpoint(summary, statistics.buildPhases());
    if (!isPartial) {
      history.recordFullCheckpoint(summary.durationMs());
    }
    if (BlobStores.isRemote(tables.getPackRoot())) {
      history
          .getPackPolicy()
          .recordCheckpoint(summary.durationMs(), commitMillis, intervalMillis, getNowMillis());
    }
    if (summary.durationMs() > Math.max(MIN_SLOW_MILLIS, intervalMillis)) {
      LOGGER.info(
          "Checkpoint {} of stream job {} took {} ms, of which the commit took {} ms; {}",
          summary.checkpointId(),
          job,
          summary.durationMs(),
          commitMillis,
          statistics.describeSlowestTask());
    }
  }

  /** Right after a commit, a restart repeats the least work. */
  private void continueAfterCommit(
      List<RunningDeployment> acknowledged, List<StreamReport.KeyGroupCheckpointed> keyGroups) {
    List<StreamOutput> outputs =
        acknowledged.stream()
            .flatMap(deployment -> deployment.listCommittingOutputs().stream())
            .toList();
    CheckpointSchedule.recordDelays(acknowledged, getNowMillis());
    for (RunningDeployment deployment : acknowledged) {
      deployment
          .listCommittingOutputs()
          .forEach(
              output -> history.recordOutputCheckpoint(output.getId(), deployment.isAttached()));
    }
    Map<RunningDeployment, PendingCheckpoint> committed = new LinkedHashMap<>();
    acknowledged.forEach(deployment -> committed.put(deployment, deployment.finishCheckpoint()));
    committed.values().stream()
        .flatMap(checkpoint -> checkpoint.getSources().stream())
        .mapToLong(StreamReport.SourceCheckpointed::recordMillis)
        .filter(millis -> millis >= 0)
        .max()
        .ifPresent(millis -> history.getRetentionClock().recordKafkaTime(millis, getNowMillis()));
    workerHealth.recordCheckpoints(committed, deployments, getNowMillis());
    Set<String> resizedIds =
        history.getSmallOutputs().recordCheckpoint(log.getLocalSnapshot(), outputs, keyGroups);
    failFutureOutputs(outputs);
    if (state != State.RUNNING) {
      return;
    }
    resumeFailedJoins();
    if (needsNewEpoch()) {
      endEpoch();
      return;
    }
    if (deployments.hasChanges()) {
      deployments.applyChanges(getNowMillis());
    }
    long compactionCount =
        deployments.list(deployment -> deployment.getPlan().compactions().isRunning()).size();

    // The visible tables of a replay have lost files.
    boolean isReplaying = log.getLocalSnapshot().get(Replay.KEYSPACE, job.jobId()).isPresent();

    // The order rotates, so that each deployment gets its turn to compact.
    List<RunningDeployment> ordered = new ArrayList<>(acknowledged);
    Collections.rotate(
        ordered, Long.hashCode(checkpointLog.getNextCheckpointId() * 0x9E3779B97F4A7C15L));
    for (RunningDeployment deployment : ordered) {
      Deployment plan = deployment.getPlan();
      PendingCheckpoint checkpoint = requireNonNull(committed.get(deployment));
      if (deployments.find(plan.id()) == null) {
        continue;
      }
      if (deployment.isOutdated()
          || checkpoint.hasRewrites()
          || (!plan.hasRewrites() && !Collections.disjoint(resizedIds, plan.group().getIds()))
          || plan.needsRestart(log.getLocalSnapshot())) {
        deployments.stopDeployment(deployment);
      } else if (!abortStalledRewrites(plan)) {
        deployments.startPublications(deployment, getNowMillis());
        StreamCommand compaction =
            plan.compactions()
                .planAfterCommit(
                    checkpoint, compactionCount < plan.workers().size() && !isReplaying);
        if (compaction != null) {
          int workerIndex =
              Math.floorMod(
                  Long.hashCode(checkpoint.getId() * 0x9E3779B97F4A7C15L) + compactionCount++,
                  plan.workers().size());
          environment.sendCommand(plan.workers().get(workerIndex), compaction);
        }
      }
    }
  }

  /** Returns true if all tasks must move, or need other settings. */
  private boolean needsNewEpoch() {
    List<NodeAddress> usableWorkers = getUsableWorkers();

    // Only the tasks of a new epoch can use an earlier retention clock.
    if (!new HashSet<>(usableWorkers).containsAll(deployments.getWorkers())
        || readRetentionMicros() < retentionMicros) {
      return true;
    }

    // The other causes can wait until no deployment would lose a long checkpoint.
    int maxWorkerCount =
        deployments.getAll().stream()
            .mapToInt(deployment -> deployment.getPlan().maxWorkerCount())
            .max()
            .orElse(0);
    return deployments.getAll().stream()
            .allMatch(deployment -> deployment.isIdle() && !deployment.getPlan().hasRewrites())
        && (Math.min(maxWorkerCount, usableWorkers.size()) > deployments.getWorkers().size()
            || checkpointLog.hasOutdatedDurability(log.getLocalSnapshot()));
  }

  /** Ends the epoch and returns true if the rewrites of {@code plan} have stalled. */
  private boolean abortStalledRewrites(Deployment plan) {
    List<NodeAddress> stalledWorkers =
        plan.rewrites().findStalledWorkerIndexes(getNowMillis()).stream()
            .map(plan.workers()::get)
            .toList();
    if (stalledWorkers.isEmpty()) {
      return false;
    }
    stalledWorkers.forEach(worker -> history.excludeWorker(worker, getNowMillis()));
    abortEpoch("the rewrite of a view's state has stalled on workers " + stalledWorkers);
    return true;
  }

  private void resumeFailedJoins() {
    FutureClocks clocks = readFutureClocks();
    if (!FailedJoins.listResumableOutputs(log.getLocalSnapshot(), job.jobId(), clocks).isEmpty()
        && history.tryRecordResume(getNowMillis())) {
      checkpointLog.resumeFailedJoins(clocks);
    }
  }

  /** Rethrows a failure that names no output. */
  private void handleOutputFailure(RuntimeException failure) {
    restartTasks(
        switch (failure) {
          case OutputFailedException e -> failures.handleFailure(e);
          case TableCommitException e -> failures.handleFailure(e);
          default -> throw failure;
        });
  }

  /** Restarts the deployments of the failed outputs, or the job if no other one would remain. */
  private void restartTasks(EpochFailures.Restart restart) {
    if (state == State.ENDING) {
      return;
    }
    if (restart.outputIds().isEmpty()
        || deployments.getAll().stream()
            .noneMatch(deployment ->
                Collections.disjoint(deployment.getPlan().group().getIds(), restart.outputIds()))) {
      abortEpoch(restart.error());
      return;
    }
    LOGGER.warn(
        "Outputs {} of stream job {} stop or restart: {}",
        restart.outputIds(),
        job,
        restart.error());
    failures.logFailures(checkpointLog, false);
    Duration delay = history.recordRestart(restart.outputIds(), restart.error());
    deployments.restartOutputs(restart.outputIds(), getNowMillis() + delay.toMillis());
    requestTimer();
  }

  private void abortEpoch(String error) {
    LOGGER.warn("Stream job {} restarts from its last completed checkpoint: {}", job, error);
    history.recordFailure(error);
    List<RunningDeployment> aborted = deployments.list(deployment -> !deployment.isIdle());
    if (!aborted.isEmpty()) {
      CheckpointStatistics statistics =
          new CheckpointStatistics(checkpointLog.getNextCheckpointId(), aborted);
      history.recordCheckpoint(
          statistics.buildSummary(environment.getEpochMillis(), getNowMillis(), error),
          statistics.buildPhases());
    }
    endEpoch();
  }

  private void endEpoch() {
    deployments.stopAll();
    transitionTo(State.ENDING, getNowMillis());
  }

  private void stop() {
    deployments.stopAll();
    transitionTo(State.STOPPED, Long.MAX_VALUE);
  }

  private void transitionTo(State nextState, long nextDeadlineMillis) {
    state = nextState;
    deadlineMillis = nextDeadlineMillis;
  }

  private List<NodeAddress> getUsableWorkers() {
    return history.filterUsableWorkers(
        environment.getLiveWorkers().stream()
            .filter(worker -> !environment.isDraining(worker))
            .toList(),
        getNowMillis());
  }

  private long getNowMillis() {
    return environment.getMonotonicMillis();
  }
}
