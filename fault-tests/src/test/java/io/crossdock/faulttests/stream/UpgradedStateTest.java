package io.crossdock.faulttests.stream;

import static io.crossdock.faulttests.stream.ReleaseArchives.checkArchive;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues the cluster and the backup of {@code formats/create_state_archive.py}, which have each
 * kind of stream state of the fourth and fifth release.
 */
@Timeout(900)
class UpgradedStateTest {
  private static final int ARCHIVED_EVENT_COUNT = 20;

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void continuesTheClusterAndTheBackupOfARelease(int version) throws Throwable {
    checkArchive(
        version + "-state",
        fixture -> {
          fixture.assertRows("SELECT DISTINCT cluster_version FROM system.node_versions", "6");
          fixture.assertRows(
              "SELECT name, state FROM system.streams WHERE state <> 'running'",
              "paused_view|paused",
              "publish_orders|failed");
          fixture.assertRows("SELECT order_count FROM paused_view", "" + ARCHIVED_EVENT_COUNT);
          fixture.executeSql("RESUME JOB paused_view");
          resumeKafkaSink(fixture);
          sendEvents(fixture, ARCHIVED_EVENT_COUNT, 30);
          checkOutputs(fixture);

          fixture.executeSql("ALTER CLUSTER FINALIZE UPGRADE");
          sendEvents(fixture, 30, 40);
          checkOutputs(fixture);
          checkKafkaSinks(fixture);
          checkTablesOfSinks(fixture);
          checkJobs(fixture);

          Path backup = fixture.getCluster().getCommands().getDirectory().resolve("backup");
          checkBackup(backup);
        });
  }

  /** The restored streams read the original cluster's broker. */
  private static void checkBackup(Path backup) throws Exception {
    try (StreamFixture restored =
        new StreamFixture(
            "release-backup", "--masters=1", "--workers=1", "--restore-from=" + backup)) {
      restored.executeSql("RESUME JOB paused_view");
      checkOutputs(restored);
      checkJobs(restored);
    }
  }

  private static void resumeKafkaSink(StreamFixture fixture) throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "published_orders");
    ConfigEntry limit = new ConfigEntry("max.message.bytes", "1000000");
    fixture
        .getAdmin()
        .incrementalAlterConfigs(
            Map.of(topic, List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET))))
        .all()
        .get();
    TestCluster.waitUntil(
        "the broker has the new limit",
        () ->
            fixture
                .getAdmin()
                .describeConfigs(List.of(topic))
                .all()
                .get()
                .get(topic)
                .get(limit.name())
                .value()
                .equals(limit.value()));
    fixture.executeSql("RESUME JOB publish_orders");
  }

  /** Continues the sequence of the archive's events. */
  private static void sendEvents(StreamFixture fixture, int startIndex, int endIndex)
      throws Exception {
    for (int index = startIndex; index < endIndex; index++) {
      String time = "2026-03-15 10:%02d:00".formatted(index);
      fixture.sendEvents(
          "orders",
          0,
          "{'id': %d, 'customer_id': %d, 'amount': %d, 'ts': '%s'}"
              .formatted(index, index % 7, index * 37 % 100, time));
      fixture.sendEvents(
          "scans",
          0,
          "{'order_id': %d, 'hub_id': %d, 'ts': '%s'}".formatted(index * 7 % 31, index % 4, time));
      fixture.sendChange(
          "customers",
          0,
          String.valueOf(index % 7),
          index % 5 == 4 ? null : "{'id': %d, 'region': 'r%d'}".formatted(index % 7, index % 3));
    }
  }

  private static void checkOutputs(StreamFixture fixture) throws Exception {
    List<String> views = fixture.queryRows("SELECT name, query FROM view_queries");
    assertThat(views).hasSize(19);
    for (String view : views) {
      String[] nameAndQuery = view.split("\\|", 2);
      waitForEqualRows(fixture, "SELECT * FROM " + nameAndQuery[0], nameAndQuery[1]);
      fixture.assertRows("SELECT reason FROM %s_errors".formatted(nameAndQuery[0]));
    }
    waitForEqualRows(fixture, "SELECT * FROM order_history", "SELECT id, amount FROM orders");
    waitForEqualRows(fixture, "SELECT * FROM scan_history", "SELECT * FROM scans");
    waitForEqualRows(fixture, "SELECT * FROM scanned_ids", "SELECT DISTINCT order_id FROM scans");
  }

  private static void checkKafkaSinks(StreamFixture fixture) throws Exception {
    fixture.executeSql(
        fixture.formatCreateSource("published_orders", "published_orders", "id INTEGER"),
        fixture.formatCreateSource(
            "published_totals",
            "published_totals",
            "hub_id INTEGER PRIMARY KEY, scan_count BIGINT",
            "envelope = 'upsert'"));
    waitForEqualRows(fixture, "SELECT * FROM published_orders", "SELECT id FROM orders");
    waitForEqualRows(fixture, "SELECT * FROM published_totals", "SELECT * FROM hub_totals");
  }

  /** The release has marked these tables as error tables. */
  private static void checkTablesOfSinks(StreamFixture fixture) throws Exception {
    fixture.executeSql(
        "CREATE SINK dropped_sink INTO order_ids WITH (startup_mode = 'resume') AS SELECT id FROM orders");
    waitForEqualRows(fixture, "SELECT * FROM order_ids", "SELECT id FROM orders");
    for (String table : List.of("order_ids", "order_history", "scan_history", "scanned_ids")) {
      fixture.executeSql("INSERT INTO %1$s SELECT * FROM %1$s LIMIT 1".formatted(table));
    }
  }

  private static void checkJobs(StreamFixture fixture) throws Exception {
    fixture.executeSql("EXECUTE JOB first_job", "WAIT FOR JOB first_job");
    fixture.waitForRows("SELECT name FROM job_steps", "a", "b119.00", "c");
  }

  private static void waitForEqualRows(StreamFixture fixture, String query, String expectedQuery)
      throws Exception {
    List<String> expectedRows = fixture.queryRows(expectedQuery);
    assertThat(expectedRows).as(expectedQuery).isNotEmpty();
    fixture.waitForRows(query, expectedRows.toArray(String[]::new));
  }
}
