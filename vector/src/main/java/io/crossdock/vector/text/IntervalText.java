package io.crossdock.vector.text;

import io.crossdock.vector.DataType;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Intervals in PostgreSQL's default output style, and its verbose, SQL and ISO 8601 input. */
final class IntervalText {
  private static final int MAX_LENGTH = 256;
  private static final String NUMBER = "[+-]?(?:\\d+\\.?\\d*|\\.\\d+)";
  private static final Pattern TOKEN =
      Pattern.compile(
          "[\\s,@]*([+-]?\\s*(?:\\d+:\\d+(?::\\d+)?(?:\\.\\d*)?|\\d+-\\d+|[\\d.]+)|[a-z]+)");
  private static final Pattern ISO_FIELD = Pattern.compile("t|(" + NUMBER + ")([ymwdhs])");

  private final String text;
  private final Set<DateTimeUnit> seenUnits = EnumSet.noneOf(DateTimeUnit.class);
  private long months;
  private long days;
  private long micros;

  private IntervalText(String text) {
    this.text = text;
  }

  static void appendInterval(long high, long micros, TextBuffer output) {
    int start = output.getSize();
    int months = Intervals.getMonths(high);
    int[] values = {months / 12, months % 12, Intervals.getDays(high)};
    String[] units = {" year", " mon", " day"};
    boolean followsNegative = false;
    for (int i = 0; i < values.length; i++) {
      if (values[i] != 0) {
        output.appendString(output.getSize() > start ? " " : "");
        output.appendString(followsNegative && values[i] > 0 ? "+" : "");
        output.appendLong(values[i]).appendString(values[i] == 1 ? units[i] : units[i] + "s");
        followsNegative = values[i] < 0;
      }
    }
    if (micros != 0 || output.getSize() == start) {
      output.appendString(output.getSize() > start ? " " : "");
      output.appendString(micros < 0 ? "-" : followsNegative ? "+" : "");
      DateTimeText.appendTime(micros, output);
    }
  }

