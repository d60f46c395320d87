package io.crossdock.execution.function.datetime;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.resetLongs;
import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;
import static io.crossdock.vector.text.Dates.MICROS_PER_HOUR;
import static io.crossdock.vector.text.Dates.MICROS_PER_MINUTE;
import static io.crossdock.vector.text.Dates.MICROS_PER_SECOND;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.DateTimeUnit;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TimeZones;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code extract}, {@code date_part} and {@code date_trunc}. */
public final class DateTimeFields {
  /** Appends the result for one row, given the unit that the first argument names. */
  @FunctionalInterface
  private interface UnitFunction {
    void appendResult(DateTimeUnit unit, Arguments row, FlatVector result);
  }

  private static final DataType CALENDAR_FIELD = DataType.ofNumeric(10, 0);
  private static final DataType WHOLE_FIELD = DataType.ofNumeric(18, 0);
  private static final DataType FRACTIONAL_FIELD = DataType.ofNumeric(24, 6);

  private DateTimeFields() {}

  public static void defineFunctions(FunctionTable table) {
    FunctionTable.Definition extract =
        table.define(
            "extract",
            "`extract(field FROM value)`: `year`, `quarter`, `month`, `week`, `day`, `hour`, `minute`, `second`, `milliseconds`, `microseconds`, `dow`, `isodow`, `doy`, `isoyear`, `decade`, `century`, `millennium`, `epoch`, `julian` or `timezone`.");
    FunctionTable.Definition datePart = table.define("date_part", "Like `extract`, as a `double`.");
    for (String type : List.of("timestamptz", "timestamp", "date", "time", "interval")) {
      extract.add(
          "text, " + type + " -> numeric",
          DateTimeFields::deriveFieldType,
          DateTimeFields::createExtractKernel);
      datePart.add("text, " + type + " -> double", mapUnit(DateTimeFields::appendField));
    }
    table
        .define(
            "date_trunc",
            "Truncates to a unit from `microseconds` to `millennium`, optionally in a given time zone.")
        .add(
            "text, timestamptz, text? -> timestamptz",
            site ->
                createTruncationKernel(
                    site, site.arguments().size() == 2 && site.getZone().equals(ZoneOffset.UTC)))
        .add("text, timestamp -> timestamp", site -> createTruncationKernel(site, true))
        .add(
            "text, interval -> interval",
            mapUnit((unit, row, result) -> truncateInterval(unit, row).appendTo(result)));
  }

  private static DataType deriveFieldType(List<DataType> types, List<Expression> arguments) {
    DateTimeUnit unit = findConstantUnit(arguments);
    if (unit == null) {
      return FRACTIONAL_FIELD;
    }
    return switch (unit) {
      case SECOND -> DataType.ofNumeric(8, 6);
      case MILLISECOND -> DataType.ofNumeric(8, 3);
      case EPOCH -> types.get(1).equals(DataType.DATE) ? WHOLE_FIELD : FRACTIONAL_FIELD;
      case JULIAN -> types.get(1).equals(DataType.DATE) ? WHOLE_FIELD : DataType.ofNumeric(30, 20);
      default -> CALENDAR_FIELD;
    };
  }

  /**
   * Returns whether a function of a timestamp converts it to a calendar date, and reads no more.
   */
  public static boolean needsCalendar(String functionName, String unitName) {
    DateTimeUnit first = functionName.equals("date_trunc") ? DateTimeUnit.WEEK : DateTimeUnit.DAY;
    return EnumSet.range(first, DateTimeUnit.ISOYEAR).contains(DateTimeUnit.findUnit(unitName));
  }

