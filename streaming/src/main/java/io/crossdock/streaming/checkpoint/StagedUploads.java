package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.stream.CheckpointUndo;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.metastore.stream.Replay;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.UploadGuard;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.UploadProgress;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The uploads of one epoch. A commit is <i>early</i> if it does not wait for them, and then has a
 * {@link CheckpointUndo} until they have finished. Any other commit follows all uploads. Times are
 * monotonic. Not thread-safe.
 */
final class StagedUploads {
  /** Exceeds the time between two holds of a waiting transaction. */
  private static final long HOLD_MILLIS = 5000;

  /** A finished upload gets a log entry of its own after this time without a commit. */
  private static final long RETIREMENT_DELAY_MILLIS = 5000;

  /** An early commit has no older event, and follows no older commit that is not uploaded. */
  private static final Duration MAX_AGE = Duration.ofMinutes(10);

  /** Leaves time for a replay of the events up to twice {@link #MAX_AGE}. */
  private static final Duration MIN_RETENTION = Duration.ofHours(1);

  /** Bounds the size of one undo record. */
  private static final int MAX_STATE_CHANGE_COUNT = 2000;

  /** The checkpoints that wait for a store which is slower than the job's interval. */
  private static final int BACKLOG_CHECKPOINT_COUNT = 20;

  /** {@code batchCounts} are by worker index. */
  private record EarlyCommit(
      long checkpointId, ImmutableLongArray batchCounts, long commitMillis) {}

  private final JobEpoch job;
  private final CheckpointCoordinator.Environment environment;
  private final StagingEnvironment staging;
  private final Deque<EarlyCommit> earlyCommits = new ArrayDeque<>();
  private List<NodeAddress> workers = List.of();

  // These are by worker index. The next commit needs the required batches.
  private final Map<Integer, String> holderKeys = new TreeMap<>();
  private long[] stagedCounts = {};
  private long[] requiredCounts = {};
  private long[] uploadedCounts = {};
  private long[] releasedCounts = {};

  private long holdVersion;
  private long holdEndMillis = Long.MIN_VALUE;
  private long lastWriteMillis;

  /** Null if a hold has been placed since it was computed. */
  private @Nullable Boolean isReplayable;

  StagedUploads(
      JobEpoch job, CheckpointCoordinator.Environment environment, StagingEnvironment staging) {
    this.job = job;
    this.environment = environment;
    this.staging = staging;
  }

  /** Only an epoch that stages its files calls this, with the snapshot that precedes its tasks. */
  void setWorkers(List<NodeAddress> epochWorkers, MetadataSnapshot snapshot) {
    workers = epochWorkers;
    stagedCounts = new long[workers.size()];
    requiredCounts = new long[workers.size()];
    uploadedCounts = new long[workers.size()];
    releasedCounts = new long[workers.size()];
    holdVersion = getHoldVersion(snapshot);
  }

  /** Returns true if a worker for which the next commit can wait has uploaded more. */
  boolean recordProgress(UploadProgress progress) {
    int index = progress.workerIndex();
    boolean hasAdvanced =
        uploadedCounts[index] < Math.min(requiredCounts[index], progress.uploadedCount());
    holderKeys.put(index, progress.holderKey());
    stagedCounts[index] = Math.max(stagedCounts[index], progress.stagedCount());
    uploadedCounts[index] = Math.max(uploadedCounts[index], progress.uploadedCount());
    return hasAdvanced;
  }

  /**
   * Returns the shortest interval for the next checkpoint. Early commits have no other
   * backpressure, and each adds files that the store may be too slow to take.
   */
  long getMinIntervalMillis() {
    return getBacklogMillis() / BACKLOG_CHECKPOINT_COUNT;
  }

  /** Returns the age of the oldest commit that is not uploaded, or 0. */
  private long getBacklogMillis() {
    return earlyCommits.stream()
        .filter(commit -> !isUploaded(commit))
        .findFirst()
        .map(commit -> environment.getMonotonicMillis() - commit.commitMillis())
        .orElse(0L);
  }

  /** Follows an acknowledgement, which can name a file of any staged batch. */
  void requireStagedBatches() {
    System.arraycopy(stagedCounts, 0, requiredCounts, 0, stagedCounts.length);
  }

  /** Returns the workers for whose uploads a commit that is not early must wait. */
  List<NodeAddress> listUploadingWorkers() {
    return IntStream.range(0, workers.size())
        .filter(index -> uploadedCounts[index] < requiredCounts[index])
        .mapToObj(workers::get)
        .toList();
  }

  boolean canCommitEarly(MetadataSnapshot snapshot, List<RunningDeployment> deployments) {
    if (holderKeys.isEmpty()
        || isHeld(snapshot)
        || snapshot.get(Replay.KEYSPACE, job.jobId()).isPresent()
        || getBacklogMillis() > MAX_AGE.toMillis()) {
      return false;
    }
    if (isReplayable == null) {
      isReplayable = ReplayableJobs.isReplayable(snapshot, job.jobId());
    }
    return isReplayable
        && deployments.stream()
                .flatMap(deployment -> deployment.getCheckpoint().getKeyGroups().stream())
                .map(StreamReport.KeyGroupCheckpointed::changes)
                .mapToInt(
                    changes -> changes.updatedFiles().size() + changes.removedFileNames().size())
                .sum()
            <= MAX_STATE_CHANGE_COUNT
        && deployments.stream().allMatch(deployment -> canUndo(snapshot, deployment));
  }

  /**
   * Returns false if a hold has followed {@link #canCommitEarly}, and conflicts with a later one.
   */
  boolean verifyNoHold(MetadataTransaction transaction) {
    var _ = transaction.get(UploadGuard.HOLDS, job.jobId());
    return getHoldVersion(transaction.getSnapshot()) == holdVersion;
  }

