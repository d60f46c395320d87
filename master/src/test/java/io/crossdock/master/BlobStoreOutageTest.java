package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.crossdock.master.session.Session;
import io.crossdock.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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

  /**
   * While a Garage node is silent, each request takes 3 s. A writer task that is queued behind the
   * upload of another adds its requests to the duration of the write.
   */
  @Test
  @ExpectedFailure("the writer tasks that wait for the uploads of others")
  void writerTasksWaitForASlowStoreAtTheSameTime() throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1");
        Session observer = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE t (id bigint); SET size_estimate_factor = 1000");
      CompletableFuture<Boolean> release = cluster.blockWorkerIo("worker-1");
      Future<List<String>> result =
          executor.submit(
              () -> runSql(session, "INSERT INTO t SELECT * FROM generate_series(1, 400000)"));
      long unstartedTaskCount;
      try {
        waitUntil(() -> !runSql(observer, "TABLE system.tasks").isEmpty());
        Stopwatch stopwatch = Stopwatch.createStarted();
        waitUntil(() -> countUnstartedTasks(observer) == 0 || stopwatch.elapsed().toSeconds() >= 3);
        unstartedTaskCount = countUnstartedTasks(observer);
      } finally {
        release.complete(true);
      }

      assertThat(result.get()).containsExactly("INSERT 0 400000");
      assertThat(unstartedTaskCount)
          .as("the writer tasks that wait for the uploads of others")
          .isZero();
    }
  }

  private static long countUnstartedTasks(Session session) {
    return Long.parseLong(
        runSql(
                session,
                """
                SELECT (SELECT sum(task_count) FROM system.stages) - count(DISTINCT task_index)
                FROM system.tasks WHERE state = 'running'
                """)
            .getFirst());
  }
}
