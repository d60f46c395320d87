package io.crossdock.vector.text;

import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;
import static io.crossdock.vector.text.Dates.MICROS_PER_SECOND;

import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses a date or time in the spellings that PostgreSQL accepts with the month-day-year field
 * order. {@link IsoTimestampParser} handles the common spelling faster.
 */
final class DateTimeParser {
  private static final int MAX_LENGTH = 128;
  private static final Pattern TOKEN =
      Pattern.compile(
          "[\\s,]*(?:t?(?<hour>\\d{1,2}):(?<minute>\\d{1,2})"
              + "(?::(?<second>\\d{1,2})(?<fraction>\\.\\d*)?)?"
              + "|(?<date>[a-z\\d]{1,9}(?<separator>[-/.])(?:\\d{1,9}|[a-z]{3,9})\\k<separator>\\d{1,9})"
              + "|t?(?<number>\\d{1,9})(?<numberFraction>\\.\\d+)?"
              + "|(?<sign>[+-])\\s*(?<offset>\\d{1,6}(?::\\d\\d){0,2})"
              + "|(?<word>[a-z]+(?:[/_][a-z_/+\\d-]+|(?<=utc|gmt)[+-][\\d:]+)?))");

  private final String text;
  private final DataType type;
  private final List<String> dateNumbers = new ArrayList<>();
  private int namedMonth;
  private long timeMicros = -1;
  private @Nullable ZoneId zone;
  private boolean isBeforeCommonEra;

  private DateTimeParser(String text, DataType type) {
    this.text = text;
    this.type = type;
  }

  /** Returns the physical value of a DATE, TIME, TIMESTAMP or TIMESTAMPTZ. */
  static long parse(String text, DataType type, ZoneId defaultZone) {
    DateTimeParser parser = new DateTimeParser(text, type);
    parser.readTokens();
    return parser.computeValue(defaultZone);
  }

  static DataType findNarrowestType(String text) {
    DateTimeParser parser = new DateTimeParser(text, DataType.TIMESTAMP);
    parser.readTokens();
    if (parser.zone != null) {
      return DataType.TIMESTAMPTZ;
    }
    return parser.timeMicros > 0 ? DataType.TIMESTAMP : DataType.DATE;
  }

  private void readTokens() {
    String input = text.strip().toLowerCase(Locale.ROOT);
    switch (input) {
      case "epoch" -> input = "1970-01-01 00:00:00+00";
      case "allballs" -> input = "00:00:00";
      case "infinity", "-infinity", "+infinity", "now", "today", "tomorrow", "yesterday" ->
          throw QueryException.createUnsupported("the special date and time value '" + input + "'");
      default -> {}
    }
    Matcher token = TOKEN.matcher(input);
    for (int position = 0; position < input.length(); position = token.end()) {
      if (input.length() > MAX_LENGTH || !token.region(position, input.length()).lookingAt()) {
        throw createSyntaxError();
      }
      if (token.group("hour") != null) {
        setTime(
            token.group("hour"),
            token.group("minute"),
            token.group("second"),
            token.group("fraction"));
      } else if (token.group("date") != null) {
        for (String part : token.group("date").split("[-/.]")) {
          if (part.chars().allMatch(Character::isDigit)) {
            dateNumbers.add(part);
          } else {
            readWord(part);
          }
        }
      } else if (token.group("number") != null) {
        readNumber(token.group("number"), token.group("numberFraction"));
      } else if (token.group("sign") != null) {
        setZone(parseOffset(token.group("sign"), token.group("offset"), text));
      } else {
        readWord(token.group("word"));
      }
    }
  }

  private void readNumber(String digits, @Nullable String fraction) {
    int length = digits.length();
    if ((hasDate() || type.equals(DataType.TIME)) && (length == 4 || length == 6)) {
      setTime(
          digits.substring(0, 2),
          digits.substring(2, 4),
          length == 6 ? digits.substring(4) : null,
          fraction);
    } else if (fraction != null) {
      throw createSyntaxError();
    } else if (dateNumbers.isEmpty() && namedMonth == 0 && length >= 6) {
      namedMonth = Integer.parseInt(digits.substring(length - 4, length - 2));
      if (namedMonth == 0) {
        throw createRangeError();
      }
      dateNumbers.add(digits.substring(length - 2));
      dateNumbers.add(digits.substring(0, length - 4));
    } else {
      dateNumbers.add(digits);
    }
  }

