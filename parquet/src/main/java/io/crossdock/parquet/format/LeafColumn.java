package io.crossdock.parquet.format;

import io.crossdock.vector.DataType;
import org.apache.parquet.format.Type;

/**
 * A primitive column of a file, which has one chunk in each row group.
 *
 * @param index the index of its chunk in a row group
 * @param typeLength the byte count of a FIXED_LEN_BYTE_ARRAY or INT96 value, otherwise 0
 * @param type the SQL type of the column
 */
public record LeafColumn(
    int index,
    Type storageType,
    int typeLength,
    DataType type,
    Representation representation,
    int maxDefinitionLevel,
    int maxRepetitionLevel) {

  /** How stored values differ from the standard storage of the SQL type. */
  public enum Representation {
    STANDARD,
    UNSIGNED,
    MILLISECONDS,
    NANOSECONDS,
    FLOAT16,
    /** Months, days and milliseconds in 12 bytes. */
    MILLISECOND_INTERVAL
  }
}
