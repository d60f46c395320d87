package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobStores;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.streaming.placement.PackPolicy;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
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
 * STARTING -> RUNNING       the restart delay has passed and a worker has reported its clock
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

  private static final long IDLE_CHECK_MILLIS = 1000;

  /** A checkpoint is logged if it takes longer than both this and its interval. */
  private static final long MIN_SLOW_MILLIS = 2000;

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

  private State state = State.STARTING;
  private long deadlineMillis;
  private CheckpointLog.@Nullable EpochStart start;
  private @Nullable Deployment deployment;
  private CheckpointInterval interval = CheckpointInterval.EMPTY;
  private @Nullable PendingCheckpoint pending;

  private long nextTriggerMillis;

  /** The highest confirmed time of this epoch, or 0. */
  private long confirmedMillis;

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
    failures = new EpochFailures(job, log, tables, history);
    workerHealth = new WorkerHealth(job, history);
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
      abortEpoch(failures.handleFailure(e));
    } catch (TableCommitException e) {
      abortEpoch(failures.handleFailure(e));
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
        failures.endEpoch(checkpointLog);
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
    updateConfirmedTime();
    if (start.outputs().isEmpty() && start.publications().isEmpty()) {
      releaseOtherWorkers(List.of());
      transitionTo(
          State.IDLE,
          start.snapshot().list(StreamCatalog.FAILED_JOINS).isEmpty()
              ? Long.MAX_VALUE
              : environment.getMonotonicMillis());
    } else if (usableWorkers.isEmpty() || confirmedMillis == 0) {
      deadlineMillis = environment.getMonotonicMillis() + RETRY_DELAY_MILLIS;
    } else if (!stopFutureOutputs(start.outputs())) {
      deployTasks(start, usableWorkers);
      start = null;
    }
  }

  private void deployTasks(CheckpointLog.EpochStart epochStart, List<NodeAddress> usableWorkers) {
    Deployment current =
        Deployment.create(
            job, epochStart, usableWorkers, log, tables, history, environment.getMonotonicMillis());
    deployment = current;
    List<NodeAddress> workers = current.workers();
    history
        .getRetentionClock()
        .restoreValue(epochStart.progress(), confirmedMillis, environment.getMonotonicMillis());
    startInterval(epochStart.progress().nextCheckpointId());
    current
        .buildCommands(job, epochStart, interval, checkpointLog.getWorkerPackPrefix())
        .forEach(command -> environment.sendCommand(workers.get(command.workerIndex()), command));
    releaseOtherWorkers(workers);
    startPublications(epochStart.snapshot());
    history.recordDeployment(workers.size() + current.keyGroupWorkers().size());
    LOGGER.info(
        "Stream job {} runs {} outputs on {} from checkpoint {}",
        job,
        current.outputs().size(),
        workers,
        interval.checkpointId());
    transitionTo(
        State.RUNNING,
        environment.getMonotonicMillis()
            + Math.min(current.intervalMillis(), MAX_FIRST_INTERVAL_MILLIS));
  }

  /** The previous owner may be frozen, and so never stop its tasks. */
  private void releaseOtherWorkers(List<NodeAddress> usedWorkers) {
    StreamCommand stop = new StreamCommand.Stop(new JobEpoch(job.jobId(), job.epoch() - 1), true);
    environment.getLiveWorkers().stream()
        .filter(worker -> !usedWorkers.contains(worker))
        .forEach(worker -> environment.sendCommand(worker, stop));
  }

  private void updateConfirmedTime() {
    confirmedMillis = Math.max(confirmedMillis, environment.getConfirmedMillis().orElse(0));
  }

  private void startInterval(long checkpointId) {
    interval =
        getDeployment()
            .buildInterval(
                log,
                checkpointId,
                Math.max(interval.nowMicros(), readRetentionMicros()),
                TimeUnit.MILLISECONDS.toMicros(confirmedMillis));
  }

  /** A restored time in the future must not reach the outputs that are created afterwards. */
  private long readRetentionMicros() {
    long millis =
        history
            .getRetentionClock()
            .advanceClock(environment.getEpochMillis(), environment.getMonotonicMillis());
    return TimeUnit.MILLISECONDS.toMicros(
        readFutureClocks().isInFuture(millis) ? confirmedMillis : millis);
  }

  private FutureClocks readFutureClocks() {
    return new FutureClocks(environment.getLatestMillis());
  }

  /** Ends the epoch and returns true if the clock of one of {@code outputs} is in the future. */
  private boolean stopFutureOutputs(List<StreamOutput> outputs) {
    Optional<String> error = failures.handleFutureClocks(outputs, readFutureClocks());
    error.ifPresent(this::abortEpoch);
    return error.isPresent();
  }

  private void triggerCheckpoint() {
    Deployment current = getDeployment();
    long dueMillis = deadlineMillis;
    nextTriggerMillis = environment.getMonotonicMillis() + current.intervalMillis();
    long startMillis = environment.getEpochMillis();
    long checkpointId = interval.checkpointId();
    updateConfirmedTime();
    startInterval(checkpointId + 1);
    pending =
        new PendingCheckpoint(
            checkpointId,
            interval,
            startMillis,
            current.workers().size(),
            current.keyGroupWorkers(),
            current.rewrites().getOutputIds());
    pending.setTriggerDelay(environment.getMonotonicMillis() - dueMillis);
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
      case StreamReport.TaskFailed failure ->
          abortEpoch(
              failures.handleTaskFailure(
                  failure, getDeployment(), environment.getMonotonicMillis()));
      case StreamReport.FilesCompacted result -> getDeployment().compactions().recordResult(result);
      case StreamReport.MessagesPublished result -> {
        getDeployment().publications().recordSuccess(result);
        history.setPublicationError(result.outputId(), null);
      }
      case StreamReport.PublicationFailed failure -> {
        getDeployment().publications().recordFailure(failure.outputId());
        failures.handlePublicationFailure(failure).ifPresent(this::abortEpoch);
      }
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
          pending.recordAcknowledgementTime(environment.getEpochMillis());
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

  private void requestCheckpoint() {
    nextTriggerMillis = environment.getMonotonicMillis();
    deadlineMillis = state == State.RUNNING ? nextTriggerMillis : deadlineMillis;
  }

  private void commitCheckpoint(PendingCheckpoint checkpoint) {
    Deployment current = getDeployment();
    checkpoint.addRewrites(current.rewrites().getResults());
    checkpoint.holdWatermarks(
        NewPartitions.findAffectedOutputIds(
            log.getLocalSnapshot(),
            current.outputs(),
            checkpoint,
            environment::readPartitionCount));
    Supplier<CheckpointSummary> summary =
        () -> checkpoint.buildSummary(environment.getEpochMillis(), null);
    long acknowledgedMillis = environment.getMonotonicMillis();
    List<String> advancedOutputIds = checkpoint.listAdvancedOutputIds(log.getLocalSnapshot());

    try {
      checkpointLog.commitCheckpoint(
          current,
          checkpoint,
          history.getPackPolicy().needsMetadataPack(acknowledgedMillis),
          summary);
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
    recordCompletion(
        checkpoint, summary.get(), environment.getMonotonicMillis() - acknowledgedMillis);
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
    // A new epoch would repeat a rewrite.
    boolean hasRewrites = !current.rewrites().getOutputIds().isEmpty();
    if (!hasRewrites) {
      current.views().close();
    }
    workerHealth.recordCheckpoint(checkpoint, current, environment.getMonotonicMillis());
    if (stopFutureOutputs(current.outputs())
        || (hasRewrites ? finishRewrites() : resumeFailedJoins())) {
      return;
    }
    // Only the tasks of a new epoch can use an earlier retention clock.
    if (needsResize
        || (checkpointLog.getWorkerPackPrefix() != null)
            != PackPolicy.needsWorkerPacks(log.getLocalSnapshot())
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

  private void recordCompletion(
      PendingCheckpoint checkpoint, CheckpointSummary summary, long commitMillis) {
    history.recordCheckpoint(summary, checkpoint.buildPhases(getDeployment().workers()));
    long intervalMillis = getDeployment().intervalMillis();
    if (BlobStores.isRemote(tables.getPackRoot())) {
      history
          .getPackPolicy()
          .recordCheckpoint(
              summary.durationMs(), commitMillis, intervalMillis, environment.getMonotonicMillis());
    }
    if (summary.durationMs() > Math.max(MIN_SLOW_MILLIS, intervalMillis)) {
      LOGGER.info(
          "Checkpoint {} of stream job {} took {} ms, of which the commit took {} ms; {}",
          checkpoint.getId(),
          job,
          summary.durationMs(),
          commitMillis,
          checkpoint.describeSlowestTask());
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

  /** Ends the epoch and returns true if {@link FailedJoins} resumes an output. */
  private boolean resumeFailedJoins() {
    FutureClocks clocks = readFutureClocks();
    if (FailedJoins.listResumableOutputs(log.getLocalSnapshot(), job.jobId(), clocks).isEmpty()
        || !history.tryRecordResume(environment.getMonotonicMillis())) {
      return false;
    }
    checkpointLog.resumeFailedJoins(clocks);
    stop();
    return true;
  }

  private void abortEpoch(String error) {
    LOGGER.warn("Stream job {} restarts from its last completed checkpoint: {}", job, error);
    history.recordFailure(error);
    if (pending != null) {
      history.recordCheckpoint(
          pending.buildSummary(environment.getEpochMillis(), error),
          pending.buildPhases(getDeployment().workers()));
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
      deployment.close();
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
