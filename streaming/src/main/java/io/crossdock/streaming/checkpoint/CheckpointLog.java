package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.garbage.PackGroup;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.JoinedVersions;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.PackPrefix;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.UncommittedRewrite;
import io.crossdock.metastore.transaction.CommitQueue;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.FilePack;
import io.crossdock.streaming.checkpoint.StreamTables.PreparedCommit;
import io.crossdock.streaming.placement.PackPolicy;
import io.crossdock.streaming.placement.SmallOutputs;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The log entries of one epoch of a job. Each is conditional on the lease, so a superseded
 * coordinator changes nothing. Every method blocks. Not thread-safe.
 */
final class CheckpointLog {
  /** A table expires its old snapshots with every tenth commit of this epoch. */
  private static final int EXPIRY_COMMIT_INTERVAL = 10;

  /** The longest that one statement's commit to a sink's table can delay a checkpoint. */
  private static final Duration COMMIT_TICKET_TIMEOUT = Duration.ofSeconds(10);

  /** The job as of its last completed checkpoint. {@code outputs} are running and have offsets. */
  record EpochStart(
      Map<String, SourceDefinition> sources,
      List<StreamOutput> outputs,
      Map<String, UncommittedRewrite> rewrites,
      ViewReaders views,
      TableReaders tableReaders,
      Publications publications,
      JobProgress progress,
      MetadataSnapshot snapshot) {}

  /** A finished compaction of the table {@code tableId}. {@code changes} is null if it failed. */
  record Compaction(String tableId, String directory, @Nullable FileChanges changes) {}

  private record TableUpdate(String outputId, FileChanges changes) {}

  private record Preparation(
      String baseLocation, PreparedCommit commit, boolean includesCompaction) {}

  private final MetadataLog log;
  private final CommitQueue commitQueue;
  private final StreamTables tables;
  private final JobLease lease;
  private final Executor executor;
  private final Map<String, Integer> commitCounts = new HashMap<>();
  private final String packPrefix;
  private boolean hasWorkerPacks;
  private long packCount;

  /** The tables of the running outputs that an erasure has reset. See {@link StoppedReaders}. */
  private final Set<String> resetTableIds = new HashSet<>();

  /** Those of the packed versions that have lost a conflict, which no listing finds. */
  private final List<String> abandonedDirectories = new ArrayList<>();

