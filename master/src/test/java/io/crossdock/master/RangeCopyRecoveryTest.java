package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.exchange.SegmentStore;
import io.crossdock.master.session.Session;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RangeCopyRecoveryTest {
  private static final int WORKER_COUNT = 2;
  private static final int ROW_COUNT = 3_000_000;

  /** The open cursor keeps most tasks of the last stage from starting. */
  @Test
  void lossOfAWriterRerunsNoProducer(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, WORKER_COUNT);
        Session session = cluster.openSession("master-1")) {
      runSql(
          session,
          "BEGIN; DECLARE open_rows CURSOR FOR SELECT max(i) FROM generate_series(1, %d) t(i) GROUP BY repeat(md5(i::text), 6) HAVING max(i) %% 5 = 0"
              .formatted(ROW_COUNT));
      List<String> rows = new ArrayList<>(runSql(session, "FETCH 1 FROM open_rows"));
      List<SegmentStore> stores =
          IntStream.rangeClosed(1, WORKER_COUNT)
              .mapToObj(number -> cluster.getWorker("worker-" + number).getContext().segmentStore())
              .toList();
      stores.forEach(store -> store.flushReplicas().join());
      for (SegmentStore store : stores) {
        assertThat(store.listJobs().stream().flatMap(jobId -> store.listSegments(jobId).stream()))
            .anyMatch(id -> id.name().matches("s0-.*\\.p\\d+-\\d+"));
      }
      assertThat(runSql(session, "SELECT stage_id FROM system.stages WHERE state = 'running'"))
          .containsExactly("1");
      // This follows the reports of the copies on each worker's connection.
      runSql(session, "TABLE system.tasks");
      // A worker that answers late gets second attempts, also without a failure.
      List<String> initialRetryCount =
          runSql(
              session,
              "SELECT retried_task_count FROM system.stages WHERE stage_id = 0 AND input_row_count >= "
                  + ROW_COUNT);
      assertThat(initialRetryCount).hasSize(1);
      cluster.stopWorker("worker-2");
      rows.addAll(runSql(session, "FETCH ALL FROM open_rows"));
      runSql(session, "COMMIT");

      assertThat(rows.stream().mapToInt(Integer::parseInt).sorted().toArray())
          .isEqualTo(IntStream.rangeClosed(1, ROW_COUNT / 5).map(index -> 5 * index).toArray());
      assertThat(
              runSql(
                  session,
                  "SELECT retried_task_count FROM system.finished_stages WHERE operators LIKE 'TableScan, Aggregate%' AND input_row_count >= "
                      + ROW_COUNT))
          .isEqualTo(initialRetryCount);
    }
  }
}
