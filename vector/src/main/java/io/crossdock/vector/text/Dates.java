package io.crossdock.vector.text;

import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Month;
import java.time.Year;

/**
 * Allocation-free arithmetic on the proleptic Gregorian calendar. Years are astronomical: year 0 is
 * 1 BC.
 */
public final class Dates {
  public static final long MICROS_PER_SECOND = 1_000_000L;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = Intervals.MICROS_PER_DAY;

  /** The first date, 4714-11-24 BC, which is Julian day 0. */
  public static final int MIN_DAY = -2_440_588;

  /** The last date, 5874897-12-31. */
  public static final int MAX_DAY = 2_145_042_905;

  public static final long MIN_TIMESTAMP = MIN_DAY * MICROS_PER_DAY;

  /** The last microsecond of the year 294246, which leaves room for a zone offset in 64 bits. */
  public static final long MAX_TIMESTAMP = toEpochDay(294_247, 1, 1) * MICROS_PER_DAY - 1;

  private static final int DAYS_PER_ERA = 146_097;
  private static final int DAYS_FROM_MARCH_OF_YEAR_ZERO = 719_468;

  private Dates() {}

  /** Returns the days since 1970-01-01. {@code day} may exceed the length of the month. */
  public static long toEpochDay(long year, int month, int day) {
    long marchYear = month <= 2 ? year - 1 : year;
    long era = Math.floorDiv(marchYear, 400);
    long yearOfEra = marchYear - era * 400;
    int dayOfYear = (153 * (month > 2 ? month - 3 : month + 9) + 2) / 5 + day - 1;
    return era * DAYS_PER_ERA
        + yearOfEra * 365
        + yearOfEra / 4
        - yearOfEra / 100
        + dayOfYear
        - DAYS_FROM_MARCH_OF_YEAR_ZERO;
  }

  /** Returns a packed date for {@link #getYear}, {@link #getMonth} and {@link #getDay}. */
  public static long toCivilDate(long epochDay) {
    long days = epochDay + DAYS_FROM_MARCH_OF_YEAR_ZERO;
    long era = Math.floorDiv(days, DAYS_PER_ERA);
    int dayOfEra = (int) (days - era * DAYS_PER_ERA);
    int yearOfEra = (dayOfEra - dayOfEra / 1460 + dayOfEra / 36_524 - dayOfEra / 146_096) / 365;
    int dayOfYear = dayOfEra - (365 * yearOfEra + yearOfEra / 4 - yearOfEra / 100);
    int marchMonth = (5 * dayOfYear + 2) / 153;
    int day = dayOfYear - (153 * marchMonth + 2) / 5 + 1;
    int month = marchMonth < 10 ? marchMonth + 3 : marchMonth - 9;
    return ((era * 400 + yearOfEra + (month <= 2 ? 1 : 0)) << 16) | (month << 8) | day;
  }

  public static long getYear(long civilDate) {
    return civilDate >> 16;
  }

  public static int getMonth(long civilDate) {
    return (int) (civilDate >> 8) & 0xFF;
  }

  public static int getDay(long civilDate) {
    return (int) civilDate & 0xFF;
  }

  public static int getMonthLength(long year, int month) {
    return Month.of(month).length(Year.isLeap(year));
  }

  public static boolean isValidDate(long year, long month, long day) {
    return month >= 1 && month <= 12 && day >= 1 && day <= getMonthLength(year, (int) month);
  }

  /** Returns 1 for Monday to 7 for Sunday. */
  public static int getIsoDayOfWeek(long epochDay) {
    return Math.floorMod(epochDay + 3, 7) + 1;
  }

  public static int getDayOfYear(long epochDay) {
    return (int) (epochDay - toEpochDay(getYear(toCivilDate(epochDay)), 1, 1)) + 1;
  }

  /** Returns the ISO 8601 week-numbering year, which is the year of the week's Thursday. */
  public static long getIsoYear(long epochDay) {
    return getYear(toCivilDate(epochDay + 4 - getIsoDayOfWeek(epochDay)));
  }

  public static int getIsoWeek(long epochDay) {
    return (getDayOfYear(epochDay + 4 - getIsoDayOfWeek(epochDay)) - 1) / 7 + 1;
  }

  /** Adds months, and limits the day to the length of the resulting month. */
  public static long addMonths(long epochDay, long months) {
    long date = toCivilDate(epochDay);
    long totalMonths = getYear(date) * 12 + getMonth(date) - 1 + months;
    long year = Math.floorDiv(totalMonths, 12);
    int month = Math.floorMod(totalMonths, 12) + 1;
    return toEpochDay(year, month, Math.min(getDay(date), getMonthLength(year, month)));
  }

  /** DuckDB stores infinity and -infinity as the largest integer and its negation. */
  public static boolean isInfiniteDate(long epochDay) {
    return epochDay >= Integer.MAX_VALUE || epochDay <= -Integer.MAX_VALUE;
  }

  /** See {@link #isInfiniteDate}. */
  public static boolean isInfiniteTimestamp(long micros) {
    return micros == Long.MAX_VALUE || micros <= -Long.MAX_VALUE;
  }

  /** Returns {@code epochDay}, or fails if it is out of range. */
  public static int checkDate(long epochDay) {
    if (epochDay < MIN_DAY || epochDay > MAX_DAY) {
      throw createOutOfRange("date");
    }
    return (int) epochDay;
  }

  /** Returns {@code micros}, or fails if it is out of range. */
  public static long checkTimestamp(long micros) {
    if (micros < MIN_TIMESTAMP || micros > MAX_TIMESTAMP) {
      throw createOutOfRange("timestamp");
    }
    return micros;
  }

  /** Returns the timestamp {@code micros} after the start of {@code epochDay}. */
  public static long toTimestamp(long epochDay, long micros) {
    try {
      return checkTimestamp(Math.addExact(Math.multiplyExact(epochDay, MICROS_PER_DAY), micros));
    } catch (ArithmeticException _) {
      throw createOutOfRange("timestamp");
    }
  }

  /** Returns the 22008 error for a value of type {@code typeName}. */
  public static QueryException createOutOfRange(String typeName) {
    return new QueryException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }
}
