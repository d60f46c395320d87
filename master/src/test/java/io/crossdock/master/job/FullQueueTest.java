package io.crossdock.master.job;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.metadata.MasterConfig.AdmissionLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FullQueueTest {
  private static final String ENDLESS_QUERY =
      "SELECT max(md5(n::text)) FROM generate_series(1, 10000000000) g(n)";

  @Test
  void queryOfDurableRunWaitsInAFullQueue(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster =
            new InProcessCluster(directory, 1, 1, new AdmissionLimits(1, 1, 1));
        Session session = cluster.openSession("master-1");
        Session first = cluster.openSession("master-1");
        Session second = cluster.openSession("master-1");
        ExecutorService clients = Executors.newCachedThreadPool()) {
      runSql(session, "CREATE TABLE numbers AS SELECT 1 AS n");
      for (Session client : List.of(first, second)) {
        clients.execute(() -> assertSqlState(client, ENDLESS_QUERY, "57014"));
      }
      String activeQueries = "SELECT 1 FROM system.jobs WHERE sql LIKE 'SELECT max%'";
      waitUntil(() -> runSql(session, activeQueries).size() == 2);
      assertSqlState(session, ENDLESS_QUERY, "53000");

      runSql(
          session,
          "CREATE JOB doubling AS INSERT INTO numbers SELECT n FROM numbers LIMIT (SELECT sum(n) FROM numbers)");
      String runAfterRequest =
          "SELECT 1 FROM system.jobs WHERE name = 'doubling' AND (state = 'failed' OR queue_reason LIKE '%interactive%')";
      waitUntil(() -> !runSql(session, runAfterRequest).isEmpty());
      first.cancel();
      second.cancel();

      runSql(session, "WAIT FOR JOB doubling");
      assertThat(runSql(session, "TABLE numbers")).containsExactly("1", "1");
    }
  }
}
