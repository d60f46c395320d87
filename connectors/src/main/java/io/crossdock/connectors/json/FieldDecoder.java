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
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Decodes the values of one declared column, and holds those of a block of records until each whole
 * record is known to be valid. A record's <i>slot</i> is its index in the block, and its bit in a
 * mask. The usual spellings are parsed here, eight bytes at a time; all others, and all errors, go
 * to {@link JsonValueConverter}.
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

  static final int SLOT_COUNT = Long.SIZE;

  /**
   * The loops over a block read at most this many bytes from the start of a number or timestamp.
   */
  private static final int MAX_READ_BYTES = 32;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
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
  private final FlatVector convertedValues;

  /** A number, the bits of a double, the start and length of a string, or a converted row. */
  private final long[] values = new long[SLOT_COUNT];

  private long nonNullMask;
  private long convertedMask;
  private long exactNameRecordNumber;
  // The result of the latest parse method.
  private long value;

  FieldDecoder(DataType.Field column, JsonValueConverter converter) {
    this.column = column;
    this.converter = converter;
    timestampUnit = converter.resolveUnit(column);
    DataType type = column.type();
    scale = type.scale();
    convertedValue = FlatVector.create(type);
    convertedValues = FlatVector.create(type);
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

  long getNonNullMask() {
    return nonNullMask;
  }

  void startBlock() {
    clearSlots(-1);
    if (convertedValues.getSize() > 0) {
      convertedValues.clear();
    }
  }

  void clearSlots(long mask) {
    nonNullMask &= ~mask;
    convertedMask &= ~mask;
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
  int decodeValue(int slot, JsonScanner scanner, int start, int end) {
    byte[] data = scanner.getData();
    int next = NO_MATCH;
    clearSlots(1L << slot);
    // The fast paths may read into the next record, but then return a position that is too large.
    if (start <= data.length - Long.BYTES - 1) {
      if ((int) Utf8.readWord(data, start) == NULL_WORD && start + 4 < end) {
        return start + 4;
      }
      next =
          switch (fastPath) {
            case INTEGER, DECIMAL, DOUBLE -> parseNumber(data, start);
            case TEXT -> parsePlainString(data, start, end);
            case TIMESTAMP -> parseTimestamp(data, start, end);
            case NONE -> NO_MATCH;
          };
    }
    if (next < 0 || next >= end) {
      return convertValue(slot, scanner, start);
    }
    values[slot] = value;
    nonNullMask |= 1L << slot;
    return next;
  }

  /**
   * Decodes the short values at the first {@code count} of {@code positions}, and advances those.
   * Returns the mask of the other slots, which need {@link #decodeValue}. A value is right only if
   * its record has a separator at the new position.
   */
  long decodeShortValues(byte[] data, int[] positions, int count) {
    nonNullMask = -1;
    return switch (fastPath) {
      case INTEGER -> decodeIntegers(data, positions, count);
      case DECIMAL, DOUBLE -> decodeDecimals(data, positions, count);
      case TEXT -> decodeStrings(data, positions, count);
      case TIMESTAMP -> decodeTimestamps(data, positions, count);
      case NONE -> -1;
    };
  }

  /** Appends the values of the slots in {@code mask}, whose records are in {@code data}. */
  void appendValues(long mask, byte[] data, FlatVector output) {
    long parsedMask = mask & nonNullMask & ~convertedMask;
    for (long remaining = mask; remaining != 0; ) {
      int slot = Long.numberOfTrailingZeros(remaining);
      int count = Long.numberOfTrailingZeros(~(parsedMask >>> slot));
      if (count > 0) {
        appendParsedValues(slot, count, data, output);
      } else if ((convertedMask & (1L << slot)) != 0) {
        output.appendRow(convertedValues, (int) values[slot]);
      } else {
        output.appendNull();
      }
      remaining &= -2L << (slot + Math.max(0, count - 1));
    }
  }

  private void appendParsedValues(int firstSlot, int count, byte[] data, FlatVector output) {
    int firstRow = output.getSize();
    output.resize(firstRow + count);
    if (output instanceof LongVector longs) {
      System.arraycopy(values, firstSlot, longs.getValues(), firstRow, count);
    } else if (output instanceof IntVector ints) {
      for (int i = 0; i < count; i++) {
        ints.getValues()[firstRow + i] = (int) values[firstSlot + i];
      }
    } else if (output instanceof BytesVector bytes) {
      for (int i = 0; i < count; i++) {
        long range = values[firstSlot + i];
        bytes.setBytes(firstRow + i, data, (int) (range >> 32), (int) range);
      }
    } else if (output instanceof DoubleVector doubles) {
      for (int i = 0; i < count; i++) {
        doubles.getValues()[firstRow + i] = Double.longBitsToDouble(values[firstSlot + i]);
      }
    } else {
      output.resize(firstRow);
      for (int slot = firstSlot; slot < firstSlot + count; slot++) {
        ((Int128Vector) output).appendInt128(values[slot] >> 63, values[slot]);
      }
    }
  }

  private int convertValue(int slot, JsonScanner scanner, int start) {
    scanner.setPosition(start);
    convertedValue.clear();
    try {
      converter.appendValue(scanner, timestampUnit, convertedValue);
    } catch (QueryException e) {
      throw new QueryException(
          e.getSqlState(), "column \"%s\": %s".formatted(column.name(), e.getMessage()), e);
    }
    if (!convertedValue.isNull(0)) {
      nonNullMask |= 1L << slot;
      convertedMask |= 1L << slot;
      values[slot] = convertedValues.getSize();
      // A failed conversion can leave a part of a nested value, so it has its own vector.
      convertedValues.appendRow(convertedValue, 0);
    }
    return scanner.getPosition();
  }

  /** Decodes integers of up to 15 digits. */
  private long decodeIntegers(byte[] data, int[] positions, int count) {
    long[] output = values;
    long limit = magnitudeLimit;
    long remainingMask = 0;
    for (int slot = 0; slot < count; slot++) {
      int start = positions[slot];
      if (start <= data.length - MAX_READ_BYTES) {
        int signLength = countMinusSign(data[start]);
        int first = start + signLength;
        long digits = Utf8.readWord(data, first) ^ ZERO_DIGITS;
        int digitCount = countDigits(digits);
        long magnitude = combineDigits(digits, digitCount);
        if (digitCount == Long.BYTES) {
          long lowDigits = Utf8.readWord(data, first + Long.BYTES) ^ ZERO_DIGITS;
          // A leading zero gives an empty word the value 0.
          int lowCount = countDigits(lowDigits);
          magnitude =
              magnitude * Decimals.getPowerOfTen(lowCount)
                  + combineDigits(lowDigits << Byte.SIZE, lowCount + 1);
          digitCount = lowCount == Long.BYTES ? 0 : digitCount + lowCount;
        }
        if (isCanonical(digits, digitCount) && magnitude < limit) {
          output[slot] = (magnitude ^ -signLength) + signLength;
          positions[slot] = first + digitCount;
          continue;
        }
      }
      remainingMask |= decodeNull(data, positions, slot);
    }
    return remainingMask;
  }

  /** Decodes numbers of up to 8 digits, with a decimal point and without an exponent. */
  private long decodeDecimals(byte[] data, int[] positions, int count) {
    long[] output = values;
    boolean isDouble = fastPath == FastPath.DOUBLE;
    // The scaled magnitude of 8 digits must not overflow.
    int maxFractionCount =
        isDouble ? Long.BYTES : scale + Long.BYTES > DataType.MAX_LONG_PRECISION ? 0 : scale;
    long remainingMask = 0;
    for (int slot = 0; slot < count; slot++) {
      int start = positions[slot];
      if (start <= data.length - MAX_READ_BYTES) {
        int signLength = countMinusSign(data[start]);
        long digits = Utf8.readWord(data, start + signLength) ^ ZERO_DIGITS;
        int digitCount = countDigits(digits);
        int point = start + signLength + digitCount;
        long fraction = Utf8.readWord(data, point + 1) ^ ZERO_DIGITS;
        int fractionCount = countDigits(fraction);
        int next = point + 1 + fractionCount;
        if (isCanonical(digits, digitCount)
            && data[point] == '.'
            && fractionCount > 0
            && fractionCount <= Math.min(maxFractionCount, Long.BYTES - digitCount)
            && (data[next] | 0x20) != 'e') {
          int shift = digitCount * Byte.SIZE;
          long magnitude =
              combineDigits(
                  (digits & ~(-1L << shift)) | (fraction << shift), digitCount + fractionCount);
          if (isDouble && (magnitude | (signLength ^ 1)) != 0) {
            // Both operands are exact, so the quotient is correctly rounded.
            double quotient = (double) magnitude / (double) Decimals.getPowerOfTen(fractionCount);
            output[slot] = Double.doubleToRawLongBits(quotient) | ((long) signLength << 63);
            positions[slot] = next;
            continue;
          }
          magnitude =
              isDouble ? magnitudeLimit : magnitude * Decimals.getPowerOfTen(scale - fractionCount);
          if (magnitude < magnitudeLimit) {
            output[slot] = (magnitude ^ -signLength) + signLength;
            positions[slot] = next;
            continue;
          }
        }
      }
      remainingMask |= decodeNull(data, positions, slot);
    }
    return remainingMask;
  }

  private long decodeStrings(byte[] data, int[] positions, int count) {
    long remainingMask = 0;
    for (int slot = 0; slot < count; slot++) {
      // An unterminated string ends at the next quote, so the scans of a block do not overlap.
      int next = parsePlainString(data, positions[slot], data.length);
      if (next >= 0) {
        values[slot] = value;
        positions[slot] = next;
      } else {
        remainingMask |= decodeNull(data, positions, slot);
      }
    }
    return remainingMask;
  }

  /** Decodes ISO timestamps that end with nothing or {@code Z}. */
  private long decodeTimestamps(byte[] data, int[] positions, int count) {
    long remainingMask = 0;
    for (int slot = 0; slot < count; slot++) {
      int start = positions[slot] + 1;
      if (start <= data.length - MAX_READ_BYTES && data[start - 1] == '"') {
        int length =
            data[start + 19] == '.'
                ? 20 + countDigits(Utf8.readWord(data, start + 20) ^ ZERO_DIGITS)
                : 19;
        boolean hasZone = data[start + length] == 'Z';
        int quote = start + length + (hasZone ? 1 : 0);
        if (data[quote] == '"' && (hasZone || isLocalTimeUtc)) {
          values[slot] = timestamps.parseDateAndTime(data, start, length);
          if (values[slot] != IsoTimestampParser.NO_MATCH) {
            positions[slot] = quote + 1;
            continue;
          }
        }
      }
      remainingMask |= decodeNull(data, positions, slot);
    }
    return remainingMask;
  }

  /** Returns 0 if the slot's value is {@code null}, and otherwise the slot's bit. */
  private long decodeNull(byte[] data, int[] positions, int slot) {
    int start = positions[slot];
    if (start > data.length - Long.BYTES || (int) Utf8.readWord(data, start) != NULL_WORD) {
      return 1L << slot;
    }
    nonNullMask &= ~(1L << slot);
    positions[slot] = start + 4;
    return 0;
  }

  /** Returns 1 or 0 without a branch, which mixed signs would mispredict. */
  private static int countMinusSign(byte character) {
    return (((character & 0xFF) ^ '-') - 1) >>> 31;
  }

  /** Returns true for one digit, or several without a leading zero. */
  private static boolean isCanonical(long digits, int count) {
    return count > 0 && (((int) digits & 0xFF) | ((count - 2) >>> 31)) != 0;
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
    parts = ((parts * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    parts = ((parts * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (parts * (1 + (10_000L << 32))) >>> 32;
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
    int fractionDigitCount = 0;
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
    if (fastPath == FastPath.DOUBLE) {
      value = Double.doubleToRawLongBits(Decimals.toDouble(value >> 63, value, fractionDigitCount));
    }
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
    if (start >= end || data[start] != '"') {
      return NO_MATCH;
    }
    int stop = findSpecialByte(data, start + 1, end);
    value = ((start + 1L) << 32) | (stop - start - 1);
    return stop < end && data[stop] == '"' ? stop + 1 : NO_MATCH;
  }

  /**
   * Returns the position of the first quote, backslash, control character or negative byte, or one
   * at or after {@code end}.
   */
  private static int findSpecialByte(byte[] data, int start, int end) {
    int position = start;
    while (position < end && position <= data.length - BYTES.length()) {
      ByteVector bytes = ByteVector.fromArray(BYTES, data, position);
      int plainCount =
          bytes.eq((byte) '"').or(bytes.eq((byte) '\\')).or(bytes.lt((byte) ' ')).firstTrue();
      position += plainCount;
      if (plainCount < BYTES.length()) {
        return position;
      }
    }
    while (position < end
        && data[position] >= ' '
        && data[position] != '"'
        && data[position] != '\\') {
      position++;
    }
    return position;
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
