package io.crossdock.catalog;

import com.google.common.math.LongMath;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;

/** Intervals of a fixed length, in which a day has 24 hours. */
public final class Durations {
  private Durations() {}

  /** Returns the length of an interval, or -1 if it has months. */
  public static long toMicros(ScalarValue.Int128Value interval) {
    return Intervals.getMonths(interval.high()) != 0
        ? -1
        : LongMath.saturatedAdd(
            interval.low(),
            LongMath.saturatedMultiply(
                Intervals.getDays(interval.high()), Intervals.MICROS_PER_DAY));
  }
}
