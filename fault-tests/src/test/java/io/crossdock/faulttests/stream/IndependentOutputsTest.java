package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.StreamFixture;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The outputs of one job start, stop, fail and lag without restarting one another. */
class IndependentOutputsTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture =
        new StreamFixture(
            "independent-outputs", "--masters=1", "--workers=2", "--worker-memory=512MB");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void statementsAndFailuresRestartNoOtherOutput() throws Exception {
    fixture.createSource("scans", 2, "v INTEGER");

    // The lookup records its error once for each start of the view.
    fixture.executeSql(
        "CREATE TABLE codes AS SELECT * FROM (VALUES ('1'), ('invalid')) t (code)",
        "CREATE TABLE lookup AS SELECT 1 AS v",
        "CREATE MATERIALIZED VIEW production AS SELECT count(*) AS n FROM scans JOIN codes ON v = code::integer");
    fixture.waitForRows("SELECT count(*) FROM production_errors", "1");
    int eventCount = 0;
    for (String statement :
        List.of(
            "CREATE MATERIALIZED VIEW draft AS SELECT v FROM scans JOIN lookup USING (v)",
            "CREATE MATERIALIZED VIEW draft_count AS SELECT count(*) AS n FROM draft",
            "PAUSE JOB draft",
            "RESUME JOB draft",
            "ALTER MATERIALIZED VIEW draft_count SET (parallelism = 1)",
            "DROP MATERIALIZED VIEW draft_count",
            "DROP TABLE lookup")) {
      fixture.executeSql(statement);
      fixture.sendValues("scans", 1);
      fixture.waitForRows("TABLE production", Integer.toString(++eventCount));
    }
    assertThat(fixture.waitForFailure("draft")).contains("lookup");
    fixture.executeSql("DROP MATERIALIZED VIEW draft");
    fixture.waitForCheckpoints("production", 3);
    fixture.assertRows("SELECT count(*) FROM production_errors", "1");
    assertNoAbortedCheckpoint("production");
  }

  @Test
  void blockedViewWithAReaderLagsAloneAndCatchesUp(@TempDir Path backupDirectory) throws Exception {
    fixture.createSource("orders", 2, "v INTEGER");
    Path tableDirectory = fixture.createTables("CREATE TABLE archive (v INTEGER)").getFirst();
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW order_count AS SELECT count(*) AS n FROM orders",
        "CREATE MATERIALIZED VIEW all_orders AS SELECT v FROM orders UNION ALL SELECT v FROM archive",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM all_orders");
    fixture.waitUntilCommitted("order_count", "all_orders", "total");
    fixture.executeSql("PAUSE JOB all_orders", "INSERT INTO archive VALUES (-1)");

    int eventCount = 0;
    try (BlockedFiles blocked = new BlockedFiles(backupDirectory)) {
      blocked.blockFile(StreamFixture.listFiles(tableDirectory, ".parquet").getFirst());
      fixture.executeSql("RESUME JOB all_orders");

      // The events fill the channels of the blocked view, which then cannot share a reader.
      for (int round = 0; round < 3; round++) {
        for (int index = 0; index < 30; index++) {
          fixture.sendValues("orders", eventCount++);
        }
        fixture.waitForRows("TABLE order_count", Integer.toString(eventCount));
      }
      fixture.assertRows("SELECT (TABLE total), count(*) FROM all_orders", "0|0");
      assertNoAbortedCheckpoint("order_count");
    }
    fixture.waitForRows(
        "SELECT (TABLE total), count(*) FROM all_orders", "%1$d|%1$d".formatted(eventCount + 1));
  }

  @Test
  @ExpectedFailure("the view whose reader is blocked")
  void viewContinuesWhileItsReaderIsBlocked(@TempDir Path backupDirectory) throws Exception {
    fixture.createSource("trips", 2, "v INTEGER");
    Path tableDirectory = fixture.createTables("CREATE TABLE old_trips (v INTEGER)").getFirst();
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW trip_count AS SELECT count(*) AS n FROM trips",
        "CREATE MATERIALIZED VIEW new_trips AS SELECT v FROM trips",
        "CREATE MATERIALIZED VIEW all_trips AS SELECT v FROM new_trips UNION ALL SELECT v FROM old_trips");
    fixture.waitUntilCommitted("trip_count", "new_trips", "all_trips");
    fixture.executeSql("PAUSE JOB all_trips", "INSERT INTO old_trips VALUES (-1)");
    try (BlockedFiles blocked = new BlockedFiles(backupDirectory)) {
      blocked.blockFile(StreamFixture.listFiles(tableDirectory, ".parquet").getFirst());
      fixture.executeSql("RESUME JOB all_trips");

      // The view's last commit before it restarts with its reader can include the first event.
      for (int eventCount = 1; eventCount <= 3; eventCount++) {
        fixture.waitForCheckpoints("trip_count", 5);
        fixture.sendValues("trips", 1);
        fixture.waitForRows("TABLE trip_count", String.valueOf(eventCount));
        fixture.waitForCheckpoints("trip_count", 5);
        assertThat(fixture.queryRows("TABLE new_trips"))
            .as("the view whose reader is blocked")
            .hasSize(eventCount)
            .containsOnly("1");
      }
    }
  }

  @Test
  void viewContinuesWhileItsReaderIsPausedAndResumed() throws Exception {
    fixture.createSource("parcels", 2, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW sums AS SELECT v % 3 AS k, sum(v) AS s FROM parcels GROUP BY 1",
        "CREATE MATERIALIZED VIEW grand_total AS SELECT sum(s) AS s FROM sums",
        "CREATE MATERIALIZED VIEW parcel_count AS SELECT count(*) AS n FROM parcels");

    // Each statement makes a checkpoint commit the view without the reader's work.
    for (int value = 1; value <= 8; value++) {
      fixture.sendValues("parcels", value);
      fixture.executeSql((value % 2 == 1 ? "PAUSE" : "RESUME") + " JOB grand_total");
      fixture.waitForRows("SELECT sum(s) FROM sums", Integer.toString(value * (value + 1) / 2));
    }
    fixture.waitForRows("TABLE grand_total", "36");
    assertNoAbortedCheckpoint("sums");
  }

  private static void assertNoAbortedCheckpoint(String outputName) throws Exception {
    fixture.assertRows(
        "SELECT c.error FROM system.checkpoints c JOIN system.streams s USING (job_id) WHERE s.name = '%s' AND c.state = 'aborted'"
            .formatted(outputName));
  }
}
