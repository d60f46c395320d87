package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PartitionSet;

/**
 * The conflicts between a client's files and the commits to {@code table} since the client loaded
 * it. The requirements of a request do not cover them. Each check throws 40001.
 */
public record ExternalConflicts(IcebergTable table, TableStore store) {
  /** The query of a replacement may have read the table. */
  void checkReplacement(List<Snapshot> addedSnapshots) {
    for (Snapshot snapshot : addedSnapshots) {
      if (LoadedVersion.findVersion(snapshot.manifestListLocation())
          .filter(version -> version.hasSameContentAs(table, store))
          .isEmpty()) {
        throw createConflict("the table has changed since the client loaded it");
      }
    }
  }

  /**
   * Spark applies INSERT OVERWRITE to the latest version, although its query may have read the
   * loaded one. So it must neither remove later rows nor restore removed ones.
   *
   * @param mayReadAllFiles false if only the changed partitions can conflict, even if the table has
   *     no others left
   */
  public void checkOverwrite(ExternalFiles files, boolean mayReadAllFiles) {
    if (files.getAddedFiles().stream()
        .flatMap(file -> LoadedVersion.findVersion(file.location()).stream())
        .distinct()
        .filter(version -> !version.hasSameContentAs(table, store))
        .anyMatch(version ->
            (mayReadAllFiles && files.getRemovedFiles().size() == table.countDataFiles())
                || files.removesRowsAfter(version.sequenceNumber(), table)
                || hasLostFiles(version, files))) {
      throw createConflict("the overwritten rows have changed since the client loaded the table");
    }
  }

  /** Returns whether a partition that {@code files} changes has lost rows since {@code version}. */
  private boolean hasLostFiles(LoadedVersion version, ExternalFiles files) {
    PartitionSet partitions = PartitionSet.create(table.getMetadata().specsById());
    Stream.concat(files.getAddedFiles().stream(), files.getRemovedFiles().stream())
        .filter(
            file -> file.partition().size() > 0 && table.getMetadata().spec(file.specId()) != null)
        .forEach(file -> partitions.add(file.specId(), file.partition()));
    if (partitions.isEmpty()) {
      return false;
    }
    IcebergTable loaded = version.tryLoad(table, store).orElse(table);
    Set<String> locations =
        loaded
            .streamDataFiles()
            .filter(file -> partitions.contains(file.specId(), file.partition()))
            .map(DataFile::location)
            .collect(Collectors.toSet());
    return table.describeFiles(locations).size() < locations.size()
        || !table.findDeletionVectors(locations).equals(loaded.findDeletionVectors(locations));
  }

  /**
   * Returns whether a partition of the version at {@code metadataLocation} has no file now, or
   * whether that is unknown. A request does not show if its filter selects such a partition.
   */
  public boolean mayHaveLostPartition(String metadataLocation) {
    PartitionSet partitions = PartitionSet.create(table.getMetadata().specsById());
    table.streamDataFiles().forEachOrdered(file -> partitions.add(file.specId(), file.partition()));
    return findVersion(metadataLocation)
        .map(version ->
            version
                .streamDataFiles()
                .anyMatch(file -> !partitions.contains(file.specId(), file.partition())))
        .orElse(true);
  }

  /**
   * Returns whether a scan of the version at {@code metadataLocation} that reports {@code
   * fileCount} and {@code sizeBytes} can have read a file that has lost rows since, or whether that
   * is unknown.
   */
  public boolean mayHaveScannedLostFile(String metadataLocation, long fileCount, long sizeBytes) {
    Set<String> liveLocations =
        table.streamDataFiles().map(DataFile::location).collect(Collectors.toSet());
    return findVersion(metadataLocation)
        .map(version -> {
          List<Long> lostSizes = new ArrayList<>();
          List<Long> liveSizes = new ArrayList<>();
          version
              .streamDataFiles()
              .forEachOrdered(file ->
                  (liveLocations.contains(file.location())
                              && Objects.equals(
                                  version.findDeletionVectorLocation(file),
                                  table.findDeletionVectorLocation(file))
                          ? liveSizes
                          : lostSizes)
                      .add(file.fileSizeInBytes()));
          return new FileTotals(fileCount, sizeBytes).mayIncludeAny(lostSizes, liveSizes);
        })
        .orElse(true);
  }

  private Optional<IcebergTable> findVersion(String metadataLocation) {
    return LoadedVersion.tryLoad(metadataLocation, store)
        .filter(version -> version.getRootDirectory().equals(table.getRootDirectory()));
  }

  /** A replacement keeps the UUID that its client expects, but assigns new field ids. */
  void checkSameTable(List<DataFile> addedFiles) {
    if (addedFiles.stream()
        .flatMap(file -> LoadedVersion.findVersion(file.location()).stream())
        .anyMatch(version -> !version.isVersionOf(table))) {
      throw createConflict("the table was replaced since the client loaded it");
    }
  }

  /**
   * The transaction that dropped a column can have copied its values, without those of the files.
   */
  void checkColumnsExist(List<DataFile> addedFiles) {
    TableMetadata metadata = table.getMetadata();
    Map<Integer, String> droppedNames = new HashMap<>();
    metadata.schemas().stream()
        .flatMap(schema -> schema.columns().stream())
        .filter(field -> metadata.schema().findField(field.fieldId()) == null)
        .forEach(field -> droppedNames.put(field.fieldId(), field.name()));
    if (droppedNames.isEmpty()) {
      return;
    }
    var _ =
        ConcurrentCalls.mapAll(
            addedFiles,
            file -> {
              ParquetFooter footer =
                  ParquetFooter.readFooter(
                      store.getBlobStore(), file.location(), file.fileSizeInBytes());
              for (ParquetField field : footer.fields()) {
                String name = droppedNames.get(field.fieldId());
                if (name != null
                    && NullCounts.countNulls(footer, field).orElse(0) < file.recordCount()) {
                  throw createConflict("another transaction dropped column \"%s\"".formatted(name));
                }
              }
              return file;
            });
  }

  private static QueryException createConflict(String reason) {
    return new QueryException(SqlState.SERIALIZATION_FAILURE, "could not commit: " + reason);
  }
}
