package io.crossdock.vector;

/** The layout and order of INTERVAL values. For comparison, a month is 30 days of 24 hours. */
public final class Intervals {
  public static final long MICROS_PER_DAY = 86_400_000_000L;
  public static final int DAYS_PER_MONTH = 30;

  private Intervals() {}

  /** Returns the high word of an interval. Its low word is the microsecond count. */
  public static long packHigh(int months, int days) {
    return ((long) months << 32) | Integer.toUnsignedLong(days);
  }

  public static int getMonths(long high) {
    return (int) (high >> 32);
  }

  public static int getDays(long high) {
    return (int) high;
  }

  /** Returns the length in whole days, rounded down. */
  public static long getNormalizedDays(long high, long micros) {
    return (long) getMonths(high) * DAYS_PER_MONTH
        + getDays(high)
        + Math.floorDiv(micros, MICROS_PER_DAY);
  }

  /** Returns the part of the length that {@link #getNormalizedDays} omits. */
  public static long getNormalizedMicros(long micros) {
    return Math.floorMod(micros, MICROS_PER_DAY);
  }

  public static int compare(long leftHigh, long leftMicros, long rightHigh, long rightMicros) {
    int order =
        Long.compare(
            getNormalizedDays(leftHigh, leftMicros), getNormalizedDays(rightHigh, rightMicros));
    return order != 0
        ? order
        : Long.compare(getNormalizedMicros(leftMicros), getNormalizedMicros(rightMicros));
  }
}
