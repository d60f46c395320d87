package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the plans that divide hot keys with those that leave each key to one task. */
@Timeout(240)
class HotKeyTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  /** Four fifths of the rows have the key 0, or NULL. The values of {@code time} repeat. */
  @BeforeAll
  static void createTables() throws IOException {
    cluster = new InProcessCluster(directory, 1, 4);
    session = cluster.openSession("master-1");
    runSql(
        session,
        """
        CREATE TABLE events AS
        SELECT i * 7919 % 60000 AS id, i * 31 % 9000 AS time, nullif(i % 97, 5) AS amount, 'n' || i % 13 AS note,
               CASE WHEN i % 5 = 0 THEN i / 15 * 45 ELSE 0 END AS hot_key, CASE WHEN i % 5 = 0 THEN i / 15 * 45 END AS optional_key,
               nullif(i % 2, 0) AS side
        FROM generate_series(0::bigint, 59999) g(i);
        CREATE TABLE plans AS SELECT i * 7919 % 180000 AS id, i % 7 AS fee FROM generate_series(0::bigint, 179999) g(i);
        SET size_estimate_factor = 100\
        """);
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  private static String explainQuery(String query) {
    return String.join("\n", runSql(session, "EXPLAIN " + query));
  }

  /** A plan waits for its sample only for a limited time. */
  private static void checkRewrite(String query, String planText) throws InterruptedException {
    runSql(session, "SET disabled_rewrites = 'bucketed_copies, hot_keys'");
    assertThat(explainQuery(query)).doesNotContain(planText);
    List<String> expectedRows = runSql(session, query);
    runSql(session, "SET disabled_rewrites = 'bucketed_copies'");
    while (!explainQuery(query).contains(planText)) {
      Thread.sleep(100);
    }
    assertThat(runSql(session, query)).as(explainQuery(query)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "hot_key | time | lag(amount) OVER w, lead(note, 1, 'end') OVER w, row_number() OVER w",
        "optional_key | time DESC | rank() OVER w, dense_rank() OVER w, cume_dist() OVER w, ntile(7) OVER w",
        "optional_key, hot_key | amount NULLS FIRST, id | sum(amount) OVER w, max(note) OVER w, lag(id, 1, -1) OVER w",
        "side | note | count(amount) OVER w, lead(amount) OVER w, percent_rank() OVER w"
      })
  void dividesTheHotPartitionsOfAWindow(String keys, String order, String calls)
      throws InterruptedException {
    checkRewrite(
        "SELECT id, %s FROM events WINDOW w AS (PARTITION BY %s ORDER BY %s) ORDER BY id LIMIT 60000"
            .formatted(calls, keys, order),
        "Window by [sort_range, " + keys + "]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "events e LEFT JOIN plans p ON p.id = e.optional_key AND p.fee > e.amount | left",
        "plans p RIGHT JOIN events e ON p.id = e.hot_key AND p.fee <> e.amount | left",
        "events e WHERE NOT EXISTS (SELECT FROM plans p WHERE p.id = e.hot_key AND p.fee > e.amount) | anti"
      })
  void probesWithAPreservedSideThatHasAHotKey(String join, String type)
      throws InterruptedException {
    checkRewrite("SELECT count(*), sum(e.id) FROM " + join, "HashJoin " + type + " ");
  }
}
