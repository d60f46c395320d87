package io.crossdock.execution.function.format;

import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;
import static io.crossdock.vector.text.Dates.MICROS_PER_HOUR;
import static io.crossdock.vector.text.Dates.MICROS_PER_MINUTE;
import static io.crossdock.vector.text.Dates.MICROS_PER_SECOND;

import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.TimeZones;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of a timestamp or an interval. */
final class DateTimePrinter {
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  private final TextBuffer output;
  private final boolean isInterval;
  private final long epochDay;
  private final long year;
  private final int month;
  private final int day;
  private final long micros;
  private final @Nullable ZonedDateTime zonedTime;
  private final String zoneName;

  DateTimePrinter(Interval interval, TextBuffer output) {
    this.output = output;
    isInterval = true;
    epochDay = 0;
    year = interval.months() / 12;
    month = interval.months() % 12;
    day = interval.days();
    micros = interval.micros();
    zonedTime = null;
    zoneName = "";
  }

  /**
   * @param zone null for a timestamp without a time zone
   * @param zoneName the session's name of {@code zone}, which a fixed offset does not keep
   */
  DateTimePrinter(long timestamp, @Nullable ZoneId zone, String zoneName, TextBuffer output) {
    this.zoneName = zoneName;
    this.output = output;
    long local = zone == null ? timestamp : TimeZones.toLocal(zone, timestamp);
    isInterval = false;
    epochDay = Math.floorDiv(local, MICROS_PER_DAY);
    long date = Dates.toCivilDate(epochDay);
    year = Dates.getYear(date);
    month = Dates.getMonth(date);
    day = Dates.getDay(date);
    micros = Math.floorMod(local, MICROS_PER_DAY);
    zonedTime =
        zone == null
            ? null
            : Instant.ofEpochSecond(Math.floorDiv(timestamp, MICROS_PER_SECOND)).atZone(zone);
  }

  void appendTemplate(DateTimeTemplate template) {
    for (DateTimeTemplate.Item item : template.items()) {
      if (!item.isLiteral()) {
        appendItem(item);
      } else if (item.text().charAt(0) <= Byte.MAX_VALUE) {
        output.appendByte(item.text().charAt(0));
      } else {
        output.appendString(item.text());
      }
    }
  }

  private void appendItem(DateTimeTemplate.Item item) {
    String keyword = item.keyword();
    long hour = micros / MICROS_PER_HOUR;
    long displayedYear = isInterval || year > 0 ? year : 1 - year;
    switch (keyword) {
      case "HH", "HH12" -> appendNumber(item, hour % 12 == 0 ? 12 : hour % 12, 2);
      case "HH24" -> appendNumber(item, hour, 2);
      case "MI" -> appendNumber(item, micros / MICROS_PER_MINUTE % 60, 2);
      case "SS" -> appendNumber(item, micros / MICROS_PER_SECOND % 60, 2);
      case "SSSS", "SSSSS" -> appendNumber(item, micros / MICROS_PER_SECOND, 1);
      case "MS" -> appendFraction(item, 3);
      case "US" -> appendFraction(item, 6);
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          appendFraction(item, keyword.charAt(2) - '0');
      case "AM", "PM" -> appendName(item, hour % 24 >= 12 ? "PM" : "AM");
      case "A.M.", "P.M." -> appendName(item, hour % 24 >= 12 ? "P.M." : "A.M.");
      case "YYYY" -> appendNumber(item, displayedYear, 4);
      case "YYY", "YY", "Y" ->
          appendNumber(
              item, displayedYear % Decimals.getPowerOfTen(keyword.length()), keyword.length());
      case "Y,YYY" -> {
        output.appendString("%d,%03d".formatted(displayedYear / 1000, displayedYear % 1000));
        appendOrdinalSuffix(item, displayedYear);
      }
      case "MM" -> appendNumber(item, month, 2);
      case "DD" -> appendNumber(item, day, day < 0 ? 1 : 2);
      default -> appendCalendarItem(item);
    }
  }

