package io.crossdock.execution.function.format;

import static io.crossdock.vector.text.Dates.MICROS_PER_SECOND;

import io.crossdock.vector.Decimals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TimeZones;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** {@code to_timestamp} and {@code to_date}: reads text according to a template. */
final class DateTimeScanner {
  /** PostgreSQL rounds a tie away from 2000-01-01 UTC. */
  private static final long ROUNDING_ORIGIN_MICROS =
      Dates.toTimestamp(Dates.toEpochDay(2000, 1, 1), 0);

  private final String text;
  private final boolean overwritesFields;
  private final Map<String, Long> fields = new HashMap<>();
  private int position;

  /** The multiple to which the last of the patterns FF1 to FF6 rounds the instant. */
  private long roundingUnitMicros = 1;

  /** With {@code overwritesFields}, the last pattern of a field wins instead of raising 22007. */
  DateTimeScanner(String text, DateTimeTemplate template, boolean overwritesFields) {
    this.text = text;
    this.overwritesFields = overwritesFields;
    List<DateTimeTemplate.Item> items = template.items();
    for (int i = 0; i < items.size() && position < text.length(); i++) {
      DateTimeTemplate.Item item = items.get(i);
      if (item.isLiteral()) {
        skipLiteral(item.text(), i + 1 < items.size() && items.get(i + 1).keyword().equals("TZH"));
        continue;
      }
      while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
        position++;
      }
      // A number has its fixed width only if another field follows without a separator.
      boolean isFixedWidth =
          i + 1 < items.size()
              && !items.get(i + 1).isLiteral()
              && !item.isFillMode()
              && item.ordinalSuffix().isEmpty();
      readField(item.keyword(), isFixedWidth);
      position += item.ordinalSuffix().length();
    }
  }

  long getEpochDay() {
    if (fields.containsKey("J")) {
      return Dates.checkDate(getField("J", 0) + Dates.MIN_DAY);
    }
    long year = getField("BC", 0) == 1 ? 1 - getField("Y", 1) : getField("Y", 0);
    if (fields.containsKey("IW")) {
      long january4 = Dates.toEpochDay(year, 1, 4);
      return Dates.checkDate(
          january4
              - Dates.getIsoDayOfWeek(january4)
              + (getField("IW", 1) - 1) * 7
              + getField("ID", 1));
    }
    if (fields.containsKey("DDD")) {
      long epochDay = Dates.toEpochDay(year, 1, 1) + getField("DDD", 1) - 1;
      checkRange(Dates.getYear(Dates.toCivilDate(epochDay)) == year);
      return Dates.checkDate(epochDay);
    }
    long month = Math.max(1, getField("MM", 1));
    long day = Math.max(1, getField("DD", 1));
    checkRange(Dates.isValidDate(year, month, day));
    return Dates.checkDate(Dates.toEpochDay(year, (int) month, (int) day));
  }

  long getInstant(ZoneId sessionZone) {
    long hour = getField("HH", 0);
    if (fields.containsKey("PM") || fields.containsKey("HH12")) {
      if (hour < 1 || hour > 12) {
        throw new QueryException(
            SqlState.INVALID_DATETIME_FORMAT,
            "hour \"%d\" is invalid for the 12-hour clock".formatted(hour));
      }
      hour = hour % 12 + 12 * getField("PM", 0);
    }
    long seconds = (hour * 60 + getField("MI", 0)) * 60 + getField("SS", 0) + getField("SSSS", 0);
    long micros = getField("MS", 0) + getField("US", 0);
    checkRange(
        seconds < 86_400
            && micros < MICROS_PER_SECOND
            && getField("MI", 0) < 60
            && getField("SS", 0) < 60
            && getField("TZH", 0) < 16
            && getField("TZM", 0) < 60);
    ZoneId zone =
        fields.containsKey("TZH") || fields.containsKey("TZM")
            ? ZoneOffset.ofTotalSeconds(
                (int) (getField("sign", 1) * (getField("TZH", 0) * 3600 + getField("TZM", 0) * 60)))
            : sessionZone;
    long wholeSecond =
        TimeZones.toUtc(zone, Dates.toTimestamp(getEpochDay(), seconds * MICROS_PER_SECOND));
    long halfUnit = (roundingUnitMicros - (wholeSecond < ROUNDING_ORIGIN_MICROS ? 1 : 0)) / 2;
    return wholeSecond + (micros + halfUnit) / roundingUnitMicros * roundingUnitMicros;
  }

  private long getField(String name, long defaultValue) {
    return fields.getOrDefault(name, defaultValue);
  }

  /** As in PostgreSQL, a later pattern can replace a zero. */
  private void setField(String name, long value) {
    Long previous = fields.put(name, value);
    if (!overwritesFields && previous != null && previous != 0 && previous != value) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "conflicting values for \"%s\" field in formatting string".formatted(name));
    }
  }

  private void checkRange(boolean isValid) {
    if (!isValid) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: \"%s\"".formatted(text));
    }
  }

  /** A separator matches any one separator or none; other literal text skips one character. */
  private void skipLiteral(String literal, boolean precedesOffset) {
    int next = text.codePointAt(position);
    boolean isSign = precedesOffset && (next == '+' || next == '-');
    if (Character.isLetterOrDigit(literal.codePointAt(0))
        || (!Character.isLetterOrDigit(next) && !isSign)) {
      position += Character.charCount(next);
    }
  }

  private void readField(String keyword, boolean isFixedWidth) {
    int start = position;
    switch (keyword) {
      case "YYYY", "IYYY" -> setField("Y", readNumber(keyword, 4, isFixedWidth));
      case "YYY", "YY", "Y", "IYY", "IY", "I" -> {
        long year = readNumber(keyword, keyword.length(), isFixedWidth);
        // A short year is the one nearest to 2020.
        setField(
            "Y",
            position - start >= 4
                ? year
                : year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000));
      }
      case "MM", "DD", "MI", "SS", "IW", "TZM" ->
          setField(keyword, readNumber(keyword, 2, isFixedWidth));
      case "HH24" -> setField("HH", readNumber(keyword, 2, isFixedWidth));
      case "HH", "HH12" -> {
        setField("HH", readNumber(keyword, 2, isFixedWidth));
        setField("HH12", 1L);
      }
      case "DDD" -> setField(keyword, readNumber(keyword, 3, isFixedWidth));
      case "Q" -> readNumber(keyword, 1, isFixedWidth);
      case "D", "ID" -> setField(keyword, readNumber(keyword, 1, isFixedWidth));
      case "J" -> setField(keyword, readNumber(keyword, 7, isFixedWidth));
      case "SSSS", "SSSSS" -> setField("SSSS", readNumber(keyword, 5, isFixedWidth));
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        int width = keyword.equals("MS") ? 3 : keyword.equals("US") ? 6 : keyword.charAt(2) - '0';
        long digits = readNumber(keyword, width, isFixedWidth);
        checkRange(position - start <= (keyword.equals("MS") ? 3 : 6));
        if (keyword.startsWith("FF")) {
          roundingUnitMicros = Decimals.getPowerOfTen(6 - width);
        }
        setField(
            keyword.equals("MS") ? "MS" : "US",
            digits * Decimals.getPowerOfTen(6 - (position - start)));
      }
      case "TZH" -> {
        setField("sign", text.startsWith("-", position) ? -1L : 1L);
        position += text.startsWith("-", position) || text.startsWith("+", position) ? 1 : 0;
        setField(keyword, readNumber(keyword, 2, isFixedWidth));
      }
      case "MONTH", "MON" ->
          setField("MM", 1 + readName(keyword, getNames(Month.values(), keyword.equals("MON"))));
      case "DAY", "DY" -> readName(keyword, getNames(DayOfWeek.values(), keyword.equals("DY")));
      case "AM", "PM", "A.M.", "P.M." ->
          setField("PM", readName(keyword, List.of("AM", "PM", "A.M.", "P.M.")) % 2);
      case "AD", "BC", "A.D.", "B.C." ->
          setField("BC", readName(keyword, List.of("AD", "BC", "A.D.", "B.C.")) % 2);
      default ->
          throw QueryException.createUnsupported(
              "the pattern \"%s\" in to_date and to_timestamp".formatted(keyword));
    }
  }

  private static List<String> getNames(Enum<?>[] constants, boolean isAbbreviated) {
    return Stream.of(constants)
        .map(constant -> isAbbreviated ? constant.name().substring(0, 3) : constant.name())
        .toList();
  }

  private long readName(String keyword, List<String> names) {
    for (int i = 0; i < names.size(); i++) {
      if (text.regionMatches(true, position, names.get(i), 0, names.get(i).length())) {
        position += names.get(i).length();
        return i;
      }
    }
    throw createInvalidValue(keyword);
  }

  private long readNumber(String keyword, int width, boolean isFixedWidth) {
    int start = position;
    int limit = Math.min(text.length(), start + (isFixedWidth ? width : 9));
    while (position < limit && text.charAt(position) >= '0' && text.charAt(position) <= '9') {
      position++;
    }
    if (position == start) {
      throw createInvalidValue(keyword);
    }
    return Long.parseLong(text, start, position, 10);
  }

  private QueryException createInvalidValue(String keyword) {
    return new QueryException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"%s\" for \"%s\""
            .formatted(text.substring(position, Math.min(text.length(), position + 10)), keyword));
  }
}
