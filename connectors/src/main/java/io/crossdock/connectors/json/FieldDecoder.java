package io.crossdock.connectors.json;

import static io.crossdock.vector.text.Dates.MICROS_PER_HOUR;
import static io.crossdock.vector.text.Dates.MICROS_PER_MINUTE;

import io.crossdock.plan.EventFormat.ColumnUnit;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.IsoTimestampParser;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.Utf8;
import java.time.ZoneOffset;

/**
 * Decodes the values of one declared column, and holds the current record's value until the whole
 * record is known to be valid. The usual spellings are parsed here, eight bytes at a time; all
 * others, and all errors, go to {@link JsonValueConverter}.
 */
final class FieldDecoder {
  private enum FastPath {
    INTEGER,
    DECIMAL,
    DOUBLE,
    TEXT,
    TIMESTAMP,
    NONE
  }

  private static final int NO_MATCH = -1;
  private static final long ZERO_DIGITS = '0' * Utf8.LOW_BITS;
  private static final int NULL_WORD = 'n' | ('u' << 8) | ('l' << 16) | ('l' << 24);

  private final DataType.Field column;
  private final JsonValueConverter converter;
  private final ColumnUnit timestampUnit;
  private final FastPath fastPath;
  private final int scale;
  // The fast path accepts magnitudes below this.
  private final long magnitudeLimit;
  private final boolean isLocalTimeUtc;
  private final FlatVector convertedValue;

  private final IsoTimestampParser timestamps = new IsoTimestampParser();
  private long valueRecordNumber;
  private long exactNameRecordNumber;
  private boolean isConverted;
  // A number, the bits of a double, or the start and length of a string.
  private long value;
  private int fractionDigitCount;

