package io.crossdock.catalog;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The metrics of a column of a primitive type in some data files. */
record ColumnSummary(ColumnBounds bounds, long nullCount) {
  static final ColumnSummary EMPTY =
      new ColumnSummary(
          new ColumnBounds(ScalarValue.ofNull(), ScalarValue.ofNull(), false, false), 0);

  static ColumnSummary decodeMetrics(DataFile file, NestedField field) {
    Long nullCount = findMetric(file.nullValueCounts(), field);
    return new ColumnSummary(
        decodeBounds(file, field, nullCount), nullCount == null ? 0 : nullCount);
  }

  ColumnSummary merge(NestedField field, ColumnSummary other) {
    return new ColumnSummary(
        bounds.merge(IcebergTypes.toSqlType(field.type()), other.bounds),
        nullCount + other.nullCount);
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