  /** {@code executor} prepares the commits of several tables concurrently. */
  CheckpointLog(MetadataLog log, StreamTables tables, JobLease lease, Executor executor) {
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

  /** Skips the ids that earlier epochs can have used, and discards their files. */
  EpochStart beginEpoch(SmallOutputs smallOutputs) {
    return log.updateAndGet(transaction -> {
      lease.verify(transaction);
      MetadataSnapshot snapshot = transaction.getSnapshot();
      JobProgress previous = transaction.get(StreamCatalog.PROGRESS, lease.jobId()).orElseThrow();
      List<StreamOutput> outputs =
          new ArrayList<>(StreamCatalog.listOutputs(snapshot, lease.jobId()));
      outputs.forEach(
          output -> StreamCatalog.discardUncommittedFiles(transaction, output.spec(), previous));
      JobProgress progress =
          new JobProgress(
              previous.nextCheckpointId() + JobProgress.UNCOMMITTED_CHECKPOINT_COUNT,
              previous.nextCompactionId() + 1,
              previous.nowMicros(),
              previous.lastCheckpoint());
      transaction.put(StreamCatalog.PROGRESS, lease.jobId(), progress);
      Publications publications = new Publications(snapshot, outputs);
      outputs.removeIf(output -> !output.isRunning() || publications.isSuspended(output));
      Set<String> resetIds = new HashSet<>();
      resetTableIds.clear();
      for (StreamOutput output : outputs) {
        if (StoppedReaders.isReset(snapshot, output)) {
          resetIds.add(output.getId());
          resetTableIds.addAll(output.listMaintainedTableIds());
        }
      }
      // A reset view retracts no row, so its readers scan the difference in the next epoch.
      outputs.removeIf(
          output -> !Collections.disjoint(output.spec().plan().listViewIds(), resetIds));
      outputs.replaceAll(smallOutputs::resizeOutput);
      hasWorkerPacks = PackPolicy.needsWorkerPacks(snapshot);
      if (hasWorkerPacks || BlobStores.isRemote(packPrefix)) {
        transaction.put(StreamCatalog.PACK_PREFIXES, lease.jobId(), new PackPrefix(packPrefix));
      }
      ViewReaders views = new ViewReaders(snapshot, tables, outputs);
      TableReaders tableReaders = new TableReaders(snapshot, tables, outputs);
      Map<String, UncommittedRewrite> rewrites =
          StateRewrites.planRewrites(
              snapshot,
              outputs,
              output ->
                  views.countDeferrableBytes(output) + tableReaders.countDeferrableBytes(output),
              progress.nextCheckpointId());
      Set<String> runningIds =
          outputs.stream().map(StreamOutput::getId).collect(Collectors.toSet());
      views.detachReaders(
          transaction,
          lease.jobId(),
          Sets.difference(runningIds, rewrites.keySet()),
          rewrites.keySet());
      rewrites.forEach(
          (outputId, rewrite) -> transaction.put(StreamCatalog.REWRITES, outputId, rewrite));
      return new EpochStart(
          Maps.toMap(
              outputs.stream().flatMap(output -> output.spec().sourceIds().stream()).toList(),
              sourceId -> snapshot.get(StreamCatalog.SOURCES, sourceId).orElseThrow()),
          List.copyOf(outputs),
          rewrites,
          views,
          tableReaders,
          publications,
          progress,
          snapshot);
    });
  }

  /** Starts the next epoch, with the outputs that {@link FailedJoins} can resume. */
  void resumeFailedJoins(FutureClocks clocks) {
    log.update(transaction -> {
      lease.advanceEpoch(transaction);
      FailedJoins.resumeOutputs(transaction, lease.jobId(), clocks);
    });
  }

  /** Starts the next epoch, without the outputs whose ids are the keys of {@code outputErrors}. */
  void endEpoch(Map<String, String> outputErrors, Map<String, JoinedVersions> failedJoins) {
    log.update(transaction -> {
      lease.advanceEpoch(transaction);
      failedJoins.forEach(
          (outputId, versions) -> transaction.put(StreamCatalog.FAILED_JOINS, outputId, versions));
      outputErrors.forEach((outputId, error) ->
          transaction.put(
              StreamCatalog.OUTPUTS,
              outputId,
              transaction
                  .get(StreamCatalog.OUTPUTS, outputId)
                  .orElseThrow()
                  .withStatus(StreamOutput.Status.FAILED, error)));
      outputErrors.forEach(
          (outputId, error) -> Watermarks.recordFailure(transaction, outputId, error));
    });
  }

  /**
   * The commit point: one entry with the offsets, the state manifests and the metadata of every
   * changed table. If this throws, the outcome may be unknown, and the epoch must end.
   */
  void commitCheckpoint(
      Deployment deployment,
      PendingCheckpoint checkpoint,
      boolean needsMetadataPack,
      Supplier<CheckpointSummary> summary) {
    boolean isPacked = hasWorkerPacks || needsMetadataPack;
    List<StreamOutput> outputs = deployment.listCommittingOutputs();
    Compaction compaction = deployment.compactions().getFinishedCompaction();

    // A view can write state without a row, so the check of its table's files does not cover this.
    tables.checkFilesVisible(
        checkpoint.getKeyGroups().stream()
            .flatMap(keyed -> keyed.changes().updatedFiles().stream())
            .map(file -> file.segment().blobLocation())
            .toList());
    Map<String, TableUpdate> updates = collectTableUpdates(outputs, checkpoint);
    Map<String, RetractedErrors> retractions = collectRetractions(outputs, checkpoint);
    updates
        .entrySet()
        .removeIf(update ->
            update.getValue().changes().isEmpty()
                && !retractions.containsKey(update.getKey())
                && (compaction == null || !compaction.tableId().equals(update.getKey())));
    updates.keySet().forEach(tableId -> commitCounts.merge(tableId, 1, Integer::sum));
    List<StreamOutput> erasingOutputs =
        ViewErasure.listFulfilledOutputs(log.getLocalSnapshot(), deployment);
    Set<String> requestedTableIds = new HashSet<>();
    List<StreamOutput> resetOutputs =
        outputs.stream().filter(output -> resetTableIds.contains(output.tableId())).toList();
    for (StreamOutput output : Iterables.concat(erasingOutputs, resetOutputs)) {
      for (String tableId : ViewErasure.listTableIds(output)) {
        requestedTableIds.add(tableId);
        updates.putIfAbsent(tableId, new TableUpdate(output.getId(), FileChanges.NONE));
      }
    }
    Map<String, Preparation> preparations = new ConcurrentHashMap<>();
    abandonedDirectories.clear();
    commitQueue.updateInOrder(transaction -> {
      lease.verify(transaction);
      // This snapshot is later than every event of the checkpoint, so none that follows a
      // revocation is committed.
      DependencyChecks.checkOutputs(transaction.getSnapshot(), outputs);
      Set<String> erasedTableIds =
          Sets.union(
              requestedTableIds,
              ViewErasure.findRewrittenTables(transaction.getSnapshot(), checkpoint));
      Consumer<StreamTables> swap =
          writer ->
              swapTables(
                  writer,
                  transaction,
                  updates,
                  retractions,
                  compaction,
                  erasedTableIds,
                  preparations);
      long swapStartNanos = System.nanoTime();
      if (!isPacked) {
        swap.accept(tables);
      } else {
        tables.preparePacked(packPrefix + checkpoint.getId() + "/m" + packCount++, swap);
      }
      checkpoint.addMetadataTime(System.nanoTime() - swapStartNanos);
      if (compaction != null
          && !requireNonNull(preparations.get(compaction.tableId())).includesCompaction()) {
        Garbage.addDirectory(transaction, compaction.directory());
      }
      abandonedDirectories.forEach(directory -> Garbage.addDirectory(transaction, directory));
      if (isPacked && (!updates.isEmpty() || checkpoint.hasWrittenFiles())) {
        transaction.put(
            PackGroup.KEYSPACE,
            packPrefix + checkpoint.getId(),
            new PackGroup(List.copyOf(updates.keySet())));
      }
      writeOffsets(transaction, checkpoint);
      Watermarks.writeWatermarks(transaction, outputs, checkpoint);
      deployment.views().advanceCursors(transaction, outputs, deployment.rewrites().getOutputIds());
      deployment
          .tableReaders()
          .advanceCursors(
              transaction, checkpoint.getId(), outputs, deployment.rewrites().getOutputIds());
      writeState(transaction, checkpoint);
      for (StreamOutput output : outputs) {
        if (deployment.rewrites().getOutputIds().contains(output.getId())) {
          transaction.remove(StreamCatalog.REWRITES, output.getId());
        }
      }
      deployment.publications().writeBatches(transaction, checkpoint);
      JobProgress previous = transaction.get(StreamCatalog.PROGRESS, lease.jobId()).orElseThrow();
      if (previous.nextCheckpointId() != checkpoint.getId()) {
        throw new IllegalStateException(
            "job %s expects checkpoint %d, not %d"
                .formatted(lease.jobId(), previous.nextCheckpointId(), checkpoint.getId()));
      }
      transaction.put(
          StreamCatalog.PROGRESS,
          lease.jobId(),
          new JobProgress(
              checkpoint.getId() + 1,
              previous.nextCompactionId() + (compaction == null ? 0 : 1),
              checkpoint.getNextInterval().nowMicros(),
              summary.get()));
      if (ViewErasure.finishRequests(transaction, erasingOutputs) || !resetOutputs.isEmpty()) {
        lease.advanceEpoch(transaction);
      }
      // A reader can have stopped since the statement of the erasure.
      for (String tableId : erasedTableIds) {
        StreamCatalog.readRelationById(transaction, tableId)
            .ifPresent(table -> StoppedReaders.resetReaders(transaction, table));
      }
    });
  }

  /** Returns the changes by table id. Several sinks can append to one table. */
  private static Map<String, TableUpdate> collectTableUpdates(
      List<StreamOutput> outputs, PendingCheckpoint checkpoint) {
    Map<String, StreamOutput> outputsById =
        outputs.stream().collect(Collectors.toMap(StreamOutput::getId, output -> output));
    Map<String, TableUpdate> updates = new TreeMap<>();
    for (StreamReport.AppendedFiles files : checkpoint.getAppends()) {
      addChanges(
          updates,
          requireNonNull(outputsById.get(files.outputId())),
          FileChanges.ofAppend(files.dataFiles()),
          FileChanges.ofAppend(files.errorFiles()));
    }
    for (StreamReport.KeyGroupCheckpointed keyed : checkpoint.getKeyGroups()) {
      addChanges(
          updates,
          requireNonNull(outputsById.get(keyed.task().outputId())),
          keyed.changes().dataChanges(),
          keyed.changes().errorChanges());
    }
    return updates;
  }

  /** Returns the retracted errors by table id. */
  private static Map<String, RetractedErrors> collectRetractions(
      List<StreamOutput> outputs, PendingCheckpoint checkpoint) {
    Map<String, StreamOutput> outputsById = Maps.uniqueIndex(outputs, StreamOutput::getId);
    Map<String, RetractedErrors> retractions = new HashMap<>();
    for (StreamReport.AppendedFiles files : checkpoint.getAppends()) {
      if (!files.retractedErrorFiles().isEmpty()) {
        StreamOutput output = requireNonNull(outputsById.get(files.outputId()));
        retractions
            .computeIfAbsent(
                output.errorTableId(), _ -> new RetractedErrors(output.spec(), checkpoint.getId()))
            .addFiles(files.retractedErrorFiles());
      }
    }
    return retractions;
  }

  private static void addChanges(
      Map<String, TableUpdate> updates,
      StreamOutput output,
      FileChanges dataChanges,
      FileChanges errorChanges) {
    Map<String, FileChanges> changesByTable =
        output.spec().topic() == null
            ? Map.of(output.tableId(), dataChanges, output.errorTableId(), errorChanges)
            : Map.of(output.errorTableId(), errorChanges);
    changesByTable.forEach((tableId, changes) ->
        updates.merge(
            tableId,
            new TableUpdate(output.getId(), changes),
            (first, _) ->
                new TableUpdate(
                    first.changes().isEmpty() ? output.getId() : first.outputId(),
                    first.changes().combineWith(changes))));
  }

  /**
   * After a conflict, prepares again only the tables whose metadata another writer has replaced.
   */
  private void swapTables(
      StreamTables writer,
      MetadataTransaction transaction,
      Map<String, TableUpdate> updates,
      Map<String, RetractedErrors> retractions,
      @Nullable Compaction compaction,
      Set<String> erasedTableIds,
      Map<String, Preparation> preparations) {
    List<Relation> relations = new ArrayList<>();
    Map<CompletableFuture<?>, String> outputIdsByPreparation = new LinkedHashMap<>();
    updates.forEach((tableId, update) -> {
      Relation relation =
          StreamCatalog.readRelationById(transaction, tableId)
              .orElseThrow(() ->
                  new OutputFailedException(update.outputId(), "the target table was dropped"));
      relations.add(relation);
      String baseLocation = requireNonNull(relation.metadataLocation());
      Preparation previous = preparations.get(tableId);
      FileChanges compacted =
          compaction != null
                  && compaction.tableId().equals(tableId)
                  && !WriteIntent.isRewriting(transaction, tableId)
              ? compaction.changes()
              : null;
      if (previous == null
          || !previous.baseLocation().equals(baseLocation)
          || (previous.includesCompaction() && compacted == null)) {
        if (previous != null) {
          abandonVersion(previous);
        }
        boolean expiresSnapshots =
            commitCounts.getOrDefault(tableId, 0) % EXPIRY_COMMIT_INTERVAL == 0;
        outputIdsByPreparation.put(
            CompletableFuture.runAsync(
                () -> {
                  String location =
                      resetTableIds.contains(tableId) && erasedTableIds.contains(tableId)
                          ? writer.prepareTruncation(baseLocation)
                          : baseLocation;
                  RetractedErrors errors = retractions.get(tableId);
                  FileChanges changes =
                      errors == null
                          ? update.changes()
                          : errors.applyTo(tables, location, update.changes());
                  Preparation prepared =
                      prepareTable(writer, location, changes, compacted, expiresSnapshots);
                  preparations.put(
                      tableId,
                      erasedTableIds.contains(tableId)
                          ? addErasure(writer, baseLocation, prepared)
                          : prepared);
                },
                executor),
            update.outputId());
      }
    });
    outputIdsByPreparation.forEach((preparation, outputId) -> {
      try {
        preparation.join();
      } catch (CompletionException e) {
        throw new TableCommitException(outputId, QueryException.from(e));
      }
    });
    List<String> unreferencedFiles = new ArrayList<>();
    for (Relation relation : relations) {
      PreparedCommit commit = requireNonNull(preparations.get(relation.id())).commit();
      Relations.putRelation(transaction, relation.withMetadataLocation(commit.metadataLocation()));
      unreferencedFiles.addAll(commit.unreferencedFiles());
      // No listing finds a packed version, so it would be unpacked before its deletion.
      String baseLocation = requireNonNull(relation.metadataLocation());
      if (FilePack.isMember(baseLocation) && !baseLocation.equals(commit.metadataLocation())) {
        unreferencedFiles.add(baseLocation);
      }
    }
    retractions.values().forEach(errors -> unreferencedFiles.addAll(errors.listObsoletePaths()));
    Garbage.addFiles(transaction, unreferencedFiles);
  }

  private void abandonVersion(Preparation preparation) {
    String location = preparation.commit().metadataLocation();
    if (FilePack.isMember(location) && !location.equals(preparation.baseLocation())) {
      abandonedDirectories.add(location.substring(0, location.lastIndexOf('/')));
    }
  }

  /** Omits the compaction if a statement or {@code changes} has changed one of its input files. */
  private Preparation prepareTable(
      StreamTables writer,
      String baseLocation,
      FileChanges changes,
      @Nullable FileChanges compacted,
      boolean expiresSnapshots) {
    if (compacted != null
        && Collections.disjoint(Set.copyOf(compacted.removedFiles()), changes.removedFiles())
        && tables.containsWholeFiles(baseLocation, compacted.removedFiles())) {
      return new Preparation(
          baseLocation, writer.prepareCompaction(baseLocation, changes, compacted), true);
    }
    return new Preparation(
        baseLocation,
        changes.isEmpty()
            ? new PreparedCommit(baseLocation, List.of())
            : writer.prepareCommit(baseLocation, changes, expiresSnapshots),
        false);
  }

  private static Preparation addErasure(
      StreamTables writer, String baseLocation, Preparation prepared) {
    return new Preparation(
        baseLocation, writer.prepareErasure(prepared.commit()), prepared.includesCompaction());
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
