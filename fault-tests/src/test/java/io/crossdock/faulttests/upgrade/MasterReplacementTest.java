package io.crossdock.faulttests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class MasterReplacementTest {
  private static final String MASTERS =
      "SELECT name, state FROM system.nodes WHERE role = 'master' ORDER BY 1";

  @Test
  void replacesACrashedMasterAndRestartsWhileAnotherIsDown() throws Exception {
    try (TestCluster cluster = TestCluster.start("master-replacement")) {
      cluster.executeSql("CREATE TABLE numbers AS SELECT i FROM generate_series(1, 1000) t(i)");
      Map.of(
              "ALTER CLUSTER ADD MASTER x AT 'no port'",
              "HOST:PORT",
              "ALTER CLUSTER DROP MASTER x",
              "is not among the masters",
              "BEGIN; ALTER CLUSTER DROP MASTER x",
              "transaction block")
          .forEach((sql, message) ->
              assertThatThrownBy(() -> cluster.executeSql(sql)).hasMessageContaining(message));

      cluster.killNode("master-1");
      assertThat(runCommand(cluster, "add-master", "master-4").exitCode()).isZero();
      assertThat(runCommand(cluster, "drop-master", "master-1").exitCode()).isZero();
      TestCluster.waitUntil(
          "master-4 has registered",
          () ->
              queryLastMaster(cluster, MASTERS)
                  .equals("master-2|running\nmaster-3|running\nmaster-4|running"));

      cluster.killNode("master-2");
      cluster.getCommands().getNode("master-3").findProcess().orElseThrow().destroy();
      cluster.waitUntilStopped("master-3");
      assertThat(runCommand(cluster, "start-node", "master-3").exitCode()).isZero();
      TestCluster.waitUntil(
          "the workers run a query of master-4",
          () ->
              queryLastMaster(cluster, "SELECT sum(i), count(*) FROM numbers")
                  .equals("500500|1000"));
    }
  }

  @Test
  void finishesAReplacementAfterTheLeaderIsKilledDuringTheAddition() throws Exception {
    try (TestCluster cluster = TestCluster.start("master-addition-crash", "--workers=1")) {
      cluster.executeSql("CREATE TABLE numbers AS SELECT i FROM generate_series(1, 1000) t(i)");
      List<Path> blockingPaths = blockRaftStartup(cluster, "master-4");
      CompletableFuture<CommandResult> addition =
          CompletableFuture.supplyAsync(() -> runCommand(cluster, "add-master", "master-4"));
      TestCluster.waitUntil(
          "the addition of master-4 is logged", () -> cluster.queryRows(MASTERS).size() == 4);
      cluster.executeSql("INSERT INTO numbers VALUES (1001)");
      List<String> leaderNames = new ArrayList<>();
      TestCluster.waitUntil(
          "system.nodes has a leader",
          () ->
              leaderNames.addAll(
                  cluster.queryRows("SELECT name FROM system.nodes WHERE is_leader")));
      String leaderName = leaderNames.getFirst();

      cluster.killNode(leaderName);
      assertThat(hasChangedVoters(cluster)).as("the addition ended before the crash").isFalse();
      for (Path path : blockingPaths) {
        Files.deleteIfExists(path);
      }
      TestCluster.waitUntil(
          "the next leader has finished the addition", () -> hasChangedVoters(cluster));

      // The first command fails if its session was on the leader.
      addition.join();
      for (CommandResult result :
          List.of(
              runCommand(cluster, "add-master", "master-4"),
              runCommand(cluster, "drop-master", leaderName))) {
        assertThat(result.exitCode()).as(result.errorOutput()).isZero();
      }
      cluster.killNode(leaderName.equals("master-1") ? "master-2" : "master-1");
      TestCluster.waitUntil(
          "a quorum that needs master-4 confirms a read of both writes",
          () ->
              queryLastMaster(cluster, "SELECT sum(i), count(*) FROM numbers")
                  .equals("501501|1001"));
    }
  }

  /**
   * Makes {@code masterName} answer probes but reject Raft calls, until the returned paths are
   * deleted. A starting master must first revoke its recovery witness by writing the file with the
   * next sequence number, which fails if that path is a directory. It tries one number every 2 s.
   */
  private static List<Path> blockRaftStartup(TestCluster cluster, String masterName)
      throws IOException {
    Path directory = cluster.getCommands().getDirectory().resolve("blobs/_owner");
    List<Path> paths = new ArrayList<>();
    paths.add(Files.writeString(directory.resolve(masterName + ".1.witness"), "{}"));
    for (int sequenceNumber = 2; sequenceNumber <= 300; sequenceNumber++) {
      paths.add(
          Files.createDirectory(
              directory.resolve("%s.%d.witness".formatted(masterName, sequenceNumber))));
    }
    return paths;
  }

  private static boolean hasChangedVoters(TestCluster cluster) throws IOException {
    for (ClusterNode master : cluster.getCommands().listNodes("master")) {
      if (Files.readString(Path.of(master.logFile())).contains("The voting masters are now")) {
        return true;
      }
    }
    return false;
  }

  /** Returns the rows of a query with two columns, or the error. */
  private static String queryLastMaster(TestCluster cluster, String sql) {
    Matcher url =
        Pattern.compile("jdbc:postgresql://.*,([^']+)")
            .matcher(runCommand(cluster, "env").output());
    assertThat(url.find()).isTrue();
    try (Connection connection = DriverManager.getConnection("jdbc:postgresql://" + url.group(1));
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<String> lines = new ArrayList<>();
      while (rows.next()) {
        lines.add(rows.getString(1) + "|" + rows.getString(2));
      }
      return String.join("\n", lines);
    } catch (SQLException e) {
      return e.toString();
    }
  }

  private static CommandResult runCommand(TestCluster cluster, String... arguments) {
    List<String> command = new ArrayList<>(List.of(LocalCluster.getLauncher(), "cluster"));
    command.addAll(List.of(arguments));
    command.add("--directory=" + cluster.getCommands().getDirectory());
    return cluster.runClient("", command.toArray(String[]::new));
  }
}
