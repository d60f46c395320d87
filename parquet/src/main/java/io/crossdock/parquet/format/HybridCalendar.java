package io.crossdock.parquet.format;

import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The calendar of {@link GregorianCalendar}, which is Julian before 1582-10-15 and has no local
 * mean time before 1900. Converts values so that they keep their year, month, day and time.
 *
 * @param zoneId the writer's time zone, or null if the file does not record it
 */
public record HybridCalendar(@Nullable String zoneId) {
  /** From 1900-01-01 00:00 UTC on, timestamps need no conversion. */
  public static final long FIRST_COMMON_MICROS = -2_208_988_800_000_000L;

  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

  public int convertDays(int days) {
    return days >= FIRST_GREGORIAN_DAY
        ? days
        : (int)
            toLocalTime(Duration.ofDays(days).toMillis(), ZoneOffset.UTC)
                .toLocalDate()
                .toEpochDay();
  }

  public long convertMicros(long micros) {
    if (micros >= FIRST_COMMON_MICROS) {
      return micros;
    } else if (zoneId == null) {
      throw QueryException.createUnsupported(
          "timestamps before 1900 in Spark's legacy calendar without the writer's time zone");
    }
    ZoneId zone = ZoneId.of(zoneId, ZoneId.SHORT_IDS);
    return Math.multiplyExact(
            toLocalTime(Math.floorDiv(micros, 1000), zone).atZone(zone).toInstant().toEpochMilli(),
            1000)
        + Math.floorMod(micros, 1000);
  }

  private static LocalDateTime toLocalTime(long epochMillis, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
    calendar.setTimeInMillis(epochMillis);
    int year = calendar.get(Calendar.YEAR);
    // A Julian leap day that the Gregorian calendar lacks becomes the first of March.
    return LocalDate.of(
            calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
            calendar.get(Calendar.MONTH) + 1,
            1)
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L)
        .atTime(
            calendar.get(Calendar.HOUR_OF_DAY),
            calendar.get(Calendar.MINUTE),
            calendar.get(Calendar.SECOND),
            calendar.get(Calendar.MILLISECOND) * 1_000_000);
  }
}
