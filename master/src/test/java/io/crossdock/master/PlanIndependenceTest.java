package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.sql.optimizer.settings.Rewrite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The rows of a query depend on neither its plan nor its memory. */
@Timeout(1200)
class PlanIndependenceTest {
  private static final long SEED = Long.getLong("ties.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("ties.queries", 30);
  private static final String TABLES =
      """
      CREATE TABLE shipments AS SELECT (i % 30)::int AS day, (i * 7919 % 75000)::int AS customer_id,
        (i * 31 % 997)::int AS hub_id, md5(i::text) AS code, i * 7919 % 100003 AS weight
      FROM generate_series(1::bigint, 200000) i;
      CREATE TABLE events AS SELECT i % 1000 AS hub_id, md5(i::text) AS code, i * 7919 % 100003 AS weight
      FROM generate_series(1::bigint, 400000) i;
      CREATE TABLE contacts AS SELECT i % 75000 AS customer_id, i AS phone FROM generate_series(0, 149999) i;
      CREATE TABLE hubs AS SELECT i * 2 AS id, (i * 37 % 499)::bigint AS region FROM generate_series(0, 498) i
      """;
  private static final String JOIN =
      "shipments s JOIN contacts c ON c.customer_id = s.customer_id JOIN hubs h ON h.id = s.hub_id";

  private static final String RANKED =
      """
      (SELECT code, row_number() OVER (ORDER BY tied) AS n
       FROM (SELECT min(code) AS code, count(*) AS tied FROM events GROUP BY hub_id) g)
      """;
  private static final String ZEROS = "(VALUES (2, '-0'::float8), (1, 0)) v(y, x)";

  /** The clauses after FROM, an expression with many ties, and at least three other expressions. */
  private record Input(String clauses, String tiedValue, List<String> values) {}

  private static final List<Input> INPUTS =
      List.of(
          new Input(JOIN, "day", List.of("code", "phone", "region", "weight")),
          new Input(
              JOIN + " GROUP BY region, day",
              "count(*)",
              List.of("min(code)", "sum(phone)", "region", "max(weight)", "day")),
          new Input(
              "shipments JOIN hubs ON id = hub_id GROUP BY region",
              "count(*)",
              List.of("min(code)", "sum(weight)", "region", "count(DISTINCT weight)")),
          new Input(
              "events GROUP BY hub_id",
              "count(*)",
              List.of("min(code)", "sum(weight)", "max(code)")),
          new Input(
              "events GROUP BY hub_id",
              "count(*)",
              List.of(
                  "percentile_disc(0.5) WITHIN GROUP (ORDER BY weight)",
                  "percentile_disc(0.5) WITHIN GROUP (ORDER BY code)",
                  "sum(weight)")),
          new Input(
              "shipments",
              "day",
              List.of("code", "weight", "sum(weight) OVER (PARTITION BY hub_id)")));
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT * FROM %1$s t ORDER BY tied %2$s LIMIT 5",
          "SELECT c, a FROM %1$s t ORDER BY tied %2$s LIMIT 5 OFFSET 40",
          "SELECT DISTINCT ON (tied) * FROM %1$s t ORDER BY tied %2$s",
          "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY tied) n FROM %1$s t) u WHERE n <= 2 ORDER BY n",
          "SELECT a, c, lag(b) OVER (ORDER BY tied %2$s) FROM %1$s t ORDER BY a LIMIT 9",
          """
          SELECT x.b, y.c FROM (SELECT *, row_number() OVER (ORDER BY tied %2$s) n FROM %1$s t) x
          JOIN (SELECT *, row_number() OVER (ORDER BY tied %2$s) n FROM %1$s t) y ON x.n = y.n + 1 ORDER BY x.n LIMIT 3
          """);

  @TempDir Path directory;

