package io.crossdock.execution.function.kernel;

import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.text.Dates;
import java.util.function.DoubleUnaryOperator;

/** One INTERVAL value, with PostgreSQL's arithmetic. */
public record Interval(int months, int days, long micros) {
  public static Interval of(long months, long days, long micros) {
    if (months != (int) months || days != (int) days) {
      throw Dates.createOutOfRange("interval");
    }
    return new Interval((int) months, (int) days, micros);
  }

  public static Interval readRow(FlatVector vector, int row) {
    long high = Decimals.getHigh(vector, row);
    return new Interval(
        Intervals.getMonths(high), Intervals.getDays(high), Decimals.getLow(vector, row));
  }

  public void appendTo(FlatVector vector) {
    ((Int128Vector) vector).appendInt128(Intervals.packHigh(months, days), micros);
  }

  public Interval add(Interval other) {
    long sum = micros + other.micros;
    if (((micros ^ sum) & (other.micros ^ sum)) < 0) {
      throw Dates.createOutOfRange("interval");
    }
    return of((long) months + other.months, (long) days + other.days, sum);
  }

  public Interval negate() {
    if (micros == Long.MIN_VALUE) {
      throw Dates.createOutOfRange("interval");
    }
    return of(-(long) months, -(long) days, -micros);
  }

  /** Scales each field. Fractions of a month carry into days, and those of a day into time. */
  public Interval scale(DoubleUnaryOperator operation) {
    double scaledMonths = operation.applyAsDouble(months);
    double scaledDays = operation.applyAsDouble(days);
    double carriedDays = roundToMillionths((scaledMonths % 1) * Intervals.DAYS_PER_MONTH);
    double carriedSeconds =
        roundToMillionths((scaledDays % 1 + carriedDays - (long) carriedDays) * 86_400);
    long wholeDays = (long) (carriedSeconds / 86_400);
    double scaledMicros =
        Math.rint(
            operation.applyAsDouble((double) micros)
                + (carriedSeconds - wholeDays * 86_400.0) * 1e6);
    if (!(Math.abs(scaledMicros) < 0x1p63) || !(Math.abs(scaledDays) < 0x1p32)) {
      throw Dates.createOutOfRange("interval");
    }
    return of(
        (long) scaledMonths,
        (long) scaledDays + wholeDays + (long) carriedDays,
        (long) scaledMicros);
  }

  /** Converts each 24 hours to a day, and gives the days and the time the same sign. */
  public Interval justifyHours() {
    long totalDays = days + micros / Dates.MICROS_PER_DAY;
    long rest = micros % Dates.MICROS_PER_DAY;
    int borrow = Long.signum(totalDays) == -Long.signum(rest) ? Long.signum(totalDays) : 0;
    return of(months, totalDays - borrow, rest + borrow * Dates.MICROS_PER_DAY);
  }

  /** Converts each 30 days to a month, and gives the months and the days the same sign. */
  public Interval justifyDays() {
    long total = (long) months * Intervals.DAYS_PER_MONTH + days;
    return of(total / Intervals.DAYS_PER_MONTH, total % Intervals.DAYS_PER_MONTH, micros);
  }

  /** Applies both justifications, so that all fields have the same sign. */
  public Interval justify() {
    long totalDays = (long) months * Intervals.DAYS_PER_MONTH + days;
    return of(0, totalDays, micros).justifyHours().justifyDays();
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