  /** {@code text} is the whole input, for the error message. */
  static ZoneOffset parseOffset(String sign, String offset, String text) {
    String[] parts =
        offset.contains(":") || offset.length() <= 2
            ? offset.split(":")
            : new String[] {
              offset.substring(0, offset.length() - 2), offset.substring(offset.length() - 2)
            };
    int seconds = 0;
    for (int i = 0; i < 3; i++) {
      int value = i < parts.length ? Integer.parseInt(parts[i]) : 0;
      if (value > (i == 0 ? 15 : 59)) {
        throw new QueryException(
            SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            "time zone displacement out of range: \"%s\"".formatted(text));
      }
      seconds = seconds * 60 + value;
    }
    return ZoneOffset.ofTotalSeconds(sign.equals("-") ? -seconds : seconds);
  }

  private void readWord(String word) {
    for (Month month : Month.values()) {
      if (namedMonth == 0
          && (matchesName(word, month) || (word.equals("sept") && month == Month.SEPTEMBER))) {
        namedMonth = month.getValue();
        return;
      }
    }
    for (DayOfWeek day : DayOfWeek.values()) {
      if (matchesName(word, day)) {
        return;
      }
    }
    switch (word) {
      case "ad", "at", "on" -> {}
      case "bc" -> isBeforeCommonEra = true;
      case "am", "pm" -> {
        if (timeMicros < 0 || timeMicros >= 13 * Dates.MICROS_PER_HOUR) {
          throw timeMicros < 0 ? createSyntaxError() : createRangeError();
        }
        timeMicros %= MICROS_PER_DAY / 2;
        timeMicros += word.equals("pm") ? MICROS_PER_DAY / 2 : 0;
      }
      default ->
          setZone(word.contains("/") ? TimeZones.parseZone(word) : TimeZones.findZone(word, true));
    }
  }

  private static boolean matchesName(String word, Enum<?> constant) {
    String name = constant.name().toLowerCase(Locale.ROOT);
    return word.equals(name) || (word.length() == 3 && name.startsWith(word));
  }

  private void setZone(@Nullable ZoneId newZone) {
    if (newZone == null || zone != null) {
      throw createSyntaxError();
    }
    zone = newZone;
  }

  private void setTime(
      String hourText, String minuteText, @Nullable String secondText, @Nullable String fraction) {
    if (timeMicros >= 0) {
      throw createSyntaxError();
    }
    int minute = Integer.parseInt(minuteText);
    int second = secondText == null ? 0 : Integer.parseInt(secondText);
    timeMicros = ((Long.parseLong(hourText) * 60 + minute) * 60 + second) * MICROS_PER_SECOND;
    if (fraction != null) {
      timeMicros += (long) Math.rint(Double.parseDouble("0" + fraction) * MICROS_PER_SECOND);
    }
    if (minute > 59 || second > 60 || timeMicros > MICROS_PER_DAY) {
      throw createRangeError();
    }
  }

  private boolean hasDate() {
    return dateNumbers.size() == (namedMonth == 0 ? 3 : 2);
  }

  private long computeValue(ZoneId defaultZone) {
    if (type.equals(DataType.TIME)) {
      if (timeMicros < 0) {
        throw createSyntaxError();
      }
      if (!dateNumbers.isEmpty()) {
        computeEpochDay();
      }
      return timeMicros;
    }
    long epochDay = computeEpochDay();
    if (type.equals(DataType.DATE)) {
      return Dates.checkDate(epochDay);
    }
    long local = Dates.toTimestamp(epochDay, Math.max(timeMicros, 0));
    return type.equals(DataType.TIMESTAMP)
        ? local
        : TimeZones.toUtc(zone == null ? defaultZone : zone, local);
  }

  private long computeEpochDay() {
    if (!hasDate()) {
      throw createSyntaxError();
    }
    boolean isYearFirst = dateNumbers.getFirst().length() > 2;
    String yearText = isYearFirst ? dateNumbers.removeFirst() : dateNumbers.removeLast();
    long year = Long.parseLong(yearText);
    int month = namedMonth == 0 ? Integer.parseInt(dateNumbers.getFirst()) : namedMonth;
    int day = Integer.parseInt(dateNumbers.getLast());
    if (yearText.length() <= 2 && !isBeforeCommonEra) {
      year += year < 70 ? 2000 : 1900;
    }
    long astronomicalYear = isBeforeCommonEra ? 1 - year : year;
    if (year == 0 || !Dates.isValidDate(astronomicalYear, month, day)) {
      throw createRangeError();
    }
    return Dates.toEpochDay(astronomicalYear, month, day);
  }

  private QueryException createSyntaxError() {
    return ValueText.createSyntaxError(SqlState.INVALID_DATETIME_FORMAT, type, text);
  }

  private QueryException createRangeError() {
    return new QueryException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"%s\"".formatted(text));
  }
}
