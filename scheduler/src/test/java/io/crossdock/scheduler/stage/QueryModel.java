package io.crossdock.scheduler.stage;

import java.util.Random;

/**
 * The costs of a query that scans a table, optionally shuffles, and returns a small result. Times
 * are those of a core with the speed 1, and include the kernel, the JIT compiler and collections.
 *
 * @param tableFraction the part of the table's files that it scans
 * @param shuffleBytesPerRow 0 if each task of the scan has only a few groups
 */
record QueryModel(
    String name, double tableFraction, double nanosPerRow, double shuffleBytesPerRow) {
  static final QueryModel SHORT = new QueryModel("short", 1.0 / 90, 25, 0);
  static final QueryModel MEDIUM = new QueryModel("medium", 1.0 / 3, 25, 0.02);
  static final QueryModel JOIN = new QueryModel("q14", 1, 25, 0);
  static final QueryModel AGGREGATION = new QueryModel("q15", 1, 55, 0.3);
  static final QueryModel SECOND_SCAN = new QueryModel("q16", 1, 30, 0.02);

  /** Draws from the benchmark's mix, in which 7% of the queries are heavy. */
  static QueryModel drawFromMix(Random random) {
    int percentile = random.nextInt(100);
    if (percentile < 93) {
      return percentile < 55 ? SHORT : MEDIUM;
    }
    return percentile < 96 ? JOIN : percentile < 98 ? SECOND_SCAN : AGGREGATION;
  }
}
