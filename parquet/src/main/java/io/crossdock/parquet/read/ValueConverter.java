package io.crossdock.parquet.read;

import io.crossdock.parquet.format.HybridCalendar;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.LeafColumn.Representation;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.BpcharValues;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.Utf8Validator;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Converts stored values to the SQL type that a scan requests, which may be wider than the file's.
 */
final class ValueConverter {
  private static final int DOUBLE_EXACT_DIGITS = 15;
  private static final int JULIAN_EPOCH_DAY = 2_440_588;
  private static final int INT128_BYTES = 16;

  private final LeafColumn leaf;
  private final DataType storedType;
  private final @Nullable FlatVector output;
  private final @Nullable FlatVector castOutput;

  ValueConverter(LeafColumn leaf, DataType requestedType) {
    castOutput = leaf.requiresNumberCast(requestedType) ? FlatVector.create(requestedType) : null;
    DataType targetType = castOutput == null ? requestedType : leaf.type();
    if (!isReadableAs(leaf, targetType)) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "a column of type %s cannot be read as %s".formatted(leaf.type(), targetType));
    }
    DataType rawType =
        switch (leaf.storageType()) {
          case BOOLEAN -> DataType.BOOLEAN;
          case INT32 -> DataType.INTEGER;
          case INT64 -> DataType.BIGINT;
          case FLOAT, DOUBLE -> DataType.DOUBLE;
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 -> DataType.BYTEA;
        };
    boolean isInPlace =
        leaf.representation() == Representation.ALWAYS_NULL
            || (rawType.getPhysicalType() == targetType.getPhysicalType()
                && !targetType.isUnconstrainedNumeric());
    this.leaf = leaf;
    this.storedType = isInPlace ? targetType : rawType;
    this.output = isInPlace ? null : FlatVector.create(targetType);
  }

  /** Accepts Iceberg's type promotions, and the types that Iceberg stores as another type. */
  private static boolean isReadableAs(LeafColumn leaf, DataType target) {
    DataType source = leaf.type();
    return source.equals(target)
        || (target.isUnconstrainedNumeric() && source.kind() == TypeKind.TEXT)
        || leaf.representation() == Representation.ALWAYS_NULL
        || switch (target.kind()) {
          case SMALLINT, INTEGER ->
              source.kind() == TypeKind.SMALLINT || source.kind() == TypeKind.INTEGER;
          case BIGINT -> source.isInteger();
          case DOUBLE -> source.kind() == TypeKind.REAL;
          case NUMERIC ->
              source.kind() == TypeKind.NUMERIC
                  && source.scale() == target.scale()
                  && source.precision() <= target.precision();
          case TIMESTAMP, TIMESTAMPTZ ->
              source.kind() == TypeKind.TIMESTAMP || source.kind() == TypeKind.TIMESTAMPTZ;
          case TEXT, JSON, JSONB, BYTEA -> source.getPhysicalType() == target.getPhysicalType();
          case UUID, INTERVAL ->
              source.kind() == TypeKind.BYTEA && leaf.typeLength() == INT128_BYTES;
          default -> false;
        };
  }

  /** Returns an empty vector of the class that holds the column's storage type. */
  FlatVector createStoredVector() {
    return FlatVector.create(storedType);
  }

  long getRetainedBytes() {
    return output == null ? 0 : output.getRetainedBytes();
  }

  /** Returns {@code stored}, converted in place, or a reused vector. No value is NULL. */
  FlatVector convertValues(FlatVector stored) {
    if (output instanceof BytesVector numbers) {
      return parseNumbers((BytesVector) stored, numbers);
    }
    FlatVector result = stored;
    if (output != null) {
      output.reset(stored.getSize());
      if (stored instanceof BytesVector bytes) {
        convertBytes(bytes, output);
      } else {
        widenIntegers(stored, output);
      }
      result = output;
    }
    if (result instanceof LongVector longs) {
      convertTimeUnit(longs.getValues(), longs.getSize());
    } else if (result instanceof BytesVector text && storedType.kind() != TypeKind.BYTEA) {
      checkUtf8(text);
      for (int i = 0; storedType.isChar() && i < text.getSize(); i++) {
        text.getLengths()[i] = BpcharValues.getTrimmedLength(text, i);
      }
    }
    if (leaf.calendar() != null) {
      convertCalendar(leaf.calendar(), result);
    }
    return castOutput == null ? result : castNumbers(result, castOutput);
  }

  private static void convertCalendar(HybridCalendar calendar, FlatVector values) {
    for (int i = 0; i < values.getSize(); i++) {
      if (values instanceof IntVector days) {
        days.getValues()[i] = calendar.convertDays(days.getValues()[i]);
      } else if (values instanceof LongVector micros) {
        micros.getValues()[i] = calendar.convertMicros(micros.getValues()[i]);
      }
    }
  }

  /** A fraction is exact if it is the shortest spelling of its double. */
  private static double convertExactly(BigDecimal number) {
    double nearest = number.doubleValue();
    if (number.precision() > DOUBLE_EXACT_DIGITS
        && new BigDecimal(nearest).compareTo(number) != 0
        && (number.scale() <= 0 || BigDecimal.valueOf(nearest).compareTo(number) != 0)) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value %s would be rounded, because other files have its column as floating point; read these files separately, and cast the column"
              .formatted(number.toPlainString()));
    }
    return nearest;
  }

  private static FlatVector castNumbers(FlatVector values, FlatVector result) {
    result.clear();
    for (int i = 0; i < values.getSize(); i++) {
      BigDecimal number = ScalarValue.readRow(values, i).toBigDecimal(values.getType());
      if (result instanceof DoubleVector doubles) {
        doubles.appendDouble(convertExactly(number));
      } else if (result.getType().isUnconstrainedNumeric()) {
        // The column pads a value that has no exact copy.
        Decimals.appendBigDecimal(result, number.stripTrailingZeros());
      } else if (number.precision() - number.scale()
              > result.getType().precision() - result.getType().scale()
          && number.signum() != 0) {
        throw new QueryException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "value %s is out of range for type %s".formatted(number, result.getType()));
      } else {
        ScalarValue.ofNumeric(result.getType(), number).appendTo(result);
      }
    }
    return result;
  }

  /** Reads the exact copy of an unconstrained NUMERIC column. */
  private static FlatVector parseNumbers(BytesVector text, BytesVector result) {
    result.clear();
    for (int i = 0; i < text.getSize(); i++) {
      ValueText.appendParsed(
          text.getData(), text.getStarts()[i], text.getLengths()[i], ZoneOffset.UTC, result);
    }
    return result;
  }

  /** The values are in ascending order of offset, so one pass accepts most pages. */
  private static void checkUtf8(BytesVector text) {
    byte[] data = text.getData();
    int[] starts = text.getStarts();
    int[] lengths = text.getLengths();
    int count = text.getSize();
    if (count == 0) {
      return;
    }
    int end = starts[count - 1] + lengths[count - 1];
    boolean isValid = Utf8Validator.isValid(data, starts[0], end);
    // A sequence must not cross the boundary of a value.
    for (int i = 0; isValid && i < count; i++) {
      int valueEnd = starts[i] + lengths[i];
      isValid =
          (starts[i] == end || !Utf8.isContinuation(data[starts[i]]))
              && (valueEnd == end || !Utf8.isContinuation(data[valueEnd]));
    }
    for (int i = 0; !isValid && i < count; i++) {
      if (!Utf8Validator.isValid(data, starts[i], starts[i] + lengths[i])) {
        Utf8.checkEncoding(data, starts[i], starts[i] + lengths[i]);
      }
    }
  }

  private void widenIntegers(FlatVector stored, FlatVector result) {
    int count = stored.getSize();
    boolean isUnsigned = leaf.representation() == Representation.UNSIGNED;
    if (stored instanceof IntVector ints && result instanceof LongVector longs) {
      int[] input = ints.getValues();
      long[] values = longs.getValues();
      // The JIT vectorizes each of these loops, but not their combination.
      for (int i = 0; i < count; i++) {
        values[i] = input[i];
      }
      for (int i = 0; isUnsigned && i < count; i++) {
        values[i] &= 0xFFFFFFFFL;
      }
    } else if (result instanceof Int128Vector wide) {
      for (int i = 0; i < count; i++) {
        long value = stored.getLong(i);
        wide.getLows()[i] = value;
        wide.getHighs()[i] = isUnsigned ? 0 : value >> 63;
      }
    } else {
      throw new ParquetFormatException(
          "the type %s cannot be stored as %s".formatted(leaf.type(), leaf.storageType()));
    }
  }

  private void convertTimeUnit(long[] values, int count) {
    if (leaf.representation() == Representation.NANOSECONDS) {
      for (int i = 0; i < count; i++) {
        values[i] = Math.floorDiv(values[i], 1000L);
      }
    } else if (leaf.representation() == Representation.DUCKDB_NANOSECONDS) {
      for (int i = 0; i < count; i++) {
        values[i] =
            Dates.isInfiniteTimestamp(values[i]) ? values[i] : Math.floorDiv(values[i], 1000L);
      }
    } else if (leaf.representation() == Representation.MILLISECONDS) {
      for (int i = 0; i < count; i++) {
        if (values[i] > Long.MAX_VALUE / 1000 || values[i] < Long.MIN_VALUE / 1000) {
          throw new QueryException(
              SqlState.DATETIME_FIELD_OVERFLOW,
              "timestamp of %d milliseconds is out of range".formatted(values[i]));
        }
        values[i] *= 1000;
      }
    }
  }

  private void convertBytes(BytesVector stored, FlatVector result) {
    byte[] data = stored.getData();
    for (int i = 0; i < stored.getSize(); i++) {
      int start = stored.getStarts()[i];
      int length = stored.getLengths()[i];
      if (leaf.storageType() == Type.INT96) {
        // The arithmetic wraps, as it does in Spark's writer, so the full microsecond range is
        // kept.
        long days = LittleEndian.getInt(data, start + Long.BYTES) - (long) JULIAN_EPOCH_DAY;
        ((LongVector) result).getValues()[i] =
            days * Intervals.MICROS_PER_DAY
                + Math.floorDiv(LittleEndian.getLong(data, start), 1000L);
      } else if (leaf.representation() == Representation.FLOAT16) {
        ((DoubleVector) result).getValues()[i] =
            Float.float16ToFloat((short) LittleEndian.getInt(data, start));
      } else if (leaf.representation() == Representation.MILLISECOND_INTERVAL) {
        ((Int128Vector) result).getHighs()[i] =
            Intervals.packHigh(
                LittleEndian.getInt(data, start), LittleEndian.getInt(data, start + 4));
        ((Int128Vector) result).getLows()[i] =
            Integer.toUnsignedLong(LittleEndian.getInt(data, start + 8)) * 1000;
      } else {
        convertBigEndian(data, start, length, result, i);
      }
    }
  }

  /**
   * Converts a big-endian two's complement number: a decimal, or the 16 bytes of a UUID or
   * interval.
   */
  private static void convertBigEndian(
      byte[] data, int start, int length, FlatVector result, int row) {
    long high = length > 0 ? data[start] >> 7 : 0;
    long low = high;
    for (int i = 0; i < length; i++) {
      high = (high << Byte.SIZE) | (low >>> 56);
      low = (low << Byte.SIZE) | (data[start + i] & 0xFF);
    }
    if (result instanceof Int128Vector wide) {
      wide.getHighs()[row] = high;
      wide.getLows()[row] = low;
    } else if (high == low >> 63) {
      ((LongVector) result).getValues()[row] = low;
    } else {
      throw new ParquetFormatException("a decimal exceeds the precision of " + result.getType());
    }
  }
}
