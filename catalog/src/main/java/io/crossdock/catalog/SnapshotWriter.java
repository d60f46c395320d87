package io.crossdock.catalog;

import com.google.common.util.concurrent.MoreExecutors;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types.NestedField;

/** Applies a {@link TableChange} as one Iceberg snapshot. */
final class SnapshotWriter {
  private static final int FIRST_VERSION_WITH_VECTORS = 3;

  private final IcebergTable base;
  private final TableMetadata metadata;

  SnapshotWriter(IcebergTable base) {
    this.base = base;
    this.metadata = base.getMetadata();
  }

  /** Iceberg polls its thread pools every 10 ms, so its tasks run on the calling thread. */
  static ExecutorService createExecutor() {
    return MoreExecutors.newDirectExecutorService();
  }

  void applyChange(StagedTable staged, TableChange change) {
    List<DataFile> addedFiles = convertFiles(change);
    commitSnapshot(staged, change, addedFiles);
    ColumnTotals.updateTotals(staged, addedFiles, change.replacesAllFiles());
  }

  /** Adds the snapshot of {@code change}, with {@code addedFiles} as its new manifest entries. */
  void commitSnapshot(StagedTable staged, TableChange change, List<DataFile> addedFiles) {
    List<DataFile> changedFiles = findChangedFiles(change, addedFiles);
    if (!change.deletionVectors().isEmpty()) {
      enableDeletionVectors(staged);
    }
    if (change.replacesAllFiles()) {
      // Without a parent, the snapshot does not copy every old manifest to mark its files deleted.
      staged.commit(
          staged.current(),
          TableMetadata.buildFrom(staged.current()).removeRef(SnapshotRef.MAIN_BRANCH).build());
    }
    if (change.replacesAllFiles() && change.deletionVectors().isEmpty()) {
      OverwriteFiles overwrite =
          staged.getTable().newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
      addedFiles.forEach(overwrite::addFile);
      commitUpdate(overwrite);
    } else if (change.keepsRows() && !changedFiles.isEmpty()) {
      applyCompaction(staged.getTable(), change);
    } else if (change.isAppend()) {
      AppendFiles append = staged.getTable().newAppend();
      addedFiles.forEach(append::appendFile);
      commitUpdate(append);
    } else {
      commitRowDelta(staged, change, addedFiles, changedFiles);
    }
  }

  /** Adds a snapshot with the operation {@code replace}, which incremental readers skip. */
  void applyCompaction(Table table, TableChange compaction) {
    RewriteFiles rewrite =
        table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
    for (DataFile file : findChangedFiles(compaction, List.of())) {
      rewrite.deleteFile(file);
      Optional.ofNullable(base.findDeletionVector(file)).ifPresent(rewrite::deleteFile);
    }
    convertFiles(compaction).forEach(rewrite::addFile);
    commitUpdate(rewrite);
  }

  /** A registered table can have an earlier format version. */
  static void enableDeletionVectors(StagedTable staged) {
    staged.commit(
        staged.current(), staged.current().upgradeToFormatVersion(FIRST_VERSION_WITH_VECTORS));
  }

  static void commitUpdate(SnapshotUpdate<?> update) {
    update.scanManifestsWith(createExecutor());
    update.writeManifestsWith(createExecutor(), 1);
    update.commit();
  }

  /**
   * A view's checkpoint rewrites most of its small manifests. Merging them makes that one request
   * for data files and one for deletion vectors. A table with a merge setting of its own keeps it.
   */
  private void commitRowDelta(
      StagedTable staged,
      TableChange change,
      List<DataFile> addedFiles,
      List<DataFile> changedFiles) {
    String property = TableProperties.MANIFEST_MIN_MERGE_COUNT;
    String usualCount = Objects.requireNonNull(TableOptions.MAINTENANCE_PROPERTIES.get(property));
    boolean mergesManifests = usualCount.equals(staged.current().properties().get(property));
    if (mergesManifests) {
      staged.setProperties(Map.of(property, "2"));
    }
    commitUpdate(createRowDelta(staged.getTable(), change, addedFiles, changedFiles));
    if (mergesManifests) {
      staged.setProperties(Map.of(property, usualCount));
    }
  }

