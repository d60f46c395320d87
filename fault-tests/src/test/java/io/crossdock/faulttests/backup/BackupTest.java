package io.crossdock.faulttests.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedure of docs/backup.md. Kafka keeps running, and is not restored. */
@Timeout(900)
class BackupTest {
  private static final String[] NODE_NAMES = {
    "master-1", "master-2", "master-3", "worker-1", "worker-2"
  };

  @Test
  void restoresTheCatalogAndCatchesUpWithKafka(@TempDir Path backupDirectory) throws Exception {
    try (StreamFixture fixture = new StreamFixture("backup")) {
      TestCluster cluster = fixture.getCluster();
      fixture.createSource("scans", 1, "weight INTEGER");
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS scan_count, sum(weight) AS weight FROM scans",
          "CREATE TABLE routes AS SELECT 7 AS id",
          "CREATE USER ana PASSWORD 'x'",
          "CREATE JOB yearly SCHEDULE '0 0 1 1 *' AS SELECT 1");
      fixture.sendEvents("scans", 0, "{'ts': '2026-03-15 10:00:00', 'weight': 1}");
      fixture.waitUntilCommitted("totals");

      List<String> directories = new ArrayList<>(List.of("blobs"));
      Path clusterDirectory = cluster.getCommands().getDirectory();
      List.of(NODE_NAMES).forEach(name -> directories.add("nodes/" + name));
      Path archive = backupDirectory.resolve("backup.tar");
      killNodes(cluster);
      runTar("--create", archive, clusterDirectory, directories);
      cluster.startNodes(NODE_NAMES);

      CommandResult send =
          cluster.runClient(
              "{\"ts\": \"2026-03-15 10:00:01\", \"weight\": 10}\r\n\n",
              LocalCluster.getLauncher(),
              "cluster",
              "send-events",
              "scans",
              "--directory=" + clusterDirectory);
      assertThat(send.output()).as(send.errorOutput()).contains("scans: 1");
      fixture.waitUntilCommitted("totals");
      fixture.executeSql(
          "DROP TABLE routes",
          "DROP USER ana",
          "DROP JOB yearly",
          "DROP SOURCE scans CASCADE",
          "CREATE TABLE later (id int)");

      killNodes(cluster);
      for (String directory : directories) {
        LocalCluster.deleteDirectory(clusterDirectory.resolve(directory));
      }
      runTar(
          "--extract",
          archive,
          clusterDirectory,
          directories.stream().filter(directory -> !directory.contains("worker")).toList());
      cluster.startNodes(NODE_NAMES);

      fixture.waitUntilCommitted("totals");
      assertThat(fixture.queryRows("SELECT * FROM totals, routes")).containsExactly("2|11|7");
      assertThat(fixture.queryRows("SELECT rolname FROM pg_roles")).contains("ana");
      assertThat(fixture.queryRows("SELECT name FROM system.jobs")).contains("yearly");
      assertThat(fixture.queryRows("SELECT name FROM system.tables")).doesNotContain("later");
    }
  }

  @Test
  void restoresAnOnlineBackupBesideItsOriginal(@TempDir Path backupDirectory) throws Exception {
    try (StreamFixture fixture = new StreamFixture("online-backup")) {
      fixture.createSource("scans", 1, "weight INTEGER");
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW totals AS SELECT count(DISTINCT weight) AS weight_count, sum(weight) AS weight FROM scans",
          "CREATE MATERIALIZED VIEW doubled AS SELECT sum(weight * 2) AS weight FROM totals",
          "CREATE TABLE weights (weight INTEGER)",
          "CREATE SINK copier INTO weights AS SELECT weight FROM scans");
      fixture.createTopic("published", 1);
      fixture.executeSql(
          "CREATE SINK publisher WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'published') AS SELECT weight FROM scans"
              .formatted(fixture.getCluster().getEnvironment().get("KAFKA_BOOTSTRAP_SERVERS")),
          fixture.formatCreateSource(
              "monitored", "scans", "weight INTEGER", "group_id = 'monitor'"),
          "CREATE MATERIALIZED VIEW monitored_count AS SELECT count(*) FROM monitored");
      fixture.createTopic("priced", 1);
      fixture.executeSql(
          "CREATE TABLE prices AS SELECT '1' AS code",
          "CREATE SINK pricer WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'priced') AS SELECT weight FROM scans JOIN prices ON weight = code::int"
              .formatted(fixture.getCluster().getEnvironment().get("KAFKA_BOOTSTRAP_SERVERS")),
          "UPDATE prices SET code = '1x'");
      String event = "{'ts': '2026-03-15 10:00:00', 'weight': %d}";
      String query = "SELECT *, (SELECT sum(weight) FROM weights) FROM totals, doubled";
      fixture.sendEvents("scans", 0, event.formatted(1), event.formatted(10));
      fixture.waitForRows(query, "2|11|22|11");
      fixture.waitUntilCommitted("publisher", "monitored_count");
      fixture.waitForRows("SELECT state FROM system.streams WHERE name = 'pricer'", "failed");
      fixture.executeSql(
          "CREATE JOB nightly AS CREATE TABLE counted AS SELECT count(DISTINCT md5(i::text)) AS value_count FROM generate_series(1, 2000000) t(i), weights",
          "BACKUP TO '%s'".formatted(backupDirectory),
          "DROP SOURCE monitored CASCADE");
      fixture.sendEvents("scans", 0, event.formatted(10), event.formatted(100));
      fixture.waitForRows(query, "3|121|242|121");
      fixture.waitUntilCommitted("publisher");
      fixture.deleteRecordsBefore("scans", 0, 2);

      try (TestCluster restored =
          TestCluster.start("online-restore", "--masters=1", "--restore-from=" + backupDirectory)) {
        TestCluster.waitUntil(
            "the streams have caught up",
            () -> restored.queryRows(query).equals(List.of("3|121|242|121")));
        restored.executeSql("WAIT FOR JOB nightly");
        assertThat(restored.queryRows("TABLE counted")).containsExactly("2000000");
        assertThat(
                restored.queryRows(
                    "SELECT metadata_location FROM system.tables WHERE metadata_location IS NOT NULL"))
            .allMatch(location -> location.contains("online-restore"));
        assertThat(restored.queryRows("SELECT name FROM system.streams WHERE state = 'paused'"))
            .containsExactlyInAnyOrder("publisher", "pricer");
        TestCluster.waitUntil(
            "the view has caught up",
            () -> restored.queryRows("TABLE monitored_count").equals(List.of("4")));
        assertThat(listGroupOffsets(fixture)).doesNotContain(4L);
        restored.executeSql("RESUME JOB monitored_count");
        TestCluster.waitUntil(
            "the group has the offset", () -> listGroupOffsets(fixture).contains(4L));
      }
      fixture.assertRows(query, "3|121|242|121");
    }
  }

  @Test
  void restoresAFullCatalog(@TempDir Path backupDirectory) throws Exception {
    String memoryOption = "--master-memory=256MB";
    int viewCount = 0;
    try (TestCluster cluster =
        TestCluster.start("full-catalog", "--masters=1", "--workers=1", memoryOption)) {
      for (int textLength = 200_000; textLength > 0; textLength /= 10) {
        try {
          while (true) {
            cluster.executeSql(
                "CREATE VIEW report_%d AS SELECT '%s' AS note"
                    .formatted(viewCount, "x".repeat(textLength)));
            viewCount++;
          }
        } catch (SQLException failure) {
          assertThat(failure.getSQLState()).isEqualTo("53000");
        }
      }
      cluster.executeSql("BACKUP TO '%s'".formatted(backupDirectory));
    }
    try (TestCluster restored =
        TestCluster.start(
            "full-restore",
            "--masters=1",
            "--workers=1",
            memoryOption,
            "--restore-from=" + backupDirectory)) {
      assertThat(restored.queryRows("SELECT count(*) FROM pg_views WHERE viewname LIKE 'report%'"))
          .containsExactly(Integer.toString(viewCount));
    }
  }

  @Test
  void refusesACopyThatLacksAnAcknowledgedWrite(@TempDir Path backupDirectory) throws Exception {
    try (TestCluster cluster = TestCluster.start("copy", "--masters=1", "--workers=1")) {
      Path clusterDirectory = cluster.getCommands().getDirectory();
      Path archive = backupDirectory.resolve("copy.tar");
      cluster.executeSql("CREATE TABLE routes AS SELECT 7 AS id");
      // The next periodic renewal must not fall between the copy and the kill.
      Path claimFile;
      try (Stream<Path> files = Files.walk(clusterDirectory.resolve("blobs"))) {
        claimFile = files.filter(file -> file.endsWith("master-1.claim")).findFirst().orElseThrow();
      }
      byte[] claim = Files.readAllBytes(claimFile);
      TestCluster.waitUntil(
          "the claim is renewed", () -> !Arrays.equals(claim, Files.readAllBytes(claimFile)));
      cluster.signalNode("master-1", "STOP");
      runTar("--create", archive, clusterDirectory, List.of("nodes/master-1"));
      cluster.signalNode("master-1", "CONT");
      cluster.executeSql("INSERT INTO routes VALUES (8)");
      cluster.killNode("master-1");
      Files.move(
          clusterDirectory.resolve("nodes/master-1"), clusterDirectory.resolve("nodes/original"));
      runTar("--extract", archive, clusterDirectory, List.of("nodes/master-1"));

      assertThat(catchThrowable(() -> cluster.startNodes("master-1")))
          .withFailMessage("the copy has started, and can drop the original's tables")
          .hasMessageContaining("older copy");

      LocalCluster.deleteDirectory(clusterDirectory.resolve("nodes/master-1"));
      Files.move(
          clusterDirectory.resolve("nodes/original"), clusterDirectory.resolve("nodes/master-1"));
      cluster.startNodes("master-1");
      assertThat(cluster.queryRows("SELECT id FROM routes ORDER BY id")).containsExactly("7", "8");
    }
  }

  @Test
  void refusesAWarehouseThatWasRestoredWithoutTheLog(@TempDir Path backupDirectory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start("partial", "--masters=1", "--workers=1")) {
      Path clusterDirectory = cluster.getCommands().getDirectory();
      Path archive = backupDirectory.resolve("warehouse.tar");
      cluster.killNode("master-1");
      runTar("--create", archive, clusterDirectory, List.of("blobs"));
      cluster.startNodes("master-1");
      cluster.executeSql("CREATE TABLE routes (id int)");
      cluster.killNode("master-1");
      LocalCluster.deleteDirectory(clusterDirectory.resolve("blobs"));
      runTar("--extract", archive, clusterDirectory, List.of("blobs"));

      assertThat(catchThrowable(() -> cluster.startNodes("master-1")))
          .withFailMessage(
              "the newer log has started, and refers to files that the warehouse lacks")
          .isNotNull();
    }
  }

  private static List<Long> listGroupOffsets(StreamFixture fixture) throws Exception {
    return fixture
        .getAdmin()
        .listConsumerGroupOffsets("monitor")
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .map(OffsetAndMetadata::offset)
        .toList();
  }

  private static void killNodes(TestCluster cluster) throws InterruptedException {
    for (String role : List.of("master", "worker")) {
      for (ClusterNode node : cluster.getCommands().listNodes(role)) {
        LocalCluster.killNode(node);
      }
    }
  }

  private static void runTar(String mode, Path archive, Path parent, List<String> directories) {
    List<String> command =
        new ArrayList<>(
            List.of("tar", mode, "--sparse", "--file=" + archive, "--directory=" + parent));
    command.addAll(directories);
    CommandResult.readOutput(command);
  }
}
