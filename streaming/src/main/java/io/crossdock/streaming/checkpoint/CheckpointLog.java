package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.garbage.PackGroup;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.CheckpointUndo;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.JoinedVersions;
import io.crossdock.metastore.stream.OutputCounters;
import io.crossdock.metastore.stream.PackPrefix;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.metastore.stream.Replay;
import io.crossdock.metastore.stream.Rescale;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.UploadGuard;
import io.crossdock.metastore.transaction.CommitQueue;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.storage.BlobStores;
import io.crossdock.streaming.placement.PackPolicy;
import io.crossdock.streaming.placement.SmallOutputs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The log entries of one epoch of a job. Each is conditional on the lease, so a superseded
 * coordinator changes nothing. Every method blocks. Not thread-safe.
 */
final class CheckpointLog {
  /** The longest that one statement's commit to a sink's table can delay a checkpoint. */
  private static final Duration COMMIT_TICKET_TIMEOUT = Duration.ofSeconds(10);

  /** A statement has changed an output of the checkpoint, so nothing was committed. */
  static final class OutputsChangedException extends RuntimeException {}

  /** The files of a stopped deployment, which the packs up to {@code lastPackId} can have. */
  private record AbandonedFiles(List<String> directories, long lastPackId) {}

  private final MetadataLog log;
  private final CommitQueue commitQueue;
  private final StreamTables tables;
  private final JobLease lease;
  private final Executor executor;
  private final Map<String, Integer> commitCounts = new HashMap<>();
  private final String packPrefix;
  private final StagedUploads uploads;
  private boolean hasWorkerPacks;
  private boolean stagesFiles;
  private long packCount;

  private final List<AbandonedFiles> abandonedFiles = new ArrayList<>();

  /** By output id, the version with which it was last started, or failed to start. */
  private final Map<String, Long> startedVersions = new HashMap<>();

  private long nextCheckpointId;

  /** The highest retention clock that this epoch has committed. */
  private long committedMicros;

  /** {@code executor} prepares the commits of several tables concurrently. */
  CheckpointLog(
      MetadataLog log,
      StreamTables tables,
      JobLease lease,
      Executor executor,
      StagedUploads uploads) {
    this.uploads = uploads;
    this.log = log;
    commitQueue = new CommitQueue(log, lease.masterName(), COMMIT_TICKET_TIMEOUT, executor);
    this.tables = tables;
    this.lease = lease;
    this.executor = executor;
    packPrefix = tables.getPackRoot() + "/" + lease.jobId() + "-";
  }

  /** Returns null unless the workers pack their files. See {@link PackPrefix}. */
  @Nullable String getWorkerPackPrefix() {
    return hasWorkerPacks ? packPrefix : null;
  }

  boolean stagesFiles() {
    return stagesFiles;
  }

  /** Returns true if the next epoch would make its files durable in another way. */
  boolean hasOutdatedDurability(MetadataSnapshot snapshot) {
    return stagesFiles != shouldStageFiles(snapshot)
        || (!stagesFiles && hasWorkerPacks != PackPolicy.needsWorkerPacks(snapshot));
  }

  private boolean shouldStageFiles(MetadataSnapshot snapshot) {
    return StreamJobs.stagesCheckpoints(snapshot, lease.jobId())
        && ReplayableJobs.isReplayable(snapshot, lease.jobId());
  }

  private void verifyLease(MetadataTransaction transaction) {
    lease.verify(transaction);
    transaction.skipGuard();
  }

  /** Ends the {@link PendingUploads} of an earlier epoch. */
  void finishUploads(boolean areLost) {
    log.update(transaction -> {
      verifyLease(transaction);
      if (areLost) {
        CheckpointUndo.rewindJob(transaction, lease.jobId());
      } else {
        CheckpointUndo.retireAll(transaction, lease.jobId());
      }
    });
  }

