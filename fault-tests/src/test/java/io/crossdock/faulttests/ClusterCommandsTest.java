package io.crossdock.faulttests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.EventTopic;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cluster} commands, and what survives restarts and lost disks. */
@Timeout(900)
class ClusterCommandsTest {
  private static final String CREATE_TABLE =
      "CREATE TABLE numbers AS SELECT x FROM generate_series(1, 100000) g(x)";
  private static final String SUM_QUERY = "SELECT count(*), sum(x) FROM numbers";
  private static final String EXPECTED_SUM = "100000|5000050000";

  @Test
  void keepsEverythingAcrossARestart() throws Exception {
    try (TestCluster cluster = TestCluster.start("restart", "--brokers=3")) {
      assertThat(cluster.getCommands().listNodes())
          .allMatch(node ->
              node.state().equals("running") && Files.isDirectory(Path.of(node.dataDirectory())))
          .extracting(ClusterNode::name)
          .containsExactly(
              "master-1",
              "master-2",
              "master-3",
              "worker-1",
              "worker-2",
              "broker-1",
              "broker-2",
              "broker-3");
      assertSecretsAreProtected(cluster);
      cluster.executeSql(
          CREATE_TABLE,
          "CREATE JOB copy_numbers AS CREATE TABLE copied AS SELECT * FROM numbers",
          "WAIT FOR JOB copy_numbers");
      try (EventTopic topic =
          EventTopic.create(cluster.getBootstrapServers(), "events", 1, Map.of())) {
        assertThat(appendRecord(cluster, topic)).isZero();

        cluster.getCommands().stopCluster();
        assertThat(cluster.getCommands().listNodes())
            .allMatch(node -> node.state().equals("stopped") && node.pid() == null);
        assertThatThrownBy(() -> cluster.getCommands().startCluster(List.of("--masters=1")))
            .hasMessageContaining("--masters is fixed");
        // The file of a worker that another process with its name has stopped.
        Files.createFile(
            Path.of(cluster.getCommands().getNode("worker-2").dataDirectory(), "displaced"));
        cluster.getCommands().startCluster(List.of("--workers=3"));

        assertThat(cluster.getCommands().readEnvironment()).isEqualTo(cluster.getEnvironment());
        assertThat(cluster.queryRows(SUM_QUERY.replace("numbers", "copied")))
            .containsExactly(EXPECTED_SUM);
        assertThat(cluster.queryRows("SELECT state FROM system.jobs WHERE name = 'copy_numbers'"))
            .containsExactly("succeeded");
        assertThat(cluster.queryRows("SELECT count(*) FROM system.nodes WHERE role = 'worker'"))
            .containsExactly("3");
        assertThat(appendRecord(cluster, topic)).isOne();

        for (String name : List.of("master-1", "worker-1", "broker-1")) {
          cluster.destroyNode(name);
          assertThat(cluster.getCommands().getNode(name).state()).isEqualTo("stopped");
          cluster.startNodes(name);
        }
        cluster.killNode("master-2");
        cluster.killNode("master-3");
        cluster.startNodes("master-2");
        cluster.startNodes("master-3");
        assertThat(cluster.queryRows(SUM_QUERY)).containsExactly(EXPECTED_SUM);
        assertThat(appendRecord(cluster, topic)).isEqualTo(2);
      }
    }
  }

  @Test
  void keepsTablesOnGarageWhenItsNodesAreLost() throws Exception {
    Prerequisites.requireGarage();
    try (TestCluster cluster =
        TestCluster.start("garage", "--blob-store=garage", "--masters=1", "--column-cache=false")) {
      assertSecretsAreProtected(cluster);
      cluster.executeSql(CREATE_TABLE);
      cluster.destroyNode("blob-store-1");
      cluster.executeSql("CREATE TABLE copied AS SELECT * FROM numbers");
      cluster.startNodes("blob-store-1");
      cluster.killNode("blob-store-2");
      assertThat(cluster.queryRows(SUM_QUERY.replace("numbers", "copied")))
          .containsExactly(EXPECTED_SUM);
      cluster.restartCluster();
      assertThat(cluster.queryRows(SUM_QUERY)).containsExactly(EXPECTED_SUM);
    }
  }

  @Test
  void finishesAQueryWhenAWorkerIsKilled() throws Exception {
    String sql =
        "SELECT count(*), sum(total) FROM (SELECT x % 3000000 AS k, sum(x) AS total FROM generate_series(1, 1000000000) g(x) GROUP BY 1) t";
    try (TestCluster cluster = TestCluster.start("worker-kill", "--workers=3", "--masters=1")) {
      ClusterNode worker = cluster.getCommands().getNode("worker-2");
      String jobCondition = " FROM system.jobs WHERE sql = " + SqlResources.quoteLiteral(sql);
      String progressQuery = "SELECT finished_task_count > 0" + jobCondition;
      // A master's first statement is slow, and the query must not end during it.
      assertThat(cluster.queryRows(progressQuery)).isEmpty();
      Future<List<String>> rows = Tasks.startTask("query", () -> cluster.queryRows(sql));
      TestCluster.waitUntil(
          "a task has finished", () -> cluster.queryRows(progressQuery).contains("t"));
      LocalCluster.killNode(worker);
      LocalCluster.deleteNodeData(worker);
      assertThat(rows.get()).containsExactly("3000000|500000000500000000");
      assertThat(cluster.queryRows("SELECT retried_task_count > 0" + jobCondition))
          .containsExactly("t");
    }
  }

  @Test
  void refusesADirectoryWithOtherFiles(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("notes.txt"), "unrelated");
    LocalCluster cluster = new LocalCluster(directory);
    assertThatThrownBy(() -> cluster.startCluster(List.of())).hasMessageContaining("is not empty");
    assertThatThrownBy(cluster::stopCluster).hasMessageContaining("is not a cluster directory");
    assertThat(MoreFiles.listFiles(directory)).hasSize(1);
  }

  private static void assertSecretsAreProtected(TestCluster cluster) throws IOException {
    assertThat(Files.getPosixFilePermissions(cluster.getCommands().getDirectory().resolve("nodes")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (Path secretFile :
        MoreFiles.listFiles(cluster.getCommands().getDirectory().resolve("secrets"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secretFile)))
          .isEqualTo("rw-------");
      String secret = Files.readString(secretFile);
      for (ClusterNode node : cluster.getCommands().listNodes()) {
        assertThat(
                node.findProcess()
                    .orElseThrow()
                    .info()
                    .commandLine()
                    .orElseThrow()
                    .contains(secret))
            .as(node.name())
            .isFalse();
        assertThat(Files.readString(Path.of(node.logFile())).contains(secret))
            .as(node.logFile())
            .isFalse();
      }
    }
  }

  /** Returns the offset of the new record. */
  private static long appendRecord(TestCluster cluster, EventTopic topic) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", cluster.getBootstrapServers());
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      return producer.send(new ProducerRecord<>(topic.getName(), "{}")).get().offset();
    }
  }
}
