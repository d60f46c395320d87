package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.storage.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the top-N plans that rely on frequent groups with the ordinary plan. */
@Timeout(240)
class FrequentGroupTest {
  private static final String CHECK = "check_exact_group";
  private static final String TOP_VISITORS =
      "SELECT visitor, page, count(*) AS n, sum(amount) FROM %s GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession("master-1");
    runSql(session, "SET size_estimate_factor = 100");
    runSql(
        session,
        "CREATE TABLE payments AS SELECT i * 7919 % 150000 AS id, i % 3 AS fee FROM generate_series(0::bigint, 149999) g(i)");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  /** A sixth of the rows are in 64 groups of different sizes, and one of them has a NULL key. */
  private static void createVisits(String name) {
    runSql(
        session,
        """
        CREATE TABLE %s WITH (partitioning = 'day', update_mode = 'merge-on-read') AS
        SELECT i AS id, i / 50000 AS day, 'p' || i %% 6 AS page, i %% 101 - 20 AS amount,
               CASE WHEN i %% 6 = 0 THEN nullif(floor(sqrt(i / 6 %% 4096))::bigint, 62) ELSE i + 100 END AS visitor
        FROM generate_series(0::bigint, 199999) g(i)\
        """
            .formatted(name));
  }

  private static String explainQuery(String query) {
    return String.join("\n", runSql(session, "EXPLAIN " + query));
  }

  /** Returns the plan of an execution, after a comparison with the result of the ordinary plan. */
  private static String checkQuery(String query) {
    List<String> rows = runSql(session, query);
    runSql(session, "SET disabled_rewrites = 'top_n_aggregation'");
    List<String> expectedRows = runSql(session, query);
    runSql(session, "RESET disabled_rewrites");
    assertThat(rows).as(query).isEqualTo(expectedRows);
    return explainQuery("ANALYZE " + query);
  }

  private static long countCopyHits() {
    return Counter.readValues().getOrDefault("filtered_copy_hit_count", 0L);
  }

  private static void waitForCopies(String query) throws InterruptedException {
    long hitCount;
    do {
      Thread.sleep(20);
      hitCount = countCopyHits();
      checkQuery(query);
    } while (countCopyHits() == hitCount);
  }

  @Test
  void summarizesATableAtTheSecondStatement() {
    createVisits("repeated");
    String query = TOP_VISITORS.formatted("repeated");
    assertThat(explainQuery(query)).doesNotContain(CHECK);
    assertThat(explainQuery("ANALYZE " + query)).doesNotContain(CHECK);
    assertThat(explainQuery(query)).doesNotContain(CHECK);
    assertThat(checkQuery(query)).contains(CHECK).doesNotContain("Restarts");
    assertThat(explainQuery(query)).contains(CHECK);
  }

  @Test
  void readsCopiesForOtherFiltersAndColumns() throws InterruptedException {
    createVisits("copied");
    waitForCopies(TOP_VISITORS.formatted("copied"));
    for (String query :
        List.of(
            TOP_VISITORS.formatted("copied WHERE id > 30000 AND amount <> 3"),
            "SELECT page, visitor, sum(CASE WHEN amount > 10 THEN 2 ELSE 0 END) AS n, max(id) FROM copied GROUP BY 1, 2 ORDER BY n DESC, 2 LIMIT 7 OFFSET 2",
            "SELECT visitor, count(*) FILTER (WHERE day > 0) AS n FROM copied GROUP BY visitor, page ORDER BY n DESC, 1 LIMIT 5")) {
      waitForCopies(query);
      assertThat(checkQuery(query)).contains(CHECK).doesNotContain("Restarts");
    }
  }

  @Test
  void seesChangesOfTheTable() throws InterruptedException {
    createVisits("changed");
    String query = TOP_VISITORS.formatted("changed");
    waitForCopies(query);
    runSql(session, "DELETE FROM changed WHERE day = 1 AND visitor > 50 AND visitor < 64");
    assertThat(checkQuery(query)).contains(CHECK);
    runSql(
        session,
        "INSERT INTO changed SELECT i, 4, 'p0', 1, 1000000 + i % 3000 FROM generate_series(1, 9000) g(i)");
    assertThat(checkQuery(query)).contains(CHECK);
    // A few rows make this group the largest, although the sample has not seen it.
    runSql(
        session, "INSERT INTO changed SELECT i, 4, 'new', 1, 7 FROM generate_series(1, 2000) g(i)");
    checkQuery(query);
    assertThat(runSql(session, query).getFirst()).isEqualTo("7|new|2000|2000");
  }

  @Test
  void startsAgainIfABoundReachesTheResult() {
    createVisits("filtered");
    checkQuery(TOP_VISITORS.formatted("filtered"));
    // Only infrequent groups pass the condition.
    String query =
        "SELECT visitor, page, count(*) FILTER (WHERE id % 6 = 1) AS n FROM filtered GROUP BY 1, 2 ORDER BY n DESC, 1 LIMIT 10";
    assertThat(checkQuery(query)).contains("Restarts with a new plan: 1").doesNotContain(CHECK);
    checkQuery(query);
    assertThat(explainQuery(query)).as("after repeated failures").doesNotContain(CHECK);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "counted | count(*) | DESC | true",
        "summed | sum(v.amount * 1.5 + p.fee) | DESC | true",
        "negative | sum(-p.fee - 1) | DESC | false",
        "nulls_first | sum(nullif(p.fee, 1)) | DESC | false",
        "nulls_last | sum(nullif(p.fee, 1) + 1) | DESC NULLS LAST | true",
        "outlier | sum(CASE WHEN v.id = 1001 THEN 1000000 ELSE p.fee + 1 END) | DESC | false"
      })
  void totalsTheOtherGroupsOfAJoinByBucket(
      String table, String measure, String order, boolean holds) {
    createVisits(table);
    String query =
        "SELECT v.visitor, v.page, %s AS n, min(p.fee) FROM %s v JOIN payments p ON p.id = v.id AND p.fee <> v.amount GROUP BY 1, 2 ORDER BY n %s, 1, 2 LIMIT 10"
            .formatted(measure, table, order);
    runSql(session, query);
    assertThat(checkQuery(query)).contains(holds ? CHECK : "Restarts with a new plan");
  }
}
