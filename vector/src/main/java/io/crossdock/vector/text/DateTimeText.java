package io.crossdock.vector.text;

import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;
import static io.crossdock.vector.text.Dates.MICROS_PER_HOUR;
import static io.crossdock.vector.text.Dates.MICROS_PER_MINUTE;
import static io.crossdock.vector.text.Dates.MICROS_PER_SECOND;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The output of dates and times in the ISO style. */
final class DateTimeText {
  private DateTimeText() {}

  static void appendDate(long epochDay, TextBuffer output) {
    if (Dates.isInfiniteDate(epochDay)) {
      appendInfinity(epochDay, output);
    } else if (appendCalendarDate(epochDay, output) <= 0) {
      output.appendString(" BC");
    }
  }

  /** Appends a timestamp, converted to {@code zone} and with its offset if a zone is given. */
  static void appendTimestamp(long micros, @Nullable ZoneId zone, TextBuffer output) {
    if (Dates.isInfiniteTimestamp(micros)) {
      appendInfinity(micros, output);
      return;
    }
    int offset = zone == null ? 0 : TimeZones.getOffsetSeconds(zone, micros);
    long local = micros + offset * MICROS_PER_SECOND;
    long year = appendCalendarDate(Math.floorDiv(local, MICROS_PER_DAY), output);
    appendTime(Math.floorMod(local, MICROS_PER_DAY), output.appendByte(' '));
    if (zone != null) {
      output.appendByte(offset < 0 ? '-' : '+').appendMagnitude(offset / 3600, 2);
      if (offset % 3600 != 0) {
        output.appendByte(':').appendMagnitude(offset / 60 % 60, 2);
      }
      if (offset % 60 != 0) {
        output.appendByte(':').appendMagnitude(offset % 60, 2);
      }
    }
    if (year <= 0) {
      output.appendString(" BC");
    }
  }

  /** Appends the absolute value of {@code micros} as hours, minutes and seconds. */
  static void appendTime(long micros, TextBuffer output) {
    output.appendMagnitude(micros / MICROS_PER_HOUR, 2);
    output.appendTwoDigits(':', (int) Math.abs(micros / MICROS_PER_MINUTE % 60));
    output.appendTwoDigits(':', (int) Math.abs(micros / MICROS_PER_SECOND % 60));
    long fraction = micros % MICROS_PER_SECOND;
    if (fraction != 0) {
      int digitCount = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        digitCount--;
      }
      output.appendByte('.').appendMagnitude(fraction, digitCount);
    }
  }

  /** Appends a date without its era and returns its astronomical year. */
  private static long appendCalendarDate(long epochDay, TextBuffer output) {
    long date = Dates.toCivilDate(epochDay);
    long year = Dates.getYear(date);
    output.appendMagnitude(year <= 0 ? 1 - year : year, 4);
    output.appendTwoDigits('-', Dates.getMonth(date)).appendTwoDigits('-', Dates.getDay(date));
    return year;
  }

  private static void appendInfinity(long value, TextBuffer output) {
    output.appendString(value < 0 ? "-infinity" : "infinity");
  }
}
