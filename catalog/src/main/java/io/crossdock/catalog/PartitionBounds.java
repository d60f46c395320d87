package io.crossdock.catalog;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.ValueOrder;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Derives the bounds of a column from the partition ranges in a manifest list. */
final class PartitionBounds {
  private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();
  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          "year",
          ChronoUnit.YEARS,
          "month",
          ChronoUnit.MONTHS,
          "day",
          ChronoUnit.DAYS,
          "hour",
          ChronoUnit.HOURS);

  /**
   * Partition values that are further from 1970, such as those of infinity, can have overflowed.
   */
  private static final int MAX_YEAR_COUNT = 10_000;

  private PartitionBounds() {}

  /**
   * Returns whether the partition values of {@code field} bound the values of its source column.
   */
  static boolean isOrdered(PartitionField field, Type sourceType) {
    return TIME_UNITS.containsKey(field.transform().toString())
        || (field.transform().isIdentity()
            && IcebergTypes.hasPortableBounds(sourceType)
            && !IcebergTypes.toSqlType(sourceType).isFloatingPoint());
  }

  static ColumnBounds computeBounds(ManifestFile manifest, PartitionSpec spec, NestedField source) {
    List<PartitionFieldSummary> summaries = manifest.partitions();
    List<PartitionField> fields = spec.fields();
    for (int i = 0; summaries != null && i < Math.min(summaries.size(), fields.size()); i++) {
      if (fields.get(i).sourceId() == source.fieldId() && isOrdered(fields.get(i), source.type())) {
        return convertRange(fields.get(i), source.type(), summaries.get(i));
      }
    }
    return ColumnBounds.UNKNOWN;
  }

  private static ColumnBounds convertRange(
      PartitionField field, Type sourceType, PartitionFieldSummary range) {
    Type type = getValueType(field, sourceType);
    return convertRange(
        field,
        sourceType,
        IcebergTypes.decodeBound(type, range.lowerBound()),
        IcebergTypes.decodeBound(type, range.upperBound()),
        range.containsNull());
  }

  private static ColumnBounds convertRange(
      PartitionField field,
      Type sourceType,
      ScalarValue min,
      ScalarValue max,
      boolean containsNull) {
    ChronoUnit unit = TIME_UNITS.get(field.transform().toString());
    Type type = getValueType(field, sourceType);
    if (min.isNull()
        || max.isNull()
        || ValueOrder.compareValues(IcebergTypes.toSqlType(type), min, max) > 0) {
      return ColumnBounds.UNKNOWN;
    }
    if (unit != null) {
      long first = ((LongValue) min).value();
      long last = ((LongValue) max).value();
      long limit = unit.between(EPOCH, EPOCH.plusYears(MAX_YEAR_COUNT));
      if (first < -limit || last > limit) {
        return ColumnBounds.UNKNOWN;
      }
      ChronoUnit resolution =
          sourceType.typeId() == Type.TypeID.DATE ? ChronoUnit.DAYS : ChronoUnit.MICROS;
      // Early Iceberg releases rounded times before 1970 up.
      min =
          new LongValue(
              resolution.between(EPOCH, EPOCH.plus(first <= 0 ? first - 1 : first, unit)));
      // Before 1970, Iceberg puts the time 0.999999 s after a partition's start into the previous
      // one.
      LocalDateTime end =
          EPOCH
              .plus(last + 1, unit)
              .plusSeconds(last < 0 && resolution == ChronoUnit.MICROS ? 1 : 0);
      max = new LongValue(resolution.between(EPOCH, end) - 1);
    }
    return new ColumnBounds(min, max, containsNull, true);
  }

  /** Returns the bounds of the source column in one partition. Requires {@link #isOrdered}. */
  static ColumnBounds convertValue(
      PartitionField field, Type sourceType, @Nullable Object partitionValue) {
    if (partitionValue == null) {
      return ColumnBounds.ofConstant(ScalarValue.ofNull());
    }
    ScalarValue value = IcebergTypes.toSqlValue(getValueType(field, sourceType), partitionValue);
    return convertRange(field, sourceType, value, value, false);
  }

  private static Type getValueType(PartitionField field, Type sourceType) {
    return field.transform().isIdentity() ? sourceType : Types.IntegerType.get();
  }
}
