package io.crossdock.vector.text;

/** Parses {@code YYYY-MM-DD[ HH:MM:SS[.ffffff]]} from bytes without allocation. */
public final class IsoTimestampParser {
  /** The result for any other spelling and for an invalid field. */
  public static final long NO_MATCH = Long.MIN_VALUE;

  private static final int[] FRACTION_FACTORS = {0, 100_000, 10_000, 1_000, 100, 10, 1};

  /** The length of a timestamp up to its minute. */
  private static final int MINUTE_LENGTH = 16;

  // The first 16 bytes of the previous valid timestamp, and their value.
  private long firstWord;
  private long secondWord;
  private long minuteMicros = NO_MATCH;

  /**
   * Like {@link #parseLocal} for at least 19 bytes, and faster in the minute of the previous call.
   * Not thread-safe.
   */
  public long parseDateAndTime(byte[] data, int start, int length) {
    long first = Utf8.readWord(data, start);
    long second = Utf8.readWord(data, start + Long.BYTES);
    if (first == firstWord && second == secondWord && minuteMicros != NO_MATCH) {
      return addSeconds(minuteMicros, data, start, length);
    }
    long micros = parseLocal(data, start, length);
    if (micros != NO_MATCH) {
      firstWord = first;
      secondWord = second;
      minuteMicros = micros - Math.floorMod(micros, Dates.MICROS_PER_MINUTE);
    }
    return micros;
  }

  /** Returns the microseconds since 1970-01-01. The separator may be a space or {@code T}. */
  public static long parseLocal(byte[] data, int start, int length) {
    if (length < 10 || data[start + 4] != '-' || data[start + 7] != '-') {
      return NO_MATCH;
    }
    int century = parseTwoDigits(data, start);
    int yearOfCentury = parseTwoDigits(data, start + 2);
    int year = century * 100 + yearOfCentury;
    int month = parseTwoDigits(data, start + 5);
    int day = parseTwoDigits(data, start + 8);
    if ((century | yearOfCentury) < 0 || year == 0 || !Dates.isValidDate(year, month, day)) {
      return NO_MATCH;
    }
    long micros = Dates.toEpochDay(year, month, day) * Dates.MICROS_PER_DAY;
    if (length == 10) {
      return micros;
    }
    if (length < 19
        || (data[start + 10] != ' ' && data[start + 10] != 'T')
        || data[start + 13] != ':') {
      return NO_MATCH;
    }
    int hour = parseTwoDigits(data, start + 11);
    int minute = parseTwoDigits(data, start + 14);
    if ((hour | minute) < 0 || hour > 23 || minute > 59) {
      return NO_MATCH;
    }
    return addSeconds(
        micros + (hour * 60L + minute) * Dates.MICROS_PER_MINUTE, data, start, length);
  }

  private static long addSeconds(long minuteStartMicros, byte[] data, int start, int length) {
    int second = parseTwoDigits(data, start + MINUTE_LENGTH + 1);
    if (data[start + MINUTE_LENGTH] != ':' || second < 0 || second > 59) {
      return NO_MATCH;
    }
    long micros = minuteStartMicros + second * Dates.MICROS_PER_SECOND;
    if (length == 19) {
      return micros;
    }
    if (length == 20 || length > 26 || data[start + 19] != '.') {
      return NO_MATCH;
    }
    int fraction = 0;
    for (int i = start + 20; i < start + length; i++) {
      int digit = data[i] - '0';
      if (digit < 0 || digit > 9) {
        return NO_MATCH;
      }
      fraction = fraction * 10 + digit;
    }
    return micros + (long) fraction * FRACTION_FACTORS[length - 20];
  }

  /**
   * Returns the UTC time of a timestamp that ends with {@code Z}, {@code +02} or {@code +02:00}.
   */
  public static long parseInstant(byte[] data, int start, int length) {
    if (length < 20) {
      return NO_MATCH;
    }
    int end = start + length;
    int suffix = data[end - 1] == 'Z' ? end - 1 : data[end - 3] == ':' ? end - 6 : end - 3;
    long local = suffix - start < 19 ? NO_MATCH : parseLocal(data, start, suffix - start);
    if (local == NO_MATCH || suffix == end - 1) {
      return local;
    }
    int hours = parseTwoDigits(data, suffix + 1);
    int minutes = suffix == end - 3 ? 0 : parseTwoDigits(data, suffix + 4);
    if ((data[suffix] != '+' && data[suffix] != '-')
        || (hours | minutes) < 0
        || hours > 15
        || minutes > 59) {
      return NO_MATCH;
    }
    return local
        - (data[suffix] == '-' ? -60 : 60) * (hours * 60L + minutes) * Dates.MICROS_PER_SECOND;
  }

  /** Returns a negative number unless both bytes are digits. */
  public static int parseTwoDigits(byte[] data, int position) {
    int tens = data[position] - '0';
    int ones = data[position + 1] - '0';
    return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? -1 : tens * 10 + ones;
  }
}
