package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Checkpoints whose files are only on the masters. */
class StagedCheckpointTest {
  private static final String STATE_QUERY =
      "SELECT (SELECT sum(n) FROM counts), (SELECT count(*) FROM counts), count(*), sum(v) FROM history";

  @Test
  void stagedFilesSurviveTheLossOfAllWorkersAndOneMaster(@TempDir Path backupDirectory)
      throws Exception {
    try (StreamFixture fixture = startStreams("--masters=3")) {
      TestCluster cluster = fixture.getCluster();
      fixture.sendValues("events", 1, 2, 2);
      fixture.waitForRows(STATE_QUERY, "3|2|3|5");
      assertThat(StreamFixture.countFiles(List.of(getWarehouse(cluster)), ".parquet")).isZero();
      assertThat(StreamFixture.countFiles(List.of(getWarehouse(cluster)), ".segment")).isZero();

      assertThat(listBatches(cluster)).isNotEmpty();

      // Nothing can be computed again.
      fixture.deleteRecordsBefore("events", 0, 3);
      fixture.executeSql("BACKUP TO '%s'".formatted(backupDirectory));
      for (String name : List.of("worker-1", "worker-2", "master-2")) {
        cluster.destroyNode(name);
      }
      cluster.startNodes("worker-1", "worker-2", "master-2");
      fixture.sendValues("events", 2, 3);
      fixture.waitForRows(STATE_QUERY, "5|3|5|10");

      TestCluster.waitUntil(
          "the masters have deleted the uploaded batches", () -> listBatches(cluster).isEmpty());
      cluster.restartCluster();
      fixture.sendValues("events", 3);
      fixture.waitForRows(STATE_QUERY, "6|3|6|13");

      try (TestCluster restored =
          TestCluster.start(
              "restored-staged",
              "--masters=1",
              "--workers=1",
              "--restore-from=" + backupDirectory)) {
        TestCluster.waitUntil(
            "the restored outputs have caught up",
            () -> restored.queryRows(STATE_QUERY).equals(List.of("6|3|6|13")));
      }
    }
  }

  @Test
  void otherEnginesFindStagedFilesAndDroppedOnesDisappear() throws Exception {
    try (StreamFixture fixture = startStreams("--masters=1")) {
      TestCluster cluster = fixture.getCluster();
      fixture.sendValues("events", 1, 2);
      fixture.waitForRows(STATE_QUERY, "2|2|2|3");
      JsonNode table = PackedCheckpointTest.loadTable(cluster.getEnvironment(), "history");
      assertThat(Path.of(table.path("metadata-location").asString())).exists();
      assertThat(table.findValuesAsString("manifest-list"))
          .isNotEmpty()
          .allMatch(location -> Files.exists(Path.of(location)));
      assertThat(StreamFixture.countFiles(List.of(getWarehouse(cluster)), ".parquet")).isOne();

      fixture.executeSql("DROP MATERIALIZED VIEW counts");
      TestCluster.waitUntil(
          "the master has deleted the uploaded batches", () -> listBatches(cluster).isEmpty());
      TestCluster.waitUntil(
          "the view's files are deleted",
          () ->
              StreamFixture.countFiles(List.of(getWarehouse(cluster)), ".segment") == 0
                  && StreamFixture.countFiles(List.of(getWarehouse(cluster)), ".parquet") == 1);
      fixture.executeSql("ALTER SOURCE events SET (checkpoint_storage = 'blob_store')");
      fixture.sendValues("events", 4);
      fixture.waitForRows("SELECT sum(v) FROM history", "7");
      assertThat(listBatches(cluster)).isEmpty();
      fixture.assertRefused("ALTER SOURCE events SET (checkpoint_storage = 'peers')", "22023");
    }
  }

  private static StreamFixture startStreams(String masterOption) throws Exception {
    StreamFixture fixture = new StreamFixture("staged-checkpoints", masterOption, "--workers=2");
    fixture.createSource("events", 1, "v INTEGER");
    fixture.executeSql(
        "ALTER SOURCE events SET (checkpoint_storage = 'masters')",
        "CREATE TABLE history (v INTEGER)",
        "CREATE SINK ingest INTO history AS SELECT v FROM events",
        "CREATE MATERIALIZED VIEW counts AS SELECT v, count(*) AS n FROM events GROUP BY v");
    return fixture;
  }

  private static Path getWarehouse(TestCluster cluster) {
    return cluster.getCommands().getDirectory().resolve("blobs");
  }

  private static List<String> listBatches(TestCluster cluster) {
    List<String> names = new ArrayList<>();
    for (String master : List.of("master-1", "master-2", "master-3")) {
      Path directory = cluster.getDataDirectory(master);
      String[] found = directory.resolve("staged").toFile().list();
      names.addAll(found == null ? List.of() : List.of(found));
    }
    return names;
  }
}
