package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StatementCluster;
import io.crossdock.testing.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;

/** COPY and MERGE take effect once when a worker is killed during their tasks. */
class WriteRecoveryTest {
  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster();
  private static final int ROW_COUNT = 1_500_000;

  /** Kills a worker that runs a task of {@code write}, and returns the statement's row count. */
  private static long killWorkerDuring(Callable<Long> write) throws Exception {
    TestCluster cluster = CLUSTER.getCluster();
    try (Connection observer = CLUSTER.connectAdmin();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Long> rowCount = executor.submit(write);
      List<String> busyWorkers = List.of();
      while (busyWorkers.isEmpty() && !rowCount.isDone()) {
        busyWorkers =
            queryRows(observer, "SELECT worker_name FROM system.tasks WHERE state = 'running'");
      }
      assertThat(busyWorkers).as("workers with a task before the statement ended").isNotEmpty();
      cluster.killNode(busyWorkers.getFirst());
      long result = rowCount.get();
      cluster.startNodes(busyWorkers.getFirst());
      return result;
    }
  }

  @Test
  void copyAndMergeSurviveTheLossOfAWorker() throws Exception {
    String data =
        IntStream.rangeClosed(1, ROW_COUNT)
            .mapToObj(id -> id + ",0\n")
            .collect(Collectors.joining());
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE parcels (id bigint, visits int)");
      assertThat(
              killWorkerDuring(() ->
                  connection
                      .unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyIn("COPY parcels FROM STDIN CSV", new StringReader(data))))
          .isEqualTo(ROW_COUNT);
      String merge =
          """
          MERGE INTO parcels USING generate_series(2, %d, 2) s(k) ON id = k
          WHEN MATCHED THEN UPDATE SET visits = visits + 1
          WHEN NOT MATCHED THEN INSERT VALUES (k, 1)
          """
              .formatted(2 * ROW_COUNT);
      assertThat(killWorkerDuring(() -> (long) executeSql(connection, merge))).isEqualTo(ROW_COUNT);
      int expectedCount = ROW_COUNT * 3 / 2;
      assertThat(
              queryRows(
                  connection, "SELECT count(*), count(DISTINCT id), sum(visits) FROM parcels"))
          .containsExactly(expectedCount + "|" + expectedCount + "|" + ROW_COUNT);
    }
  }
}
