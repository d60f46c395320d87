package io.crossdock.parquet.format;

import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A primitive column of a file, which has one chunk in each row group.
 *
 * @param index the index of its chunk in a row group
 * @param typeLength the byte count of a FIXED_LEN_BYTE_ARRAY or INT96 value, otherwise 0
 * @param type the SQL type of the column
 * @param calendar null if dates and timestamps are in the proleptic Gregorian calendar
 */
public record LeafColumn(
    int index,
    Type storageType,
    int typeLength,
    DataType type,
    Representation representation,
    int maxDefinitionLevel,
    int maxRepetitionLevel,
    @Nullable HybridCalendar calendar) {

  /** How stored values differ from the standard storage of the SQL type. */
  public enum Representation {
    STANDARD,
    UNSIGNED,
    /** UINT8 or UINT16, whose stored values equal those of the signed type. */
    NARROW_UNSIGNED,
    MILLISECONDS,
    NANOSECONDS,
    /** The extreme values are infinite, whereas those of pandas are the years 1677 and 2262. */
    DUCKDB_NANOSECONDS,
    FLOAT16,
    /** Parquet's NULL type, which has no values. */
    ALWAYS_NULL,
    /** Months, days and milliseconds in 12 bytes. */
    MILLISECOND_INTERVAL
  }

  /**
   * Returns whether {@code target} is a wider number type that does not hold the stored digits as
   * they are.
   */
  public boolean requiresNumberCast(DataType target) {
    return representation != Representation.ALWAYS_NULL
        && type.isNumber()
        && !type.isFloatingPoint()
        && (target.kind() == TypeKind.DOUBLE
            || (target.kind() == TypeKind.NUMERIC
                && (type.isInteger()
                    || target.isUnconstrainedNumeric()
                    || type.scale() < target.scale())));
  }
}
