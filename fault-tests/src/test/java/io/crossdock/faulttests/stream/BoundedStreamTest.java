package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tests the outputs that follow the clock or the watermark. */
class BoundedStreamTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("stream-bounded", "--masters=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void appendsFinalWindowsAndRejectsLaterEvents() throws Exception {
    fixture.createSource("readings", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE hours (hour TIMESTAMP, total BIGINT)",
        "CREATE SINK closed INTO hours WITH (allowed_lateness = '1 minute') AS SELECT window_start, sum(v) FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY 1");
    fixture.sendEvents(
        "readings",
        0,
        "{'ts': '2026-01-01 00:10:00', 'v': 1}",
        "{'ts': '2026-01-01 01:00:30', 'v': 2}");
    fixture.waitUntilCommitted("closed");
    fixture.waitForCheckpoints("closed", 2);
    fixture.assertRows("SELECT total FROM hours");

    fixture.sendEvents(
        "readings",
        0,
        "{'ts': '2026-01-01 00:20:00', 'v': 4}",
        "{'ts': '2026-01-01 01:02:00', 'v': 8}");
    waitForRows("SELECT total FROM hours", "5");
    fixture.executeSql("PAUSE JOB closed", "RESUME JOB closed");
    fixture.sendEvents(
        "readings",
        0,
        "{'ts': '2026-01-01 00:30:00', 'v': 16}",
        "{'ts': '2026-01-01 02:02:00', 'v': 32}");
    waitForRows("SELECT total FROM hours ORDER BY hour", "5", "10");
    fixture.assertRows(
        "SELECT reason FROM closed_errors WHERE \"offset\" = 4",
        "the event is later than allowed_lateness");
  }

  @Test
  void changesRowsWithoutAnEvent() throws Exception {
    fixture.createSource("scans", 1, "k INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW overdue AS SELECT k FROM scans GROUP BY k HAVING max(ts) < (now() AT TIME ZONE 'UTC') - INTERVAL '1' HOUR",
        "CREATE MATERIALIZED VIEW recent WITH (retention = '1 hour') AS SELECT DISTINCT k FROM scans");
    Instant now = Instant.now();
    fixture.sendEvents(
        "scans",
        0,
        "{'ts': '%s', 'k': 1}".formatted(now.minusSeconds(3594)),
        "{'ts': '%s', 'k': 2}".formatted(now));
    waitForRows("TABLE overdue", "1");
    waitForRows("TABLE recent", "2");
  }

  @Test
  void retentionKeepsAnEventInTheLongerWindowOfAUnion() throws Exception {
    fixture.createSource("visits", 1, "v INTEGER");
    String windows =
        "SELECT %1$d AS days, window_end FROM TABLE(TUMBLE(TABLE visits, DESCRIPTOR(ts), INTERVAL '%1$d days'))";
    String shortWindows = windows.formatted(1);
    String longWindows = windows.formatted(99999);
    String create =
        "CREATE MATERIALIZED VIEW %s WITH (retention = '1 hour') AS SELECT days, window_end, count(*) AS n FROM (%s UNION ALL %s) w GROUP BY 1, 2";
    fixture.executeSql(
        create.formatted("short_first", shortWindows, longWindows),
        create.formatted("long_first", longWindows, shortWindows));
    fixture.sendEvents("visits", 0, "{'ts': '2020-01-01 00:00:00'}");
    fixture.waitUntilCommitted("short_first", "long_first");
    fixture.assertRows("SELECT days, n FROM short_first", "99999|1");
    fixture.assertRows("SELECT days, n FROM long_first", "99999|1");
  }

  /**
   * The first rows of a view on a view come from Parquet files, and their retractions from the
   * operator.
   */
  @Test
  void retractsTheStoredFormOfEachType() throws Exception {
    fixture.createSource("typed", 1, "v INTEGER");
    fixture.executeSql(
        """
        CREATE MATERIALIZED VIEW typed_base AS
        SELECT v % 2 AS k, avg(v) AS a, sum(v) / 7.0 AS b, ARRAY[avg(v)] AS c, to_jsonb(avg(v)) AS j, max(v)::text::char(5) AS p,
          (sum(v) / 3.0)::real AS r, -0.0::float8 * max(v) AS z
        FROM typed GROUP BY 1
        """);
    fixture.sendValues("typed", 1, 2, 3, 4, 4);
    fixture.waitUntilCommitted("typed_base");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW typed_copy AS SELECT *, b::text AS b_text FROM typed_base");
    fixture.waitUntilCommitted("typed_copy");
    fixture.sendValues("typed", 7, 8);
    fixture.waitUntilCommitted("typed_copy");
    assertThat(fixture.queryRows("TABLE typed_copy"))
        .containsExactlyInAnyOrderElementsOf(
            fixture.queryRows("SELECT *, b::text FROM typed_base"));
  }

  private static void waitForRows(String sql, String... expectedRows) throws Exception {
    TestCluster.waitUntil(
        sql + " returns " + List.of(expectedRows),
        () -> fixture.queryRows(sql).equals(List.of(expectedRows)));
  }
}
