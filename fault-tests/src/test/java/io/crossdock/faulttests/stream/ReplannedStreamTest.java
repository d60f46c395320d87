package io.crossdock.faulttests.stream;

import static io.crossdock.faulttests.stream.ReleaseArchives.checkArchive;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Continues the views and sinks of {@code formats/create-text-archive.sh} and {@code
 * formats/create_plan_archive.py}.
 */
@Timeout(900)
class ReplannedStreamTest {
  @Test
  void givesNewEventsTheCurrentText() throws Throwable {
    checkArchive(
        "3-text",
        fixture -> {
          fixture.executeSql(
              "RESUME JOB by_label FORCE", "RESUME JOB settings FORCE", "RESUME JOB labels FORCE");
          sendEvent(fixture);

          fixture.assertRows("SELECT label, amount FROM labels WHERE id = 3", "ab  .|0.00");
          fixture.assertRows("SELECT * FROM history WHERE id = 3", "3|ab  .|0|0|null");
          fixture.assertRows("SELECT label, region FROM regions WHERE id = 3", "ab  .|mart");
          fixture.assertRows("SELECT * FROM extremes", "1|2|cd    .");
          fixture.waitForRows("TABLE rounded", "ab  |0.0|0.0|0.00|cd  ");
          // These two keep their plans.
          fixture.assertRows("SELECT scan_count FROM by_label", "2");
          fixture.assertRows("SELECT DISTINCT path FROM settings", "mart, public");
        });
  }

  @Test
  void stopsViewsWithEarlierTextUntilTheyAreReplaced() throws Throwable {
    checkArchive(
        "3-text",
        fixture -> {
          assertThat(fixture.queryRows("SELECT name FROM system.streams WHERE state = 'failed'"))
              .containsExactlyInAnyOrder("by_label", "settings", "labels", "codes");
          assertThat(fixture.waitForFailure("labels")).contains("\"amount\"", "scale", "SWAP");
          assertThat(fixture.waitForFailure("codes")).contains("\"code\"", "padding", "SWAP");
          assertThat(fixture.waitForFailure("by_label")).contains("padding", "SWAP");

          fixture.executeSql(
              """
              CREATE MATERIALIZED VIEW rebuilt AS
              SELECT concat(least(short_code::char(4), long_code::char(6)), '.') AS label, count(*) AS scan_count FROM scans GROUP BY 1\
              """,
              "RESUME JOB settings FORCE",
              "RESUME JOB labels FORCE");
          fixture.sendEvents("scans", 0, "{'id': 2, 'short_code': 'ab', 'long_code': 'cd'}");
          fixture.waitUntilCommitted("rebuilt");
          fixture.executeSql("ALTER MATERIALIZED VIEW by_label SWAP WITH rebuilt");
          sendEvent(fixture);

          fixture.assertRows("SELECT * FROM by_label", "ab  .|3");
        });
  }

  @Test
  void stopsExactlyTheOutputsWithWrongPlans() throws Throwable {
    checkArchive(
        "4-plans",
        fixture -> {
          // A machine whose date precedes the archive's also stops the views that read the clock.
          String streams =
              "(SELECT name, CASE WHEN error LIKE 'its now()%' THEN 'running' ELSE state END AS state FROM system.streams) s";
          fixture.assertRows(
              "SELECT name FROM " + streams + " WHERE (state = 'failed') <> (name LIKE 'wrong%')");
          fixture.assertRows(
              "SELECT left(name, 5), state, count(*) FROM " + streams + " GROUP BY 1, 2",
              "right|running|9",
              "wrong|failed|11");
          assertThat(fixture.waitForFailure("wrong_lookup")).contains("correlated", "SWAP");
          String createView =
              "CREATE MATERIALIZED VIEW rebuilt AS SELECT code, (SELECT max(name) FROM hubs h WHERE h.hub_id <= s.hub_id) FROM scans s";
          fixture.executeSql(
              "CREATE TABLE divisors AS SELECT 0 AS v",
              "CREATE MATERIALIZED VIEW quotients AS SELECT 1 / v FROM divisors",
              "REFRESH MATERIALIZED VIEW quotients");
          fixture.executeSql(createView, "DELETE FROM divisors");
          fixture.waitForRows("TABLE quotients_errors");
          fixture.waitUntilCommitted("rebuilt");
          fixture.executeSql(
              "ALTER MATERIALIZED VIEW wrong_lookup SWAP WITH rebuilt",
              "INSERT INTO hubs VALUES (1, 'new hub')");
          fixture.waitForCheckpoints("wrong_lookup", 3);
          fixture.sendEvents("scans", 0, "{'hub_id': 1, 'code': '2', 'ts': '2026-03-15'}");
          fixture.waitForRows("SELECT * FROM wrong_lookup", "1|hub 1", "2|new hub");

          fixture.executeSql("RESUME JOB wrong_guard FORCE");
          fixture.getCluster().restartCluster();
          fixture.assertRows(
              "SELECT state FROM system.streams WHERE name = 'wrong_guard'", "running");
        });
  }

  private static void sendEvent(StreamFixture fixture) throws Exception {
    fixture.sendEvents("scans", 0, "{'id': 3, 'hub_id': 1, 'short_code': 'ab', 'long_code': 'cd'}");
    fixture.waitUntilCommitted("labels", "ingest", "regions", "extremes", "by_label", "settings");
  }
}
