package io.crossdock.faulttests.stream;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checkpoints whose files are only on the workers, because a dangling link blocks the uploads. */
class StagedCheckpointTest {
  private static StreamFixture fixture;
  private static TestCluster cluster;

  /** A source with a view and a sink, whose first three events are visible but not uploaded. */
  private static final class StagedJob {
    final String name;
    final String stateQuery;
    final Path tableDirectory;

    StagedJob(String name) throws Exception {
      this.name = name;
      stateQuery =
          "SELECT (SELECT sum(n) FROM %1$s_counts), (SELECT count(*) FROM %1$s_counts), count(*), sum(v) FROM %1$s_history"
              .formatted(name);
      fixture.createSource(name, 1, "v INTEGER");
      tableDirectory =
          fixture.createTables("CREATE TABLE %s_history (v INTEGER)".formatted(name)).getFirst();
      fixture.executeSql(
          "ALTER SOURCE %s SET (checkpoint_storage = 'workers')".formatted(name),
          "CREATE SINK %1$s_ingest INTO %1$s_history AS SELECT v FROM %1$s".formatted(name),
          "CREATE MATERIALIZED VIEW %1$s_counts AS SELECT v, count(*) AS n FROM %1$s GROUP BY v"
              .formatted(name));
      Files.createSymbolicLink(tableDirectory.resolve("data"), Path.of("missing"));
      fixture.waitForCheckpoints(name + "_ingest", 3);
      fixture.waitForCheckpoints(name + "_counts", 3);
      fixture.sendValues(name, 1, 2);
      fixture.waitForRows(stateQuery, "2|2|2|3");
      fixture.sendValues(name, 2);
      fixture.waitForRows(stateQuery, "3|2|3|5");
    }

    void allowUploads() throws IOException {
      Files.delete(tableDirectory.resolve("data"));
    }

    void dropJob() throws Exception {
      fixture.executeSql(
          "DROP SOURCE %s CASCADE".formatted(name), "DROP TABLE %s_history".formatted(name));
      TestCluster.waitUntil("the workers have deleted all batches", () -> !hasBatches());
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("staged-checkpoints", "--masters=1", "--workers=2");
    cluster = fixture.getCluster();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void oneRestartedWorkerSuppliesAllCheckpoints() throws Exception {
    StagedJob job = new StagedJob("kept");

    // Nothing can be computed again.
    fixture.deleteRecordsBefore("kept", 0, 3);
    cluster.killNode("master-1");
    cluster.killNode("worker-1");
    cluster.destroyNode("worker-2");
    job.allowUploads();
    cluster.startNodes("master-1", "worker-1");
    fixture.sendValues("kept", 2, 3);
    fixture.waitForRows(job.stateQuery, "5|3|5|10");
    cluster.startNodes("worker-2");
    job.dropJob();
  }

  @Test
  void computesTheCheckpointsOfLostDisksAgainWithoutGoingBack() throws Exception {
    StagedJob job = new StagedJob("lost");
    cluster.destroyNode("worker-1");
    cluster.destroyNode("worker-2");
    job.allowUploads();
    cluster.startNodes("worker-1", "worker-2");
    fixture.assertRows(
        "SELECT committed_offset FROM system.source_offsets WHERE topic = 'lost'", "3", "3");

    // The query waits for the replay.
    fixture.assertRows(job.stateQuery, "3|2|3|5");
    fixture.sendValues("lost", 2, 3);
    fixture.waitForRows(job.stateQuery, "5|3|5|10");
    fixture.executeSql("DELETE FROM lost_history WHERE v = 1");
    fixture.assertRows(job.stateQuery, "5|3|4|9");
    job.dropJob();
  }

  @Test
  void statementsWaitForTheUploadsAndABackupReadsTheWorkers(@TempDir Path backupDirectory)
      throws Exception {
    StagedJob job = new StagedJob("held");
    fixture.executeSql(
        "BACKUP TO '%s'".formatted(backupDirectory), "CREATE TABLE unrelated (v INTEGER)");
    for (String sql :
        List.of(
            "TRUNCATE held_history",
            "PAUSE JOB held_counts",
            "CREATE MATERIALIZED VIEW reader AS SELECT count(*) AS n FROM held_history")) {
      fixture.assertRefused("SET statement_timeout = '1s'; " + sql, "57014");
    }
    job.allowUploads();
    fixture.executeSql("CREATE MATERIALIZED VIEW reader AS SELECT count(*) AS n FROM held_history");
    fixture.sendValues("held", 4);
    fixture.waitForRows("TABLE reader", "4");
    TestCluster.waitUntil("a job whose table has a reader stages nothing", () -> !hasBatches());
    fixture.assertRefused("ALTER SOURCE held SET (checkpoint_storage = 'peers')", "22023");

    try (TestCluster restored =
        TestCluster.start(
            "restored-staged", "--masters=1", "--workers=1", "--restore-from=" + backupDirectory)) {
      TestCluster.waitUntil(
          "the restored outputs have caught up",
          () -> restored.queryRows(job.stateQuery).equals(List.of("4|3|4|9")));
    }
    fixture.executeSql("DROP MATERIALIZED VIEW reader");
    job.dropJob();
  }

  private static boolean hasBatches() {
    return Stream.of("worker-1", "worker-2")
        .map(worker -> cluster.getDataDirectory(worker).resolve("staged").toFile().list())
        .anyMatch(names -> names != null && names.length > 0);
  }
}