  /** Logs the uploads of this epoch that have finished. */
  void retireUploads() {
    log.update(transaction -> {
      verifyLease(transaction);
      uploads.writeProgress(transaction, false);
    });
    uploads.recordWrite(null);
  }

  /** Returns the id of the job's next checkpoint. */
  long getNextCheckpointId() {
    return nextCheckpointId;
  }

  /** Skips the ids that earlier epochs can have used, and discards their packs. */
  JobProgress beginEpoch() {
    JobProgress started =
        log.updateAndGet(transaction -> {
          verifyLease(transaction);
          MetadataSnapshot snapshot = transaction.getSnapshot();
          JobProgress previous =
              transaction.get(StreamCatalog.PROGRESS, lease.jobId()).orElseThrow();
          for (StreamOutput output : StreamCatalog.listOutputs(snapshot, lease.jobId())) {
            if (transaction.get(OutputCounters.KEYSPACE, output.getId()).isEmpty()) {
              // The read makes a concurrent drop a conflict.
              var _ = transaction.get(StreamCatalog.OUTPUTS, output.getId());
              transaction.put(
                  OutputCounters.KEYSPACE,
                  output.getId(),
                  OutputCounters.getCounters(snapshot, output.getId(), previous));
            }
          }
          StreamCatalog.discardUncommittedPacks(transaction, lease.jobId());
          JobProgress progress =
              new JobProgress(
                  previous.nextCheckpointId() + JobProgress.UNCOMMITTED_CHECKPOINT_COUNT,
                  previous.nextCompactionId(),
                  previous.nowMicros(),
                  previous.lastCheckpoint());
          transaction.put(StreamCatalog.PROGRESS, lease.jobId(), progress);
          stagesFiles = shouldStageFiles(snapshot);
          UploadGuard.setGuarded(
              transaction,
              lease.jobId(),
              stagesFiles || snapshot.get(Replay.KEYSPACE, lease.jobId()).isPresent());
          hasWorkerPacks = !stagesFiles && PackPolicy.needsWorkerPacks(snapshot);
          if (hasWorkerPacks || BlobStores.isRemote(packPrefix)) {
            transaction.put(StreamCatalog.PACK_PREFIXES, lease.jobId(), new PackPrefix(packPrefix));
          }
          return progress;
        });
    nextCheckpointId = started.nextCheckpointId();
    return started;
  }

  /** Logs the start of the groups that {@code selector} finds in the current log. */
  List<DeploymentStart> startGroups(
      Function<MetadataSnapshot, List<OutputGroup>> selector, SmallOutputs smallOutputs) {
    return log.updateAndGet(transaction -> {
      verifyLease(transaction);
      JobProgress progress = transaction.get(StreamCatalog.PROGRESS, lease.jobId()).orElseThrow();
      List<DeploymentStart> starts = new ArrayList<>();
      for (OutputGroup group : selector.apply(transaction.getSnapshot())) {
        startedVersions.putAll(group.versions());
        starts.add(DeploymentStart.stageStart(transaction, group, progress, tables, smallOutputs));
      }
      return starts;
    });
  }

  /** Makes the next commits discard the files that their packs can have for {@code stopped}. */
  void recordStop(RunningDeployment stopped) {
    if (hasWorkerPacks) {
      long lastId = stopped.getInterval().checkpointId();
      List<String> directories = new ArrayList<>();
      for (StreamOutput output : stopped.getPlan().outputs()) {
        // The last commit has omitted a stale output.
        boolean hasTwoIntervals = !stopped.isIdle() || stopped.hasOmitted(output.getId());
        for (long id = hasTwoIntervals ? lastId - 1 : lastId; id <= lastId; id++) {
          directories.addAll(output.spec().listCheckpointDirectories(id));
        }
      }
      abandonedFiles.add(new AbandonedFiles(directories, nextCheckpointId + 1));
    }
  }

  /** Resumes the outputs that {@link FailedJoins} can resume. */
  void resumeFailedJoins(FutureClocks clocks) {
    log.update(transaction -> {
      verifyLease(transaction);
      FailedJoins.resumeOutputs(transaction, lease.jobId(), clocks);
    });
  }

