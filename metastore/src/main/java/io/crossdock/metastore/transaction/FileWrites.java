package io.crossdock.metastore.transaction;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableEdit.SnapshotMerge;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the data files that the statements of one transaction add and remove into table versions.
 *
 * <p>After a concurrent commit to a table, its consecutive writes become one version, so the number
 * of metadata files that are written again does not depend on the number of statements. Not
 * thread-safe.
 */
public final class FileWrites {
  /** The files of one statement. */
  public static final class Write {
    private final int changeIndex;
    private final TableChange change;

    /** The batch that starts with this write, if any. */
    private @Nullable Batch batch;

    /** {@code changeIndex} is the index of the staged change that adds the write. */
    public Write(int changeIndex, TableChange change) {
      this.changeIndex = changeIndex;
      this.change = change;
    }
  }

  /** Consecutive writes of a table that form one version. */
  private final class Batch {
    private final List<Write> writes;
    private final TableCommit commit;

    /** The files that one of the writes adds and a later one removes or replaces. */
    private final List<String> intermediateFiles = new ArrayList<>();

    private final List<String> preparedFiles = new ArrayList<>();
    private @Nullable List<Garbage> garbage;
    private String baseLocation = "";

    /** Only the first of {@code writes} may replace all files. */
    Batch(List<Write> writes) {
      this.writes = List.copyOf(writes);
      Map<String, WrittenFile> addedFiles = new LinkedHashMap<>();
      List<String> removedPaths = new ArrayList<>();
      Map<String, WrittenDeletionVector> vectors = new LinkedHashMap<>();
      Map<String, DeletionVectorLocation> readVectors = new HashMap<>();
      for (Write write : writes) {
        for (String path : write.change.listChangedPaths()) {
          WrittenDeletionVector earlier = vectors.remove(path);
          if (earlier != null || addedFiles.containsKey(path)) {
            write.change.checkReadVector(path, earlier == null ? null : earlier.location());
          } else {
            Optional.ofNullable(requireNonNull(write.change.readVectors()).get(path))
                .ifPresent(vector -> readVectors.put(path, vector));
          }
        }
        for (String path : write.change.removedFilePaths()) {
          if (addedFiles.remove(path) == null) {
            removedPaths.add(path);
          }
        }
        write.change.addedFiles().forEach(file -> addedFiles.put(file.path(), file));
        write
            .change
            .deletionVectors()
            .forEach(vector -> vectors.put(vector.dataFilePath(), vector));
        intermediateFiles.addAll(write.change.listWrittenPaths());
      }
      TableChange change =
          new TableChange(
              List.copyOf(addedFiles.values()),
              removedPaths,
              List.copyOf(vectors.values()),
              writes.getFirst().change.replacesAllFiles(),
              writes.stream().allMatch(write -> write.change.keepsRows()),
              readVectors);
      intermediateFiles.removeAll(Set.copyOf(change.listWrittenPaths()));
      commit =
          new TableCommit(
              owner, tableStore, new TableEdit.WriteFiles(change, getMerge(writes.getFirst())));
    }

    /**
     * While its base is unchanged, a batch keeps its version, whose location later statements have
     * recorded.
     */
    boolean isReusable(List<Write> pendingWrites, Relation table) {
      return writes.size() < pendingWrites.size()
          ? baseLocation.equals(table.metadataLocation())
              && writes.equals(pendingWrites.subList(0, writes.size()))
          : writes.equals(pendingWrites);
    }

    void applyTo(MetadataTransaction view, Relation table) {
      preparedFiles.addAll(
          owner.prepareFilesOf(
              writes.getLast().changeIndex,
              () -> {
                commit.applyTo(view, table);
                getGarbage(table).forEach(entry -> entry.addTo(view));
              }));
      baseLocation = requireNonNull(table.metadataLocation());
    }

    private List<Garbage> getGarbage(Relation table) {
      if (garbage == null) {
        garbage =
            intermediateFiles.isEmpty()
                ? List.of()
                : owner.prepareGarbage(new Garbage(intermediateFiles, List.of(), List.of()), table);
      }
      return garbage;
    }
  }

  private record PendingWrites(Relation table, List<Write> writes) {}

  private final SqlTransaction owner;
  private final TableStore tableStore;
  private final Map<String, PendingWrites> pendingByTableId = new HashMap<>();
  private final NavigableMap<Integer, SnapshotMerge> mergesByChangeIndex =
      new TreeMap<>(Map.of(0, SnapshotMerge.DEFAULT));
  private final List<String> supersededFiles = new ArrayList<>();

  FileWrites(SqlTransaction owner, TableStore tableStore) {
    this.owner = owner;
    this.tableStore = tableStore;
  }

  /** The version of {@code table} in {@code view} lacks {@code write} until {@link #flushTable}. */
  public void addWrite(MetadataTransaction view, Relation table, Write write) {
    // Later changes must resolve the name to the transaction's own entry, as they did at first.
    Relations.putRelation(view, table);
    pendingByTableId
        .computeIfAbsent(table.id(), _ -> new PendingWrites(table, new ArrayList<>()))
        .writes()
        .add(write);
  }

  /** Applies to the writes of the changes that are staged from now on. */
  public void setSnapshotMerge(SnapshotMerge merge) {
    mergesByChangeIndex.put(owner.getPreparingChangeIndex(), merge);
  }

  private SnapshotMerge getMerge(Write write) {
    return requireNonNull(mergesByChangeIndex.floorEntry(write.changeIndex)).getValue();
  }

  public boolean hasPendingWrites(String tableId) {
    return pendingByTableId.containsKey(tableId);
  }

  /** Returns the table whose last pending write is that of the change at {@code changeIndex}. */
  Optional<String> findPendingTableId(int changeIndex) {
    return pendingByTableId.values().stream()
        .filter(pending -> pending.writes().getLast().changeIndex == changeIndex)
        .map(pending -> pending.table().id())
        .findFirst();
  }

  public void flushTable(MetadataTransaction view, String tableId) {
    PendingWrites pending = pendingByTableId.remove(tableId);
    if (pending == null) {
      return;
    }
    List<Write> writes = pending.writes();
    while (!writes.isEmpty()) {
      Relation table =
          Relations.getRelation(view, pending.table().schemaName(), pending.table().name());
      Batch batch = writes.getFirst().batch;
      if (batch == null || !batch.isReusable(writes, table)) {
        SnapshotMerge merge = getMerge(writes.getFirst());
        batch = mergeWrites(writes.stream().takeWhile(write -> getMerge(write) == merge).toList());
      }
      batch.applyTo(view, table);
      writes = writes.subList(batch.writes.size(), writes.size());
    }
  }

  private Batch mergeWrites(List<Write> writes) {
    writes.forEach(this::discardVersion);
    Batch batch = new Batch(writes);
    writes.getFirst().batch = batch;
    return batch;
  }

  /** Makes the commit delete the version that starts with {@code write}, which has a successor. */
  public void discardVersion(Write write) {
    if (write.batch != null) {
      supersededFiles.addAll(write.batch.preparedFiles);
      write.batch = null;
    }
  }

  void flushAllTables(MetadataTransaction view) {
    Set.copyOf(pendingByTableId.keySet()).forEach(tableId -> flushTable(view, tableId));
  }

  /** Forgets the writes that were added to a view that a failure has made useless. */
  void clearPendingWrites() {
    pendingByTableId.clear();
  }

  /** Returns the metadata files of the versions that a merged version has replaced. */
  List<String> listSupersededFiles() {
    return List.copyOf(supersededFiles);
  }
}
