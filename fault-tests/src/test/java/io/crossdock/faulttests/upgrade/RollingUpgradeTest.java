package io.crossdock.faulttests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The rolling upgrade of docs/upgrades.md, to a future release. The later release is this build
 * with another version range.
 */
@Timeout(900)
class RollingUpgradeTest {
  private static final String FINALIZE = "ALTER CLUSTER FINALIZE UPGRADE";
  private static final String VERSIONS =
      "SELECT DISTINCT wire_version, cluster_version FROM system.node_versions";

  @Test
  void upgradesOneNodeAtATimeAndCanGoBackUntilTheFinalization() throws Exception {
    try (TestCluster cluster = TestCluster.start("rolling-upgrade")) {
      cluster.executeSql("CREATE TABLE steps (name TEXT)", FINALIZE);
      assertThat(cluster.queryRows(VERSIONS)).containsExactly("6|6");

      replaceNode(cluster, "master-1", 7);
      for (String name : List.of("master-2", "master-3", "worker-1", "worker-2")) {
        assertThatThrownBy(() -> cluster.executeSql(FINALIZE))
            .hasMessageContaining("supports at most version 6");
        replaceNode(cluster, name, 7);
      }
      try (Connection connection = cluster.openConnection();
          Statement statement = connection.createStatement()) {
        statement.execute("BEGIN; " + FINALIZE);
        cluster.killNode("master-1");
      }
      assertThat(startNode(cluster, "master-1", 6, 6).exitCode())
          .as("a downgrade after a crash during the finalization")
          .isZero();
      replaceNode(cluster, "master-1", 7);
      assertThat(cluster.queryRows(VERSIONS)).containsExactly("7|6");
      cluster.executeSql(FINALIZE);
      assertThat(cluster.queryRows(VERSIONS)).containsExactly("7|7");

      checkRefusal(
          cluster,
          "worker-2",
          6,
          "master-1",
          "supports at most version 6, but the cluster has version 7");
      checkRefusal(
          cluster,
          "worker-2",
          5,
          "master-1",
          "the peer supports cluster version 5, but this node supports versions 6 to 7");
      checkRefusal(
          cluster,
          "master-3",
          6,
          "master-3",
          "has format version 7, but this master supports version 6");
      assertThatThrownBy(() -> cluster.executeSql(FINALIZE))
          .hasMessageContaining("master-3 does not answer");
      checkRefusal(cluster, "worker-2", 8, "worker-2", "this node supports version 8");
      assertThat(startNode(cluster, "master-3", 6, 7).exitCode()).isZero();
      assertThat(cluster.queryRows("SELECT count(*) FROM steps")).containsExactly("6");
    }
  }

  private static void replaceNode(TestCluster cluster, String name, int maxVersion)
      throws Exception {
    ProcessHandle process = cluster.getCommands().getNode(name).findProcess().orElseThrow();
    process.destroy();
    cluster.waitUntilStopped(name);
    CommandResult start = startNode(cluster, name, 6, maxVersion);
    assertThat(start.exitCode()).as(start.errorOutput()).isZero();
    cluster.executeSql(
        "INSERT INTO steps SELECT max('%s' || i) FROM generate_series(1, 100000) t(i)"
            .formatted(name));
  }

  private static void checkRefusal(
      TestCluster cluster, String name, int version, String loggingNodeName, String expectedCause)
      throws Exception {
    if (cluster.getCommands().getNode(name).pid() != null) {
      cluster.killNode(name);
    }
    Path logFile = Path.of(cluster.getCommands().getNode(loggingNodeName).logFile());
    CompletableFuture<CommandResult> start =
        CompletableFuture.supplyAsync(() -> startNode(cluster, name, version, version));
    TestCluster.waitUntil(expectedCause, () -> Files.readString(logFile).contains(expectedCause));
    if (name.startsWith("worker")) {
      cluster.killNode(name);
    }
    assertThat(start.join().exitCode()).isNotZero();
  }

  private static CommandResult startNode(
      TestCluster cluster, String name, int minVersion, int maxVersion) {
    return cluster.runClient(
        "",
        "env",
        "JAVA_TOOL_OPTIONS=-Dcrossdock.test.minVersion=%d -Dcrossdock.test.maxVersion=%d"
            .formatted(minVersion, maxVersion),
        LocalCluster.getLauncher(),
        "cluster",
        "start-node",
        name,
        "--directory=" + cluster.getCommands().getDirectory());
  }
}
