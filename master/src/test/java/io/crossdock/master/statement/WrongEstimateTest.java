package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables are skewed and correlated, so that uniform estimates are far too low. */
@Timeout(300)
class WrongEstimateTest {
  private static final String COMMON_SHIPMENTS =
      "s.status = 'DELIVERED' AND s.country = 'DE' AND s.currency = 'EUR'";

  /** One of the 10,000 customers has most shipments, which no filter of a single table shows. */
  private static final String HOT_CUSTOMER_JOIN =
      "FROM events e JOIN shipments s ON e.shipment_id = s.id JOIN customers c ON s.customer_id = c.id WHERE c.name = 'c0'";

  private static final String PLAIN_REWRITES = "bucketed_copies, sorted_copies, key_indexes";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void createTables() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession("master-1");
    runSql(
        session,
        """
        CREATE TABLE shipments AS
        SELECT i * 7000003 % 2200000 AS id, CASE WHEN i % 10 = 0 THEN i / 10 % 10000 ELSE 0 END AS customer_id,
               CASE WHEN i % 20 <> 0 THEN 'DELIVERED' ELSE 'S' || i / 20 % 19 END AS status,
               CASE WHEN i % 10 <> 3 THEN 'DE' ELSE 'C' || i / 10 % 199 END AS country,
               CASE WHEN i % 10 <> 3 THEN 'EUR' ELSE 'X' || i / 10 % 59 END AS currency
        FROM generate_series(0::bigint, 2199999) g(i);
        CREATE TABLE events WITH (partitioning = 'day(seen_at)') AS
        SELECT i * 13 % 2400000 AS shipment_id, TIMESTAMP '2026-01-01' + i * INTERVAL '720 millisecond' AS seen_at
        FROM generate_series(0::bigint, 2399999) g(i);
        CREATE TABLE customers AS SELECT i AS id, 'c' || i AS name FROM generate_series(0::bigint, 9999) g(i);
        CREATE TABLE loads AS SELECT TIMESTAMP '2026-01-20' AS last_load;
        CREATE TABLE calendar AS SELECT DATE '2026-01-01' + i AS day, i AS number FROM generate_series(0, 999) g(i)
        """);
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  @BeforeEach
  void disableDerivedData() {
    runSql(session, "SET disabled_rewrites = '%s'".formatted(PLAIN_REWRITES));
  }

  private static String explainQuery(String query) {
    return String.join("\n", runSql(session, "EXPLAIN " + query));
  }

  /** Returns the plan of {@code query}, after a comparison with its result without the rewrite. */
  private static String checkRewrite(String rewriteName, String query) {
    String plan = explainQuery(query);
    List<String> rows = runSql(session, query);
    runSql(session, "SET disabled_rewrites = '%s, %s'".formatted(PLAIN_REWRITES, rewriteName));
    assertThat(rows).as(plan).isEqualTo(runSql(session, query));
    return plan;
  }

  @Test
  void samplesCorrelatedFilters() throws InterruptedException {
    String query =
        "SELECT count(*) FROM events e JOIN shipments s ON e.shipment_id = s.id WHERE "
            + COMMON_SHIPMENTS;
    // A plan waits for the sample only for a limited time.
    while (explainQuery(query).contains("broadcast")) {
      Thread.sleep(100);
    }
    assertThat(explainQuery(query.replace("'DE'", "'C5'"))).contains("broadcast");
    assertThat(checkRewrite("filter_sampling", query)).doesNotContain("broadcast");
    assertThat(explainQuery(query)).contains("broadcast");
  }

  @Test
  void ignoresErrorsInTheSample() {
    assertThat(
            runSql(
                session,
                "SELECT country, count(*) FROM shipments WHERE customer_id = 7 AND 14 / customer_id = 2 GROUP BY 1"))
        .containsExactly("DE|22");
  }

  @Test
  void measuresTheWidthOfText() {
    runSql(
        session,
        "CREATE TABLE notes AS SELECT i * 7 % 60000 AS id, 'n' || i AS title, repeat('x', 1500) || i AS body FROM generate_series(1::bigint, 60000) g(i)");
    String query =
        "SELECT max(n.%s || e.seen_at) FROM events e JOIN notes n ON e.shipment_id = n.id";
    assertThat(explainQuery(query.formatted("title"))).contains("inner broadcast");
    assertThat(explainQuery(query.formatted("body"))).doesNotContain("inner broadcast");
  }

  @Test
  void restartsAQueryWhoseBroadcastIsTooLarge() {
    String query = "SELECT count(*), sum(s.id) " + HOT_CUSTOMER_JOIN;
    assertThat(explainQuery("ANALYZE " + query)).contains("Restarts with a new plan");
    assertThat(explainQuery("ANALYZE " + query.replace("'c0'", "'c1'"))).doesNotContain("Restarts");
    checkRewrite("replanning", query);
  }

  @Test
  void restartsAWriteAndStoresEachRowOnce() {
    runSql(session, "CREATE TABLE hot AS SELECT s.id, s.status " + HOT_CUSTOMER_JOIN);
    assertThat(runSql(session, "SELECT count(*), count(DISTINCT id) FROM hot"))
        .containsExactly("1980022|1980022");
  }