  /** The epoch, hour or minute of a timestamp gets a loop without per-row dispatch. */
  private static Kernel createExtractKernel(CallSite site) {
    DateTimeUnit unit = findConstantUnit(site.arguments());
    boolean isUtc =
        site.getType(1).equals(DataType.TIMESTAMP)
            || (site.getType(1).equals(DataType.TIMESTAMPTZ)
                && site.getZone().equals(ZoneOffset.UTC));
    if (unit == DateTimeUnit.EPOCH
        && site.getType(1).getPhysicalType() == PhysicalType.LONG
        && site.resultType().equals(FRACTIONAL_FIELD)) {
      return (arguments, rowCount, result) -> {
        result.reset(rowCount);
        System.arraycopy(getLongs(arguments[1]), 0, ((Int128Vector) result).getLows(), 0, rowCount);
        ((Int128Vector) result).extendSigns();
      };
    }
    if ((unit != DateTimeUnit.HOUR && unit != DateTimeUnit.MINUTE)
        || !isUtc
        || !site.resultType().equals(CALENDAR_FIELD)) {
      return mapUnit(DateTimeFields::appendField).createKernel(site);
    }
    return (arguments, rowCount, result) -> {
      long[] input = getLongs(arguments[1]);
      long[] output = resetLongs(result, rowCount);
      for (int i = 0; i < rowCount; i++) {
        int minuteOfDay = (int) (Math.floorMod(input[i], MICROS_PER_DAY) / MICROS_PER_MINUTE);
        output[i] = unit == DateTimeUnit.HOUR ? minuteOfDay / 60 : minuteOfDay % 60;
      }
    };
  }

  private static @Nullable DateTimeUnit findConstantUnit(List<Expression> arguments) {
    String name = CallSite.findConstantText(arguments.getFirst());
    return name == null ? null : DateTimeUnit.findUnit(name);
  }

  private static KernelFactory mapUnit(UnitFunction function) {
    return site -> {
      Arguments row = new Arguments(site);
      boolean isConstant = site.arguments().getFirst() instanceof Expression.Literal;
      return (arguments, rowCount, result) -> {
        DateTimeUnit unit = null;
        for (int i = 0; i < rowCount; i++) {
          row.moveTo(arguments, i);
          if (unit == null || !isConstant) {
            unit = parseUnit(row.getString(0));
          }
          function.appendResult(unit, row, result);
        }
      };
    };
  }

  private static DateTimeUnit parseUnit(String name) {
    DateTimeUnit unit = DateTimeUnit.findUnit(name);
    if (unit == null) {
      throw createInvalidArgument("unit \"%s\" not recognized".formatted(name));
    }
    return unit;
  }

  private static QueryException createUnsupportedUnit(Arguments row) {
    return QueryException.createUnsupported(
        "unit \"%s\" for type %s".formatted(row.getString(0), row.getVector(1).getType()));
  }

  private static void appendField(DateTimeUnit unit, Arguments row, FlatVector result) {
    TypeKind kind = row.getVector(1).getType().kind();
    if (kind == TypeKind.INTERVAL) {
      appendIntervalField(unit, row, result);
      return;
    }
    long value = row.getLong(1);
    long local = kind == TypeKind.TIMESTAMPTZ ? TimeZones.toLocal(row.getZone(), value) : value;
    long day = kind == TypeKind.DATE ? value : Math.floorDiv(local, MICROS_PER_DAY);
    long time =
        kind == TypeKind.DATE ? 0 : kind == TypeKind.TIME ? value : local - day * MICROS_PER_DAY;
    if (unit == DateTimeUnit.EPOCH) {
      appendNumber(
          kind == TypeKind.DATE ? day * 86_400 : value, kind == TypeKind.DATE ? 0 : 6, result);
    } else if (isTimeUnit(unit) && (kind != TypeKind.DATE || result instanceof DoubleVector)) {
      appendTimeField(unit, time, result);
    } else if (kind == TypeKind.TIME) {
      throw createUnsupportedUnit(row);
    } else if (unit == DateTimeUnit.JULIAN) {
      BigDecimal julianDay =
          BigDecimal.valueOf(time)
              .divide(BigDecimal.valueOf(MICROS_PER_DAY), MathContext.DECIMAL128)
              .add(BigDecimal.valueOf(day - Dates.MIN_DAY));
      appendDecimal(julianDay, result);
    } else if (kind == TypeKind.TIMESTAMPTZ && unit.compareTo(DateTimeUnit.TIMEZONE) >= 0) {
      long offset = (local - value) / MICROS_PER_SECOND;
      appendNumber(
          unit == DateTimeUnit.TIMEZONE
              ? offset
              : unit == DateTimeUnit.TIMEZONE_HOUR ? offset / 3600 : offset / 60 % 60,
          0,
          result);
    } else {
      appendNumber(computeDateField(unit, day, row), 0, result);
    }
  }

