package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;

/**
 * Applies a row change to a later version of its table, in which other commits have deleted rows of
 * the same files. Methods block.
 */
public final class DeletionVectorMerger {
  private final BlobStore blobStore;
  private final String directory;

  /** Merged vectors are written to {@code directory}. */
  public DeletionVectorMerger(TableStore store, String directory) {
    this.blobStore = store.getBlobStore();
    this.directory = directory;
  }

  /**
   * Returns {@code change} with the deleted rows of {@code current} added to its vectors, or
   * nothing if both have deleted one row. Each vector of {@code current} must include the one that
   * {@code change} has read, which only a rollback prevents.
   */
  public Optional<TableChange> rebaseChange(TableChange change, IcebergTable current) {
    Map<String, DeletionVectorLocation> readVectors = requireNonNull(change.readVectors());
    Map<String, DataFileInfo> changedFiles = new HashMap<>();
    for (DataFileInfo file : current.describeFiles(change.listChangedPaths())) {
      if (!Objects.equals(file.deletionVector(), readVectors.get(file.path()))) {
        changedFiles.put(file.path(), file);
      }
    }
    if (change.removedFilePaths().stream().anyMatch(changedFiles::containsKey)
        || changedFiles.values().stream().anyMatch(file -> file.deletionVector() == null)) {
      return Optional.empty();
    }
    List<WrittenDeletionVector> vectors = new ArrayList<>();
    List<String> removedPaths = new ArrayList<>(change.removedFilePaths());
    Map<String, PositionDeleteIndex> unions = new LinkedHashMap<>();
    for (WrittenDeletionVector own : change.deletionVectors()) {
      DataFileInfo file = changedFiles.get(own.dataFilePath());
      if (file == null) {
        vectors.add(own);
        continue;
      }
      DeletionVectorLocation other = requireNonNull(file.deletionVector());
      DeletionVectorLocation common = readVectors.get(file.path());
      PositionDeleteIndex union = readVector(own.location());
      union.merge(readVector(other));
      // The counts show an overlap without the common vector, whose file can have expired.
      if (union.cardinality() + (common == null ? 0 : common.deletedRowCount())
          != own.location().deletedRowCount() + other.deletedRowCount()) {
        return Optional.empty();
      }
      if (union.cardinality() == file.rowCount()) {
        removedPaths.add(file.path());
      } else {
        unions.put(file.path(), union);
      }
    }
    vectors.addAll(writeVectors(unions));
    return Optional.of(
        new TableChange(change.addedFiles(), removedPaths, vectors, false)
            .withReadVectorsOf(current));
  }

  private PositionDeleteIndex readVector(DeletionVectorLocation location) {
    byte[] bytes = new byte[location.length()];
    try (BlobReader blob = blobStore.openReader(location.path())) {
      blob.readFully(location.offset(), bytes, 0, bytes.length);
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not read file %s: %s".formatted(location.path(), failure),
          failure);
    }
    // The decoder takes only the length and the count from this description.
    return PositionDeleteIndex.deserialize(
        bytes,
        FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
            .ofPositionDeletes()
            .withFormat(FileFormat.PUFFIN)
            .withPath(location.path())
            .withFileSizeInBytes(location.offset() + location.length())
            .withReferencedDataFile("")
            .withContentOffset(location.offset())
            .withContentSizeInBytes(location.length())
            .withRecordCount(location.deletedRowCount())
            .build());
  }

  private List<WrittenDeletionVector> writeVectors(Map<String, PositionDeleteIndex> unions) {
    if (unions.isEmpty()) {
      return List.of();
    }
    String path = directory + "/" + UUID.randomUUID() + ".puffin";
    InMemoryOutputFile file = new InMemoryOutputFile(path);
    Map<String, DeletionVectorLocation> locations = new LinkedHashMap<>();
    try {
      try (PuffinWriter writer = Puffin.write(file).build()) {
        unions.forEach((dataPath, positions) -> {
          BlobMetadata blob = writer.write(createBlob(dataPath, positions));
          locations.put(
              dataPath,
              new DeletionVectorLocation(
                  path, blob.offset(), Math.toIntExact(blob.length()), positions.cardinality()));
        });
      }
      byte[] bytes = file.toByteArray();
      blobStore.writeAll(path, bytes);
      return locations.entrySet().stream()
          .map(entry -> new WrittenDeletionVector(entry.getKey(), entry.getValue(), bytes.length))
          .toList();
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not write file %s: %s".formatted(path, failure), failure);
    }
  }

  private static Blob createBlob(String dataPath, PositionDeleteIndex positions) {
    return new Blob(
        StandardBlobTypes.DV_V1,
        List.of(MetadataColumns.ROW_POSITION.fieldId()),
        /* snapshotId= */ -1,
        /* sequenceNumber= */ -1,
        positions.serialize(),
        null,
        Map.of(
            "referenced-data-file",
            dataPath,
            "cardinality",
            Long.toString(positions.cardinality())));
  }
}
