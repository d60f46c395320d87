package io.crossdock.execution.function.datetime;

import static io.crossdock.vector.Intervals.MICROS_PER_DAY;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.LastValueCache;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.DateTimeUnit;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.ToLongBiFunction;

/** Trino's {@code date_add} and {@code date_diff}. Days and longer units follow the local time. */
public final class CalendarUnits {
  private static final LocalDateTime EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);

  private CalendarUnits() {}

  public static void defineFunctions(FunctionTable table) {
    FunctionTable.Definition difference =
        table.define(
            "date_diff",
            "The number of whole units, from `'microsecond'` to `'year'`, from the first time to the second.");
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      difference.add(
          "text, %s, %s -> bigint".formatted(type, type), mapUnits(CalendarUnits::countUnits));
    }
    FunctionTable.Definition addition =
        table.define("date_add", "Adds a number of units, as in `date_add('month', 3, day)`.");
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      addition.add(
          "text, bigint, %s -> %s".formatted(type, type), mapUnits(CalendarUnits::addUnits));
    }
  }

  private static KernelFactory mapUnits(ToLongBiFunction<Arguments, Interval> function) {
    return site -> {
      LastValueCache<String, Interval> units = new LastValueCache<>(CalendarUnits::parseUnit);
      String constantName = CallSite.findConstantText(site.arguments().getFirst());
      return Kernels.mapToInteger(row ->
              function.applyAsLong(
                  row, units.getValue(constantName != null ? constantName : row.getString(0))))
          .createKernel(site);
    };
  }

  private static Interval parseUnit(String name) {
    return switch (DateTimeUnit.findUnit(name)) {
      case YEAR -> new Interval(12, 0, 0);
      case QUARTER -> new Interval(3, 0, 0);
      case MONTH -> new Interval(1, 0, 0);
      case WEEK -> new Interval(0, 7, 0);
      case DAY -> new Interval(0, 1, 0);
      case HOUR -> new Interval(0, 0, 3_600_000_000L);
      case MINUTE -> new Interval(0, 0, 60_000_000);
      case SECOND -> new Interval(0, 0, 1_000_000);
      case MILLISECOND -> new Interval(0, 0, 1_000);
      case MICROSECOND -> new Interval(0, 0, 1);
      case null, default ->
          throw Kernels.createInvalidArgument("unit \"%s\" not recognized".formatted(name));
    };
  }

  private static long addUnits(Arguments row, Interval unit) {
    TypeKind kind = row.getSite().getType(2).kind();
    if (kind == TypeKind.DATE && unit.micros() != 0) {
      throw Kernels.createInvalidArgument("date_add of a date requires a unit of at least one day");
    }
    try {
      int calendarCount = unit.micros() == 0 ? Math.toIntExact(row.getLong(1)) : 0;
      Interval shift =
          new Interval(
              Math.multiplyExact(unit.months(), calendarCount),
              Math.multiplyExact(unit.days(), calendarCount),
              Math.multiplyExact(unit.micros(), row.getLong(1)));
      long time = DateTimeArithmetic.addInterval(readMicros(row, 2), shift, getZone(row));
      return kind == TypeKind.DATE ? time / MICROS_PER_DAY : time;
    } catch (ArithmeticException _) {
      throw createRangeError();
    }
  }

  private static long countUnits(Arguments row, Interval unit) {
    try {
      long start = readMicros(row, 1);
      long end = readMicros(row, 2);
      if (unit.micros() != 0) {
        return Math.subtractExact(end, start) / unit.micros();
      }
      ZoneId zone = getZone(row);
      start = toLocalMicros(start, zone);
      end = toLocalMicros(end, zone);
      if (unit.days() != 0) {
        return Math.subtractExact(end, start) / (unit.days() * MICROS_PER_DAY);
      }
      return (start <= end ? countMonths(start, end) : -countMonths(end, start)) / unit.months();
    } catch (ArithmeticException _) {
      throw createRangeError();
    }
  }

  /** Returns the most months whose addition to {@code start} does not pass {@code end}. */
  private static long countMonths(long start, long end) {
    LocalDateTime first = EPOCH.plus(start, ChronoUnit.MICROS);
    LocalDateTime last = EPOCH.plus(end, ChronoUnit.MICROS);
    long monthCount =
        12L * (last.getYear() - first.getYear()) + last.getMonthValue() - first.getMonthValue();
    return first.plusMonths(monthCount).isAfter(last) ? monthCount - 1 : monthCount;
  }

  private static long toLocalMicros(long micros, ZoneId zone) {
    return Math.addExact(
        micros,
        1_000_000L
            * zone.getRules()
                .getOffset(Instant.ofEpochSecond(Math.floorDiv(micros, 1_000_000)))
                .getTotalSeconds());
  }

  private static ZoneId getZone(Arguments row) {
    return row.getSite().getType(2).kind() == TypeKind.TIMESTAMPTZ ? row.getZone() : ZoneOffset.UTC;
  }

  private static long readMicros(Arguments row, int index) {
    return row.getSite().getType(index).kind() == TypeKind.DATE
        ? Math.multiplyExact(row.getLong(index), MICROS_PER_DAY)
        : row.getLong(index);
  }

  private static QueryException createRangeError() {
    return new QueryException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
  }
}
