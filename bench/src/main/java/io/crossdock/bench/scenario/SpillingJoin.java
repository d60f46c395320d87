package io.crossdock.bench.scenario;

import static java.util.stream.Collectors.joining;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.runtime.RunClock;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A batch join of two generated inputs of equal size. Every column is pseudo-random and is compared
 * with the other side's, so no plan can avoid shuffling it.
 */
record SpillingJoin(long rowCount) {
  private static final int COLUMN_COUNT = 7;
  private static final int ROW_BYTES = (1 + COLUMN_COUNT) * Long.BYTES;

  /** A prime above every row count that fits the arithmetic, so that it permutes the keys. */
  private static final long KEY_MULTIPLIER = 2_147_483_647;

  private static final long VALUE_MODULUS = (1L << 57) - 13;
  private static final long FIRST_VALUE_MULTIPLIER = 3_037_000_493L;
  private static final long MULTIPLIER_STEP = 104_729_011;

  /** Without it, the values of a block would be ascending multiples, which compress well. */
  private static final long SCRAMBLE_MULTIPLIER = 1_327_217_885;

  static SpillingJoin ofBuildBytes(double buildBytes) {
    return new SpillingJoin((long) Math.ceil(buildBytes / ROW_BYTES));
  }

  private static long getMultiplier(int column) {
    return FIRST_VALUE_MULTIPLIER + column * MULTIPLIER_STEP;
  }

  private static long computeValue(long row, long multiplier) {
    return row * SCRAMBLE_MULTIPLIER % Integer.MAX_VALUE * multiplier % VALUE_MODULUS;
  }

  private String formatInput(long keyMultiplier) {
    return "(SELECT i * %d %% %d AS k, %s FROM generate_series(0::BIGINT, %d) AS s(i))"
        .formatted(
            keyMultiplier,
            rowCount,
            IntStream.range(0, COLUMN_COUNT)
                .mapToObj(column ->
                    "i * %d %% %d * %d %% %d AS c%d"
                        .formatted(
                            SCRAMBLE_MULTIPLIER,
                            Integer.MAX_VALUE,
                            getMultiplier(column),
                            VALUE_MODULUS,
                            column))
                .collect(joining(", ")),
            rowCount - 1);
  }

  /** Runs the join, which is cancelled at {@code deadlineSeconds}, and returns its counts. */
  Execution runJoin(SqlClient client, RunClock clock, double deadlineSeconds) throws SQLException {
    client.executeSql("SET workload_class = 'batch'");
    String sql =
        "SELECT count(*), %s FROM %s a JOIN %s b ON a.k = b.k"
            .formatted(
                IntStream.range(0, COLUMN_COUNT)
                    .mapToObj(
                        column -> "count(*) FILTER (WHERE a.c%d > b.c%d)".formatted(column, column))
                    .collect(joining(", ")),
                formatInput(1),
                formatInput(KEY_MULTIPLIER));
    return Execution.runQuery(
        client,
        new Query("spilling_join", "batch", sql),
        clock,
        clock.getSeconds(),
        deadlineSeconds);
  }

  Check checkResult(Execution execution) {
    String name = "The join finishes with the right answer";
    QueryResult result = execution.result();
    if (result == null) {
      return Check.of(name, String.valueOf(execution.error()), false);
    }
    List<Long> expectedCounts = new ArrayList<>(List.of(rowCount));
    for (int column = 0; column < COLUMN_COUNT; column++) {
      long multiplier = getMultiplier(column);
      expectedCounts.add(
          LongStream.range(0, rowCount)
              .parallel()
              .filter(row ->
                  computeValue(row * KEY_MULTIPLIER % rowCount, multiplier)
                      > computeValue(row, multiplier))
              .count());
    }
    return Check.of(
        name,
        "%,d rows a side".formatted(rowCount),
        result.findDifference(QueryResult.of(List.of(expectedCounts))).stream().toList());
  }
}
