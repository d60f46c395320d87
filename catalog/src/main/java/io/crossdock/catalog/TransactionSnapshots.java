package io.crossdock.catalog;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.crossdock.plan.table.WrittenDeletionVector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Merges the snapshots of one transaction into one. No other transaction may see the rows between
 * two statements, but an incremental reader needs every ancestor of the current snapshot.
 */
final class TransactionSnapshots {
  private TransactionSnapshots() {}

  /**
   * Replaces the snapshots after the last restore point. The caller expires them.
   *
   * @return the locations of the files that the new snapshot adds again. Their sequence number has
   *     changed, so {@link SnapshotExpiry} reports them as unreferenced
   */
  static Set<String> mergeSnapshots(StagedTable staged, List<RestorePoint> restorePoints) {
    List<Snapshot> snapshots = listUncommittedSnapshots(staged, restorePoints);
    if (snapshots.size() < 2) {
      return Set.of();
    }
    Snapshot first = snapshots.getFirst();
    Snapshot parent = first.parentId() == null ? null : staged.current().snapshot(first.parentId());
    if (parent == null && first.parentId() != null) {
      return Set.of();
    }
    List<DataFile> addedFiles = new ArrayList<>();
    Set<String> removedLocations = new HashSet<>();
    Set<Manifest> before = listDataManifests(staged, parent);
    Set<Manifest> after = listDataManifests(staged, snapshots.getLast());
    IcebergTable.streamDataFiles(List.copyOf(Sets.difference(before, after)))
        .forEachOrdered(file -> removedLocations.add(file.location()));
    for (Manifest manifest : Sets.difference(after, before)) {
      manifest.visitCompleteFiles(file -> {
        // A transaction can remove an added file, and add another one at its location.
        if (file.fileSequenceNumber() != null
            && file.fileSequenceNumber() >= first.sequenceNumber()) {
          addedFiles.add(file);
        } else {
          removedLocations.remove(file.location());
        }
      });
    }
    // As part of an overwrite, the appended rows would be invisible to a reader of appends.
    if (!removedLocations.isEmpty()
        && snapshots.stream().noneMatch(TransactionSnapshots::removesRows)) {
      return Set.of();
    }
    List<WrittenDeletionVector> vectors =
        staged
            .toVersion()
            .streamDeleteFiles()
            .filter(vector -> vector.dataSequenceNumber() >= first.sequenceNumber())
            .map(vector ->
                new WrittenDeletionVector(
                    vector.referencedDataFile(),
                    IcebergTable.getLocation(vector),
                    vector.fileSizeInBytes()))
            .toList();
    TableMetadata.Builder reset = TableMetadata.buildFrom(staged.current());
    staged.commit(
        staged.current(),
        (parent == null
                ? reset.removeRef(SnapshotRef.MAIN_BRANCH)
                : reset.setBranchSnapshot(parent.snapshotId(), SnapshotRef.MAIN_BRANCH))
            .build());
    new SnapshotWriter(staged.toVersion())
        .commitSnapshot(
            staged,
            new TableChange(
                List.of(),
                List.copyOf(removedLocations),
                vectors,
                parent == null && removesRows(first)),
            ManifestClustering.sortFiles(staged.current(), addedFiles));
    if (addedFiles.stream().anyMatch(file -> !staged.ownsFile(file.location()))) {
      staged.setProperties(ImportedFiles.recordImport(staged.current(), false));
    }
    return Stream.concat(
            addedFiles.stream().map(DataFile::location),
            vectors.stream().map(vector -> vector.location().path()))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the oldest first, from the first that changes rows. Those of a registration are not
   * included.
   */
  private static List<Snapshot> listUncommittedSnapshots(
      StagedTable staged, List<RestorePoint> restorePoints) {
    // The target of a rollback can have lost its restore point, but later ones share its files.
    long lastCommittedNumber =
        restorePoints.stream()
            .flatMap(
                point -> Stream.ofNullable(staged.current().snapshot(point.storedSnapshotId())))
            .mapToLong(Snapshot::sequenceNumber)
            .max()
            .orElse(-1);
    return Streams.stream(SnapshotUtil.currentAncestors(staged.getTable()))
        .takeWhile(snapshot ->
            snapshot.sequenceNumber() > lastCommittedNumber
                && staged.ownsFile(snapshot.manifestListLocation())
                && !snapshot.summary().containsKey(SnapshotSummary.REMOVED_POS_DELETE_FILES_PROP))
        .toList()
        .reversed()
        .stream()
        .dropWhile(snapshot -> snapshot.operation().equals(DataOperations.REPLACE))
        .toList();
  }

  private static boolean removesRows(Snapshot snapshot) {
    return Set.of(DataOperations.OVERWRITE, DataOperations.DELETE).contains(snapshot.operation());
  }

  private static Set<Manifest> listDataManifests(StagedTable staged, @Nullable Snapshot snapshot) {
    return staged.listManifests(snapshot).stream()
        .filter(manifest -> manifest.isDataManifest() && manifest.hasLiveFiles())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
