package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.read.StatisticsDecoder;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;

/**
 * Detects an overwritten file that is not from add_files, by the checksum of its registration or
 * because the entry's metrics would prune rows that the file now has. Throws XX001 if its partition
 * would.
 */
final class FooterComparison {
  /** Writers truncate the bounds of footers and manifests to different lengths beyond this. */
  private static final int COMPARED_PREFIX_BYTES = 12;

  /** Each concurrent comparison of rows holds one column chunk in memory. */
  private static final int MAX_CONCURRENT_CHUNKS = 4;

  private final IcebergTable table;
  private final BlobStore blobStore;
  private final List<FileProjection.FieldMapping> nameMapping;
  private final List<NestedField> fields;

  FooterComparison(IcebergTable table, BlobStore blobStore) {
    this.table = table;
    this.blobStore = blobStore;
    nameMapping = NameMappings.createScanMapping(table.getMetadata());
    fields =
        table.getMetadata().schema().columns().stream()
            .filter(field -> field.type().isPrimitiveType())
            .toList();
  }

  /** Returns the location of a file whose footer contradicts its manifest entry. */
  Optional<String> findChangedFile(Map<String, BlobInfo> blobsByLocation) {
    for (Manifest manifest : table.getDataManifests()) {
      List<DataFile> files = new ArrayList<>();
      if (manifest.loadEntries(List.of()).dataFiles().stream()
          .anyMatch(file -> blobsByLocation.containsKey(file.location()))) {
        manifest.visitCompleteFiles(file -> {
          if (blobsByLocation.containsKey(file.location())) {
            files.add(file.copy());
          }
        });
      }
      int changedIndex =
          ConcurrentCalls.mapAll(
                  files,
                  file ->
                      hasChanged(
                          file,
                          ParquetFooter.readFooter(
                              blobStore, requireNonNull(blobsByLocation.get(file.location())))))
              .indexOf(true);
      if (changedIndex >= 0) {
        return Optional.of(files.get(changedIndex).location());
      }
    }
    return Optional.empty();
  }

  /**
   * Throws XX001 if a file that {@code isSelected} accepts contradicts its partition. A filter
   * would prune such a file, so no scan would compare it.
   */
  void checkPartitions(Predicate<DataFile> isSelected) {
    if (table.getMetadata().specs().stream().noneMatch(PartitionSpec::isPartitioned)) {
      return;
    }
    Semaphore chunkPermits = new Semaphore(MAX_CONCURRENT_CHUNKS);
    var _ =
        ConcurrentCalls.mapAll(
            table.streamDataFiles().filter(file -> file.partition().size() > 0).toList(),
            file -> {
              if (isSelected.test(file)) {
                checkPartition(file, chunkPermits);
              }
              return file;
            });
  }

  private void checkPartition(DataFile file, Semaphore chunkPermits) {
    ParquetFooter footer = readFooter(file);
    // A scan reports the differences that hasChanged returns.
    var _ = hasChanged(file, footer);
    for (PartitionColumn column : listUnconfirmedColumns(file, footer)) {
      chunkPermits.acquireUninterruptibly();
      try {
        if (!column.matchesRows(blobStore, file.location(), footer)) {
          throw createPartitionError(column.source(), file);
        }
      } finally {
        chunkPermits.release();
      }
    }
  }

  private ParquetFooter readFooter(DataFile file) {
    return ParquetFooter.readFooter(blobStore, file.location(), file.fileSizeInBytes());
  }

  private List<PartitionColumn> listUnconfirmedColumns(DataFile file, ParquetFooter footer) {
    List<PartitionColumn> columns = new ArrayList<>();
    List<PartitionField> partitionFields = table.getMetadata().spec(file.specId()).fields();
    for (NestedField source : fields) {
      for (int i = 0; i < partitionFields.size(); i++) {
        if (partitionFields.get(i).sourceId() != source.fieldId()) {
          continue;
        }
        ParquetField stored = findStoredField(applyNameMapping(footer), source);
        if (stored != null) {
          columns.add(
              new PartitionColumn(
                  partitionFields.get(i), source, stored, file.partition().get(i, Object.class)));
        }
      }
    }
    columns.removeIf(column -> !column.needsRowCheck(footer));
    return columns;
  }

  List<ParquetField> applyNameMapping(ParquetFooter footer) {
    return nameMapping.isEmpty()
        ? footer.fields()
        : ParquetField.applyMapping(footer.fields(), nameMapping);
  }

  /** A scan reports a column to which several fields map, if it reads that column. */
  private @Nullable ParquetField findStoredField(
      List<ParquetField> storedFields, NestedField field) {
    TableColumn column = table.findColumn(field.name()).orElseThrow();
    List<ParquetField> matches =
        storedFields.stream()
            .filter(stored -> ParquetFooter.findField(List.of(stored), column) != null)
            .toList();
    return matches.size() == 1 ? matches.getFirst() : null;
  }

