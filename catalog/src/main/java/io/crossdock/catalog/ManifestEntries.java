package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The live files of a manifest without their metrics, and the bounds of some columns.
 *
 * @param partitionType as which the files' partition values were decoded
 * @param firstRowId from which the files inherited their row ids; a manifest list assigns it
 * @param fileBounds each list has one element per data file
 * @param commonBounds the results of {@link #findCommonBounds}
 */
record ManifestEntries(
    StructType partitionType,
    @Nullable Long firstRowId,
    List<DataFile> dataFiles,
    List<DeleteFile> deleteFiles,
    Map<NestedField, List<ColumnBounds>> fileBounds,
    Map<NestedField, Optional<ColumnBounds>> commonBounds) {
  /** A file object with its partition and boxed numbers. */
  private static final int FILE_BYTES = 400;

  private static final int FINGERPRINT_BYTES = 500;
  private static final int BOUNDS_BYTES = 80;

  ColumnBounds getBounds(NestedField field, int fileIndex) {
    return requireNonNull(fileBounds.get(field)).get(fileIndex);
  }

  /** Returns the intersection of the bounds of all files, unless it is empty. */
  Optional<ColumnBounds> findCommonBounds(NestedField field) {
    return commonBounds.computeIfAbsent(field, this::intersectBounds);
  }

  private Optional<ColumnBounds> intersectBounds(NestedField field) {
    List<ColumnBounds> bounds = requireNonNull(fileBounds.get(field));
    DataType type = IcebergTypes.toSqlType(field.type());
    Comparator<ScalarValue> order =
        (first, second) -> ValueOrder.compareValues(type, first, second);
    ScalarValue unknown = ScalarValue.ofNull();
    ScalarValue min =
        bounds.stream()
            .map(ColumnBounds::min)
            .filter(value -> !value.isNull())
            .max(order)
            .orElse(unknown);
    ScalarValue max =
        bounds.stream()
            .map(ColumnBounds::max)
            .filter(value -> !value.isNull())
            .min(order)
            .orElse(unknown);
    return bounds.stream().allMatch(ColumnBounds::mayHaveValues)
            && (min.isNull() || max.isNull() || order.compare(min, max) <= 0)
        ? Optional.of(
            new ColumnBounds(min, max, bounds.stream().allMatch(ColumnBounds::mayHaveNulls), true))
        : Optional.empty();
  }

  Stream<ContentFile<?>> streamFiles() {
    return Stream.concat(dataFiles.stream(), deleteFiles.stream());
  }

  long estimateHeapBytes() {
    return streamFiles().mapToLong(ManifestEntries::estimateFileBytes).sum()
        + fileBounds.values().stream()
            .flatMap(List::stream)
            .mapToLong(bounds -> estimateHeapBytes(bounds))
            .sum();
  }

  static int estimateHeapBytes(ColumnBounds bounds) {
    return BOUNDS_BYTES + estimateArrayBytes(bounds.min()) + estimateArrayBytes(bounds.max());
  }

  static long estimateFileBytes(ContentFile<?> file) {
    List<Long> offsets = file.splitOffsets();
    return FILE_BYTES
        + (AdoptedFileVersions.hasFingerprint(file) ? FINGERPRINT_BYTES : 0)
        + file.location().length()
        + (offsets == null ? 0 : 8L * offsets.size());
  }

  private static int estimateArrayBytes(ScalarValue value) {
    return value instanceof ScalarValue.BytesValue(byte[] bytes) ? 16 + bytes.length : 0;
  }
}
