package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.storage.FilePack;
import io.crossdock.streaming.checkpoint.StreamTables.PreparedCommit;
import io.crossdock.vector.QueryException;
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
import org.jspecify.annotations.Nullable;

/**
 * The changes of tables in one checkpoint of a job, over all attempts to log it. Not thread-safe.
 */
final class CheckpointTables {
  /** A table expires its old snapshots with every tenth commit of an epoch. */
  private static final int EXPIRY_COMMIT_INTERVAL = 10;

  /** A finished compaction of the table {@code tableId}. {@code changes} is null if it failed. */
  record Compaction(
      String outputId, String tableId, String directory, @Nullable FileChanges changes) {}

  private record TableUpdate(String outputId, FileChanges changes) {}

  private record Preparation(
      String baseLocation, PreparedCommit commit, boolean includesCompaction) {}

  private final StreamTables tables;
  private final Executor executor;
  private final Map<String, Integer> commitCounts;

  // These four are by table id. Several sinks can append to one table.
  private final Map<String, TableUpdate> updates = new TreeMap<>();
  private final Map<String, RetractedErrors> retractions = new HashMap<>();
  private final Map<String, Compaction> compactions = new HashMap<>();
  private final Map<String, Preparation> preparations = new ConcurrentHashMap<>();

  private final List<StreamOutput> erasingOutputs = new ArrayList<>();
  private final List<StreamOutput> resetOutputs = new ArrayList<>();
  private final Set<String> resetTableIds = new HashSet<>();
  private final Set<String> requestedTableIds = new HashSet<>();

  /** Those of omitted compactions, and of the packed versions that have lost a conflict. */
  private final List<String> abandonedDirectories = new ArrayList<>();

  /**
   * @param executor prepares several tables concurrently
   * @param commitCounts by table id, which this commit increments
   */
  CheckpointTables(StreamTables tables, Executor executor, Map<String, Integer> commitCounts) {
    this.tables = tables;
    this.executor = executor;
    this.commitCounts = commitCounts;
  }

  void addDeployment(RunningDeployment deployment, MetadataSnapshot snapshot) {
    Deployment plan = deployment.getPlan();
    PendingCheckpoint checkpoint = deployment.getCheckpoint();
    Map<String, StreamOutput> outputsById =
        Maps.uniqueIndex(deployment.listCommittingOutputs(), StreamOutput::getId);
    for (StreamReport.AppendedFiles files : checkpoint.getAppends()) {
      StreamOutput output = requireNonNull(outputsById.get(files.outputId()));
      addChanges(
          output,
          FileChanges.ofAppend(files.dataFiles()),
          FileChanges.ofAppend(files.errorFiles()));
      if (!files.retractedErrorFiles().isEmpty()) {
        retractions
            .computeIfAbsent(
                output.errorTableId(), _ -> new RetractedErrors(output.spec(), checkpoint.getId()))
            .addFiles(files.retractedErrorFiles());
      }
    }
    for (StreamReport.KeyGroupCheckpointed keyed : checkpoint.getKeyGroups()) {
      addChanges(
          requireNonNull(outputsById.get(keyed.task().outputId())),
          keyed.changes().dataChanges(),
          keyed.changes().errorChanges());
    }

    // The restart of a stale output discards its compaction.
    Compaction compaction = plan.compactions().getFinishedCompaction();
    if (compaction != null && outputsById.containsKey(compaction.outputId())) {
      updates.putIfAbsent(
          compaction.tableId(), new TableUpdate(compaction.outputId(), FileChanges.NONE));
      if (compactions.putIfAbsent(compaction.tableId(), compaction) != null) {
        abandonedDirectories.add(compaction.directory());
      }
    }
    ViewErasure.listFulfilledOutputs(snapshot, plan).stream()
        .filter(output -> outputsById.containsKey(output.getId()))
        .forEach(erasingOutputs::add);
    outputsById.values().stream()
        .filter(output -> plan.resetTableIds().contains(output.tableId()))
        .forEach(resetOutputs::add);
    resetTableIds.addAll(plan.resetTableIds());
  }