  /**
   * Fails the outputs whose ids are the keys of {@code outputErrors}, unless a statement has
   * changed them since their start.
   */
  void failOutputs(
      Map<String, String> outputErrors,
      Map<String, JoinedVersions> failedJoins,
      boolean endsEpoch) {
    log.update(transaction -> {
      verifyLease(transaction);
      if (endsEpoch) {
        lease.advanceEpoch(transaction);
      }
      outputErrors.forEach((outputId, error) -> {
        StreamOutput output = transaction.get(StreamCatalog.OUTPUTS, outputId).orElse(null);
        if (output != null
            && OutputGroup.getVersion(transaction.getSnapshot(), outputId)
                == startedVersions.getOrDefault(outputId, 0L)) {
          transaction.put(
              StreamCatalog.OUTPUTS,
              outputId,
              output.withStatus(StreamOutput.Status.FAILED, error));
          Watermarks.recordFailure(transaction, outputId, error);
          if (failedJoins.containsKey(outputId)) {
            transaction.put(StreamCatalog.FAILED_JOINS, outputId, failedJoins.get(outputId));
          }
        }
      });
    });
  }

  /**
   * The commit point: one entry with the offsets, the state manifests and the metadata of every
   * changed table of {@code deployments}. An exception that names an output, and {@link
   * OutputsChangedException}, have committed nothing. After any other, the outcome may be unknown,
   * and the epoch must end.
   *
   * @param isPartial whether other deployments can have files in the workers' packs
   * @param isEarly see {@link StagedUploads}
   */
  void commitCheckpoint(
      List<RunningDeployment> deployments,
      boolean isPartial,
      boolean isEarly,
      boolean needsMetadataPack,
      CheckpointStatistics statistics,
      Supplier<CheckpointSummary> summary) {
    boolean isPacked = !stagesFiles && (hasWorkerPacks || needsMetadataPack);
    List<StreamOutput> outputs =
        deployments.stream()
            .flatMap(deployment -> deployment.listCommittingOutputs().stream())
            .toList();
    long checkpointId = nextCheckpointId;
    List<PendingCheckpoint> checkpoints =
        deployments.stream().map(RunningDeployment::getCheckpoint).toList();

    // A view can write state without a row, so the check of its table's files does not cover this.
    tables.checkFilesVisible(
        checkpoints.stream()
            .flatMap(checkpoint -> checkpoint.getKeyGroups().stream())
            .flatMap(keyed -> keyed.changes().updatedFiles().stream())
            .map(file -> file.segment().blobLocation())
            .toList());
    CheckpointTables changedTables = new CheckpointTables(tables, executor, commitCounts);
    deployments.forEach(
        deployment -> changedTables.addDeployment(deployment, log.getLocalSnapshot()));
    changedTables.finishChanges();
    boolean hasPackedFiles =
        isPartial
            || !abandonedFiles.isEmpty()
            || !changedTables.getTableIds().isEmpty()
            || checkpoints.stream().anyMatch(PendingCheckpoint::hasWrittenFiles);

    commitQueue.updateInOrder(transaction -> {
      verifyLease(transaction);
      deployments.forEach(deployment -> verifyVersions(transaction, deployment));
      if (isEarly && !uploads.verifyNoHold(transaction)) {
        throw new OutputsChangedException();
      }

      // This snapshot is later than every event of the checkpoint, so none that follows a
      // revocation is committed.
      DependencyChecks.checkOutputs(transaction.getSnapshot(), outputs);
      Set<String> erasedTableIds =
          changedTables.findErasedTables(transaction.getSnapshot(), checkpoints);
      Consumer<StreamTables> swap =
          writer -> changedTables.swapTables(writer, transaction, erasedTableIds);
      Replay.stageCheckpoint(
          transaction,
          lease.jobId(),
          outputs,
          () -> {
            long swapStartNanos = System.nanoTime();
            if (isEarly) {
              uploads.stageMetadata(
                  tables, lease.jobId() + "-" + checkpointId + "-m" + packCount++, swap);
            } else if (isPacked) {
              tables.preparePacked(packPrefix + checkpointId + "/m" + packCount++, swap);
            } else {
              swap.accept(tables);
            }
            statistics.addMetadataTime(System.nanoTime() - swapStartNanos);
            checkpoints.forEach(checkpoint -> writeOffsets(transaction, checkpoint));
          });
      if (isPacked && hasPackedFiles) {
        writePackGroups(transaction, deployments, changedTables.getTableIds());
      }

      JobProgress previous = transaction.get(StreamCatalog.PROGRESS, lease.jobId()).orElseThrow();
      if (previous.nextCheckpointId() != checkpointId) {
        throw new IllegalStateException(
            "job %s expects checkpoint %d, not %d"
                .formatted(lease.jobId(), previous.nextCheckpointId(), checkpointId));
      }
      deployments.forEach(deployment -> writeProgress(transaction, deployment));
      transaction.put(
          StreamCatalog.PROGRESS,
          lease.jobId(),
          new JobProgress(
              checkpointId + 1,
              previous.nextCompactionId(),
              Math.max(
                  committedMicros,
                  checkpoints.stream()
                      .mapToLong(checkpoint -> checkpoint.getNextInterval().nowMicros())
                      .max()
                      .orElseThrow()),
              summary.get()));
      changedTables.finishErasures(transaction, erasedTableIds);
      if (isEarly) {
        CheckpointUndo.stageUndo(
            transaction, lease.jobId(), checkpointId, outputs, listDirectories(deployments));
      }
      uploads.writeProgress(transaction, isEarly);
    });
    checkpoints.forEach(checkpoint ->
        committedMicros = Math.max(committedMicros, checkpoint.getNextInterval().nowMicros()));
    abandonedFiles.removeIf(files -> files.lastPackId() <= checkpointId);
    uploads.recordWrite(isEarly ? checkpointId : null);
    nextCheckpointId++;
  }

