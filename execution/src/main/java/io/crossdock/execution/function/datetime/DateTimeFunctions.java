package io.crossdock.execution.function.datetime;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Kernels.resetLongs;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;
import static io.crossdock.execution.function.kernel.Trait.VOLATILE;
import static io.crossdock.vector.Decimals.getHigh;
import static io.crossdock.vector.Decimals.getLow;
import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;
import static io.crossdock.vector.text.Dates.MICROS_PER_HOUR;
import static io.crossdock.vector.text.Dates.MICROS_PER_MINUTE;
import static io.crossdock.vector.text.Dates.MICROS_PER_SECOND;

import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.plan.Expression;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TimeZones;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Functions that construct and convert dates, times and intervals. */
public final class DateTimeFunctions {
  private static final long SECONDS_BEFORE_2000 = 946_684_800;

  private DateTimeFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(
            "now, current_timestamp, transaction_timestamp",
            "The start time of the transaction, which a retry of a task keeps.")
        .add(
            "-> timestamptz", mapToInteger(row -> row.getSite().context().nowMicros()), INFALLIBLE);
    // The planner replaces the call by a constant, and streams refuse it.
    table
        .define(
            "statement_timestamp",
            "The start time of the statement; outside a transaction block it equals `now()`.")
        .add(
            "-> timestamptz", mapToInteger(row -> row.getSite().context().nowMicros()), INFALLIBLE);
    table
        .define("clock_timestamp", "The current time on the node that evaluates it.")
        .add(
            "-> timestamptz",
            mapToInteger(_ -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())),
            VOLATILE,
            INFALLIBLE);
    table
        .define("scheduled_time", "The due time of a scheduled or backfilled job run.")
        .add(
            "-> timestamptz",
            mapToInteger(row -> row.getSite().context().scheduledTimeMicros()),
            INFALLIBLE);
    table
        .define("localtimestamp", "`now()` in the session's time zone.")
        .add("-> timestamp", mapToInteger(DateTimeFunctions::getLocalNow), INFALLIBLE);
    table
        .define("current_date", "The date of `localtimestamp`.")
        .add(
            "-> date",
            mapToInteger(row -> Math.floorDiv(getLocalNow(row), MICROS_PER_DAY)),
            INFALLIBLE);
    table
        .define("localtime", "The time of `localtimestamp`.")
        .add(
            "-> time",
            mapToInteger(row -> Math.floorMod(getLocalNow(row), MICROS_PER_DAY)),
            INFALLIBLE);
    FunctionTable.Definition timezone =
        table.define(
            "timezone",
            "`value AT TIME ZONE zone`: converts between an instant and the local time of a zone.");
    for (String zoneType : List.of("text", "interval")) {
      timezone.add(zoneType + ", timestamptz -> timestamp", site -> createZoneKernel(site, true));
      timezone.add(zoneType + ", timestamp -> timestamptz", site -> createZoneKernel(site, false));
    }
    FunctionTable.Definition dateBin =
        table.define(
            "date_bin",
            "`date_bin(stride, value, origin)`: the start of the stride that contains the value.");
    FunctionTable.Definition age =
        table.define(
            "age",
            "The difference in years, months, days and time. One argument is subtracted from `current_date`.");
    FunctionTable.Definition date = table.define("date", "Casts to `date`.");
    for (String type : List.of("timestamptz", "timestamp")) {
      dateBin.add(
          "interval, %1$s, %1$s -> %1$s".formatted(type),
          mapToInteger(DateTimeFunctions::computeBin));
      age.addRowFunction("%1$s, %1$s? -> interval".formatted(type), DateTimeFunctions::computeAge);
    }
    FunctionTable.Definition isFinite =
        table.define("isfinite", "False for `infinity` and `-infinity`.");
    for (String type : List.of("timestamptz", "timestamp", "date")) {
      isFinite.addRowFunction(
          type + " -> boolean",
          type.equals("date")
              ? row -> !Dates.isInfiniteDate(row.getLong(0))
              : row -> !Dates.isInfiniteTimestamp(row.getLong(0)),
          INFALLIBLE);
    }
    isFinite.addRowFunction("interval -> boolean", _ -> true, INFALLIBLE);
    for (String type : List.of("text", "date", "timestamp", "timestamptz")) {
      date.add(
          type + " -> date",
          site -> Casts.bindKernel(site.getType(0), DataType.DATE, site.context()).kernel());
    }
    table
        .define("to_timestamp", "Converts seconds since 1970-01-01 UTC.")
        .add("double -> timestamptz", mapToInteger(row -> convertEpochSeconds(row.getDouble(0))));
    table
        .define("make_date", "From year, month and day.")
        .add("bigint, bigint, bigint -> date", mapToInteger(DateTimeFunctions::makeDate));
    table
        .define("make_time", "From hour, minute and seconds.")
        .add("bigint, bigint, double -> time", mapToInteger(row -> makeTime(row, 0)));
    String fields = "bigint, bigint, bigint, bigint, bigint, double";
    table
        .define("make_timestamp", "From year, month, day, hour, minute and seconds.")
        .add(
            fields + " -> timestamp",
            mapToInteger(row -> Dates.toTimestamp(makeDate(row), makeTime(row, 3))));
    table
        .define(
            "make_timestamptz", "Like `make_timestamp`, in the given or the session's time zone.")
        .add(
            fields + ", text? -> timestamptz",
            mapToInteger(row ->
                TimeZones.toUtc(
                    row.getCount() == 7
                        ? TimeZones.parseOffsetOrZone(row.getString(6))
                        : row.getZone(),
                    Dates.toTimestamp(makeDate(row), makeTime(row, 3)))));
    table
        .define("make_interval", "From years, months, weeks, days, hours, minutes and seconds.")
        .addRowFunction(
            "integer?, ".repeat(6) + "double? -> interval",
            row ->
                Interval.of(
                        row.getLong(0, 0) * 12 + row.getLong(1, 0),
                        row.getLong(2, 0) * 7 + row.getLong(3, 0),
                        row.getLong(4, 0) * MICROS_PER_HOUR + row.getLong(5, 0) * MICROS_PER_MINUTE)
                    .add(new Interval(0, 0, row.getCount() == 7 ? toMicros(row.getDouble(6)) : 0)));
    table
        .define("justify_hours", "Converts each 24 hours to a day.")
        .addRowFunction("interval -> interval", row -> row.getInterval(0).justifyHours());
    table
        .define("justify_days", "Converts each 30 days to a month.")
        .addRowFunction("interval -> interval", row -> row.getInterval(0).justifyDays());
    table
        .define("justify_interval", "Both conversions, with one sign for all fields.")
        .addRowFunction("interval -> interval", row -> row.getInterval(0).justify());
  }

  private static long getLocalNow(Arguments row) {
    return TimeZones.toLocal(row.getZone(), row.getSite().context().nowMicros());
  }

  /** PostgreSQL rounds the seconds since 2000-01-01. */
  private static long convertEpochSeconds(double seconds) {
    return Dates.checkTimestamp(
        toMicros(seconds - SECONDS_BEFORE_2000) + SECONDS_BEFORE_2000 * MICROS_PER_SECOND);
  }

  private static long toMicros(double seconds) {
    if (!(Math.abs(seconds) < 9.2e12)) {
      throw Dates.createOutOfRange("timestamp");
    }
    return (long) Math.rint(seconds * MICROS_PER_SECOND);
  }

  private static Kernel createZoneKernel(CallSite site, boolean toLocal) {
    boolean isConstant = site.arguments().getFirst() instanceof Expression.Literal;
    return (arguments, rowCount, result) -> {
      long[] input = getLongs(arguments[1]);
      long[] output = resetLongs(result, rowCount);
      ZoneId zone = null;
      for (int i = 0; i < rowCount; i++) {
        if (zone == null || !isConstant) {
          zone = readZone(arguments[0], i);
        }
        output[i] =
            toLocal
                ? Dates.checkTimestamp(TimeZones.toLocal(zone, input[i]))
                : TimeZones.toUtc(zone, input[i]);
      }
    };
  }

  private static ZoneId readZone(FlatVector vector, int row) {
    if (vector instanceof BytesVector) {
      return TimeZones.parseZoneArgument(vector.getString(row));
    }
    long seconds = getLow(vector, row) / MICROS_PER_SECOND;
    if (getHigh(vector, row) != 0 || Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw createInvalidArgument(
          "an interval time zone must be at most 18 hours, without months or days");
    }
    return ZoneOffset.ofTotalSeconds((int) seconds);
  }

  private static long computeBin(Arguments row) {
    Interval stride = row.getInterval(0);
    if (stride.months() != 0) {
      throw QueryException.createUnsupported(
          "date_bin with an interval that contains months or years");
    }
    try {
      long width =
          Math.addExact(Math.multiplyExact(stride.days(), MICROS_PER_DAY), stride.micros());
      if (width <= 0) {
        throw new QueryException(
            SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
      }
      long offset = Math.floorMod(Math.subtractExact(row.getLong(1), row.getLong(2)), width);
      return Dates.checkTimestamp(Math.subtractExact(row.getLong(1), offset));
    } catch (ArithmeticException _) {
      throw Dates.createOutOfRange("interval");
    }
  }

  private static Interval computeAge(Arguments row) {
    long now = getLocalNow(row);
    long first =
        row.getCount() == 1
            ? now - Math.floorMod(now, MICROS_PER_DAY)
            : Casts.readLocalTimestamp(row, 0);
    long second = Casts.readLocalTimestamp(row, row.getCount() - 1);
    long later = Math.max(first, second);
    long earlier = Math.min(first, second);
    long laterDate = Dates.toCivilDate(Math.floorDiv(later, MICROS_PER_DAY));
    long earlierDate = Dates.toCivilDate(Math.floorDiv(earlier, MICROS_PER_DAY));
    long micros = Math.floorMod(later, MICROS_PER_DAY) - Math.floorMod(earlier, MICROS_PER_DAY);
    int days = Dates.getDay(laterDate) - Dates.getDay(earlierDate) - (micros < 0 ? 1 : 0);
    long months =
        (Dates.getYear(laterDate) - Dates.getYear(earlierDate)) * 12
            + Dates.getMonth(laterDate)
            - Dates.getMonth(earlierDate);
    if (days < 0) {
      days += Dates.getMonthLength(Dates.getYear(earlierDate), Dates.getMonth(earlierDate));
      months--;
    }
    Interval age = Interval.of(months, days, Math.floorMod(micros, MICROS_PER_DAY));
    return first < second ? age.negate() : age;
  }

  private static long makeDate(Arguments row) {
    long year = row.getLong(0) < 0 ? row.getLong(0) + 1 : row.getLong(0);
    if (row.getLong(0) == 0
        || year != (int) year
        || !Dates.isValidDate(year, row.getLong(1), row.getLong(2))) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date field value out of range: %d-%02d-%02d"
              .formatted(row.getLong(0), row.getLong(1), row.getLong(2)));
    }
    return Dates.checkDate(Dates.toEpochDay(year, (int) row.getLong(1), (int) row.getLong(2)));
  }

  private static long makeTime(Arguments row, int firstIndex) {
    long hour = row.getLong(firstIndex);
    long minute = row.getLong(firstIndex + 1);
    double seconds = row.getDouble(firstIndex + 2);
    long micros =
        hour * MICROS_PER_HOUR
            + minute * MICROS_PER_MINUTE
            + (long) Math.rint(seconds * MICROS_PER_SECOND);
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || !(seconds >= 0 && seconds <= 60)
        || micros > MICROS_PER_DAY) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time field value out of range: %d:%02d:%s".formatted(hour, minute, seconds));
    }
    return micros;
  }
}