  private static boolean isTimeUnit(DateTimeUnit unit) {
    return unit.compareTo(DateTimeUnit.HOUR) <= 0;
  }

  private static void appendTimeField(DateTimeUnit unit, long micros, FlatVector result) {
    switch (unit) {
      case HOUR -> appendNumber(micros / MICROS_PER_HOUR, 0, result);
      case MINUTE -> appendNumber(micros / MICROS_PER_MINUTE % 60, 0, result);
      case SECOND -> appendNumber(micros % MICROS_PER_MINUTE, 6, result);
      case MILLISECOND -> appendNumber(micros % MICROS_PER_MINUTE, 3, result);
      default -> appendNumber(micros % MICROS_PER_MINUTE, 0, result);
    }
  }

  private static long computeDateField(DateTimeUnit unit, long epochDay, Arguments row) {
    long date = Dates.toCivilDate(epochDay);
    long year = Dates.getYear(date);
    return switch (unit) {
      case DAY -> Dates.getDay(date);
      case WEEK -> Dates.getIsoWeek(epochDay);
      case MONTH -> Dates.getMonth(date);
      case QUARTER -> (Dates.getMonth(date) + 2) / 3;
      case YEAR -> skipZero(year);
      case DECADE -> Math.floorDiv(year, 10);
      case CENTURY -> skipZero(Math.ceilDiv(year, 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(year, 1000));
      case DOW -> Dates.getIsoDayOfWeek(epochDay) % 7;
      case ISODOW -> Dates.getIsoDayOfWeek(epochDay);
      case DOY -> Dates.getDayOfYear(epochDay);
      case ISOYEAR -> skipZero(Dates.getIsoYear(epochDay));
      default -> throw createUnsupportedUnit(row);
    };
  }

  /** The calendar has no year, century or millennium 0. */
  private static long skipZero(long ordinal) {
    return ordinal > 0 ? ordinal : ordinal - 1;
  }

  private static void appendIntervalField(DateTimeUnit unit, Arguments row, FlatVector result) {
    Interval interval = row.getInterval(1);
    int months = interval.months();
    if (isTimeUnit(unit)) {
      appendTimeField(unit, interval.micros(), result);
      return;
    }
    switch (unit) {
      case DAY -> appendNumber(interval.days(), 0, result);
      case MONTH -> appendNumber(months % 12, 0, result);
      case QUARTER -> appendNumber(months % 12 / 3 + 1, 0, result);
      case YEAR, DECADE, CENTURY, MILLENNIUM -> appendNumber(months / unit.getMonths(), 0, result);
      case EPOCH -> {
        // A year has 365.25 days here.
        long seconds = (months / 12) * 31_557_600L + (months % 12 * 30L + interval.days()) * 86_400;
        if (seconds == (int) seconds && interval.micros() >> 62 == interval.micros() >> 63) {
          appendNumber(seconds * MICROS_PER_SECOND + interval.micros(), 6, result);
        } else {
          appendDecimal(
              BigDecimal.valueOf(interval.micros(), 6).add(BigDecimal.valueOf(seconds)), result);
        }
      }
      default -> throw createUnsupportedUnit(row);
    }
  }

  private static void appendNumber(long unscaled, int scale, FlatVector result) {
    if (result instanceof DoubleVector doubles) {
      doubles.appendDouble(Decimals.toDouble(unscaled >> 63, unscaled, scale));
    } else if (scale == result.getType().scale()) {
      Decimals.appendUnscaled(result, unscaled >> 63, unscaled);
    } else {
      Decimals.appendBigDecimal(result, BigDecimal.valueOf(unscaled, scale));
    }
  }

  private static void appendDecimal(BigDecimal value, FlatVector result) {
    Kernels.appendObject(
        result instanceof DoubleVector ? (Object) value.doubleValue() : value, result);
  }

  private static Kernel createTruncationKernel(CallSite site, boolean isUtc) {
    DateTimeUnit constantUnit = findConstantUnit(site.arguments());
    if (isUtc && constantUnit != null && constantUnit.compareTo(DateTimeUnit.DAY) <= 0) {
      return (arguments, rowCount, result) ->
          truncateToMultiple(
              getLongs(arguments[1]),
              constantUnit.getMicros(),
              rowCount,
              resetLongs(result, rowCount));
    }
    return mapUnit(
            (unit, row, result) -> {
              ZoneId zone =
                  isUtc
                      ? ZoneOffset.UTC
                      : row.getCount() == 2
                          ? row.getZone()
                          : TimeZones.parseZoneArgument(row.getString(2));
              long local = TimeZones.toLocal(zone, row.getLong(1));
              long truncated = truncateLocal(unit, local, row);
              // A unit below a day keeps the offset, so that a repeated local hour stays distinct.
              ValueText.appendInteger(
                  isTimeUnit(unit)
                      ? row.getLong(1) + truncated - local
                      : TimeZones.toUtc(zone, truncated),
                  result);
            })
        .createKernel(site);
  }

  /** Events are mostly in time order, so the previous result usually saves the division. */
  private static void truncateToMultiple(long[] input, long width, int rowCount, long[] output) {
    long start = 0;
    for (int i = 0; i < rowCount; i++) {
      if (Long.compareUnsigned(input[i] - start, width) >= 0) {
        start = input[i] - Math.floorMod(input[i], width);
      }
      output[i] = start;
    }
  }

  private static long truncateLocal(DateTimeUnit unit, long local, Arguments row) {
    if (unit.getMicros() > 0) {
      // Weeks start on Monday, and 1970-01-01 was a Thursday.
      return local - Math.floorMod(local + 3 * MICROS_PER_DAY, unit.getMicros());
    }
    if (unit.getMonths() == 0) {
      throw createInvalidArgument("unit \"%s\" not recognized".formatted(row.getString(0)));
    }
    long date = Dates.toCivilDate(Math.floorDiv(local, MICROS_PER_DAY));
    long months = Dates.getYear(date) * 12 + Dates.getMonth(date) - 1;
    // Centuries and millennia start with year 1.
    months -=
        Math.floorMod(
            months - (unit.compareTo(DateTimeUnit.CENTURY) >= 0 ? 12 : 0), unit.getMonths());
    return Dates.toTimestamp(
        Dates.toEpochDay(Math.floorDiv(months, 12), Math.floorMod(months, 12) + 1, 1), 0);
  }

  private static Interval truncateInterval(DateTimeUnit unit, Arguments row) {
    Interval interval = row.getInterval(1);
    if (unit.getMonths() > 0) {
      return new Interval(interval.months() - interval.months() % unit.getMonths(), 0, 0);
    }
    if (unit.compareTo(DateTimeUnit.DAY) > 0) {
      throw createUnsupportedUnit(row);
    }
    long micros =
        unit == DateTimeUnit.DAY ? 0 : interval.micros() - interval.micros() % unit.getMicros();
    return new Interval(interval.months(), interval.days(), micros);
  }
}
