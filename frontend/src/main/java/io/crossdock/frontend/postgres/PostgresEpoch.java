package io.crossdock.frontend.postgres;

import io.crossdock.vector.Intervals;

/** The origin of dates and timestamps in PostgreSQL's binary format, 2000-01-01, in Unix time. */
final class PostgresEpoch {
  static final int DAYS = 10_957;
  static final long MICROS = DAYS * Intervals.MICROS_PER_DAY;

  private PostgresEpoch() {}
}