  static void appendParsed(String text, Int128Vector output) {
    IntervalText parser = new IntervalText(text);
    String input = text.strip().toLowerCase(Locale.ROOT);
    if (input.length() > MAX_LENGTH) {
      throw parser.createSyntaxError();
    }
    try {
      if (input.startsWith("p")) {
        parser.readIsoDuration(input);
      } else {
        parser.readFields(input);
      }
      if (parser.seenUnits.isEmpty()) {
        throw parser.createSyntaxError();
      }
      output.appendInt128(
          Intervals.packHigh(Math.toIntExact(parser.months), Math.toIntExact(parser.days)),
          parser.micros);
    } catch (NumberFormatException _) {
      throw parser.createSyntaxError();
    } catch (ArithmeticException _) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "interval field value out of range: \"%s\"".formatted(text));
    }
  }

  private void readIsoDuration(String input) {
    Matcher field = ISO_FIELD.matcher(input);
    boolean isTimePart = false;
    for (int position = 1; position < input.length(); position = field.end()) {
      if (!field.region(position, input.length()).lookingAt()) {
        throw createSyntaxError();
      }
      if (field.group(1) == null) {
        isTimePart = true;
      } else if (!(isTimePart ? "hms" : "ymwd").contains(field.group(2))) {
        throw createSyntaxError();
      } else {
        addField(
            field.group(1), !isTimePart && field.group(2).equals("m") ? "mon" : field.group(2));
      }
    }
  }

  private void readFields(String input) {
    List<String> tokens = new ArrayList<>();
    Matcher token = TOKEN.matcher(input);
    for (int position = 0; position < input.length(); position = token.end()) {
      if (!token.region(position, input.length()).lookingAt()) {
        throw createSyntaxError();
      }
      tokens.add(token.group(1).replaceAll("\\s", ""));
      // A date is not a year-month field followed by negative seconds.
      if (tokens.getLast().lastIndexOf('-') > 0 && input.startsWith("-", token.end())) {
        throw createSyntaxError();
      }
    }
    // The fields are read from the right, because a unit follows its number.
    String unit = "second";
    boolean isNegated = false;
    for (String field : tokens.reversed()) {
      String sign = field.startsWith("-") ? "-" : "";
      String magnitude = field.replaceFirst("^[+-]", "");
      if (field.equals("ago")) {
        isNegated = true;
      } else if (Character.isLetter(field.charAt(0))) {
        unit = field;
      } else if (magnitude.contains(":")) {
        String[] parts = magnitude.split(":");
        boolean hasHours = parts.length == 3 || !parts[1].contains(".");
        String minutes = parts[hasHours ? 1 : 0];
        String seconds = parts.length == 3 ? parts[2] : hasHours ? "0" : parts[1];
        if (Double.parseDouble(minutes) > 59 || Double.parseDouble(seconds) >= 61) {
          throw new ArithmeticException();
        }
        addField(sign + (hasHours ? parts[0] : "0"), "hour");
        addField(sign + minutes, "minute");
        addField(sign + roundClockSeconds(seconds), "second");
        unit = "day";
      } else if (magnitude.contains("-")) {
        String[] parts = magnitude.split("-");
        if (Double.parseDouble(parts[1]) > 11) {
          throw new ArithmeticException();
        }
        addField(sign + parts[0], "year");
        addField(sign + parts[1], "month");
      } else {
        addField(field, unit);
        unit = DateTimeUnit.findUnit(unit) == DateTimeUnit.HOUR ? "day" : unit;
      }
    }
    if (isNegated) {
      months = -months;
      days = -days;
      micros = Math.negateExact(micros);
    }
  }

  private void addField(String number, String unitName) {
    DateTimeUnit unit = DateTimeUnit.findUnit(unitName);
    if (unit == null || unit == DateTimeUnit.QUARTER || !seenUnits.add(unit)) {
      throw createSyntaxError();
    }
    BigDecimal value = new BigDecimal(number);
    if (unit.getMonths() > 1) {
      months = Math.addExact(months, roundProduct(value, unit.getMonths()));
    } else if (unit == DateTimeUnit.MONTH) {
      months = Math.addExact(months, value.toBigInteger().longValueExact());
      addDays(value.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(30)));
    } else if (unit.getMicros() >= Dates.MICROS_PER_DAY) {
      addDays(value.multiply(BigDecimal.valueOf(unit.getMicros() / Dates.MICROS_PER_DAY)));
    } else if (unit.getMicros() > 0) {
      addMicros(value, unit.getMicros());
    } else {
      throw createSyntaxError();
    }
  }

  private void addDays(BigDecimal value) {
    days = Math.addExact(days, value.toBigInteger().longValueExact());
    addMicros(value.remainder(BigDecimal.ONE), Dates.MICROS_PER_DAY);
  }

  /** As in PostgreSQL, the fraction is a double, and half a microsecond rounds toward zero. */
  private void addMicros(BigDecimal value, long unitMicros) {
    double fraction = value.remainder(BigDecimal.ONE).doubleValue() * (double) unitMicros;
    long wholeMicros = Math.multiplyExact(value.toBigInteger().longValueExact(), unitMicros);
    long fractionMicros = new BigDecimal(fraction).setScale(0, RoundingMode.HALF_DOWN).longValue();
    micros = Math.addExact(micros, Math.addExact(wholeMicros, fractionMicros));
  }

  /** The seconds of {@code hh:mm:ss} round to the even microsecond instead. */
  private static String roundClockSeconds(String seconds) {
    BigDecimal value = new BigDecimal(seconds);
    double fraction = value.remainder(BigDecimal.ONE).doubleValue() * Dates.MICROS_PER_SECOND;
    return value
        .setScale(0, RoundingMode.DOWN)
        .add(BigDecimal.valueOf((long) Math.rint(fraction), 6))
        .toPlainString();
  }

  private static long roundProduct(BigDecimal value, long factor) {
    return value
        .multiply(BigDecimal.valueOf(factor))
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }

  private QueryException createSyntaxError() {
    return ValueText.createSyntaxError(SqlState.INVALID_DATETIME_FORMAT, DataType.INTERVAL, text);
  }
}
