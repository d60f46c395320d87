package io.crossdock.vector.text;

import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text forms of numbers. */
public final class NumberText {
  /** The result of {@link #parseUnscaled} for a spelling that it does not handle. */
  public static final long NO_MATCH = Long.MIN_VALUE;

  /** The length of the longest NUMERIC, with its sign and point. Tables store such text. */
  private static final int MAX_LENGTH = DataType.MAX_PRECISION + 16_383 + 2;

  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,9})?");

  private NumberText() {}

  /**
   * Parses {@code [-]digits[.digits]} as an unscaled value of {@code scale}. Returns {@link
   * #NO_MATCH} for any other spelling, and if the result needs rounding or more than 18 digits.
   */
  public static long parseUnscaled(byte[] data, int start, int length, int scale) {
    int end = start + length;
    boolean isNegative = length > 0 && data[start] == '-';
    int first = isNegative ? start + 1 : start;
    int point = -1;
    long value = 0;
    for (int i = first; i < end; i++) {
      int digit = data[i] - '0';
      if (digit >= 0 && digit <= 9) {
        value = value * 10 + digit;
      } else if (data[i] == '.' && point < 0 && i > first && i < end - 1) {
        point = i;
      } else {
        return NO_MATCH;
      }
    }
    int integerDigits = (point < 0 ? end : point) - first;
    int fractionDigits = point < 0 ? 0 : end - point - 1;
    if (integerDigits == 0
        || fractionDigits > scale
        || integerDigits + scale > DataType.MAX_LONG_PRECISION) {
      return NO_MATCH;
    }
    return (isNegative ? -value : value) * Decimals.getPowerOfTen(scale - fractionDigits);
  }

  /** Returns false only for text that no number type accepts, not even as NaN or infinity. */
  public static boolean mayBeNumber(byte[] data, int start, int length) {
    for (int i = start; i < start + length; i++) {
      if ((data[i] < '0' || data[i] > '9')
          && data[i] > ' '
          && "+-.aefintyAEFINTY".indexOf(data[i]) < 0) {
        return false;
      }
    }
    return length > 0;
  }

  /** Returns true if {@code value} is in the range of an integer type. */
  public static boolean fitsInteger(long value, DataType type) {
    return type.kind() == TypeKind.BIGINT
        || (type.kind() == TypeKind.INTEGER ? value == (int) value : value == (short) value);
  }

  /** Parses a NUMERIC literal of any precision. */
  public static BigDecimal parseNumeric(String text) {
    String input = text.strip();
    if (input.length() <= MAX_LENGTH && DECIMAL.matcher(input).matches()) {
      return new BigDecimal(input);
    }
    if (input.matches("(?i)nan|[+-]?inf(inity)?")) {
      throw QueryException.createUnsupported("NaN and infinity in type numeric");
    }
    throw ValueText.createSyntaxError(DataType.of(TypeKind.NUMERIC), text);
  }

  /** Returns the shortest decimal that identifies a finite {@code value} among REAL or DOUBLE. */
  public static String formatFloatingPoint(double value, boolean isReal) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    BigDecimal decimal = findShortestDecimal(value, isReal);
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -4 && exponent < (isReal ? 6 : 15)) {
      return decimal.toPlainString();
    }
    return decimal.movePointLeft(exponent).stripTrailingZeros().toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  /** Appends the text of {@link #formatFloatingPoint} for a DOUBLE. */
  static void appendDouble(double value, TextBuffer output) {
    double magnitude = Math.abs(value);
    double millionths = Math.rint(value * 1e6);
    if (magnitude >= 1e-4 && magnitude < 1e9 && millionths / 1e6 == value) {
      // No other decimal of at most 15 digits has the same DOUBLE.
      long unscaled = (long) millionths;
      int scale = 6;
      for (; scale > 0 && unscaled % 10 == 0; scale--) {
        unscaled /= 10;
      }
      appendDecimal(unscaled, scale, output);
    } else {
      boolean hasJavaSpelling = magnitude >= 1e-3 && magnitude < 1e7;
      output.appendString(
          hasJavaSpelling ? Double.toString(value) : formatFloatingPoint(value, false));
    }
  }

  /** Returns the number of bytes after the decimal point, or 0 if there is none. */
  static int countFractionDigits(byte[] data, int start, int length) {
    for (int count = 0; count < length; count++) {
      if (data[start + length - 1 - count] == '.') {
        return count;
      }
    }
    return 0;
  }

  static void appendDecimal(long unscaled, int scale, TextBuffer output) {
    if (scale == 0) {
      output.appendLong(unscaled);
      return;
    }
    long unit = Decimals.getPowerOfTen(scale);
    (unscaled < 0 ? output.appendByte('-') : output).appendMagnitude(unscaled / unit, 1);
    output.appendByte('.').appendMagnitude(unscaled % unit, scale);
  }

  static long parseInteger(String text, DataType type) {
    String input = text.strip();
    if (!INTEGER.matcher(input).matches()) {
      throw ValueText.createSyntaxError(type, text);
    }
    long value;
    try {
      value = Long.parseLong(input);
    } catch (NumberFormatException _) {
      throw createRangeError(text, type);
    }
    if (!fitsInteger(value, type)) {
      throw createRangeError(text, type);
    }
    return value;
  }

  static double parseFloatingPoint(String text, DataType type) {
    String input = text.strip();
    Matcher decimal = DECIMAL.matcher(input);
    if (!decimal.matches()) {
      return switch (input.toLowerCase(Locale.ROOT)) {
        case "nan", "+nan", "-nan" -> Double.NaN;
        case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
        case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
        default -> throw ValueText.createSyntaxError(type, text);
      };
    }
    double value =
        type.kind() == TypeKind.REAL ? Float.parseFloat(input) : Double.parseDouble(input);
    if (Double.isInfinite(value)
        || (value == 0 && decimal.group(1).chars().anyMatch(digit -> digit > '0'))) {
      throw createRangeError(text, type);
    }
    return value;
  }

  private static BigDecimal findShortestDecimal(double value, boolean isReal) {
    BigDecimal decimal =
        new BigDecimal(isReal ? Float.toString((float) value) : Double.toString(value))
            .stripTrailingZeros();
    double magnitude = Math.abs(value);
    if (magnitude >= (isReal ? Float.MIN_NORMAL : Double.MIN_NORMAL)
        && magnitude < (isReal ? 0x1p24 : 0x1p53)) {
      return decimal;
    }
    // Java prints at least two digits, and accepts a decimal that is exactly halfway between two
    // values. PostgreSQL does neither.
    BigDecimal exact = new BigDecimal(magnitude);
    double gapBelow =
        magnitude - (isReal ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude));
    double gapAbove = isReal ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
    for (int digits = Math.max(1, decimal.precision() - 1); ; digits++) {
      BigDecimal candidate = exact.round(new MathContext(digits, RoundingMode.HALF_EVEN));
      BigDecimal error = candidate.subtract(exact);
      BigDecimal gap = new BigDecimal(error.signum() < 0 ? gapBelow : gapAbove);
      if (error.abs().multiply(BigDecimal.TWO).compareTo(gap) < 0) {
        return (value < 0 ? candidate.negate() : candidate).stripTrailingZeros();
      }
    }
  }

  private static QueryException createRangeError(String text, DataType type) {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"%s\" is out of range for type %s".formatted(ValueText.abbreviateText(text), type));
  }
}
