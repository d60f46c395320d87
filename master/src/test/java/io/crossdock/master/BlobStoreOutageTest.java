package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BlobStoreOutageTest {
  @TempDir Path directory;

  @Test
  void durableRunIsRepeatedABoundedNumberOfTimes() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE t (id bigint)");
      // A file in place of the plans' directory makes every durable write fail.
      Path obstacle = Files.createFile(directory.resolve("warehouse/_plans"));
      runSql(session, "CREATE JOB failing AS INSERT INTO t VALUES (1)");
      assertSqlState(session, "WAIT FOR JOB failing", "58030");

      runSql(session, "CREATE JOB recovering AS INSERT INTO t VALUES (2)");
      waitUntil(() ->
          !runSql(
                  session,
                  "SELECT 1 FROM system.jobs WHERE name = 'recovering' AND queue_reason LIKE 'waiting to retry%'")
              .isEmpty());
      Files.delete(obstacle);
      runSql(session, "WAIT FOR JOB recovering");
      assertThat(runSql(session, "SELECT id FROM t")).containsExactly("2");
    }
  }
}