  /** Prepares table metadata in a batch of the worker with the shortest backlog. Blocks. */
  void stageMetadata(StreamTables tables, String bufferName, Consumer<StreamTables> preparation) {
    int index =
        Collections.min(
            holderKeys.keySet(),
            Comparator.comparingLong(
                candidate -> stagedCounts[candidate] - uploadedCounts[candidate]));
    tables.prepareStaged(
        bufferName,
        requireNonNull(holderKeys.get(index)),
        preparation,
        batch -> {
          try {
            recordProgress(staging.stageFiles(workers.get(index), job, batch).join());
            requireStagedBatches();
            return true;
          } catch (CompletionException _) {
            return false;
          }
        });
  }

  /** Retires the uploaded commits. {@code isEarly} is whether the entry is another early one. */
  void writeProgress(MetadataTransaction transaction, boolean isEarly) {
    earlyCommits.stream()
        .takeWhile(this::isUploaded)
        .forEach(
            commit -> CheckpointUndo.retireUndo(transaction, job.jobId(), commit.checkpointId()));
    if (isEarly || !earlyCommits.stream().allMatch(this::isUploaded)) {
      ImmutableLongArray endNumbers =
          isEarly
              ? ImmutableLongArray.copyOf(requiredCounts)
              : earlyCommits.getLast().batchCounts();
      transaction.put(
          PendingUploads.KEYSPACE,
          job.jobId(),
          new PendingUploads(
              job.epoch(),
              IntStream.range(0, workers.size())
                  .mapToObj(
                      index -> new BatchId.Range(uploadedCounts[index], endNumbers.get(index)))
                  .toList()));
    } else if (!earlyCommits.isEmpty()) {
      transaction.remove(PendingUploads.KEYSPACE, job.jobId());
    }
  }

  /** Follows the commit of {@link #writeProgress}. {@code earlyId} is its checkpoint, if early. */
  void recordWrite(@Nullable Long earlyId) {
    lastWriteMillis = environment.getMonotonicMillis();
    earlyCommits.removeIf(this::isUploaded);
    if (earlyId != null) {
      earlyCommits.add(
          new EarlyCommit(earlyId, ImmutableLongArray.copyOf(requiredCounts), lastWriteMillis));
    }
    for (int index = 0; index < workers.size(); index++) {
      if (releasedCounts[index] < uploadedCounts[index]) {
        releasedCounts[index] = uploadedCounts[index];
        environment.sendCommand(
            workers.get(index), new StreamCommand.ReleaseBatches(job, releasedCounts[index]));
      }
    }
  }

  /** Returns the time at which {@link #writeProgress} needs an entry of its own. */
  long getRetirementMillis(MetadataSnapshot snapshot) {
    if (earlyCommits.isEmpty() || !isUploaded(earlyCommits.getLast())) {
      return Long.MAX_VALUE;
    }
    return isHeld(snapshot) ? Long.MIN_VALUE : lastWriteMillis + RETIREMENT_DELAY_MILLIS;
  }

  private boolean isHeld(MetadataSnapshot snapshot) {
    long nowMillis = environment.getMonotonicMillis();
    if (getHoldVersion(snapshot) != holdVersion) {
      holdVersion = getHoldVersion(snapshot);
      holdEndMillis = nowMillis + HOLD_MILLIS;
      isReplayable = null;
    }
    return nowMillis < holdEndMillis;
  }

  private long getHoldVersion(MetadataSnapshot snapshot) {
    return snapshot.getVersion(UploadGuard.HOLDS.name(), job.jobId());
  }

  private boolean isUploaded(EarlyCommit commit) {
    return IntStream.range(0, workers.size())
        .allMatch(index -> uploadedCounts[index] >= commit.batchCounts().get(index));
  }

  /** An undo covers neither a rewrite nor an erasure, and a replay needs the events. */
  private boolean canUndo(MetadataSnapshot snapshot, RunningDeployment deployment) {
    Deployment plan = deployment.getPlan();
    PendingCheckpoint checkpoint = deployment.getCheckpoint();
    Stream<SourceOffsets> startOffsets =
        deployment.listCommittingOutputs().stream()
            .flatMap(output -> output.listInputs().stream())
            .map(input -> StreamCatalog.getOffsets(snapshot, input));
    Stream<SourceOffsets> endOffsets =
        checkpoint.getSources().stream()
            .flatMap(source -> source.outputs().stream())
            .map(StreamReport.OutputProgress::offsets)
            .filter(offsets -> !offsets.positions().isEmpty());
    return !plan.hasRewrites()
        && plan.resetTableIds().isEmpty()
        && deployment.getStaleIds().isEmpty()
        && ViewErasure.listFulfilledOutputs(snapshot, plan).isEmpty()
        && ViewErasure.findRewrittenTables(snapshot, checkpoint).isEmpty()
        && Stream.concat(startOffsets, endOffsets).allMatch(this::areRecent)
        && plan.outputs().stream()
            .flatMap(output -> output.spec().sourceIds().stream())
            .allMatch(sourceId ->
                snapshot
                    .get(StreamCatalog.SOURCES, sourceId)
                    .filter(source -> staging.retainsRecords(source, MIN_RETENTION))
                    .isPresent());
  }

  private boolean areRecent(SourceOffsets offsets) {
    long minMillis = environment.getEpochMillis() - MAX_AGE.toMillis();
    return offsets.topicId() != null
        && !offsets.hasZeroTopicId()
        && offsets.positions().values().stream()
            .allMatch(position -> position.timeMillis() >= minMillis);
  }
}