  private RowDelta createRowDelta(
      Table table, TableChange change, List<DataFile> addedFiles, List<DataFile> changedFiles) {
    // The master's compare-and-swap detects conflicts, so no history is validated.
    RowDelta delta = table.newRowDelta();
    if (table.currentSnapshot() != null) {
      delta.validateFromSnapshot(table.currentSnapshot().snapshotId());
    }
    Map<String, WrittenDeletionVector> newVectors = new HashMap<>();
    for (WrittenDeletionVector vector : change.deletionVectors()) {
      if (newVectors.put(vector.dataFilePath(), vector) != null) {
        throw new IllegalArgumentException(
            "a change has two deletion vectors for " + vector.dataFilePath());
      }
    }
    for (DataFile file : addedFiles) {
      delta.addRows(file);
      WrittenDeletionVector vector = newVectors.get(file.location());
      if (vector != null) {
        delta.addDeletes(toDeleteFile(file, vector));
      }
    }
    change.removedFilePaths().forEach(newVectors::remove);
    for (DataFile file : changedFiles) {
      DeleteFile oldVector = base.findDeletionVector(file);
      if (oldVector != null) {
        delta.removeDeletes(oldVector);
      }
      WrittenDeletionVector newVector = newVectors.get(file.location());
      if (newVector == null) {
        delta.removeRows(file);
      } else {
        delta.addDeletes(toDeleteFile(file, newVector));
      }
    }
    return delta;
  }

  /** Returns the files of the base snapshot that are removed or get a new deletion vector. */
  private List<DataFile> findChangedFiles(TableChange change, List<DataFile> addedFiles) {
    if (change.isAppend() || change.replacesAllFiles()) {
      return List.of();
    }
    Set<String> missingPaths = new HashSet<>();
    change.deletionVectors().forEach(vector -> missingPaths.add(vector.dataFilePath()));
    addedFiles.forEach(file -> missingPaths.remove(file.location()));
    missingPaths.addAll(change.removedFilePaths());
    List<DataFile> files = base.findDataFiles(missingPaths);
    files.forEach(file -> missingPaths.remove(file.location()));
    if (!missingPaths.isEmpty()) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "data file %s was removed by a concurrent change of the table"
              .formatted(missingPaths.iterator().next()));
    }
    files.forEach(
        file -> change.checkReadVector(file.location(), base.findDeletionVectorLocation(file)));
    return files;
  }

  List<DataFile> convertFiles(TableChange change) {
    FileMetrics metrics = new FileMetrics(metadata.schema());
    return ManifestClustering.sortFiles(
        metadata,
        change.addedFiles().stream()
            .map(file ->
                createFileBuilder(
                        LayoutEditor.getSpec(metadata, file.partitionSpecId()),
                        file.partitionValues())
                    .withPath(file.path())
                    .withFileSizeInBytes(file.sizeBytes())
                    .withMetrics(metrics.convertMetrics(file))
                    .withSplitOffsets(file.splitOffsets())
                    .build())
            .toList());
  }

  static DataFiles.Builder createFileBuilder(
      PartitionSpec spec, List<ScalarValue> partitionValues) {
    DataFiles.Builder builder = DataFiles.builder(spec).withFormat(FileFormat.PARQUET);
    if (!spec.fields().isEmpty()) {
      PartitionData partition = new PartitionData(spec.partitionType());
      List<NestedField> fields = spec.partitionType().fields();
      for (int i = 0; i < fields.size(); i++) {
        partition.set(i, IcebergTypes.toIcebergValue(fields.get(i).type(), partitionValues.get(i)));
      }
      builder.withPartition(partition);
    }
    return builder;
  }

  private DeleteFile toDeleteFile(DataFile dataFile, WrittenDeletionVector vector) {
    return FileMetadata.deleteFileBuilder(metadata.spec(dataFile.specId()))
        .ofPositionDeletes()
        .withFormat(FileFormat.PUFFIN)
        .withPath(vector.location().path())
        .withPartition(dataFile.partition())
        .withFileSizeInBytes(vector.fileSizeBytes())
        .withReferencedDataFile(dataFile.location())
        .withContentOffset(vector.location().offset())
        .withContentSizeInBytes(vector.location().length())
        .withRecordCount(vector.location().deletedRowCount())
        .build();
  }
}
