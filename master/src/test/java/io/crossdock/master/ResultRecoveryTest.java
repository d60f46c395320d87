package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.readRows;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.session.Session;
import io.crossdock.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ResultRecoveryTest {
  @Test
  void openResultContinuesFromReplicaThatWasMadeLater(@TempDir Path directory) throws Exception {
    String sql =
        "SELECT i, md5(i::text) FROM generate_series(1, 1000000) t(i) ORDER BY i + 0 LIMIT 999999";
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1");
        StatementResult result = session.execute(session.parse(sql).getFirst())) {
      int firstRowCount = result.readBatch().rowCount();
      cluster.startWorker("worker-2");
      waitUntil(
          () -> !cluster.getWorker("worker-2").getContext().segmentStore().listJobs().isEmpty());
      cluster.getWorker("worker-1").drain();
      cluster.stopWorker("worker-1");

      long[] numbers =
          readRows(result).stream().mapToLong(row -> Long.parseLong(row.split("[|]")[0])).toArray();
      assertThat(numbers).isEqualTo(LongStream.rangeClosed(firstRowCount + 1L, 999_999).toArray());
    }
  }

  @Test
  @ExpectedFailure("has no readable copy")
  void openResultOfRandomValuesSurvivesWithoutAReplica(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(
          session,
          "BEGIN; DECLARE open_rows CURSOR FOR SELECT md5(random()::text) FROM generate_series(1, 300000); FETCH 1 FROM open_rows");
      cluster.stopWorker("worker-1");
      cluster.startWorker("worker-2");
      assertThat(runSql(session, "FETCH ALL FROM open_rows").size()).isEqualTo(299_999);
    }
  }

  @Test
  void openResultsContinueInRecomputedSegmentsThatHaveTheirRows(@TempDir Path directory)
      throws Exception {
    String series = "generate_series(1, 300000) t(i)";
    List<String> queries =
        List.of(
            "SELECT i, md5(i::text) FROM %s ORDER BY i + 0".formatted(series),
            "SELECT md5(i::text), count(*) FROM %s GROUP BY 1".formatted(series),
            // Many rows are duplicates, or are equal but have different texts.
            "SELECT md5((i %% 50000)::text), CASE i %% 3 WHEN 0 THEN 1.0::numeric ELSE 1.00::numeric END, ARRAY[i %% 2, NULL] FROM %s"
                .formatted(series),
            "SELECT md5(random()::text) FROM " + series);
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
      List<Session> sessions = new ArrayList<>();
      List<List<String>> rowsByQuery = new ArrayList<>();
      for (String query : queries) {
        Session session = cluster.openSession("master-1");
        sessions.add(session);
        runSql(session, "BEGIN; DECLARE open_rows CURSOR FOR " + query);
        rowsByQuery.add(new ArrayList<>(runSql(session, "FETCH 10000 FROM open_rows")));
      }
      // The only worker has no peer for the replicas.
      for (int lossCount = 0; lossCount < 2; lossCount++) {
        cluster.stopWorker("worker-1");
        cluster.startWorker("worker-1");
        for (int index = 0; index < 3; index++) {
          String count = lossCount == 0 ? "140000" : "ALL";
          rowsByQuery
              .get(index)
              .addAll(runSql(sessions.get(index), "FETCH %s FROM open_rows".formatted(count)));
        }
      }

      assertThat(rowsByQuery.getFirst()).isEqualTo(runSql(sessions.getFirst(), queries.getFirst()));
      for (int index = 1; index < 3; index++) {
        assertThat(
                HashMultiset.create(rowsByQuery.get(index))
                    .equals(HashMultiset.create(runSql(sessions.get(index), queries.get(index)))))
            .as(queries.get(index))
            .isTrue();
      }
      assertSqlState(sessions.getLast(), "FETCH ALL FROM open_rows", "58030");
      sessions.forEach(Session::close);
    }
  }
}
