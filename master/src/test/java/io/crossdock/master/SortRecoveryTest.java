package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops a worker while a window runs on sort ranges. A row in a wrong range would shift ranks. */
@Timeout(180)
class SortRecoveryTest {
  /** The keys are a permutation of the numbers from 1, because the modulus is prime. */
  private static final String RANKING_JOB =
      """
      CREATE JOB ranking AS INSERT INTO totals
      SELECT count(*), count(*) FILTER (WHERE number = k) FROM (
        SELECT k, row_number() OVER (ORDER BY k) AS number
        FROM (SELECT i::bigint * 7654321 % 10000019 AS k FROM generate_series(1, 10000018) t(i)))
      """;

  @TempDir Path directory;

  /** Stage 2 shuffles the rows by the boundaries, and stage 4 sorts them. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void ranksEveryRowAfterAWorkerLoss(int stageId) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 3);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE totals (row_count bigint, match_count bigint)");
      runSql(session, RANKING_JOB);
      waitUntil(() ->
          !runSql(session, "SELECT 1 FROM system.tasks WHERE stage_id = " + stageId).isEmpty()
              || cluster.countDataFiles() > 0);
      cluster.stopWorker("worker-1");
      assertThat(runSql(session, "WAIT FOR JOB ranking; SELECT * FROM totals"))
          .containsExactly("WAIT FOR JOB", "10000018|10000018");
    }
  }
}