  FieldDecoder(DataType.Field column, JsonValueConverter converter) {
    this.column = column;
    this.converter = converter;
    timestampUnit = converter.resolveUnit(column);
    DataType type = column.type();
    scale = type.scale();
    convertedValue = FlatVector.create(type);
    isLocalTimeUtc =
        type.kind() == TypeKind.TIMESTAMP || converter.getZone().equals(ZoneOffset.UTC);
    fastPath =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT -> FastPath.INTEGER;
          case NUMERIC ->
              !type.isUnconstrainedNumeric() && scale <= DataType.MAX_LONG_PRECISION
                  ? FastPath.DECIMAL
                  : FastPath.NONE;
          case DOUBLE -> FastPath.DOUBLE;
          // A CHAR keeps its trailing spaces, as in the keys of stored views. New plans trim it.
          case TEXT -> FastPath.TEXT;
          case TIMESTAMP, TIMESTAMPTZ -> FastPath.TIMESTAMP;
          default -> FastPath.NONE;
        };
    magnitudeLimit =
        switch (type.kind()) {
          case SMALLINT -> Short.MAX_VALUE;
          case INTEGER -> Integer.MAX_VALUE;
          case NUMERIC ->
              Decimals.getPowerOfTen(Math.min(type.precision(), DataType.MAX_LONG_PRECISION));
          default -> Long.MAX_VALUE;
        };
  }

  String getName() {
    return column.name();
  }

  boolean hasValue(long recordNumber) {
    return valueRecordNumber == recordNumber;
  }

  /** Returns false for a name in another letter case after the exact name in the same record. */
  boolean acceptName(long recordNumber, boolean isExact) {
    if (isExact) {
      exactNameRecordNumber = recordNumber;
    }
    return isExact || exactNameRecordNumber != recordNumber;
  }

  /**
   * Decodes the value at {@code start} of the scanner's record and returns the position after it.
   */
  int decodeValue(long recordNumber, JsonScanner scanner, int start, int end) {
    byte[] data = scanner.getData();
    int next = NO_MATCH;
    // The fast paths may read into the next record, but then return a position that is too large.
    if (start <= data.length - Long.BYTES - 1) {
      long word = Utf8.readWord(data, start);
      if ((int) word == NULL_WORD && start + 4 < end) {
        valueRecordNumber = 0;
        return start + 4;
      }
      next =
          switch (fastPath) {
            case INTEGER -> parseInteger(data, start, word);
            case DECIMAL, DOUBLE -> parseNumber(data, start);
            case TEXT -> parsePlainString(data, start, end);
            case TIMESTAMP -> parseTimestamp(data, start, end);
            case NONE -> NO_MATCH;
          };
    }
    valueRecordNumber = recordNumber;
    isConverted = next < 0 || next >= end;
    return isConverted ? convertValue(scanner, start) : next;
  }

  /** Appends the value of the record, which is in {@code data}. */
  void appendValue(long recordNumber, byte[] data, FlatVector output) {
    if (valueRecordNumber != recordNumber) {
      output.appendNull();
    } else if (isConverted) {
      output.appendRow(convertedValue, 0);
    } else if (output instanceof LongVector longs) {
      longs.appendLong(value);
    } else if (output instanceof IntVector ints) {
      ints.appendInt((int) value);
    } else if (output instanceof BytesVector bytes) {
      bytes.appendBytes(data, (int) (value >> 32), (int) value);
    } else if (output instanceof DoubleVector doubles) {
      doubles.appendDouble(Decimals.toDouble(value >> 63, value, fractionDigitCount));
    } else {
      ((Int128Vector) output).appendInt128(value >> 63, value);
    }
  }

  private int convertValue(JsonScanner scanner, int start) {
    scanner.setPosition(start);
    convertedValue.clear();
    try {
      converter.appendValue(scanner, timestampUnit, convertedValue);
    } catch (QueryException e) {
      throw new QueryException(
          e.getSqlState(), "column \"%s\": %s".formatted(column.name(), e.getMessage()), e);
    }
    valueRecordNumber = convertedValue.isNull(0) ? 0 : valueRecordNumber;
    return scanner.getPosition();
  }

  /** Parses up to 7 digits and a comma from the first {@code word} alone. */
  private int parseInteger(byte[] data, int start, long word) {
    long digits = word ^ ZERO_DIGITS;
    int count = countDigits(digits);
    if (count == 0
        || count == Long.BYTES
        || (byte) (word >>> (count * Byte.SIZE)) != ','
        || ((byte) digits | (count == 1 ? 1 : 0)) == 0) {
      return parseNumber(data, start);
    }
    value = combineDigits(digits, count);
    return value < magnitudeLimit ? start + count : NO_MATCH;
  }

  /** Returns how many of the first bytes are from 0 to 9. */
  private static int countDigits(long digits) {
    // Adding 0x76 sets the high bit of a byte above 9. A carry can only start at such a byte.
    return Long.numberOfTrailingZeros(((digits + 0x76 * Utf8.LOW_BITS) | digits) & Utf8.HIGH_BITS)
        >>> 3;
  }

  /** Returns the number that the first 1 to 8 {@code digits} form. */
  private static long combineDigits(long digits, int count) {
    long parts = digits << (Long.SIZE - count * Byte.SIZE);
    parts = (parts * 10 + (parts >>> 8)) & 0x00FF00FF00FF00FFL;
    parts = (parts * 100 + (parts >>> 16)) & 0x0000FFFF0000FFFFL;
    return (parts * 10_000 + (parts >>> 32)) & 0xFFFFFFFFL;
  }

  /** Parses up to 18 digits without an exponent. */
  private int parseNumber(byte[] data, int start) {
    boolean isNegative = data[start] == '-';
    int first = isNegative ? start + 1 : start;
    value = 0;
    int position = accumulateDigits(data, first);
    int digitCount = position - first;
    if (digitCount <= 0 || (digitCount > 1 && data[first] == '0')) {
      return NO_MATCH;
    }
    fractionDigitCount = 0;
    if (data[position] == '.') {
      int fractionStart = position + 1;
      position = accumulateDigits(data, fractionStart);
      fractionDigitCount = position - fractionStart;
      if (fractionDigitCount <= 0) {
        return NO_MATCH;
      }
    }
    int targetScale = fastPath == FastPath.DOUBLE ? fractionDigitCount : scale;
    if (fractionDigitCount > targetScale
        || digitCount + targetScale > DataType.MAX_LONG_PRECISION
        || (data[position] | 0x20) == 'e'
        || (isNegative && value == 0)) {
      return NO_MATCH;
    }
    long magnitude = value * Decimals.getPowerOfTen(targetScale - fractionDigitCount);
    value = isNegative ? -magnitude : magnitude;
    return magnitude < magnitudeLimit ? position : NO_MATCH;
  }

  /** Appends the digits at {@code start} to the value, and returns the position after them. */
  private int accumulateDigits(byte[] data, int start) {
    for (int position = start; position <= data.length - Long.BYTES; position += Long.BYTES) {
      long digits = Utf8.readWord(data, position) ^ ZERO_DIGITS;
      int count = countDigits(digits);
      if (count > 0) {
        value = value * Decimals.getPowerOfTen(count) + combineDigits(digits, count);
      }
      if (count < Long.BYTES) {
        return position + count;
      }
    }
    return NO_MATCH;
  }

  /** Parses a string of printable ASCII without escapes. */
  private int parsePlainString(byte[] data, int start, int end) {
    if (data[start] != '"') {
      return NO_MATCH;
    }
    for (int position = start + 1;
        position < end && position <= data.length - Long.BYTES;
        position += Long.BYTES) {
      long word = Utf8.readWord(data, position);
      // The lowest flagged byte is a quote, a backslash, a control character or not ASCII.
      long special =
          (((word ^ ('"' * Utf8.LOW_BITS)) - Utf8.LOW_BITS)
                  | ((word ^ ('\\' * Utf8.LOW_BITS)) - Utf8.LOW_BITS)
                  | (word - ' ' * Utf8.LOW_BITS)
                  | word)
              & Utf8.HIGH_BITS;
      if (special != 0) {
        int stop = position + (Long.numberOfTrailingZeros(special) >>> 3);
        value = ((start + 1L) << 32) | (stop - start - 1);
        return data[stop] == '"' ? stop + 1 : NO_MATCH;
      }
    }
    return NO_MATCH;
  }

  /** Parses an ISO timestamp that ends with nothing, {@code Z} or an offset like {@code +02:00}. */
  private int parseTimestamp(byte[] data, int start, int end) {
    int next = parsePlainString(data, start, end);
    int length = (int) value;
    if (next < 0 || length < 19) {
      return NO_MATCH;
    }
    int suffix = next - 7;
    long offsetMicros = 0;
    if (data[next - 2] == 'Z') {
      length--;
    } else if (length >= 25
        && (data[suffix] == '+' || data[suffix] == '-')
        && data[suffix + 3] == ':') {
      int hours = IsoTimestampParser.parseTwoDigits(data, suffix + 1);
      int minutes = IsoTimestampParser.parseTwoDigits(data, suffix + 4);
      if ((hours | minutes) < 0 || hours > 15 || minutes > 59) {
        return NO_MATCH;
      }
      offsetMicros =
          (data[suffix] == '-' ? -1 : 1) * (hours * MICROS_PER_HOUR + minutes * MICROS_PER_MINUTE);
      length -= 6;
    } else if (!isLocalTimeUtc) {
      return NO_MATCH;
    }
    long local = timestamps.parseDateAndTime(data, start + 1, length);
    value = local - offsetMicros;
    return local == IsoTimestampParser.NO_MATCH ? NO_MATCH : next;
  }
}