  private static QueryException createPartitionError(NestedField source, DataFile file) {
    return new QueryException(
        SqlState.DATA_CORRUPTED,
        "column \"%s\" of file %s has values other than that of the file's partition; copy the rows with read_parquet"
            .formatted(source.name(), file.location()));
  }

  private boolean hasChanged(DataFile file, ParquetFooter footer) {
    List<ParquetField> storedFields = applyNameMapping(footer);
    for (NestedField field : fields) {
      TableColumn column = table.findColumn(field.name()).orElseThrow();
      ParquetField stored = findStoredField(storedFields, field);
      if (stored == null || !hasComparableBounds(stored, column)) {
        continue;
      }
      if (contradictsPartition(file, field, footer, stored, column.type())) {
        throw createPartitionError(field, file);
      } else if (exceedsBounds(
          footer, stored, column.type(), ColumnSummary.decodeMetrics(file, field).bounds())) {
        return true;
      }
    }
    return footer.rowCount() != file.recordCount()
        || RegisteredChecksums.contradictsFooter(file, footer);
  }

  /** Tests the transforms by which {@link FileSelector} prunes. */
  private boolean contradictsPartition(
      DataFile file, NestedField source, ParquetFooter footer, ParquetField stored, DataType type) {
    List<PartitionField> partitionFields = table.getMetadata().spec(file.specId()).fields();
    for (int i = 0; i < partitionFields.size(); i++) {
      PartitionField field = partitionFields.get(i);
      if (field.sourceId() != source.fieldId()) {
        continue;
      }
      Object value = file.partition().get(i, Object.class);
      StatisticsDecoder decoder =
          new StatisticsDecoder(stored.requireLeaf(), type, footer.hasColumnOrders());
      Stream<ColumnBounds> chunkBounds =
          footer.rowGroups().stream()
              .map(rowGroup -> decoder.decodeChunkBounds(rowGroup.getChunk(stored.requireLeaf())));
      if (PartitionBounds.isOrdered(field, source.type())) {
        ColumnBounds partition = PartitionBounds.convertValue(field, source.type(), value);
        if (exceedsBounds(footer, stored, type, partition)
            || chunkBounds.anyMatch(bounds ->
                precedesRange(type, bounds, partition) || precedesRange(type, partition, bounds))) {
          return true;
        }
      } else if (FileSelector.getBucketCount(field, source) > 0
          && chunkBounds
              .flatMap(bounds ->
                  Stream.of(bounds.min(), bounds.max())
                      // Bounds of other types can be truncated or widened.
                      .filter(bound ->
                          bound instanceof ScalarValue.LongValue
                              || (!bound.isNull() && bounds.min().equals(bounds.max()))))
              .map(bound -> IcebergTypes.toIcebergValue(source.type(), bound))
              .anyMatch(bound ->
                  !Objects.equals(
                      value,
                      IcebergTypes.applyTransform(field.transform(), source.type(), bound)))) {
        return true;
      }
    }
    return false;
  }

  /** Compares whole bounds, because truncation only widens a range. */
  private static boolean precedesRange(DataType type, ColumnBounds first, ColumnBounds second) {
    return !first.max().isNull()
        && !second.min().isNull()
        && ValueOrder.compareValues(type, first.max(), second.min()) < 0;
  }

  private static boolean hasComparableBounds(ParquetField stored, TableColumn column) {
    return ParquetTypes.isImportableAs(stored, column)
        && PortableFiles.isPortable(stored.requireLeaf())
        && !column.type().hasCustomStringOrder()
        && !column.type().isUnconstrainedNumeric();
  }

  private static boolean exceedsBounds(
      ParquetFooter footer, ParquetField stored, DataType type, ColumnBounds recorded) {
    StatisticsDecoder decoder =
        new StatisticsDecoder(stored.requireLeaf(), type, footer.hasColumnOrders());
    for (RowGroupMetadata rowGroup : footer.rowGroups()) {
      ColumnMetaData chunk = rowGroup.getChunk(stored.requireLeaf());
      ColumnBounds bounds = decoder.decodeChunkBounds(chunk);
      if (isLess(type, bounds.min(), recorded.min())
          || isLess(type, recorded.max(), bounds.max())
          || (!recorded.mayHaveValues() && !bounds.min().isNull())
          || (!recorded.mayHaveNulls()
              && chunk.statistics != null
              && chunk.statistics.null_count > 0)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if a bound is unknown. */
  private static boolean isLess(DataType type, ScalarValue first, ScalarValue second) {
    return !first.isNull()
        && !second.isNull()
        && ValueOrder.compareValues(type, truncateBound(first), truncateBound(second)) < 0;
  }

  private static ScalarValue truncateBound(ScalarValue bound) {
    return bound instanceof ScalarValue.BytesValue(byte[] bytes)
            && bytes.length > COMPARED_PREFIX_BYTES
        ? new ScalarValue.BytesValue(Arrays.copyOf(bytes, COMPARED_PREFIX_BYTES))
        : bound;
  }
}
