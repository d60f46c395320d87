package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs queries whose plans or task counts depend on the cluster's size, on 32 workers. */
@Timeout(300)
class WideClusterTest {
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void createTable(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, 1, 32);
    session = cluster.openSession("master-1");

    runSql(session, "CREATE TABLE events (id BIGINT, hub BIGINT)");
    for (int start = 0; start < 400_000; start += 10_000) {
      runSql(
          session,
          "INSERT INTO events SELECT n, n %% 500 FROM generate_series(%d, %d) AS g(n)"
              .formatted(start, start + 9_999));
    }
    runSql(session, "SET size_estimate_factor = 20");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT hub, count(*) AS n FROM events GROUP BY hub; Aggregate; 500|400000|124750",
        "SELECT hub, id AS n FROM events ORDER BY hub, id LIMIT 8000; TopN; 8000|1598036000|36000"
      })
  void mergesSmallResultsInATree(String subquery, String operator, String expectedRow) {
    String sql = "SELECT count(*), sum(n), sum(hub) FROM (%s) AS t".formatted(subquery);
    assertThat(runSql(session, sql)).containsExactly(expectedRow);
    assertThat(
            runSql(
                session,
                "SELECT operators, s.task_count > 1 FROM system.finished_stages s JOIN system.jobs USING (job_id) WHERE stage_id = 1 AND sql = '%s'"
                    .formatted(sql)))
        .containsExactly("ExchangeRead, %s|t".formatted(operator));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WHERE id % 7 = 3", "WHERE id % 2500 = 3", "OFFSET 100"})
  void limitRunsAtMostFourTasks(String clause) {
    String sql = "SELECT * FROM events %s LIMIT 10".formatted(clause);
    assertThat(runSql(session, sql)).hasSize(10).doesNotHaveDuplicates();
    assertThat(
            runSql(
                session,
                "SELECT task_count BETWEEN 2 AND 4 FROM system.jobs WHERE sql = '%s'"
                    .formatted(sql)))
        .containsExactly("t");
  }

  @ParameterizedTest
  @CsvSource({"50000, 10, 8", "20000, 10, 10", "1, 95000, 95000", "1, 250000, 250000"})
  void limitReturnsEnoughRowsFromLaterWaves(int modulus, int limit, int expectedCount) {
    assertThat(
            runSql(
                session,
                "SELECT count(DISTINCT id) FROM (SELECT id FROM events WHERE id %% %d = 0 LIMIT %d) AS t"
                    .formatted(modulus, limit)))
        .containsExactly(String.valueOf(expectedCount));
  }
}
