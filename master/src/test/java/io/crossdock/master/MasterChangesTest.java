package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crossdock.master.session.Session;
import io.crossdock.metadata.MasterSet;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.metadata.raft.RaftMetadataLog;
import io.crossdock.rpc.NodeAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class MasterChangesTest {
  private static final String ADD = "ALTER CLUSTER ADD MASTER \"%s\" AT '%s'";
  private static final String DROP = "ALTER CLUSTER DROP MASTER \"%s\"";

  /**
   * The tests log a change directly, because the statement would first notice the stopped master.
   */
  private static void logMasterSet(
      MetadataLog log, Map<String, NodeAddress> addresses, Set<String> droppedNames) {
    log.update(
        new MasterSet(
                Map.copyOf(Maps.filterKeys(addresses, name -> !droppedNames.contains(name))),
                droppedNames)
            ::writeTo);
  }

  private static List<String> listLeaderFirst(InProcessCluster cluster) {
    Map<String, Boolean> isFollower =
        Maps.toMap(cluster.getMasterAddresses().keySet(), name -> !cluster.getLog(name).isLeader());
    return isFollower.keySet().stream().sorted(Comparator.comparing(isFollower::get)).toList();
  }

  @Test
  void nextLeaderFinishesAnAddition(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 1)) {
      List<String> names = listLeaderFirst(cluster);
      NodeAddress address = cluster.allocateMasterAddress("master-4");
      try (Session session = cluster.openSession(names.getLast())) {
        runSql(session, "CREATE TABLE t AS SELECT 7 AS id");
        logMasterSet(cluster.getLog(names.getFirst()), cluster.getMasterAddresses(), Set.of());
        cluster.stopMaster(names.getFirst());
        cluster.startMaster("master-4");
        waitUntil(cluster.getMaster("master-4")::isReady);
        runSql(session, ADD.formatted("master-4", address));
        runSql(session, DROP.formatted(names.getFirst()));
      }
      cluster.stopMaster(names.getLast());
      try (Session session = cluster.openSession("master-4")) {
        assertThat(runSql(session, "INSERT INTO t TABLE t; SELECT sum(id) FROM t")).endsWith("14");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void finishesADropAfterEveryMasterStoppedInTheJointConfiguration(
      boolean dropsLeader, @TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 1)) {
      List<String> names = listLeaderFirst(cluster);
      String droppedName = names.get(dropsLeader ? 0 : 1);
      cluster.stopMaster(names.getLast());
      try (Session session = cluster.openSession(droppedName)) {
        runSql(session, "CREATE TABLE t AS SELECT 7 AS id");
      }
      logMasterSet(
          cluster.getLog(names.getFirst()), cluster.getMasterAddresses(), Set.of(droppedName));
      waitUntil(() ->
          ((RaftMetadataLog) cluster.getLog(names.get(1))).getReplicas().getVoters().groups().size()
              == 2);
      names.subList(0, 2).forEach(cluster::stopMaster);
      for (String name : names) {
        cluster.startMaster(name);
      }

      assertThat(cluster.getMaster(droppedName).getFailureFuture().get())
          .hasMessageContaining("was dropped");
      cluster.removeMaster(droppedName);
      waitUntil(cluster.getMaster(names.getLast())::isReady);
      try (Session session = cluster.openSession(names.getLast())) {
        runSql(session, DROP.formatted(droppedName));
        assertThat(runSql(session, "INSERT INTO t TABLE t; SELECT sum(id) FROM t")).endsWith("14");
      }
    }
  }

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
