package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MasterWithoutWorkersTest {
  @Test
  void jobMovesToTheMasterThatHasAWorker(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 0);
        Session owner = cluster.openSession("master-1");
        Session reader = cluster.openSession("master-3")) {
      runSql(owner, "CREATE TABLE totals (n bigint)");
      runSql(
          owner,
          "CREATE JOB load AS INSERT INTO totals SELECT count(*) FROM generate_series(1, 100000)");
      cluster.startWorker("worker-1", List.of("master-3"));

      waitUntil(() ->
          !runSql(reader, "SELECT 1 FROM system.job_runs WHERE finished_at IS NOT NULL").isEmpty());
      assertThat(runSql(reader, "SELECT n FROM totals")).containsExactly("100000");
    }
  }
}
