package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.IsoTimestampParser;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneId;
import java.util.Arrays;

/**
 * Parses the values of one column that need neither {@link ValueFormat} nor a check against the
 * inferred type, straight from their bytes.
 */
final class PlainValueParser {
  private static final int MAX_DOUBLE_INTEGER_DIGITS = 15;
  private static final long MAX_DIGITS_PREFIX = 100_000_000_000_000_000L;
  private static final double MAX_EXACT_POWER_OF_TEN = 1e22;
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  private final FlatVector output;
  private final TypeKind kind;
  private final ZoneId zone;
  private final boolean isCopy;
  private final boolean isInferred;
  private final boolean acceptsAnyText;
  private final boolean acceptsPoint;

  PlainValueParser(
      TableColumn column,
      FlatVector output,
      TextFormat format,
      ValueFormat valueFormat,
      ZoneId zone) {
    this.output = output;
    this.zone = zone;
    kind = column.type().kind();
    isCopy = format.isCopy();
    TextFormat.Sample sample = format.sample();
    isInferred = format.hasInferredColumns();
    acceptsAnyText =
        (sample == null || !sample.emptyColumnNames().contains(column.name()))
            && !column.type().containsType(DateFormat::isDateType);
    acceptsPoint = valueFormat.hasDecimalPoint() && !column.type().isInteger();
  }

  /** Returns false, and appends nothing, for another spelling. The bytes are valid UTF-8. */
  boolean tryAppendValue(byte[] data, int start, int length) {
    boolean isPlain =
        switch (kind) {
          case TEXT, JSON, JSONB, UUID, TIME, INTERVAL, ARRAY, MAP, ROW, BYTEA, UNKNOWN ->
              acceptsAnyText && length > 0 && !PlainRecordScanner.mayBeSpace(data, start);
          case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
              isPlainNumber(data, start, length);
          case DATE, TIMESTAMP, TIMESTAMPTZ -> isPlainDate(data, start, length);
          case BOOLEAN ->
              isInferred
                  ? Arrays.equals(data, start, start + length, TRUE, 0, TRUE.length)
                      || Arrays.equals(data, start, start + length, FALSE, 0, FALSE.length)
                  : length > 0 && data[start] > ' ';
        };
    if (isPlain) {
      ValueText.appendParsed(data, start, length, zone, output);
      if (isInferred
          && length > MAX_DOUBLE_INTEGER_DIGITS + 1
          && output instanceof DoubleVector doubles
          && !isNearestDecimal(data, start, length, doubles.getValues()[output.getSize() - 1])
          && ColumnInference.isPlainFractionRounded(new String(data, start, length, UTF_8))) {
        output.resize(output.getSize() - 1);
        return false;
      }
    }
    return isPlain;
  }

  /** Returns true only if the plain number is within half of its last digit of {@code value}. */
  private static boolean isNearestDecimal(byte[] data, int start, int length, double value) {
    long digits = 0;
    double scale = 0;
    for (int i = start; i < start + length; i++) {
      if (data[i] == '.') {
        scale = 1;
      } else if (digits >= MAX_DIGITS_PREFIX || scale >= MAX_EXACT_POWER_OF_TEN) {
        return false;
      } else if (data[i] != '-') {
        digits = digits * 10 + (data[i] - '0');
        scale *= 10;
      }
    }
    double high = (double) digits;
    return Math.abs(Math.fma(Math.abs(value), scale, -high) - (double) (digits - (long) high))
        < 0.49;
  }

  private boolean isPlainNumber(byte[] data, int start, int length) {
    int end = start + length;
    int first = length > 0 && data[start] == '-' ? start + 1 : start;
    int integerEnd = skipDigits(data, first, end);
    int digitCount = integerEnd - first;
    int maxDigitCount =
        kind == TypeKind.DOUBLE ? MAX_DOUBLE_INTEGER_DIGITS : DataType.MAX_LONG_PRECISION;
    if (digitCount == 0
        || (isInferred && (digitCount > maxDigitCount || (digitCount > 1 && data[first] == '0')))) {
      return false;
    }
    return integerEnd == end
        || (acceptsPoint
            && data[integerEnd] == '.'
            && integerEnd + 1 < end
            && skipDigits(data, integerEnd + 1, end) == end);
  }

  private static int skipDigits(byte[] data, int start, int end) {
    int position = start;
    while (position < end && data[position] >= '0' && data[position] <= '9') {
      position++;
    }
    return position;
  }

  private boolean isPlainDate(byte[] data, int start, int length) {
    if (length < 10
        || skipDigits(data, start, start + 4) < start + 4
        || data[start + length - 1] <= ' ') {
      return false;
    }
    return isCopy
        || (kind == TypeKind.TIMESTAMPTZ && !isInferred)
        || isIsoValue(data, start, length, kind);
  }

  /**
   * Returns true only if {@link ColumnInference#isReadableAs} holds, and {@link
   * AmbiguousColumns#checkZoneOffset} would pass.
   */
  static boolean isIsoValue(byte[] data, int start, int length, TypeKind kind) {
    if (kind == TypeKind.TIMESTAMPTZ
        && IsoTimestampParser.parseInstant(data, start, length) != IsoTimestampParser.NO_MATCH) {
      return true;
    }
    return (kind != TypeKind.DATE || length == 10)
        && IsoTimestampParser.parseLocal(data, start, length) != IsoTimestampParser.NO_MATCH;
  }
}
