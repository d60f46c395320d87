package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StalledTaskTest {
  @TempDir Path directory;

  @Test
  void commitsAWriteOnceWhileOneWorkersIoIsHung() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "SET size_estimate_factor = 1000; SET workload_class = 'interactive'");
      runSql(session, "CREATE TABLE numbers AS SELECT n FROM generate_series(1, 4000000) AS g(n)");
      CompletableFuture<Boolean> release = cluster.blockWorkerIo("worker-2");
      try {
        runSql(session, "CREATE TABLE doubled AS SELECT 2 * n AS n FROM numbers");
        assertThat(runSql(session, "SELECT count(*), sum(n) FROM doubled"))
            .containsExactly("4000000|16000004000000");
      } finally {
        release.complete(true);
      }
      assertThat(
              runSql(
                  session,
                  "SELECT retried_task_count > 0 FROM system.jobs WHERE sql LIKE 'CREATE TABLE%' ORDER BY submitted_at"))
          .containsExactly("f", "t");
    }
  }
}
