package io.crossdock.faulttests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.PostgresServer;
import io.crossdock.testing.TestCluster;
import io.crossdock.testing.differential.DatabasePair;
import io.crossdock.testing.differential.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares concurrent queries that spill with PostgreSQL. The system properties {@code
 * differential.seed}, {@code .queries}, {@code .threads} and {@code .options} (of {@code cluster
 * start}) scale it up.
 */
class SpillDifferentialTest {
  private static final long FIRST_SEED = Long.getLong("differential.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("differential.queries", 8);
  private static final int THREAD_COUNT = Integer.getInteger("differential.threads", 2);

  /** The values that these aggregates collect exceed the memory of a worker. */
  private static final List<String> COLLECTING_QUERIES =
      List.of(
          "SELECT percentile_disc(0.7) WITHIN GROUP (ORDER BY t) FROM facts",
          "SELECT sum(length(s)), max(md5(s)) FROM (SELECT string_agg(t, ',' ORDER BY t) AS s FROM details GROUP BY n) groups");

  @Test
  void agreesWithPostgres() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        TestCluster cluster =
            TestCluster.start(
                "spill",
                System.getProperty("differential.options", "--masters=1 --worker-memory=256MB")
                    .split(" "));
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      try (DatabasePair pair =
          new DatabasePair(postgres.openConnection(), cluster.openConnection())) {
        for (String definition : SpillQueryGenerator.TABLE_DEFINITIONS) {
          pair.executeSql(definition);
        }
        DatabasePair.executeSql(pair.postgres(), "ANALYZE");
      }
      List<Future<String>> comparisons =
          executor.invokeAll(
              Stream.concat(
                      COLLECTING_QUERIES.stream(),
                      LongStream.range(FIRST_SEED, FIRST_SEED + QUERY_COUNT)
                          .mapToObj(seed -> new SpillQueryGenerator(seed).createQuery()))
                  .<Callable<String>>map(sql -> () -> compareQuery(postgres, cluster, sql))
                  .toList());
      List<String> differences = new ArrayList<>();
      for (Future<String> comparison : comparisons) {
        differences.add(comparison.get());
      }
      differences.removeIf(Objects::isNull);
      long spilledCount =
          Long.parseLong(
              cluster
                  .queryRows(
                      "SELECT count(*) FROM system.jobs WHERE kind = 'query' AND spilled_bytes > 0")
                  .getFirst());
      System.out.printf(
          "Compared %d queries, of which %d spilled; %d differ%n",
          comparisons.size(), spilledCount, differences.size());
      assertThat(String.join("\n", differences)).isEmpty();
      assertThat(spilledCount).isPositive();
    }
  }

  /** Returns the difference between the two results, or null. */
  private static String compareQuery(PostgresServer postgres, TestCluster cluster, String sql)
      throws SQLException {
    try (DatabasePair pair =
        new DatabasePair(postgres.openConnection(), cluster.openConnection())) {
      pair.executeSql("SET statement_timeout = '10min'");
      // With less, PostgreSQL evaluates IN by a nested loop.
      DatabasePair.executeSql(
          pair.postgres(), "SET work_mem = '256MB'; SET max_parallel_workers_per_gather = 0");
      Outcome expected = Outcome.runQuery(pair.postgres(), sql);
      String difference =
          expected.isError()
              ? expected.message()
              : expected.findDifference(Outcome.runQuery(pair.crossdock(), sql), false);
      return difference == null ? null : "%s%n  %s".formatted(difference, sql);
    }
  }
}
