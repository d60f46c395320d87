package io.crossdock.plan.table;

import com.google.common.hash.Hashing;
import io.crossdock.plan.table.WriteTarget.Transform;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.BytesValue;
import io.crossdock.vector.ScalarValue.Int128Value;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The partition transforms of the Iceberg specification. */
public final class PartitionTransforms {
  private static final int EPOCH_YEAR = 1970;
  private static final int MONTHS_PER_YEAR = 12;
  private static final long MICROS_PER_HOUR = 3_600_000_000L;

  private PartitionTransforms() {}

  public static DataType getResultType(Transform transform, DataType sourceType) {
    return switch (transform) {
      case IDENTITY, TRUNCATE, VOID -> StoredNumerics.getStoredType(sourceType);
      case DAY -> DataType.DATE;
      case YEAR, MONTH, HOUR, BUCKET -> DataType.INTEGER;
    };
  }

  /** Returns an empty vector for each partition field of {@code target}. */
  public static List<FlatVector> createPartitionColumns(WriteTarget target) {
    return target.partitionFields().stream()
        .map(field ->
            FlatVector.create(
                getResultType(field.transform(), target.columns().get(field.columnIndex()).type())))
        .toList();
  }

  /**
   * Replaces the contents of {@code partitionColumns} with the partition values of {@code rows}.
   * Throws for a value that a manifest cannot hold.
   */
  public static void applyTransforms(
      WriteTarget target, RowBatch rows, List<FlatVector> partitionColumns) {
    for (int i = 0; i < partitionColumns.size(); i++) {
      WriteTarget.PartitionField field = target.partitionFields().get(i);
      FlatVector values = partitionColumns.get(i);
      applyTransform(
          field.transform(),
          field.parameter(),
          rows.getColumn(field.columnIndex()),
          rows.rowCount(),
          values);
      if (values.getType().kind() == TypeKind.TIME
          && IntStream.range(0, rows.rowCount())
              .anyMatch(
                  row -> !values.isNull(row) && values.getLong(row) == Intervals.MICROS_PER_DAY)) {
        throw new QueryException(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "the time 24:00:00 is out of range for a partition value");
      }
    }
  }

  /**
   * Replaces the contents of {@code output}, of the result type, with the first {@code rowCount}
   * results.
   */
  public static void applyTransform(
      Transform transform, int parameter, ColumnVector input, int rowCount, FlatVector output) {
    output.clear();
    if (input.getType().isUnconstrainedNumeric()) {
      input = StoredNumerics.convertToDecimals(input, rowCount);
    }
    if (transform == Transform.IDENTITY) {
      output.appendRange(input, 0, rowCount);
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      if (transform == Transform.VOID || input.isNull(row)) {
        output.appendNull();
      } else if (transform == Transform.TRUNCATE) {
        truncateValue(input.getType(), ScalarValue.readRow(input, row), parameter).appendTo(output);
      } else if (transform == Transform.BUCKET) {
        ((IntVector) output)
            .appendInt(
                (hashValue(input.getType(), ScalarValue.readRow(input, row)) & Integer.MAX_VALUE)
                    % parameter);
      } else {
        ((IntVector) output)
            .appendInt((int) countPeriods(transform, input.getType(), input.getLong(row)));
      }
    }
  }

  /** Returns the result of the transform YEAR, MONTH, DAY or HOUR. */
  public static long countPeriods(Transform transform, DataType type, long value) {
    if (transform == Transform.HOUR) {
      return Math.floorDiv(value, MICROS_PER_HOUR);
    }
    long days =
        type.kind() == TypeKind.DATE ? value : Math.floorDiv(value, Intervals.MICROS_PER_DAY);
    if (transform == Transform.DAY) {
      return days;
    }
    LocalDate date = LocalDate.ofEpochDay(days);
    long years = (long) date.getYear() - EPOCH_YEAR;
    return transform == Transform.YEAR ? years : years * MONTHS_PER_YEAR + date.getMonthValue() - 1;
  }

  private static int hashValue(DataType type, ScalarValue value) {
    if (type.kind() != TypeKind.NUMERIC && value instanceof LongValue(long number)) {
      return Hashing.murmur3_32_fixed().hashLong(number).asInt();
    }
    byte[] bytes =
        switch (value) {
          case BytesValue(byte[] data) -> data;
          case Int128Value(long high, long low) when type.kind() == TypeKind.UUID ->
              ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
          default -> value.toBigDecimal(type).unscaledValue().toByteArray();
        };
    return Hashing.murmur3_32_fixed().hashBytes(bytes).asInt();
  }

  private static ScalarValue truncateValue(DataType type, ScalarValue value, int width) {
    if (value instanceof BytesValue(byte[] bytes)) {
      return new BytesValue(
          Arrays.copyOf(
              bytes,
              type.kind() == TypeKind.BYTEA
                  ? Math.min(width, bytes.length)
                  : getPrefixLength(bytes, width)));
    }
    if (value instanceof LongValue(long number)) {
      long truncated = number - Math.floorMod(number, width);
      if (truncated > number
          || (type.kind() == TypeKind.INTEGER && truncated != (int) truncated)
          || (type.kind() == TypeKind.NUMERIC
              && -truncated >= Decimals.getPowerOfTen(type.precision()))) {
        throw createTruncationError(type, value, width);
      }
      return new LongValue(truncated);
    }
    BigInteger unscaled = ((Int128Value) value).toBigInteger();
    BigDecimal truncated =
        new BigDecimal(unscaled.subtract(unscaled.mod(BigInteger.valueOf(width))), type.scale());
    if (truncated.precision() > type.precision()) {
      throw createTruncationError(type, value, width);
    }
    return ScalarValue.ofNumeric(type, truncated);
  }

  private static QueryException createTruncationError(DataType type, ScalarValue value, int width) {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "the partition value truncate(%s, %d) is out of range for type %s"
            .formatted(ValueText.format(type, value, ZoneOffset.UTC), width, type));
  }

  /** Returns the byte count of the first {@code codePointCount} characters of UTF-8 text. */
  private static int getPrefixLength(byte[] text, int codePointCount) {
    int startCount = 0;
    for (int i = 0; i < text.length; i++) {
      if ((text[i] & 0xC0) != 0x80 && ++startCount > codePointCount) {
        return i;
      }
    }
    return text.length;
  }
}
