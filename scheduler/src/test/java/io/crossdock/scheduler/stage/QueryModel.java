package io.crossdock.scheduler.stage;

import java.util.List;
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

  private record Template(
      String name,
      int weight,
      int minDays,
      int maxDays,
      double nanosPerRow,
      double shuffleBytesPerRow) {}

  private static final List<Template> FREIGHT_TEMPLATES =
      List.of(
          new Template("short", 60, 1, 3, 17, 0),
          new Template("medium q09", 8, 14, 28, 23, 0),
          new Template("medium q10", 7, 7, 21, 42, 0.2),
          new Template("medium q11", 5, 7, 14, 45, 0.1),
          new Template("medium q12", 6, 14, 35, 16, 0),
          new Template("medium q13", 4, 14, 28, 18, 0.02),
          new Template("heavy q14", 4, 80, 90, 11, 0.001),
          new Template("heavy q15", 3, 80, 90, 25, 0.03),
          new Template("heavy q16", 3, 80, 90, 33, 0.006));

  /** Draws from the benchmark's mix, in which 7% of the queries are heavy. */
  static QueryModel drawFromMix(Random random) {
    int percentile = random.nextInt(100);
    if (percentile < 93) {
      return percentile < 55 ? SHORT : MEDIUM;
    }
    return percentile < 96 ? JOIN : percentile < 98 ? SECOND_SCAN : AGGREGATION;
  }

  static final QueryModel NIGHTLY_JOIN = new QueryModel("nightly", 1.0 / 3, 185, 0);

  /**
   * Draws from the freight templates, with the CPU times of the trial on 8 machines.
   *
   * @param costFactor multiplies the time per row of all queries
   * @param joinFactor multiplies that of q14 and q15 again, which is 3.5 without projections
   */
  static QueryModel drawFromFreightMix(Random random, double costFactor, double joinFactor) {
    int percentile = random.nextInt(100);
    for (Template template : FREIGHT_TEMPLATES) {
      percentile -= template.weight();
      if (percentile < 0) {
        boolean isJoin = template.name().matches(".*q1[45]");
        return new QueryModel(
            template.name(),
            random.nextInt(template.minDays(), template.maxDays() + 1) / 90.0,
            template.nanosPerRow() * costFactor * (isJoin ? joinFactor : 1),
            template.shuffleBytesPerRow() * costFactor);
      }
    }
    throw new AssertionError("the weights must add up to 100");
  }
}
