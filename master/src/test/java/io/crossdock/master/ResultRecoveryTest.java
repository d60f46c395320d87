package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.readRows;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.result.StatementResult;
import io.crossdock.master.session.Session;
import java.nio.file.Path;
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
}