  private void appendCalendarItem(DateTimeTemplate.Item item) {
    String keyword = item.keyword();
    if (isInterval) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid format specification \"%s\" for an interval value".formatted(item.text()));
    }
    int isoDay = Dates.getIsoDayOfWeek(epochDay);
    switch (keyword) {
      case "AD", "BC" -> appendName(item, year > 0 ? "AD" : "BC");
      case "A.D.", "B.C." -> appendName(item, year > 0 ? "A.D." : "B.C.");
      case "MONTH" -> appendPaddedName(item, Month.of(month).name(), 9);
      case "MON" -> appendName(item, Month.of(month).name().substring(0, 3));
      case "RM" -> appendPaddedName(item, ROMAN_MONTHS.get(month - 1), 4);
      case "DAY" -> appendPaddedName(item, DayOfWeek.of(isoDay).name(), 9);
      case "DY" -> appendName(item, DayOfWeek.of(isoDay).name().substring(0, 3));
      case "DDD" -> appendNumber(item, Dates.getDayOfYear(epochDay), 3);
      case "IDDD" -> appendNumber(item, (Dates.getIsoWeek(epochDay) - 1) * 7L + isoDay, 3);
      case "D" -> appendNumber(item, isoDay % 7 + 1, 1);
      case "ID" -> appendNumber(item, isoDay, 1);
      case "W" -> appendNumber(item, (day + 6) / 7, 1);
      case "WW" -> appendNumber(item, (Dates.getDayOfYear(epochDay) + 6) / 7, 2);
      case "IW" -> appendNumber(item, Dates.getIsoWeek(epochDay), 2);
      case "IYYY", "IYY", "IY", "I" -> {
        long isoYear =
            Dates.getIsoYear(epochDay) > 0
                ? Dates.getIsoYear(epochDay)
                : 1 - Dates.getIsoYear(epochDay);
        appendNumber(
            item,
            keyword.length() == 4 ? isoYear : isoYear % Decimals.getPowerOfTen(keyword.length()),
            keyword.length());
      }
      case "CC" -> appendNumber(item, year > 0 ? (year + 99) / 100 : year / 100 - 1, 2);
      case "J" -> appendNumber(item, epochDay - Dates.MIN_DAY, 1);
      case "Q" -> appendNumber(item, (month + 2) / 3, 1);
      default -> appendZoneItem(item);
    }
  }

  private void appendZoneItem(DateTimeTemplate.Item item) {
    int offset = zonedTime == null ? 0 : zonedTime.getOffset().getTotalSeconds();
    String offsetHours = "%s%02d".formatted(offset < 0 ? "-" : "+", Math.abs(offset) / 3600);
    String offsetMinutes = "%02d".formatted(Math.abs(offset) / 60 % 60);
    switch (item.keyword()) {
      case "TZH" -> output.appendString(offsetHours);
      case "TZM" -> output.appendString(offsetMinutes);
      case "OF" ->
          output.appendString(offset % 3600 == 0 ? offsetHours : offsetHours + ":" + offsetMinutes);
      default -> {
        if (zonedTime != null) {
          String name = ZoneAbbreviations.findAbbreviation(zoneName, zonedTime);
          if (name == null) {
            name = offset % 3600 == 0 ? offsetHours : offsetHours + offsetMinutes;
          }
          output.appendString(item.text().equals("TZ") ? name : name.toLowerCase(Locale.ROOT));
        }
      }
    }
  }

  private void appendFraction(DateTimeTemplate.Item item, int digitCount) {
    long fraction = micros % MICROS_PER_SECOND / Decimals.getPowerOfTen(6 - digitCount);
    if (fraction < 0) {
      output.appendByte('-');
    }
    output.appendMagnitude(fraction, fraction < 0 ? digitCount - 1 : digitCount);
    appendOrdinalSuffix(item, fraction);
  }

  private void appendNumber(DateTimeTemplate.Item item, long value, int width) {
    if (value < 0) {
      output.appendByte('-');
    }
    output.appendMagnitude(value, item.isFillMode() ? 1 : width);
    appendOrdinalSuffix(item, value);
  }

  private void appendOrdinalSuffix(DateTimeTemplate.Item item, long value) {
    if (!item.ordinalSuffix().isEmpty()) {
      output.appendString(DateTimeTemplate.getOrdinalSuffix(value, item.ordinalSuffix()));
    }
  }

  private void appendPaddedName(DateTimeTemplate.Item item, String name, int width) {
    appendName(item, name);
    output.appendString(" ".repeat(item.isFillMode() ? 0 : width - name.length()));
  }

  /** Appends an upper-case name in the letter case of the pattern. */
  private void appendName(DateTimeTemplate.Item item, String name) {
    int upperCount =
        item.text().equals(item.keyword())
            ? name.length()
            : Character.isUpperCase(item.text().charAt(0)) ? 1 : 0;
    output.appendString(
        name.substring(0, upperCount) + name.substring(upperCount).toLowerCase(Locale.ROOT));
  }
}
