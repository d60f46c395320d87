package io.crossdock.execution.function.datetime;

import static io.crossdock.execution.function.kernel.Kernels.createDivisionByZero;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Kernels.resetLongs;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.vector.Decimals.getLow;
import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.plan.Expression;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** The operators of dates, times and intervals. */
public final class DateTimeArithmetic {
  private DateTimeArithmetic() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(
            "round_time",
            "Internal: rounds to a multiple of the given microseconds, for `TIME(p)`.")
        .add(
            "time, bigint -> time",
            Kernels.mapToInteger(row -> {
              long unitMicros = Math.clamp(row.getLong(1), 1, Dates.MICROS_PER_SECOND);
              return Decimals.divideRounding(row.getLong(0), unitMicros) * unitMicros;
            }));
    FunctionTable.Definition addition =
        table
            .define("+", "Adds days or an interval. Months are added first, then days, then time.")
            .add(
                "date, bigint -> date",
                mapToInteger(row -> addDays(row.getLong(0), row.getLong(1), 1)))
            .add(
                "bigint, date -> date",
                mapToInteger(row -> addDays(row.getLong(1), row.getLong(0), 1)))
            .addRowFunction(
                "interval, interval -> interval",
                row -> row.getInterval(0).add(row.getInterval(1)));
    FunctionTable.Definition subtraction =
        table
            .define("-", "Subtracts days or an interval, or returns the difference of two values.")
            .add(
                "date, date -> integer",
                mapToInteger(row -> row.getLong(0) - row.getLong(1)),
                DENSE)
            .add(
                "date, bigint -> date",
                mapToInteger(row -> addDays(row.getLong(0), row.getLong(1), -1)))
            .add(
                "timestamp, timestamp -> interval",
                _ -> DateTimeArithmetic::subtractTimestamps,
                DENSE)
            .add(
                "timestamptz, timestamptz -> interval",
                _ -> DateTimeArithmetic::subtractTimestamps,
                DENSE)
            .addRowFunction(
                "time, time -> interval",
                row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)))
            .addRowFunction(
                "interval, interval -> interval",
                row -> row.getInterval(0).add(row.getInterval(1).negate()))
            .addRowFunction("interval -> interval", row -> row.getInterval(0).negate());
    for (String type : List.of("date", "timestamp", "timestamptz", "time")) {
      String result = " -> " + (type.equals("date") ? "timestamp" : type);
      Trait[] traits = type.equals("timestamp") ? new Trait[] {DENSE} : new Trait[0];
      addition.add(type + ", interval" + result, site -> createShiftKernel(site, 0, false), traits);
      addition.add("interval, " + type + result, site -> createShiftKernel(site, 1, false), traits);
      subtraction.add(
          type + ", interval" + result, site -> createShiftKernel(site, 0, true), traits);
    }
    // These come last, so that an untyped literal beside a time is an interval.
    addition
        .add(
            "date, time -> timestamp",
            mapToInteger(row -> Dates.toTimestamp(row.getLong(0), row.getLong(1))))
        .add(
            "time, date -> timestamp",
            mapToInteger(row -> Dates.toTimestamp(row.getLong(1), row.getLong(0))));
    table
        .define("*", "Multiplies an interval.")
        .addRowFunction(
            "interval, double -> interval",
            row -> row.getInterval(0).scale(field -> field * row.getDouble(1)))
        .addRowFunction(
            "double, interval -> interval",
            row -> row.getInterval(1).scale(field -> field * row.getDouble(0)));
    table
        .define("/", "Divides an interval.")
        .addRowFunction(
            "interval, double -> interval",
            row -> {
              if (row.getDouble(1) == 0) {
                throw createDivisionByZero();
              }
              return row.getInterval(0).scale(field -> field / row.getDouble(1));
            });
  }

  /** Appends an interval, given by its two words, divided by a positive {@code divisor}. */
  public static void appendIntervalQuotient(
      FlatVector output, long high, long micros, long divisor) {
    new Interval(Intervals.getMonths(high), Intervals.getDays(high), micros)
        .scale(field -> field / (double) divisor)
        .appendTo(output);
  }

  /** Adds or subtracts an interval that is given by its two words. */
  public static long shiftTimestamp(
      long timestamp, long high, long micros, boolean subtracts, ZoneId zone) {
    Interval interval = new Interval(Intervals.getMonths(high), Intervals.getDays(high), micros);
    return addInterval(timestamp, subtracts ? interval.negate() : interval, zone);
  }

  /** Adds an interval to an instant. Months and days keep the local time of {@code zone}. */
  public static long addInterval(long timestamp, Interval interval, ZoneId zone) {
    long result = timestamp;
    if (interval.months() != 0) {
      long local = TimeZones.toLocal(zone, result);
      long day = Dates.addMonths(Math.floorDiv(local, MICROS_PER_DAY), interval.months());
      result = TimeZones.toUtc(zone, Dates.toTimestamp(day, Math.floorMod(local, MICROS_PER_DAY)));
    }
    if (interval.days() != 0) {
      result =
          TimeZones.toUtc(
              zone, Dates.toTimestamp(interval.days(), TimeZones.toLocal(zone, result)));
    }
    long sum = result + interval.micros();
    return Dates.checkTimestamp(
        ((result ^ sum) & (interval.micros() ^ sum)) < 0 ? Long.MAX_VALUE : sum);
  }

  private static long addDays(long date, long days, int sign) {
    return Dates.checkDate(date + sign * Math.clamp(days, -(1L << 40), 1L << 40));
  }

  private static Kernel createShiftKernel(CallSite site, int timeIndex, boolean isNegated) {
    TypeKind kind = site.getType(timeIndex).kind();
    ZoneId zone = kind == TypeKind.TIMESTAMPTZ ? site.getZone() : ZoneOffset.UTC;
    boolean isConstant = site.arguments().get(1 - timeIndex) instanceof Expression.Literal;
    return (arguments, rowCount, result) -> {
      long[] output = resetLongs(result, rowCount);
      Interval first = Interval.readRow(arguments[1 - timeIndex], 0);
      if (isConstant
          && (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
          && first.months() == 0
          && (first.days() == 0
              || (zone instanceof ZoneOffset && first.days() == (short) first.days()))
          && first.micros() >> 56 == first.micros() >> 63) {
        long offset = first.days() * MICROS_PER_DAY + first.micros();
        addOffset(getLongs(arguments[timeIndex]), isNegated ? -offset : offset, rowCount, output);
        return;
      }
      for (int i = 0; i < rowCount; i++) {
        Interval interval = Interval.readRow(arguments[1 - timeIndex], i);
        interval = isNegated ? interval.negate() : interval;
        long time = getLow(arguments[timeIndex], i);
        output[i] =
            kind == TypeKind.TIME
                ? Math.floorMod(time + interval.micros() % MICROS_PER_DAY, MICROS_PER_DAY)
                : addInterval(
                    kind == TypeKind.DATE ? Dates.toTimestamp(time, 0) : time, interval, zone);
      }
    };
  }

  /** The offset is small, so a sum that wraps around is below the smallest timestamp. */
  private static void addOffset(long[] input, long offset, int rowCount, long[] output) {
    long min = 0;
    long max = 0;
    for (int i = 0; i < rowCount; i++) {
      long sum = input[i] + offset;
      min = Math.min(min, sum);
      max = Math.max(max, sum);
      output[i] = sum;
    }
    Dates.checkTimestamp(min);
    Dates.checkTimestamp(max);
  }

  private static void subtractTimestamps(FlatVector[] arguments, int rowCount, FlatVector result) {
    long[] left = getLongs(arguments[0]);
    long[] right = getLongs(arguments[1]);
    for (int i = 0; i < rowCount; i++) {
      long difference = left[i] - right[i];
      if (((left[i] ^ right[i]) & (left[i] ^ difference)) < 0) {
        throw Dates.createOutOfRange("interval");
      }
      ((Int128Vector) result)
          .appendInt128(
              Intervals.packHigh(0, (int) (difference / MICROS_PER_DAY)),
              difference % MICROS_PER_DAY);
    }
  }
}