  /** Makes {@code transaction} conditional on the entries of the members that are not stale. */
  private static void verifyVersions(
      MetadataTransaction transaction, RunningDeployment deployment) {
    deployment
        .getPlan()
        .group()
        .versions()
        .forEach((outputId, version) -> {
          var _ = transaction.get(StreamCatalog.OUTPUTS, outputId);
          if (!deployment.getStaleIds().contains(outputId)
              && !Rescale.acceptsVersion(transaction.getSnapshot(), outputId, version)) {
            throw new OutputsChangedException();
          }
        });
  }

  /** Returns the directories of the files that the tasks of {@code deployments} have written. */
  private static List<String> listDirectories(List<RunningDeployment> deployments) {
    List<String> directories = new ArrayList<>();
    for (RunningDeployment deployment : deployments) {
      for (StreamOutput output : deployment.listCommittingOutputs()) {
        directories.addAll(
            output.spec().listCheckpointDirectories(deployment.getCheckpoint().getId()));
      }
      CheckpointTables.Compaction compaction =
          deployment.getPlan().compactions().getFinishedCompaction();
      if (compaction != null) {
        directories.add(compaction.directory());
      }
    }
    return directories;
  }

  private void discardAbandonedFiles(MetadataTransaction transaction) {
    for (AbandonedFiles abandoned : abandonedFiles) {
      new Garbage(List.of(), abandoned.directories(), List.of()).addTo(transaction);
    }
  }

