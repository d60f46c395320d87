package io.crossdock.vector.text;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A unit of an interval literal or {@code date_trunc}, or a field of {@code extract}. */
public enum DateTimeUnit {
  MICROSECOND(0, 1, "microseconds us usec usecs usecond useconds"),
  MILLISECOND(0, 1_000, "milliseconds ms msec msecs msecond mseconds"),
  SECOND(0, Dates.MICROS_PER_SECOND, "seconds s sec secs"),
  MINUTE(0, Dates.MICROS_PER_MINUTE, "minutes m min mins"),
  HOUR(0, Dates.MICROS_PER_HOUR, "hours h hr hrs"),
  DAY(0, Dates.MICROS_PER_DAY, "days d"),
  WEEK(0, 7 * Dates.MICROS_PER_DAY, "weeks w"),
  MONTH(1, 0, "months mon mons"),
  QUARTER(3, 0, "qtr"),
  YEAR(12, 0, "years y yr yrs"),
  DECADE(120, 0, "decades dec decs"),
  CENTURY(1_200, 0, "centuries c cent"),
  MILLENNIUM(12_000, 0, "millennia mil mils"),
  DOW(0, 0, "dow"),
  ISODOW(0, 0, "isodow"),
  DOY(0, 0, "doy"),
  ISOYEAR(0, 0, "isoyear"),
  JULIAN(0, 0, "j jd"),
  EPOCH(0, 0, "epoch"),
  TIMEZONE(0, 0, "timezone"),
  TIMEZONE_HOUR(0, 0, "timezone_h"),
  TIMEZONE_MINUTE(0, 0, "timezone_m");

  private static final Map<String, DateTimeUnit> UNITS_BY_NAME = new HashMap<>();

  static {
    for (DateTimeUnit unit : values()) {
      UNITS_BY_NAME.put(unit.name().toLowerCase(Locale.ROOT), unit);
      for (String alias : unit.aliases.split(" ")) {
        UNITS_BY_NAME.put(alias, unit);
      }
    }
  }

  private final int months;
  private final long micros;
  private final String aliases;

  DateTimeUnit(int months, long micros, String aliases) {
    this.months = months;
    this.micros = micros;
    this.aliases = aliases;
  }

  public static @Nullable DateTimeUnit findUnit(String name) {
    return UNITS_BY_NAME.get(name.toLowerCase(Locale.ROOT));
  }

  /** Returns the length of a unit of a month or more, and otherwise 0. */
  public int getMonths() {
    return months;
  }

  /** Returns the length of a unit of a week or less, and otherwise 0. */
  public long getMicros() {
    return micros;
  }
}