  /** Follows the last {@link #addDeployment}. */
  void finishChanges() {
    updates
        .entrySet()
        .removeIf(update ->
            update.getValue().changes().isEmpty()
                && !retractions.containsKey(update.getKey())
                && !compactions.containsKey(update.getKey()));
    updates.keySet().forEach(tableId -> commitCounts.merge(tableId, 1, Integer::sum));
    for (StreamOutput output : Iterables.concat(erasingOutputs, resetOutputs)) {
      for (String tableId : ViewErasure.listTableIds(output)) {
        requestedTableIds.add(tableId);
        updates.putIfAbsent(tableId, new TableUpdate(output.getId(), FileChanges.NONE));
      }
    }
  }

  Set<String> getTableIds() {
    return updates.keySet();
  }

  /** Returns the tables whose earlier snapshots the commit must expire. */
  Set<String> findErasedTables(MetadataSnapshot snapshot, List<PendingCheckpoint> checkpoints) {
    Set<String> tableIds = new HashSet<>(requestedTableIds);
    checkpoints.forEach(
        checkpoint -> tableIds.addAll(ViewErasure.findRewrittenTables(snapshot, checkpoint)));
    return tableIds;
  }

  void finishErasures(MetadataTransaction transaction, Set<String> erasedTableIds) {
    ViewErasure.finishRequests(transaction, erasingOutputs);
    resetOutputs.forEach(output -> StreamJobs.restartOutput(transaction, output.getId()));

    // A reader can have stopped since the statement of the erasure.
    for (String tableId : erasedTableIds) {
      StreamCatalog.readRelationById(transaction, tableId)
          .ifPresent(table -> StoppedReaders.resetReaders(transaction, table));
    }
  }

  private void addChanges(StreamOutput output, FileChanges dataChanges, FileChanges errorChanges) {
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
  void swapTables(
      StreamTables writer, MetadataTransaction transaction, Set<String> erasedTableIds) {
    RelationIndex index = new RelationIndex(transaction.getSnapshot());
    List<Relation> relations = new ArrayList<>();
    Map<CompletableFuture<?>, String> outputIdsByPreparation = new LinkedHashMap<>();
    updates.forEach((tableId, update) -> {
      Relation relation =
          index
              .findById(tableId)
              .flatMap(
                  found -> Relations.findRelation(transaction, found.schemaName(), found.name()))
              .orElseThrow(() ->
                  new OutputFailedException(update.outputId(), "the target table was dropped"));
      relations.add(relation);
      String baseLocation = requireNonNull(relation.metadataLocation());
      Preparation previous = preparations.get(tableId);
      Compaction compaction = compactions.get(tableId);
      FileChanges compacted =
          compaction != null && !WriteIntent.isRewriting(transaction, tableId)
              ? compaction.changes()
              : null;
      if (previous == null
          || !previous.baseLocation().equals(baseLocation)
          || (previous.includesCompaction() && compacted == null)) {
        if (previous != null) {
          abandonVersion(previous);
        }
        boolean isErased = erasedTableIds.contains(tableId);
        outputIdsByPreparation.put(
            CompletableFuture.runAsync(
                () ->
                    preparations.put(
                        tableId, prepareUpdate(writer, tableId, baseLocation, compacted, isErased)),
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
    compactions.forEach((tableId, compaction) -> {
      if (!requireNonNull(preparations.get(tableId)).includesCompaction()) {
        Garbage.addDirectory(transaction, compaction.directory());
      }
    });
    abandonedDirectories.forEach(directory -> Garbage.addDirectory(transaction, directory));
  }

  private Preparation prepareUpdate(
      StreamTables writer,
      String tableId,
      String baseLocation,
      @Nullable FileChanges compacted,
      boolean isErased) {
    String location =
        isErased && resetTableIds.contains(tableId)
            ? writer.prepareTruncation(baseLocation)
            : baseLocation;
    FileChanges added = requireNonNull(updates.get(tableId)).changes();
    RetractedErrors errors = retractions.get(tableId);
    Preparation prepared =
        prepareTable(
            writer,
            location,
            errors == null ? added : errors.applyTo(tables, location, added),
            compacted,
            commitCounts.getOrDefault(tableId, 0) % EXPIRY_COMMIT_INTERVAL == 0);
    return isErased ? addErasure(writer, baseLocation, prepared) : prepared;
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
}
