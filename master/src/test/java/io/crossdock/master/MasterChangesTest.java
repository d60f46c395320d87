package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.rpc.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class MasterChangesTest {
  private static final String ADD = "ALTER CLUSTER ADD MASTER \"%s\" AT '%s'";
  private static final String DROP = "ALTER CLUSTER DROP MASTER \"%s\"";

  @Test
  void growsFromOneMasterToFiveAndDropsRunningOnes(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
      NodeAddress unusedAddress = TestConfigs.allocateAddresses(List.of("unused")).get("unused");
      try (Session session = cluster.openSession("master-1")) {
        runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
        assertSqlState(session, ADD.formatted("absent", unusedAddress), "55000");
        for (String name : List.of("master-2", "master-3", "master-4", "master-5")) {
          String sql = ADD.formatted(name, cluster.startNewMaster(name));
          runSql(session, sql + "; " + sql);
          waitUntil(cluster.getMaster(name)::isReady);
        }
        assertSqlState(session, ADD.formatted("master-6", unusedAddress), "54000");
        assertSqlState(session, DROP.formatted("master-1"), "55000");
      }
      try (Session session = cluster.openSession("master-5")) {
        for (String name : List.of("master-1", "master-2", "master-3", "master-4")) {
          runSql(session, DROP.formatted(name));
          assertThat(cluster.getMaster(name).getFailureFuture().get())
              .hasMessageContaining("was dropped");
          cluster.removeMaster(name);
          runSql(session, "INSERT INTO t SELECT max(id) + 1 FROM t");
        }
        assertSqlState(session, ADD.formatted("master-1", unusedAddress), "42710");
      }
      cluster.restartNodes();
      try (Session session = cluster.openSession("master-5")) {
        assertThat(runSql(session, "SELECT sum(id) FROM t")).containsExactly("15");
        runSql(session, "DROP TABLE t");
        waitUntil(() -> cluster.countDataFiles() == 0);
      }
    }
  }
}
