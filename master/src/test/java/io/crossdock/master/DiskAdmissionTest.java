package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.master.session.Session;
import io.crossdock.metadata.Polling;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class DiskAdmissionTest {
  private static final long DISK_LIMIT_BYTES = 48 << 20;

  /** Shuffles about 18 MB, so that no two fit together. */
  private static final String JOIN =
      "SELECT count(*) FROM generate_series(1, %1$d) a(i) JOIN generate_series(1, %1$d) b(j) ON sin(i) = sin(j)";

  @TempDir Path directory;

  @Test
  void concurrentQueriesThatEachFitAloneAllSucceed() throws Exception {
    try (InProcessCluster cluster = startCluster(3);
        ExecutorService clients = Executors.newCachedThreadPool()) {
      List<Future<List<String>>> results =
          IntStream.range(0, 6)
              .mapToObj(index ->
                  clients.submit(() -> {
                    try (Session session = cluster.openSession("master-" + (1 + index % 3))) {
                      return runSql(session, JOIN.formatted(1_100_000));
                    }
                  }))
              .toList();
      for (Future<List<String>> result : results) {
        assertThat(result.get()).containsExactly("1100000");
      }
    }
  }

  /** The write is the largest job beside the smaller filler. */
  @ParameterizedTest
  @ValueSource(ints = {75, 35})
  void writeWaitsForTheSpaceOfAJobWithoutAnEstimate(int fillerPercent) throws Exception {
    int rowCount = fillerPercent > 50 ? 1_100_000 : 2_000_000;
    try (InProcessCluster cluster = startCluster(1);
        Session session = cluster.openSession("master-1");
        Session observer = cluster.openSession("master-1")) {
      SegmentStore store = cluster.getWorker("worker-1").getContext().segmentStore();
      CompletableFuture<List<String>> write;
      // The worker keeps the segments of its own builds, although no master knows that job.
      try (SegmentWriter filler =
          store.createWriter(
              new SegmentId("derived-data", "filler"),
              List.of(DataType.BIGINT),
              1,
              SegmentOptions.forSpill(IoClass.BATCH))) {
        LongVector values = new LongVector(DataType.BIGINT);
        new Random(1).longs(RowBatch.MAX_ROW_COUNT).forEach(values::appendLong);
        while (store.getDiskUsedBytes() < DISK_LIMIT_BYTES * fillerPercent / 100) {
          filler.appendBatch(0, RowBatch.of(RowBatch.MAX_ROW_COUNT, values));
          Optional.ofNullable(filler.getBlockingFuture()).ifPresent(CompletableFuture::join);
        }
        write =
            CompletableFuture.supplyAsync(
                () -> runSql(session, "CREATE TABLE totals AS " + JOIN.formatted(rowCount)),
                Thread::startVirtualThread);
        Polling.waitUntil(() ->
            write.isDone()
                || !runSql(observer, "SELECT job_id FROM system.jobs WHERE retried_task_count > 5")
                    .isEmpty());
      }
      assertThat(write.get()).containsExactly("SELECT 1");
      assertThat(runSql(observer, "SELECT * FROM totals"))
          .containsExactly(String.valueOf(rowCount));
    }
  }

  @Test
  void queryThatDoesNotFitAloneFailsAndReleasesItsSpace() throws Exception {
    try (InProcessCluster cluster = startCluster(1);
        Session session = cluster.openSession("master-1")) {
      assertSqlState(session, JOIN.formatted(5_000_000), "53100");
      assertSqlState(session, "CREATE TABLE totals AS " + JOIN.formatted(5_000_000), "53100");
      assertThat(runSql(session, JOIN.formatted(1_100_000))).containsExactly("1100000");
    }
  }

  @Test
  void loadOfPartitionedFilesNeedsNoSpaceForAShuffle() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2);
        Session session = cluster.openSession("master-1")) {
      for (int day = 1; day <= 2; day++) {
        runSql(
            session,
            "CREATE TABLE day_%1$d AS SELECT TIMESTAMP '2026-01-0%1$d' + i * INTERVAL '1 millisecond' AS t FROM generate_series(1, 1100000) g(i)"
                .formatted(day));
      }
      runSql(
          session,
          "CREATE TABLE events (t timestamp) WITH (partitioning = 'day(t)', sorted_by = 't')");
      runSql(
          session,
          "INSERT INTO events SELECT * FROM read_parquet('%s/warehouse/**/*.parquet')"
              .formatted(directory));

      assertThat(runSql(session, "SELECT shuffled_bytes FROM system.jobs WHERE sql LIKE 'INSERT%'"))
          .containsExactly("0");
      assertThat(runSql(session, "SELECT count(*) FROM events WHERE t >= '2026-01-02'"))
          .containsExactly("1100000");
    }
  }

  private InProcessCluster startCluster(int masterCount) throws IOException {
    InProcessCluster cluster = new InProcessCluster(directory, masterCount, 0);
    cluster.setDiskLimitBytes(DISK_LIMIT_BYTES);
    cluster.startWorker("worker-1");

    Polling.waitUntil(() ->
        IntStream.rangeClosed(1, masterCount)
            .allMatch(index -> cluster.getMaster("master-" + index).getLiveWorkerCount() == 1));
    return cluster;
  }
}
