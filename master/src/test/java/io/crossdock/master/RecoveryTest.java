package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RecoveryTest {
  /** Three stages of many tasks each, so that a fault can be aimed at the middle of the job. */
  private static final String LOAD_JOB =
      """
      CREATE JOB load AS INSERT INTO totals
      SELECT n, count(*) FROM (SELECT i % 100000 AS k, count(*) AS n FROM generate_series(1, 400000000) t(i) GROUP BY 1) GROUP BY n
      """;

  @TempDir Path directory;
  private InProcessCluster cluster;

  @BeforeEach
  void startJob() throws IOException {
    cluster = new InProcessCluster(directory, 3, 3);
    runOnMaster("master-1", "CREATE TABLE totals (n bigint, key_count bigint)");
    runOnMaster("master-1", LOAD_JOB);
    waitUntil(() ->
        !runOnMaster(
                "master-2",
                "SELECT 1 FROM system.jobs WHERE name = 'load' AND finished_task_count >= 10")
            .isEmpty());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void jobSurvivesAWorker() {
    cluster.stopWorker("worker-1");
    assertJobTookEffectOnce();
    assertThat(
            runOnMaster(
                "master-2",
                "SELECT retried_task_count BETWEEN 1 AND task_count / 2 FROM system.jobs WHERE name = 'load'"))
        .containsExactly("t");
  }

  @Test
  void anotherMasterAdoptsTheJob() {
    cluster.stopMaster("master-1");
    assertJobTookEffectOnce();
    assertThat(runOnMaster("master-2", "SELECT epoch FROM system.job_runs")).containsExactly("2");
  }

  @Test
  void jobSurvivesARestartOfAllNodes() throws IOException {
    cluster.restartNodes();
    assertJobTookEffectOnce();
    runOnMaster("master-3", "DROP TABLE totals");
    waitUntil(() -> cluster.countDataFiles() == 0);
  }

  private void assertJobTookEffectOnce() {
    assertThat(runOnMaster("master-2", "WAIT FOR JOB load; SELECT * FROM totals"))
        .containsExactly("WAIT FOR JOB", "4000|100000");
  }

  private List<String> runOnMaster(String masterName, String sql) {
    try (Session session = cluster.openSession(masterName)) {
      return runSql(session, sql);
    }
  }

  @Test
  void copyOfAClusterDirectoryDoesNotStart(@TempDir Path original, @TempDir Path copy)
      throws IOException {
    try (InProcessCluster source = new InProcessCluster(original, 1, 0);
        Session session = source.openSession("master-1")) {
      runSql(session, "CREATE TABLE routes (id int)");
    }
    Files.move(original.resolve("master-1"), copy.resolve("master-1"));
    try (MasterServer master =
        MasterServer.start(
            TestConfigs.buildConfig(
                "master-1",
                TestConfigs.allocateAddresses(List.of("master-1")),
                copy,
                MasterConfig.StartupMode.JOIN))) {
      assertThat(master.getFailureFuture().join()).hasMessageContaining("original paths");
      assertThat(master.isReady()).isFalse();
    }
  }
}