  @Test
  void tiedRowsAreEqualUnderEveryPlan() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 4);
        Session session = cluster.openSession("master-1")) {
      runSql(session, TABLES);
      Random random = new Random(SEED);
      Map<String, List<String>> expectedRows = new LinkedHashMap<>();
      Stream.concat(
              Stream.generate(() -> generateQuery(random)).limit(QUERY_COUNT),
              Stream.of(
                  "SELECT day, code, phone, region FROM %s ORDER BY day LIMIT 3".formatted(JOIN),
                  "SELECT x.code, y.code FROM %1$s x JOIN %1$s y ON x.n = y.n + 1 ORDER BY x.n LIMIT 2"
                      .formatted(RANKED),
                  "SELECT percentile_disc(0) WITHIN GROUP (ORDER BY x), sum(y) FROM " + ZEROS,
                  "SELECT percentile_disc(0) WITHIN GROUP (ORDER BY x DESC) FROM " + ZEROS))
          .forEach(query -> expectedRows.put(query, runSql(session, query)));

      SoftAssertions assertions = new SoftAssertions();
      String allRewrites =
          Stream.of(Rewrite.values())
              .map(rewrite -> rewrite.name().toLowerCase(Locale.ROOT))
              .collect(Collectors.joining(","));
      for (String setting :
          List.of(
              "disabled_rewrites = '%s'".formatted(allRewrites),
              "size_estimate_factor = 1000",
              "operator_memory_kb = 2000")) {
        compareRows(cluster, setting, expectedRows, assertions);
      }
      for (int lostWorker : new int[] {4, 3}) {
        cluster.stopWorker("worker-" + lostWorker);
        waitUntil(() ->
            runSql(
                    session,
                    "SELECT 1 FROM system.nodes WHERE state = 'running' AND name = 'worker-%d'"
                        .formatted(lostWorker))
                .isEmpty());
        compareRows(cluster, "size_estimate_factor = 1", expectedRows, assertions);
      }
      assertions.assertAll();
    }
  }

  @Test
  void percentilesOfCountedValuesEqualThoseOfSortedRows() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2);
        Session session = cluster.openSession("master-1")) {
      // Group 0 has no value, and group 4 has two rows.
      runSql(
          session,
          """
          CREATE TABLE samples AS SELECT CASE WHEN i < 3 THEN 4 ELSE nullif(i % 4, 3) END AS g,
            CASE WHEN i % 4 > 0 THEN (i * 7919 % 101 - 50)::int END AS n, (i % 997 * 0.01)::numeric(9, 2) AS amount,
            (ARRAY['-Infinity', '-0', '0', '2.5', 'Infinity', 'NaN', NULL])[i % 7 + 1]::float8 AS x, 'v' || i % 13 AS label,
            CASE WHEN i % 4 > 0 THEN i::bigint * 7919 % 100003 - 30000 END AS wide
          FROM generate_series(1, 200000) i;
          CREATE TABLE labels AS SELECT DISTINCT label FROM samples;
          SET disabled_rewrites = 'percentile_selection'
          """);
      String fractions = "(ARRAY[0, 0.1, 0.25, 0.33333, 0.45, 0.5, 0.75, 1])";
      Map<String, List<String>> expectedRows = new LinkedHashMap<>();
      for (String template :
          List.of(
              "g, percentile_cont%s WITHIN GROUP (ORDER BY n) FROM samples GROUP BY g ORDER BY g",
              "g, percentile_disc%s WITHIN GROUP (ORDER BY n DESC) FROM samples GROUP BY g ORDER BY g",
              "g, percentile_cont%s WITHIN GROUP (ORDER BY x) FROM samples GROUP BY g ORDER BY g",
              "percentile_cont%s WITHIN GROUP (ORDER BY x DESC) FROM samples",
              "percentile_disc%s WITHIN GROUP (ORDER BY x) FROM samples",
              "percentile_disc%s WITHIN GROUP (ORDER BY label) FROM samples",
              "g, percentile_cont%s WITHIN GROUP (ORDER BY wide) FROM samples GROUP BY g ORDER BY g",
              "g, max(n), percentile_disc%s WITHIN GROUP (ORDER BY wide DESC) FROM samples GROUP BY g ORDER BY g",
              "percentile_cont%s WITHIN GROUP (ORDER BY x * wide) FILTER (WHERE n > 0) FROM samples",
              "percentile_disc%s WITHIN GROUP (ORDER BY x * wide) FROM samples",
              "percentile_cont%s WITHIN GROUP (ORDER BY wide) FILTER (WHERE g = 5) FROM samples",
              "percentile_cont%s WITHIN GROUP (ORDER BY amount) FILTER (WHERE amount IN (0.01, 5, 9)) FROM samples",
              "percentile_cont%s WITHIN GROUP (ORDER BY n) FILTER (WHERE g = 4) FROM samples",
              "percentile_disc%s WITHIN GROUP (ORDER BY n) FILTER (WHERE g = 5) FROM samples",
              """
              g, count(*), avg(n), percentile_cont%1$s WITHIN GROUP (ORDER BY n), count(DISTINCT label),
                percentile_disc%1$s WITHIN GROUP (ORDER BY amount)
              FROM samples JOIN labels USING (label) JOIN labels copy USING (label) GROUP BY g ORDER BY g
              """)) {
        String query = "SELECT " + template.formatted(fractions);
        assertThat(String.join("\n", runSql(session, "EXPLAIN " + query))).contains("value_count");
        expectedRows.put(query, runSql(session, query));
      }
      SoftAssertions.assertSoftly(assertions ->
          compareRows(
              cluster, "disabled_rewrites = 'percentile_counting'", expectedRows, assertions));
    }
  }

  @Test
  void spilledWindowKeepsTheRowsOfAFrameThatMovesBack() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(
          session,
          """
          SET timezone = 'Europe/Berlin';
          CREATE TABLE events AS SELECT i, day::timestamp + i * INTERVAL '4 seconds' AS t,
            hour::timestamptz + i * INTERVAL '0.16 seconds' AS z
          FROM generate_series(1, 21000) i, (VALUES ('2021-01-30', '2025-10-25 02:00+02'), ('2021-01-31', '2025-10-26 02:00+02'),
            ('2021-02-28', '2025-10-26 02:00+01'), ('2021-03-29', '2025-10-27 02:00+01'), ('2021-03-30', '2025-10-26 02:00+02'),
            ('2021-03-31', '2025-10-26 02:00+01')) starts(day, hour)
          """);
      Map<String, List<String>> expectedRows = new LinkedHashMap<>();
      for (String frame :
          List.of(
              "t RANGE INTERVAL '1 month' PRECEDING",
              "t DESC RANGE INTERVAL '1 month' PRECEDING",
              "t RANGE BETWEEN CURRENT ROW AND INTERVAL '1 month' FOLLOWING",
              "t RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL '1 month' PRECEDING",
              "t DESC RANGE BETWEEN INTERVAL '1 month' FOLLOWING AND UNBOUNDED FOLLOWING",
              "z RANGE INTERVAL '1 day' PRECEDING",
              "z RANGE BETWEEN CURRENT ROW AND INTERVAL '1 day' FOLLOWING")) {
        String query =
            "SELECT sum(total) FROM (SELECT sum(i) OVER (ORDER BY %s) AS total FROM events) w"
                .formatted(frame);
        expectedRows.put(query, runSql(session, query));
      }
      SoftAssertions.assertSoftly(assertions ->
          compareRows(
              cluster,
              "timezone = 'Europe/Berlin'; SET operator_memory_kb = 200",
              expectedRows,
              assertions));
    }
  }

  private static void compareRows(
      InProcessCluster cluster,
      String setting,
      Map<String, List<String>> expectedRows,
      SoftAssertions assertions) {
    try (Session session = cluster.openSession("master-1")) {
      runSql(session, "SET " + setting);
      expectedRows.forEach((query, expected) -> {
        assertThat(expected).as(query).isNotEmpty();
        assertions
            .assertThat(runSql(session, query))
            .as("%s: %s", setting, query)
            .isEqualTo(expected);
      });
    }
  }

  private static String generateQuery(Random random) {
    Input input = INPUTS.get(random.nextInt(INPUTS.size()));
    List<String> values = new ArrayList<>(input.values());
    Collections.shuffle(values, random);
    String subquery =
        "(SELECT %s AS a, %s AS b, %s AS tied, %s AS c FROM %s)"
            .formatted(
                values.get(0), values.get(1), input.tiedValue(), values.get(2), input.clauses());
    return TEMPLATES
        .get(random.nextInt(TEMPLATES.size()))
        .formatted(subquery, random.nextBoolean() ? "ASC" : "DESC");
  }
}
