package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Spark and PyIceberg take a column with bounds and no NULL count for one without NULL, and delete
 * its whole file if the bounds satisfy a filter. Earlier releases wrote such entries in add_files.
 */
final class NullCounts {
  /** The sequence number of the snapshot that last added counts. */
  private static final String COMPLETION_PROPERTY = "crossdock.null-counts-sequence-number.v1";

  private NullCounts() {}

  /** Returns whether counts can have been missing before the snapshot {@code sequenceNumber}. */
  static boolean lackedCountsBefore(IcebergTable table, long sequenceNumber) {
    return sequenceNumber <= table.getMetadata().propertyAsLong(COMPLETION_PROPERTY, -1)
        || !findUncountedFiles(table, table.getDataManifests()).isEmpty();
  }

  /** Returns nothing unless the footer states the count of every row group. */
  static OptionalLong countNulls(ParquetFooter footer, @Nullable ParquetField field) {
    if (field == null || field.type().isNested()) {
      return OptionalLong.empty();
    }
    long nullCount = 0;
    for (ParquetFooter.RowGroupMetadata rowGroup : footer.rowGroups()) {
      var statistics = rowGroup.getChunk(field.requireLeaf()).statistics;
      if (statistics == null || !statistics.isSetNull_count() || statistics.null_count < 0) {
        return OptionalLong.empty();
      }
      nullCount += statistics.null_count;
    }
    return OptionalLong.of(nullCount);
  }

  /** Returns the files of {@code manifests} that have a bound of a column without its count. */
  static List<DataFile> findUncountedFiles(IcebergTable table, List<Manifest> manifests) {
    List<NestedField> fields =
        table.getMetadata().schema().columns().stream()
            .filter(field -> field.isOptional() && field.type().isPrimitiveType())
            .toList();
    List<DataFile> files = new ArrayList<>();
    for (Manifest manifest : manifests) {
      manifest.visitFilesWithMetrics(
          fields,
          file -> {
            if (fields.stream().anyMatch(field -> isUncounted(file, field.fieldId()))) {
              files.add(file.copyWithoutStats());
            }
          });
    }
    return files;
  }

  private static boolean isUncounted(DataFile file, int fieldId) {
    return !hasKey(file.nullValueCounts(), fieldId)
        && (hasKey(file.lowerBounds(), fieldId) || hasKey(file.upperBounds(), fieldId));
  }

  private static boolean hasKey(@Nullable Map<Integer, ?> metrics, int fieldId) {
    return metrics != null && metrics.containsKey(fieldId);
  }

  /** Rewrites the manifests of uncounted files. A bound whose count stays unknown is removed. */
  static void completeCounts(IcebergTable base, StagedTable staged, BlobStore blobStore) {
    List<DataFile> files = findUncountedFiles(base, base.getDataManifests());
    if (files.isEmpty()) {
      return;
    }
    FooterComparison comparison = new FooterComparison(base, blobStore);
    List<Map<Integer, Long>> counts =
        ConcurrentCalls.mapAll(files, file -> readCounts(base, file, comparison, blobStore));
    Map<String, Map<Integer, Long>> countsByLocation = new HashMap<>();
    Set<String> manifestPaths = new HashSet<>();
    for (int i = 0; i < files.size(); i++) {
      countsByLocation.put(files.get(i).location(), counts.get(i));
      manifestPaths.add(files.get(i).manifestLocation());
    }
    staged.setNullCounts(countsByLocation);
    SnapshotWriter.commitUpdate(
        staged
            .getTable()
            .rewriteManifests()
            .rewriteIf(manifest -> manifestPaths.contains(manifest.path()))
            .clusterBy(DataFile::manifestLocation));
    staged.setProperties(
        Map.of(COMPLETION_PROPERTY, Long.toString(staged.current().lastSequenceNumber())));
  }

  private static Map<Integer, Long> readCounts(
      IcebergTable table, DataFile file, FooterComparison comparison, BlobStore blobStore) {
    Map<Integer, Long> counts = new HashMap<>();
    try {
      ParquetFooter footer =
          ParquetFooter.readFooter(blobStore, file.location(), file.fileSizeInBytes());
      List<ParquetField> storedFields = comparison.applyNameMapping(footer);
      for (TableColumn column : table.getColumns()) {
        countNulls(footer, ParquetFooter.findField(storedFields, column))
            .ifPresent(count -> counts.put(column.fieldId(), count));
      }
      return counts;
    } catch (QueryException _) {
      // A missing or damaged file must not prevent the deletion of other rows.
      return Map.of();
    }
  }
}
