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
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of a timestamp or an interval. */
final class DateTimePrinter {
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  /** The IANA database names every other zone by its offset; the JDK has more abbreviations. */
  private static final Set<String> ZONE_ABBREVIATIONS =
      Set.of(
          ("ACDT ACST ADT AEDT AEST AKDT AKST AST AWDT AWST BST CAT CDT CEST CET CST ChST EAT EDT EEST"
                  + " EET EST GMT HDT HKST HKT HST IDT IST JST KST MDT MSD MSK MST NDT NST NZDT NZST PDT PKST PKT"
                  + " PST SAST SST UTC WAT WEST WET WIB WIT WITA")
              .split(" "));

  private final boolean isInterval;
  private final long epochDay;
  private final long year;
  private final int month;
  private final int day;
  private final long micros;
  private final @Nullable ZonedDateTime zonedTime;

  DateTimePrinter(Interval interval) {
    isInterval = true;
    epochDay = 0;
    year = interval.months() / 12;
    month = interval.months() % 12;
    day = interval.days();
    micros = interval.micros();
    zonedTime = null;
  }

  /** {@code zone} is null for a timestamp without a time zone. */
  DateTimePrinter(long timestamp, @Nullable ZoneId zone) {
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

  String formatTemplate(DateTimeTemplate template) {
    StringBuilder output = new StringBuilder();
    template
        .items()
        .forEach(item -> output.append(item.isLiteral() ? item.text() : formatItem(item)));
    return output.toString();
  }

  private String formatItem(DateTimeTemplate.Item item) {
    String keyword = item.getKeyword();
    long hour = micros / MICROS_PER_HOUR;
    long displayedYear = isInterval || year > 0 ? year : 1 - year;
    return switch (keyword) {
      case "HH", "HH12" -> formatNumber(item, hour % 12 == 0 ? 12 : hour % 12, 2);
      case "HH24" -> formatNumber(item, hour, 2);
      case "MI" -> formatNumber(item, micros / MICROS_PER_MINUTE % 60, 2);
      case "SS" -> formatNumber(item, micros / MICROS_PER_SECOND % 60, 2);
      case "SSSS", "SSSSS" -> formatNumber(item, micros / MICROS_PER_SECOND, 1);
      case "MS" -> formatFraction(3);
      case "US" -> formatFraction(6);
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> formatFraction(keyword.charAt(2) - '0');
      case "AM", "PM" -> applyCase(item, hour % 24 >= 12 ? "PM" : "AM");
      case "A.M.", "P.M." -> applyCase(item, hour % 24 >= 12 ? "P.M." : "A.M.");
      case "YYYY" -> formatNumber(item, displayedYear, 4);
      case "YYY", "YY", "Y" ->
          formatNumber(
              item, displayedYear % Decimals.getPowerOfTen(keyword.length()), keyword.length());
      case "Y,YYY" -> "%d,%03d".formatted(displayedYear / 1000, displayedYear % 1000);
      case "MM" -> formatNumber(item, month, 2);
      case "DD" -> formatNumber(item, day, day < 0 ? 1 : 2);
      default -> formatCalendarItem(item);
    };
  }

  private String formatCalendarItem(DateTimeTemplate.Item item) {
    String keyword = item.getKeyword();
    if (isInterval) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid format specification \"%s\" for an interval value".formatted(item.text()));
    }
    int isoDay = Dates.getIsoDayOfWeek(epochDay);
    int offset = zonedTime == null ? 0 : zonedTime.getOffset().getTotalSeconds();
    String offsetHours = "%s%02d".formatted(offset < 0 ? "-" : "+", Math.abs(offset) / 3600);
    String offsetMinutes = "%02d".formatted(Math.abs(offset) / 60 % 60);
    return switch (keyword) {
      case "AD", "BC" -> applyCase(item, year > 0 ? "AD" : "BC");
      case "A.D.", "B.C." -> applyCase(item, year > 0 ? "A.D." : "B.C.");
      case "MONTH" -> padName(item, Month.of(month).name(), 9);
      case "MON" -> applyCase(item, Month.of(month).name().substring(0, 3));
      case "RM" -> padName(item, ROMAN_MONTHS.get(month - 1), 4);
      case "DAY" -> padName(item, DayOfWeek.of(isoDay).name(), 9);
      case "DY" -> applyCase(item, DayOfWeek.of(isoDay).name().substring(0, 3));
      case "DDD" -> formatNumber(item, Dates.getDayOfYear(epochDay), 3);
      case "IDDD" -> formatNumber(item, (Dates.getIsoWeek(epochDay) - 1) * 7L + isoDay, 3);
      case "D" -> formatNumber(item, isoDay % 7 + 1, 1);
      case "ID" -> formatNumber(item, isoDay, 1);
      case "W" -> formatNumber(item, (day + 6) / 7, 1);
      case "WW" -> formatNumber(item, (Dates.getDayOfYear(epochDay) + 6) / 7, 2);
      case "IW" -> formatNumber(item, Dates.getIsoWeek(epochDay), 2);
      case "IYYY", "IYY", "IY", "I" -> {
        long isoYear =
            Dates.getIsoYear(epochDay) > 0
                ? Dates.getIsoYear(epochDay)
                : 1 - Dates.getIsoYear(epochDay);
        yield formatNumber(
            item,
            keyword.length() == 4 ? isoYear : isoYear % Decimals.getPowerOfTen(keyword.length()),
            keyword.length());
      }
      case "CC" -> formatNumber(item, year > 0 ? (year + 99) / 100 : year / 100 - 1, 2);
      case "J" -> formatNumber(item, epochDay - Dates.MIN_DAY, 1);
      case "Q" -> formatNumber(item, (month + 2) / 3, 1);
      case "TZH" -> offsetHours;
      case "TZM" -> offsetMinutes;
      case "OF" -> offset % 3600 == 0 ? offsetHours : offsetHours + ":" + offsetMinutes;
      default ->
          zonedTime == null
              ? ""
              : applyCase(
                  item,
                  abbreviateZone(
                      zonedTime, offset % 3600 == 0 ? offsetHours : offsetHours + offsetMinutes));
    };
  }

  private static String abbreviateZone(ZonedDateTime time, String offsetText) {
    String name =
        time.getZone().equals(ZoneOffset.UTC)
            ? "UTC"
            : DateTimeFormatter.ofPattern("z", Locale.US).format(time);
    return ZONE_ABBREVIATIONS.contains(name) ? name : offsetText;
  }

  private String formatFraction(int digitCount) {
    long fraction = micros % MICROS_PER_SECOND / Decimals.getPowerOfTen(6 - digitCount);
    String sign = fraction < 0 ? "-" : "";
    return sign + new TextBuffer().appendMagnitude(fraction, digitCount - sign.length());
  }

  private static String formatNumber(DateTimeTemplate.Item item, long value, int width) {
    String digits =
        new TextBuffer()
            .appendString(value < 0 ? "-" : "")
            .appendMagnitude(value, item.isFillMode() ? 1 : width)
            .toString();
    return item.ordinalSuffix().isEmpty()
        ? digits
        : digits + DateTimeTemplate.getOrdinalSuffix(value, item.ordinalSuffix());
  }

  private static String padName(DateTimeTemplate.Item item, String name, int width) {
    return applyCase(item, name) + " ".repeat(item.isFillMode() ? 0 : width - name.length());
  }

  /** Gives an upper-case name the letter case of the pattern. */
  private static String applyCase(DateTimeTemplate.Item item, String name) {
    int upperCount =
        item.text().equals(item.getKeyword())
            ? name.length()
            : Character.isUpperCase(item.text().charAt(0)) ? 1 : 0;
    return name.substring(0, upperCount) + name.substring(upperCount).toLowerCase(Locale.ROOT);
  }
}
