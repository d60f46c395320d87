package io.crossdock.catalog;

import io.crossdock.parquet.pruning.ColumnBounds;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.ValueOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The live files of one manifest, shared by every snapshot that lists it. Thread-safe. */
final class ManifestContents {
  /**
   * The decoded metrics of one column.
   *
   * @param fileBounds one for each data file
   */
  record ColumnSummary(List<ColumnBounds> fileBounds, ColumnBounds bounds, long nullCount) {}

  private final List<DataFile> dataFiles;
  private final List<DeleteFile> deleteFiles;
  private final long rowCount;
  private final Map<NestedField, ColumnSummary> summaries = new ConcurrentHashMap<>();

  ManifestContents(ManifestFile manifest, FileIO fileIo, Map<Integer, PartitionSpec> specs) {
    boolean hasData = manifest.content() == ManifestContent.DATA;
    dataFiles =
        hasData ? readEntries(manifest, ManifestFiles.read(manifest, fileIo, specs)) : List.of();
    deleteFiles =
        hasData
            ? List.of()
            : readEntries(manifest, ManifestFiles.readDeleteManifest(manifest, fileIo, specs));
    rowCount = dataFiles.stream().mapToLong(DataFile::recordCount).sum();
  }

  private static <T> List<T> readEntries(ManifestFile manifest, CloseableIterable<T> reader) {
    try (reader) {
      List<T> entries = new ArrayList<>();
      reader.forEach(entries::add);
      return entries;
    } catch (IOException | RuntimeException failure) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "invalid manifest %s: %s".formatted(manifest.path(), failure),
          failure);
    }
  }

  List<DataFile> getDataFiles() {
    return dataFiles;
  }

  List<DeleteFile> getDeleteFiles() {
    return deleteFiles;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the summary of a column of a primitive type. */
  ColumnSummary getSummary(NestedField field) {
    return summaries.computeIfAbsent(
        field,
        _ -> {
          DataType type = IcebergTypes.toSqlType(field.type());
          List<ColumnBounds> fileBounds = new ArrayList<>(dataFiles.size());
          ColumnBounds merged =
              new ColumnBounds(ScalarValue.ofNull(), ScalarValue.ofNull(), false, false);
          long nullCount = 0;
          for (DataFile file : dataFiles) {
            Long fileNullCount = findMetric(file.nullValueCounts(), field);
            fileBounds.add(decodeBounds(file, field, fileNullCount));
            merged = merged.merge(type, fileBounds.getLast());
            nullCount += fileNullCount == null ? 0 : fileNullCount;
          }
          return new ColumnSummary(fileBounds, merged, nullCount);
        });
  }

  private static ColumnBounds decodeBounds(
      DataFile file, NestedField field, @Nullable Long nullCount) {
    Type type = field.type();
    boolean hasOrder = IcebergTypes.hasPortableBounds(type);
    boolean isFloatingPoint =
        type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE;
    boolean mayHaveNan =
        isFloatingPoint && !Long.valueOf(0).equals(findMetric(file.nanValueCounts(), field));
    ScalarValue min =
        IcebergTypes.decodeBound(type, hasOrder ? findMetric(file.lowerBounds(), field) : null);
    ScalarValue max =
        IcebergTypes.decodeBound(
            type, hasOrder && !mayHaveNan ? findMetric(file.upperBounds(), field) : null);
    // Old writers store NaN as a bound, and some compare bytes as signed numbers.
    if ((min instanceof ScalarValue.DoubleValue(double number) && Double.isNaN(number))
        || (!min.isNull()
            && !max.isNull()
            && ValueOrder.compareValues(IcebergTypes.toSqlType(type), min, max) > 0)) {
      min = ScalarValue.ofNull();
      max = ScalarValue.ofNull();
    }
    return new ColumnBounds(
        min,
        max,
        nullCount == null || nullCount > 0,
        nullCount == null || nullCount < file.recordCount());
  }

  private static <T> @Nullable T findMetric(@Nullable Map<Integer, T> metrics, NestedField field) {
    return metrics == null ? null : metrics.get(field.fieldId());
  }
}
