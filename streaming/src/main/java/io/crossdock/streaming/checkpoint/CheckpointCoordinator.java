package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.JoinedVersions;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.streaming.placement.KafkaReachability;
import io.crossdock.streaming.placement.Placement;
import io.crossdock.streaming.placement.SlowWorkerDetector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates one epoch of a stream job. One thread calls it; the clock, the network, the log and
 * the tables are injected. At most one checkpoint is in progress, and any failure aborts it by
 * ending the epoch, so that the next coordinator restores the last completed one.
 *
 * <pre>
 * STARTING -> RUNNING       the restart delay has passed and a worker is alive
 * STARTING -> IDLE          no output is running
 * RUNNING -> CHECKPOINTING  the interval has passed, or a source task requests a barrier
 * CHECKPOINTING -> RUNNING  every task has acknowledged, and the log entry has committed
 * any -> ENDING             a worker, a task or an operation has failed, a timeout, or a commit after which the job should move
 * ENDING -> STOPPED         the log has the next epoch
 * any -> STOPPED            the lease is lost, or the log has resumed a failed output
 * </pre>
 */
public final class CheckpointCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointCoordinator.class);
  private static final long RETRY_DELAY_MILLIS = 200;

  /** The first interval is short, because the view is already stale by the time of the restart. */
  private static final long MAX_FIRST_INTERVAL_MILLIS = 1000;

  private static final int MAX_OUTPUT_FAILURE_COUNT = 5;
  private static final String RESOURCE_ERROR_CLASS = "53";

  private static final long IDLE_CHECK_MILLIS = 1000;

  /**
   * The SQLSTATE classes of failures of the environment: connection, operator intervention and
   * system error.
   */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "57", "58");

  /**
   * The SQLSTATE classes of failures that a restart may resolve: insufficient resources and
   * internal error.
   */
  private static final Set<String> RETRYABLE_ERROR_CLASSES = Set.of(RESOURCE_ERROR_CLASS, "XX");

  public enum State {
    STARTING,
    IDLE,
    RUNNING,
    CHECKPOINTING,
    ENDING,
    STOPPED
  }

  public sealed interface Event {}

  /** The time has reached {@link #getDeadlineMillis}. An early one has no effect. */
  public record TimerFired() implements Event {}

  public record ReportReceived(StreamReport report) implements Event {}

  public record WorkerLost(NodeAddress worker) implements Event {}

  public record WorkerDraining(NodeAddress worker) implements Event {}

  public record LeaseLost() implements Event {}

  /** The clocks and the workers. No method blocks. */
  public interface Environment {
    long getMonotonicMillis();

    long getEpochMillis();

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
  private final Map<String, String> outputErrors = new TreeMap<>();
  private final Map<String, JoinedVersions> failedJoins = new TreeMap<>();
  private final SlowWorkerDetector slowWorkers = new SlowWorkerDetector();
  private final KafkaReachability kafkaReachability = new KafkaReachability();
  private State state = State.STARTING;
  private long deadlineMillis;
  private CheckpointLog.@Nullable EpochStart start;
  private @Nullable Deployment deployment;
  private CheckpointInterval interval =
      new CheckpointInterval(0, 0, Map.of(), Map.of(), List.of(), Map.of());
  private @Nullable PendingCheckpoint pending;

  private long nextTriggerMillis;

  public CheckpointCoordinator(
      JobLease lease,
      Environment environment,
      MetadataLog log,
      StreamTables tables,
      Executor executor,
      JobHistory history) {
    this.environment = environment;
    this.log = log;
    this.tables = tables;
    this.history = history;
    job = new JobEpoch(lease.jobId(), lease.epoch());
    checkpointLog = new CheckpointLog(log, tables, lease, executor);
    deadlineMillis = environment.getMonotonicMillis() + history.getRestartDelay().toMillis();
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
      switch (event) {
        case TimerFired() -> handleTimer();
        case ReportReceived(StreamReport report) -> handleReport(report);
        case LeaseLost() -> stop();
        case WorkerDraining(NodeAddress worker) -> {
          if (isDeployed() && getDeployment().workers().contains(worker)) {
            requestCheckpoint();
          }
        }
        case WorkerLost(NodeAddress worker) -> {
          if (isDeployed() && getDeployment().workers().contains(worker)) {
            abortEpoch("worker %s was lost".formatted(worker));
          }
        }
      }
    } catch (JobLease.FencedException e) {
      stop();
    } catch (OutputFailedException e) {
      outputErrors.put(e.getOutputId(), String.valueOf(e.getMessage()));
      abortEpoch(String.valueOf(e.getMessage()));
    } catch (TableCommitException e) {
      QueryException error = QueryException.from(e);
      handleOutputFailure(
          "the access to a table",
          List.of(e.getOutputId()),
          classifyTableError(error.getSqlState()),
          error.getMessage());
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.debug("Stream job {} failed in state {}", job, state, e);
      if (state == State.ENDING) {
        deadlineMillis = environment.getMonotonicMillis() + RETRY_DELAY_MILLIS;
      } else {
        abortEpoch(QueryException.from(e).getMessage());
      }
    }
  }

  private void handleTimer() {
    if (environment.getMonotonicMillis() < deadlineMillis) {
      return;
    }
    switch (state) {
      case STARTING -> startEpoch();
      case RUNNING -> triggerCheckpoint();
      case CHECKPOINTING -> {
        List<NodeAddress> stalledWorkers =
            requireNonNull(pending).getStalledWorkerIndexes(getDeployment()::getStageDepth).stream()
                .map(getDeployment().workers()::get)
                .toList();
        String error =
            "workers %s did not acknowledge within %d s"
                .formatted(stalledWorkers, history.getCheckpointTimeout().toSeconds());
        history.recordTimeout(stalledWorkers, environment.getMonotonicMillis());
        abortEpoch(error);
      }
      case ENDING -> {
        checkpointLog.endEpoch(outputErrors, failedJoins);
        transitionTo(State.STOPPED, Long.MAX_VALUE);
      }
      case IDLE -> {
        if (!resumeFailedJoins()) {
          deadlineMillis = environment.getMonotonicMillis() + IDLE_CHECK_MILLIS;
        }
      }
      case STOPPED -> {}
    }
  }

  private void startEpoch() {
    if (start == null) {
      start = checkpointLog.beginEpoch(history.getSmallOutputs());
    }
    List<NodeAddress> usableWorkers = getUsableWorkers();
    if (start.outputs().isEmpty() && start.publications().isEmpty()) {
      releaseOtherWorkers(List.of());
      transitionTo(
          State.IDLE,
          start.snapshot().list(StreamCatalog.FAILED_JOINS).isEmpty()
              ? Long.MAX_VALUE
              : environment.getMonotonicMillis());
    } else if (usableWorkers.isEmpty()) {
      deadlineMillis = environment.getMonotonicMillis() + RETRY_DELAY_MILLIS;
    } else {
      deployTasks(start, usableWorkers);
      start = null;
    }
  }

  private void deployTasks(CheckpointLog.EpochStart epochStart, List<NodeAddress> usableWorkers) {
    List<StreamOutput> outputs = epochStart.outputs();
    DependencyChecks.checkOutputs(epochStart.snapshot(), outputs);
    int maxWorkerCount =
        Math.max(
            epochStart.sources().values().stream()
                .mapToInt(StreamOptions::getParallelism)
                .max()
                .orElse(1),
            outputs.stream().mapToInt(output -> output.spec().keyGroupCount()).max().orElse(0));
    List<NodeAddress> workers = Placement.selectWorkers(job.jobId(), usableWorkers, maxWorkerCount);
    Map<KeyGroupId, Integer> keyGroupWorkers =
        Placement.assignTasks(outputs.stream().map(StreamOutput::spec).toList(), workers);
    keyGroupWorkers.putAll(epochStart.views().assignTasks(workers.size()));
    keyGroupWorkers.putAll(epochStart.tableReaders().assignTasks(workers.size()));
    long intervalMillis =
        StreamJobs.getCheckpointInterval(epochStart.snapshot(), job.jobId()).toMillis();
    deployment =
        new Deployment(
            outputs,
            workers,
            maxWorkerCount,
            keyGroupWorkers,
            intervalMillis,
            new JoinedTableTracker(
                log,
                tables,
                outputs.stream()
                    .filter(output -> !epochStart.rewrites().containsKey(output.getId()))
                    .toList()),
            new CompactionScheduler(log, tables, job, epochStart),
            new StateRewrites(
                epochStart.rewrites(), keyGroupWorkers, environment.getMonotonicMillis()),
            epochStart.views(),
            epochStart.tableReaders(),
            epochStart.publications());
    epochStart.views().pinVersions();
    history
        .getRetentionClock()
        .restoreValue(
            TimeUnit.MICROSECONDS.toMillis(epochStart.progress().nowMicros()),
            environment.getMonotonicMillis());
    interval = buildInterval(epochStart.progress().nextCheckpointId(), readRetentionMicros());
    List<List<StreamCommand.OutputState>> outputStates =
        outputs.stream()
            .map(output -> getDeployment().buildOutputStates(epochStart.snapshot(), output))
            .toList();
    for (int i = 0; i < workers.size(); i++) {
      int workerIndex = i;
      environment.sendCommand(
          workers.get(i),
          new StreamCommand.Deploy(
              job,
              epochStart.sources(),
              workers,
              i,
              outputStates.stream().map(states -> states.get(workerIndex)).toList(),
              interval));
    }
    releaseOtherWorkers(workers);
    startPublications(epochStart.snapshot());
    history.recordDeployment(workers.size() + keyGroupWorkers.size());
    LOGGER.info(
        "Stream job {} runs {} outputs on {} from checkpoint {}",
        job,
        outputs.size(),
        workers,
        interval.checkpointId());
    transitionTo(
        State.RUNNING,
        environment.getMonotonicMillis() + Math.min(intervalMillis, MAX_FIRST_INTERVAL_MILLIS));
  }

  /** The previous owner may be frozen, and so never stop its tasks. */
  private void releaseOtherWorkers(List<NodeAddress> usedWorkers) {
    StreamCommand stop = new StreamCommand.Stop(new JobEpoch(job.jobId(), job.epoch() - 1), true);
    environment.getLiveWorkers().stream()
        .filter(worker -> !usedWorkers.contains(worker))
        .forEach(worker -> environment.sendCommand(worker, stop));
  }

  private long readRetentionMicros() {
    return TimeUnit.MILLISECONDS.toMicros(
        history
            .getRetentionClock()
            .advanceClock(environment.getEpochMillis(), environment.getMonotonicMillis()));
  }

  private CheckpointInterval buildInterval(long checkpointId, long nowMicros) {
    return new CheckpointInterval(
        checkpointId,
        nowMicros,
        Watermarks.readTimes(
            log.getLocalSnapshot(), StreamCatalog.HIGHEST_CLOCKS, getDeployment().outputs()),
        Watermarks.readTimes(
            log.getLocalSnapshot(), StreamCatalog.WATERMARKS, getDeployment().outputs()),
        getDeployment().joinedTables().findChangedTables(checkpointId),
        getDeployment()
            .tableReaders()
            .planInterval(log, checkpointId, getDeployment().rewrites().getOutputIds()));
  }

  private void triggerCheckpoint() {
    Deployment current = getDeployment();
    nextTriggerMillis = environment.getMonotonicMillis() + current.intervalMillis();
    long startMillis = environment.getEpochMillis();
    long checkpointId = interval.checkpointId();
    interval =
        buildInterval(checkpointId + 1, Math.max(interval.nowMicros(), readRetentionMicros()));
    pending =
        new PendingCheckpoint(
            checkpointId,
            interval.nowMicros(),
            startMillis,
            current.workers().size(),
            current.keyGroupWorkers(),
            current.rewrites().getOutputIds());
    StreamCommand trigger = new StreamCommand.TriggerCheckpoint(job, pending.getId(), interval);
    current.workers().forEach(worker -> environment.sendCommand(worker, trigger));
    transitionTo(
        State.CHECKPOINTING,
        environment.getMonotonicMillis() + history.getCheckpointTimeout().toMillis());
  }

  private void handleReport(StreamReport report) {
    if (!isDeployed() || !report.job().equals(job)) {
      return;
    }
    getDeployment().rewrites().recordReport(report, environment.getMonotonicMillis());
    switch (report) {
      case StreamReport.TaskFailed failure -> handleTaskFailure(failure);
      case StreamReport.FilesCompacted result -> getDeployment().compactions().recordResult(result);
      case StreamReport.MessagesPublished result -> {
        getDeployment().publications().recordSuccess(result);
        history.setPublicationError(result.outputId(), null);
      }
      case StreamReport.PublicationFailed failure -> handlePublicationFailure(failure);
      case StreamReport.KeyGroupBlocked blocked -> {
        if (pending != null) {
          pending.markBlocked(blocked.task());
        }
      }
      case StreamReport.CheckpointProgressed progress -> {
        if (pending != null && pending.isWaitingFor(progress.task())) {
          pending.markUnblocked(progress.task());
          deadlineMillis =
              environment.getMonotonicMillis() + history.getCheckpointTimeout().toMillis();
        }
      }
      case StreamReport.Acknowledgement acknowledgement -> {
        if (pending != null && pending.addAcknowledgement(acknowledgement)) {
          history.recordCpuTime(acknowledgement.cpuNanos());
          if (pending.isFullyAcknowledged()) {
            commitCheckpoint(pending);
          }
        }
      }
    }
  }

  private void startPublications(MetadataSnapshot snapshot) {
    getDeployment()
        .publications()
        .startPublications(job, snapshot, getDeployment().workers(), environment::sendCommand);
  }

  /** An outage of a sink's brokers does not restart the job. */
  private void handlePublicationFailure(StreamReport.PublicationFailed failure) {
    getDeployment().publications().recordFailure(failure.outputId());
    SqlState sqlState = classifyTableError(failure.sqlState());
    if (TRANSIENT_ERROR_CLASSES.contains(sqlState.getCode().substring(0, 2))) {
      LOGGER.warn(
          "Stream job {} will publish output {} again: {}",
          job,
          failure.outputId(),
          failure.message());
      history.setPublicationError(failure.outputId(), failure.message());
    } else {
      handleOutputFailure(
          "a publication", List.of(failure.outputId()), sqlState, failure.message());
    }
  }

  private void requestCheckpoint() {
    nextTriggerMillis = environment.getMonotonicMillis();
    deadlineMillis = state == State.RUNNING ? nextTriggerMillis : deadlineMillis;
  }

  private void commitCheckpoint(PendingCheckpoint checkpoint) {
    Deployment current = getDeployment();
    checkpoint.addRewrites(current.rewrites().getResults());
    Supplier<CheckpointSummary> summary =
        () -> checkpoint.buildSummary(environment.getEpochMillis(), null);
    List<String> advancedOutputIds = checkpoint.listAdvancedOutputIds(log.getLocalSnapshot());

    try {
      checkpointLog.commitCheckpoint(current, checkpoint, summary);
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      throw new OutputFailedException(
          checkpoint.findLargestStateChange().orElseThrow(() -> e),
          "a checkpoint changes too many state files of a view; restore or lower its parallelism, or give the masters more memory:  "
              + e.getMessage());
    }
    pending = null;
    history.recordCheckpoint(summary.get());
    boolean needsResize =
        history
            .getSmallOutputs()
            .recordCheckpoint(log.getLocalSnapshot(), current.outputs(), checkpoint.getKeyGroups());
    current.joinedTables().releaseLoadsBefore(checkpoint.getFirstUnloadedId());
    current.tableReaders().releaseVersions(checkpoint.getId(), current.rewrites().getOutputIds());
    advancedOutputIds.forEach(history::recordOutputProgress);

    checkpoint.getSources().stream()
        .mapToLong(StreamReport.SourceCheckpointed::recordMillis)
        .filter(millis -> millis >= 0)
        .max()
        .ifPresent(millis ->
            history.getRetentionClock().recordKafkaTime(millis, environment.getMonotonicMillis()));
    // A new epoch would repeat a rewrite, whose load also distorts the times of the tasks.
    boolean hasRewrites = !current.rewrites().getOutputIds().isEmpty();
    if (!hasRewrites) {
      current.views().close();
    }
    if (!hasRewrites && FeatureFlag.SLOW_WORKER_AVOIDANCE.isEnabled()) {
      for (int index :
          slowWorkers.findSlowWorkers(checkpoint.listKeyedTimes(), checkpoint.listSourceTimes())) {
        LOGGER.warn("Stream job {} avoids the slow worker {}", job, current.workers().get(index));
        history.excludeSlowWorker(current.workers().get(index), environment.getMonotonicMillis());
      }
    }
    for (int index :
        kafkaReachability.findIsolatedWorkers(
            checkpoint.getSources(), environment.getMonotonicMillis())) {
      LOGGER.warn(
          "Stream job {} avoids worker {}, which cannot reach Kafka",
          job,
          current.workers().get(index));
      history.excludeSlowWorker(current.workers().get(index), environment.getMonotonicMillis());
    }
    if (hasRewrites ? finishRewrites() : resumeFailedJoins()) {
      return;
    }
    // Only the tasks of a new epoch can use an earlier retention clock.
    if (needsResize
        || current.isOutdated(getUsableWorkers())
        || current.tableReaders().needsNewEpoch()
        || current.publications().needsNewEpoch(log.getLocalSnapshot())
        || readRetentionMicros() < interval.nowMicros()) {
      // Right after a commit, a restart repeats the least work.
      endEpoch();
      return;
    }
    transitionTo(State.RUNNING, nextTriggerMillis);
    startPublications(log.getLocalSnapshot());
    StreamCommand compaction = current.compactions().planAfterCommit(checkpoint);
    if (compaction != null) {
      environment.sendCommand(
          current
              .workers()
              .get(
                  Math.floorMod(
                      Long.hashCode(checkpoint.getId() * 0x9E3779B97F4A7C15L),
                      current.workers().size())),
          compaction);
    }
  }

  /** Ends the epoch and returns true if its rewrites have committed or stalled. */
  private boolean finishRewrites() {
    StateRewrites rewrites = getDeployment().rewrites();
    if (!rewrites.getResults().isEmpty()) {
      endEpoch();
      return true;
    }
    long nowMillis = environment.getMonotonicMillis();
    List<NodeAddress> stalledWorkers =
        rewrites.findStalledWorkerIndexes(nowMillis).stream()
            .map(getDeployment().workers()::get)
            .toList();
    if (stalledWorkers.isEmpty()) {
      return false;
    }
    stalledWorkers.forEach(worker -> history.excludeWorker(worker, nowMillis));
    abortEpoch("the rewrite of a view's state has stalled on workers " + stalledWorkers);
    return true;
  }

  /** Ends the epoch and returns true if a table on which an output failed has changed. */
  private boolean resumeFailedJoins() {
    if (FailedJoins.listResumableOutputs(log.getLocalSnapshot(), job.jobId()).isEmpty()
        || !history.tryRecordResume(environment.getMonotonicMillis())) {
      return false;
    }
    checkpointLog.resumeFailedJoins();
    stop();
    return true;
  }

  private void handleTaskFailure(StreamReport.TaskFailed failure) {
    NodeAddress worker = getDeployment().workers().get(failure.workerIndex());
    Long loadId = failure.loadCheckpointId();
    // Another worker may find a missing state file, if this one has not mounted the warehouse.
    boolean isIoError =
        failure.sqlState() == SqlState.IO_ERROR
            || (failure.sqlState() == SqlState.UNDEFINED_FILE && loadId == null);
    if (failure.sqlState() == SqlState.DISK_FULL || (isIoError && history.getLastError() != null)) {
      history.excludeWorker(worker, environment.getMonotonicMillis());
    }
    NodeAddress receiver = failure.unreachableWorker();
    if (receiver != null && history.getLastError() != null) {
      history.getBrokenLinks().addLink(worker, receiver, environment.getMonotonicMillis());
    }
    if (loadId != null && failure.sqlState().isDataError()) {
      failedJoins.putAll(
          Maps.filterKeys(
              getDeployment().joinedTables().getVersions(loadId), failure.outputIds()::contains));
    }
    handleOutputFailure(
        "a task on worker " + worker,
        failure.outputIds(),
        classifyTableError(failure.sqlState()),
        failure.message());
  }

  /**
   * A table's version is pinned, so a missing file is damage, which no restart of the job resolves.
   * That does not hold while the whole warehouse is missing.
   */
  private SqlState classifyTableError(SqlState sqlState) {
    return sqlState == SqlState.UNDEFINED_FILE && tables.isWarehouseMounted()
        ? SqlState.DATA_CORRUPTED
        : sqlState;
  }

  /** Ends the epoch, and detaches {@code outputIds} unless a restart may resolve the error. */
  private void handleOutputFailure(
      String operation, List<String> outputIds, SqlState sqlState, String message) {
    String errorClass = sqlState.getCode().substring(0, 2);
    if (!TRANSIENT_ERROR_CLASSES.contains(errorClass) && sqlState != SqlState.DISK_FULL) {
      for (String outputId : outputIds) {
        if (!RETRYABLE_ERROR_CLASSES.contains(errorClass)
            || history.recordOutputFailure(outputId) >= MAX_OUTPUT_FAILURE_COUNT) {
          outputErrors.put(
              outputId,
              sqlState.isDataError()
                  ? DependencyChecks.redactDataError(log.getLocalSnapshot(), outputId, message)
                  : message);
        }
      }
    }
    // The owners of all outputs see the job's error, and the error of one output can quote its
    // rows.
    boolean isPrivate =
        !outputIds.isEmpty()
            && !TRANSIENT_ERROR_CLASSES.contains(errorClass)
            && !errorClass.equals(RESOURCE_ERROR_CLASS);
    abortEpoch(
        "%s failed: %s"
            .formatted(
                operation,
                isPrivate
                    ? "SQLSTATE %s in a view or sink of the source".formatted(sqlState.getCode())
                    : message));
  }

  private void abortEpoch(String error) {
    LOGGER.warn("Stream job {} restarts from its last completed checkpoint: {}", job, error);
    history.recordFailure(error);
    if (pending != null) {
      history.recordCheckpoint(pending.buildSummary(environment.getEpochMillis(), error));
    }
    endEpoch();
  }

  private void endEpoch() {
    stopTasks();
    transitionTo(State.ENDING, environment.getMonotonicMillis());
  }

  private void stop() {
    stopTasks();
    transitionTo(State.STOPPED, Long.MAX_VALUE);
  }

  private void stopTasks() {
    if (deployment != null) {
      deployment
          .workers()
          .forEach(worker -> environment.sendCommand(worker, new StreamCommand.Stop(job, false)));
      deployment.joinedTables().close();
      deployment.views().close();
      deployment.tableReaders().close();
    }
    deployment = null;
    pending = null;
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
        environment.getMonotonicMillis());
  }

  private boolean isDeployed() {
    return state == State.RUNNING || state == State.CHECKPOINTING;
  }

  private Deployment getDeployment() {
    return requireNonNull(deployment);
  }
}
