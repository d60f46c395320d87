package io.crossdock.catalog;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.StructLikeMap;

/**
 * Checks a dynamic partition overwrite. Its client removes the files whose spec and partition equal
 * those of an added file, which are not always the rows of the overwritten partitions.
 */
final class PartitionOverwrite {
  private final IcebergTable table;
  private final BlobStore blobStore;
  private final PartitionSpec spec;
  private final List<DataFile> addedFiles;
  private final Set<String> removedLocations;

  /** {@code spec} is that of all {@code addedFiles}, as the client sees it. */
  PartitionOverwrite(
      IcebergTable table,
      BlobStore blobStore,
      PartitionSpec spec,
      List<DataFile> addedFiles,
      Set<String> removedLocations) {
    this.table = table;
    this.blobStore = blobStore;
    this.spec = spec;
    this.addedFiles = addedFiles;
    this.removedLocations = removedLocations;
  }

  /** Throws 0A000 unless the removed files have all rows of the partitions, and no others. */
  void checkExactness() {
    PartitionSpec storedSpec = table.getMetadata().spec(spec.specId());
    for (int i = 0; storedSpec != null && i < spec.fields().size(); i++) {
      PartitionField field = storedSpec.fields().get(i);
      if (spec.fields().get(i).transform().isVoid() && !field.transform().isVoid()) {
        throw createRefusal(
            "clients see the partition field %s with the transform void; overwrite by a filter"
                .formatted(field.name()));
      }
      NestedField source = table.getMetadata().schema().findField(field.sourceId());
      if (source != null
          && TableOptions.isHashedIdentity(field.transform().toString(), source.type())) {
        checkOneValuePerPartition(source);
      }
    }
    checkOtherSpecs();
  }

  private void checkOneValuePerPartition(NestedField source) {
    TableColumn column = IcebergTypes.toColumns(List.of(source), Map.of()).getFirst();
    StructLikeMap<List<DataFile>> removedFiles = groupFiles(table.findDataFiles(removedLocations));
    List<List<DataFile>> partitions = new ArrayList<>();
    groupFiles(addedFiles)
        .forEach((partition, files) -> {
          if (removedFiles.containsKey(partition)) {
            partitions.add(
                Stream.concat(files.stream(), removedFiles.get(partition).stream()).toList());
          }
        });
    if (ConcurrentCalls.mapAll(partitions, files -> hasOneValue(files, column)).contains(false)) {
      throw createRefusal(
          "a partition has several values of column \"%s\", whose hashes are equal; overwrite by a filter"
              .formatted(source.name()));
    }
  }

  private StructLikeMap<List<DataFile>> groupFiles(List<DataFile> files) {
    return files.stream()
        .filter(file -> file.specId() == spec.specId())
        .collect(
            Collectors.groupingBy(
                DataFile::partition,
                () -> StructLikeMap.create(spec.partitionType()),
                Collectors.toList()));
  }

  /** Reads the column, because neither manifests nor footers have bounds of UUIDs. */
  private boolean hasOneValue(List<DataFile> files, TableColumn column) {
    FooterComparison comparison = new FooterComparison(table, blobStore);
    Set<ScalarValue> values = new HashSet<>();
    for (DataFile file : files) {
      ParquetFooter footer =
          ParquetFooter.readFooter(blobStore, file.location(), file.fileSizeInBytes());
      ParquetField field = ParquetFooter.findField(comparison.applyNameMapping(footer), column);
      if (field != null
          && !ColumnChunks.matchesAllValues(
              blobStore,
              file.location(),
              footer,
              field,
              column,
              value -> !values.add(value) || values.size() == 1)) {
        return false;
      }
    }
    return true;
  }

  private void checkOtherSpecs() {
    Set<StructLike> partitions = groupFiles(addedFiles).keySet();
    List<NestedField> sources =
        spec.fields().stream()
            .flatMap(field ->
                Stream.ofNullable(table.getMetadata().schema().findField(field.sourceId())))
            .distinct()
            .toList();
    for (Manifest manifest : table.getDataManifests()) {
      if (manifest.getSpec().specId() == spec.specId()) {
        continue;
      }
      manifest.visitFilesWithMetrics(
          sources,
          file -> {
            if (!removedLocations.contains(file.location())
                && partitions.stream().anyMatch(partition -> mayHaveRows(file, partition))) {
              throw createRefusal(
                  "file %s has another partitioning, and can have rows of an overwritten partition; overwrite by a filter, or first CALL system.rewrite_data_files"
                      .formatted(file.location()));
            }
          });
    }
  }

  private boolean mayHaveRows(DataFile file, StructLike partition) {
    return IntStream.range(0, spec.fields().size())
        .allMatch(index -> mayHaveRows(file, partition, index));
  }

  private boolean mayHaveRows(DataFile file, StructLike partition, int index) {
    PartitionField field = spec.fields().get(index);
    NestedField source = table.getMetadata().schema().findField(field.sourceId());
    if (source == null || field.transform().isVoid()) {
      return true;
    }
    Object value = partition.get(index, Object.class);
    List<PartitionField> fileFields = table.getMetadata().spec(file.specId()).fields();
    int fileIndex =
        LayoutEditor.findEquivalent(fileFields, field).map(fileFields::indexOf).orElse(-1);
    if (fileIndex >= 0) {
      return Comparator.nullsFirst(
                  Comparators.<Object>forType(
                      spec.partitionType().fields().get(index).type().asPrimitiveType()))
              .compare(value, file.partition().get(fileIndex, Object.class))
          == 0;
    }
    ColumnBounds bounds = ColumnSummary.decodeMetrics(file, source).bounds();
    if (value == null) {
      return bounds.mayHaveNulls();
    } else if (!bounds.mayHaveValues() || !PartitionBounds.isOrdered(field, source.type())) {
      return bounds.mayHaveValues();
    }
    ColumnBounds range = PartitionBounds.convertValue(field, source.type(), value);
    DataType type = IcebergTypes.toSqlType(source.type());
    return !isLess(type, bounds.max(), range.min()) && !isLess(type, range.max(), bounds.min());
  }

  private static boolean isLess(DataType type, ScalarValue first, ScalarValue second) {
    return !first.isNull() && !second.isNull() && ValueOrder.compareValues(type, first, second) < 0;
  }

  private static QueryException createRefusal(String reason) {
    return QueryException.createUnsupported("this dynamic partition overwrite, because " + reason);
  }
}
