package io.crossdock.sqltests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.sqltests.SqlCluster;
import io.crossdock.testing.PostgresServer;
import io.crossdock.testing.differential.DatabasePair;
import io.crossdock.testing.differential.Outcome;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares joins, aggregations and windows with PostgreSQL on seeded tables that are large enough
 * for the operators to change their representation of keys and values. The system properties {@code
 * differential.seed} and {@code differential.tables} scale it up.
 */
class ManyKeysDifferentialTest {
  private static final long FIRST_SEED = Long.getLong("differential.seed", 1);
  private static final int TABLE_COUNT = Integer.getInteger("differential.tables", 7);

  /** Functions of the row number: ordered, shuffled, sparse, and changing from one to another. */
  private static final List<String> KEYS =
      List.of(
          "i / 3 - 7000",
          "i * 7919 % 50021",
          "i / 100 * 1000003 + i % 100 / 2",
          "i % 40000 * 230584300921369 - 4611686018427387904",
          "CASE WHEN i < 30000 THEN i ELSE i % 20000 * 99999999977 END",
          "9223372036854775807 - nullif(i % 45000, 9000)",
          "i % 20000 * 2");

  private static final List<String> SMALL_KEYS =
      List.of("i * 31 % 1999", "nullif(i % 700, 5) - 350", "2147483647 - i * 17 % 3000");
  private static final List<String> LABELS =
      List.of(
          "i % 5", "nullif(i % 90, 3)", "i * 13 % 40000", "i / 3", "i % (1 + i / 20000 * 9000)");
  private static final List<String> AMOUNTS =
      List.of(
          "(i * 37 % 2001 - 1000) * 0.01",
          "nullif(i % 7, 2) - 3",
          "CASE WHEN i % 29989 = 0 THEN 9999999999999999.99 ELSE i * 0.01 END");

  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), count(k), sum(k), sum(s), sum(length(label)) FROM (SELECT DISTINCT k, s, label FROM t) d",
          "SELECT right(label, 1), count(DISTINCT k), count(DISTINCT s) FROM t GROUP BY 1 ORDER BY 1",
          """
          SELECT t.label, count(*), sum(g.total - t.amount), max(g.scaled)
          FROM t JOIN (SELECT k, sum(amount) AS total, sum(amount) * 1000 AS scaled FROM t GROUP BY k) g USING (k)
          WHERE g.total > t.amount * 1.25 OR g.scaled <= t.amount GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 50
          """,
          """
          SELECT count(g.total), sum(g.total * t.s), sum(g.n) FROM t
          LEFT JOIN (SELECT k, sum(amount) AS total, count(amount) AS n FROM t WHERE i % 5 > 0 GROUP BY k) g USING (k)
          """,
          "SELECT count(*), sum(i) FROM t WHERE s IN (SELECT s FROM t WHERE i % 307 = 0) AND k IN (SELECT k FROM t WHERE i % 3 = 0)",
          """
          SELECT count(previous), sum(length(previous) * i), sum(wide * rank), count(*) FILTER (WHERE previous = label)
          FROM (SELECT i, label, wide, lag(label) OVER w AS previous, row_number() OVER w AS rank
                FROM (SELECT *, amount * 1000 AS wide FROM t) r WINDOW w AS (PARTITION BY k ORDER BY wide, i)) w
          """);

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void agreesWithPostgres() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        DatabasePair pair = new DatabasePair(postgres.openConnection(), CLUSTER.openConnection())) {
      for (long seed = FIRST_SEED; seed < FIRST_SEED + TABLE_COUNT; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        String definition =
            """
            CREATE TABLE t AS
            SELECT i, %s AS k, (%s)::integer AS s, 'label ' || (%s)::text AS label, (%s)::numeric(18, 2) AS amount
            FROM generate_series(1::bigint, 60000) AS r(i)
            """
                .formatted(
                    KEYS.get(Math.floorMod(seed, KEYS.size())),
                    chooseElement(SMALL_KEYS, random),
                    chooseElement(LABELS, random),
                    chooseElement(AMOUNTS, random));
        pair.executeSql(definition);
        DatabasePair.executeSql(pair.postgres(), "ANALYZE t");
        for (String sql : QUERIES) {
          String settings =
              "SET size_estimate_factor = %d; SET operator_memory_kb = %d"
                  .formatted(
                      chooseElement(List.of(1, 200), random),
                      chooseElement(List.of(0, 0, 400), random));
          DatabasePair.executeSql(pair.crossdock(), settings);
          Outcome expected = Outcome.runQuery(pair.postgres(), sql);
          assertThat(expected.isError()).as("%s: %s", sql, expected).isFalse();
          assertThat(expected.findDifference(Outcome.runQuery(pair.crossdock(), sql), false))
              .as("seed %d: %s; %s; %s", seed, definition, settings, sql)
              .isNull();
        }
        pair.executeSql("DROP TABLE t");
      }
    }
  }

  private static <T> T chooseElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
