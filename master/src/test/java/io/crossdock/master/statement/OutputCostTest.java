package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class OutputCostTest {
  @Test
  void eachOutputOfASourceHasItsOwnCpuTime(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        StubKafkaBroker broker = new StubKafkaBroker();
        Session session = cluster.openSession("master-1")) {
      runSql(
          session,
          "CREATE SOURCE events (id bigint) WITH (%s, checkpoint_interval = '100 milliseconds')"
              .formatted(broker.formatSourceOptions()));
      runSql(session, "CREATE MATERIALIZED VIEW cheap AS TABLE events");
      runSql(
          session,
          "CREATE MATERIALIZED VIEW costly AS SELECT md5(repeat(id::text, 500000)) FROM events");
      waitUntil(() -> {
        broker.appendEvents(1);
        return runSql(
                session,
                "SELECT a.cpu_ms > b.cpu_ms FROM system.jobs a, system.jobs b WHERE a.name = 'costly' AND b.name = 'cheap'")
            .equals(List.of("t"));
      });
      assertThat(
              runSql(
                  session, "SELECT count(DISTINCT job_id) FROM system.jobs WHERE kind = 'stream'"))
          .containsExactly("1");
    }
  }
}