  /** A deployment that lags has files in earlier packs too. */
  private void writePackGroups(
      MetadataTransaction transaction, List<RunningDeployment> deployments, Set<String> tableIds) {
    Set<Long> packIds = new TreeSet<>(Set.of(nextCheckpointId));
    if (hasWorkerPacks) {
      deployments.forEach(deployment -> packIds.add(deployment.getPackId()));
    }
    for (long packId : packIds) {
      Set<String> allIds = new TreeSet<>(tableIds);
      transaction
          .getSnapshot()
          .get(PackGroup.KEYSPACE, packPrefix + packId)
          .ifPresent(group -> allIds.addAll(group.tableIds()));
      transaction.put(PackGroup.KEYSPACE, packPrefix + packId, new PackGroup(List.copyOf(allIds)));
    }
    discardAbandonedFiles(transaction);
  }

  private void writeProgress(MetadataTransaction transaction, RunningDeployment deployment) {
    Deployment plan = deployment.getPlan();
    PendingCheckpoint checkpoint = deployment.getCheckpoint();
    List<StreamOutput> outputs = deployment.listCommittingOutputs();
    Set<String> rewritingIds = plan.rewrites().getOutputIds();
    Watermarks.writeWatermarks(transaction, outputs, checkpoint);
    ViewReaders.detachStaleReaders(transaction, deployment.getStaleIds(), outputs);
    plan.views().advanceCursors(transaction, outputs, rewritingIds);
    plan.tableReaders().advanceCursors(transaction, checkpoint.getId(), outputs, rewritingIds);
    writeState(transaction, checkpoint);
    plan.publications().writeBatches(transaction, checkpoint, deployment.getStaleIds());
    for (StreamOutput output : plan.outputs()) {
      if (deployment.getStaleIds().contains(output.getId())) {
        continue;
      }
      OutputCounters previous =
          transaction.get(OutputCounters.KEYSPACE, output.getId()).orElseThrow();
      if (previous.nextCheckpointId() != checkpoint.getId()) {
        throw new IllegalStateException(
            "output %s expects checkpoint %d, not %d"
                .formatted(output.getId(), previous.nextCheckpointId(), checkpoint.getId()));
      }
      boolean isRewriting = rewritingIds.contains(output.getId());
      if (isRewriting && checkpoint.hasRewrites()) {
        transaction.remove(StreamCatalog.REWRITES, output.getId());
      }
      transaction.put(
          OutputCounters.KEYSPACE,
          output.getId(),
          new OutputCounters(
              checkpoint.getId() + 1,
              plan.compactions().getNextCompactionId(),
              isRewriting && !checkpoint.hasRewrites()
                  ? previous.lastCommitId()
                  : Long.valueOf(nextCheckpointId)));
    }
  }

  private static void writeOffsets(MetadataTransaction transaction, PendingCheckpoint checkpoint) {
    for (StreamReport.SourceCheckpointed source : checkpoint.getSources()) {
      for (StreamReport.OutputProgress progress : source.outputs()) {
        SourceInput input = PendingCheckpoint.findInput(transaction.getSnapshot(), progress);
        transaction.put(
            StreamCatalog.OFFSETS,
            input.key(),
            StreamCatalog.getOffsets(transaction, input).mergeWith(progress.offsets()));
      }
    }
  }

  private static void writeState(MetadataTransaction transaction, PendingCheckpoint checkpoint) {
    List<String> obsoletePaths = new ArrayList<>();
    for (StreamReport.KeyGroupCheckpointed keyed : checkpoint.getKeyGroups()) {
      for (String rangeId : keyed.changes().removedRangeIds()) {
        transaction.remove(
            StreamCatalog.RANGES, StreamCatalog.buildStateKey(keyed.task().outputId(), rangeId));
      }
      for (String name : keyed.changes().removedFileNames()) {
        transaction.remove(
            StreamCatalog.STATE_FILES, StreamCatalog.buildStateKey(keyed.task().outputId(), name));
      }
      for (StateFileManifest file : keyed.changes().updatedFiles()) {
        transaction.put(
            StreamCatalog.STATE_FILES,
            StreamCatalog.buildStateKey(keyed.task().outputId(), file.segment().name()),
            file);
      }
      obsoletePaths.addAll(keyed.changes().obsoletePaths());
    }
    Garbage.addFiles(transaction, obsoletePaths);
  }
}