  @Test
  void restartsAnAggregationThatOneTaskWouldFinish() {
    runSql(session, "SET disabled_rewrites = '%s, filter_sampling'".formatted(PLAIN_REWRITES));
    String query =
        "SELECT count(*) FROM (SELECT id FROM shipments s WHERE %s GROUP BY id HAVING count(*) = 1)"
            .formatted(COMMON_SHIPMENTS);
    assertThat(explainQuery("ANALYZE " + query)).contains("Restarts with a new plan");
    assertThat(runSql(session, query)).containsExactly("1870000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id FROM shipments",
        "nullif(id, 5) FROM shipments",
        "id FROM shipments WHERE id + 1 <> id + customer_id * 0 + 1"
      })
  void partitionsNotIn(String subquery) {
    String query =
        "SELECT nullif(shipment_id, 9) NOT IN (SELECT %s), count(*) FROM events GROUP BY 1 ORDER BY 1"
            .formatted(subquery);
    assertThat(checkRewrite("partitioned_not_in", query)).contains("has_equal_key");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN shipments s ON e.shipment_id BETWEEN s.id - 1 AND s.id",
        "LEFT JOIN shipments s ON s.id * 3 - 100 < e.shipment_id AND e.shipment_id < s.id * 3 - 98 + s.customer_id / 9999 * 20000",
        "JOIN events s ON e.seen_at >= s.seen_at AND e.seen_at < s.seen_at + INTERVAL '1 second'"
      })
  void partitionsARangeJoin(String join) {
    String query = "SELECT count(*), sum(e.shipment_id) FROM events e " + join;
    assertThat(checkRewrite("partitioned_range_join", query)).contains("range_bucket");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "WHERE seen_at > (SELECT last_load FROM loads) | seen_at >= '2026-01-20 00:00:00'",
        "WHERE seen_at >= (SELECT max(seen_at) - INTERVAL '1 day' FROM events) | seen_at >= '2026-01-19 23:59:59.28'",
        "WHERE (SELECT last_load FROM loads) - INTERVAL '18 days' > seen_at | seen_at <= '2026-01-02 00:00:00'",
        "JOIN calendar ON seen_at::date = day WHERE number IN (3, 5) | seen_at < '2026-01-07 00:00:00'",
        "WHERE seen_at::date IN (SELECT day FROM calendar WHERE number = 7) | seen_at >= '2026-01-08 00:00:00'",
        "RIGHT JOIN calendar ON date_trunc('day', seen_at) = day WHERE number IN (19, 20) | seen_at >= '2026-01-20 00:00:00'"
      })
  void restrictsAScanToTheValuesOfASmallInput(String clauses, String bound) {
    assertThat(
            checkRewrite(
                "subquery_ranges", "SELECT count(*), sum(shipment_id) FROM events " + clauses))
        .contains(bound);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE seen_at > (SELECT last_load FROM loads WHERE false OR last_load < '2020-01-01')",
        "LEFT JOIN calendar ON seen_at::date = day AND number = 3",
        "WHERE NOT EXISTS (SELECT FROM calendar WHERE seen_at::date = day AND number = 3)",
        "WHERE seen_at > (SELECT last_load FROM loads) OR shipment_id = 13"
      })
  void keepsTheRowsThatNeedNoMatch(String clauses) {
    checkRewrite("subquery_ranges", "SELECT count(*), sum(shipment_id) FROM events " + clauses);
  }

  @Test
  void findsAnotherRangeForTheSameValueAboveAnOuterJoin() {
    runSql(
        session,
        """
        CREATE TABLE small_days WITH (partitioning = 'd') AS
        SELECT DATE '2025-01-01' + (i / 210000)::integer AS d FROM generate_series(0, 2099999) g(i);
        CREATE TABLE large_days WITH (partitioning = 'd') AS
        SELECT DATE '2025-01-01' + (i / 12000000)::integer AS d FROM generate_series(0, 119999999) g(i);
        CREATE TABLE order_ids AS SELECT * FROM (VALUES (1), (2)) v(id);
        CREATE TABLE due_days AS SELECT 1 AS id, DATE '2025-01-02' AS d\
        """);
    String query =
        """
        SELECT o.id || ': ' || count(*) FROM order_ids o
        LEFT JOIN (SELECT DISTINCT s.id, s.d FROM due_days s JOIN small_days e ON e.d = coalesce(s.d, DATE '2025-01-05')) s
        ON s.id = o.id JOIN large_days l ON l.d = coalesce(s.d, DATE '2025-01-05') GROUP BY o.id\
        """;
    assertThat(runSql(session, query)).containsExactlyInAnyOrder("1: 12000000", "2: 12000000");
  }

  @Test
  void reportsTheErrorOfASubquery() {
    assertSqlState(
        session,
        "SELECT count(*) FROM events WHERE seen_at > (SELECT day::timestamp FROM calendar)",
        "21000");
  }

  @Test
  void repeatsAnIncrementalLoadWithTheNewBound() {
    runSql(session, "CREATE TABLE copied AS SELECT * FROM events WHERE seen_at < '2026-01-02'");
    String load =
        "INSERT INTO copied SELECT * FROM events WHERE seen_at > (SELECT max(seen_at) FROM copied)";
    runSql(session, load);
    runSql(session, load);
    assertThat(runSql(session, "SELECT count(*) FROM copied")).containsExactly("2400000");
  }
}
