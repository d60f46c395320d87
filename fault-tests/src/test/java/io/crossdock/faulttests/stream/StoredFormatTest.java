package io.crossdock.faulttests.stream;

import static io.crossdock.faulttests.stream.ReleaseArchives.checkArchive;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the cluster directories that the scripts in {@code formats} wrote with the releases. */
@Timeout(900)
class StoredFormatTest {
  /** The events of the archive, and those that the test sends, which also update old windows. */
  private static final String CREATE_EVENTS =
      """
      CREATE TABLE events AS
      SELECT TIMESTAMP '2026-03-15 10:00' + i * INTERVAL '1 second' AS ts, i % 7 AS hub_id, 'c' || i % 50 AS code,
        (i % 11 + 0.5)::float8 AS weight, (i % 13 + 0.25)::numeric(10, 2) AS charge, 1 + i % 3 * 0.1 AS rate
      FROM (SELECT generate_series(0, 1999) UNION ALL SELECT generate_series(1500, 3999)
        UNION ALL SELECT generate_series(0, 4499)) t(i)\
      """;

  @Test
  void opensTheDataOfTheFirstFormatVersion() throws Throwable {
    checkArchive(
        "1",
        fixture -> {
          checkTables(fixture);
          checkRoles(fixture.getCluster());
          checkJobs(fixture);
          checkStreams(fixture);
        });
  }

  @Test
  void opensTheDataOfTheSecondFormatVersion() throws Throwable {
    checkArchive("2", StoredFormatTest::checkTableArchive);
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "5"})
  void opensTheDataOfALaterFormatVersion(String version) throws Throwable {
    checkArchive(
        version,
        fixture -> {
          checkTableArchive(fixture);
          checkStateViews(fixture);
          checkRunWithSavedLayouts(fixture);
        });
  }

  private static void checkTableArchive(StreamFixture fixture) throws Exception {
    checkTables(fixture);
    checkRoles(fixture.getCluster());
    checkJobs(fixture);
    checkCatalog(fixture);
    checkTableHistory(fixture);
    checkUnfinishedRuns(fixture);
    checkFailedBackfill(fixture);
    checkStoppedStreams(fixture);
  }

  /** Checks the views of {@code state-views.txt}, after new events have updated every group. */
  private static void checkStateViews(StreamFixture fixture) throws Exception {
    List<String> views = fixture.queryRows("SELECT view_name, query FROM state_views");
    assertThat(views).hasSize(10);
    fixture.executeSql("ALTER SOURCE scans SET (on_invalid_event = 'skip')");
    for (String view : views) {
      String[] nameAndQuery = view.split("\\|", 2);
      fixture.waitUntilCommitted(nameAndQuery[0]);
      checkEqualRows(fixture, "SELECT * FROM " + nameAndQuery[0], nameAndQuery[1]);
      fixture.assertRows("SELECT payload FROM %s_errors".formatted(nameAndQuery[0]), "not json");
    }
  }

  private static void checkRunWithSavedLayouts(StreamFixture fixture) throws SQLException {
    fixture.executeSql("WAIT FOR JOB unfinished_stages");
    fixture.assertRows(
        "SELECT count(*), sum(parcel_count), sum(total) FROM staged_results",
        "200|7000000|3496500000");
    checkEqualRows(fixture, "SELECT * FROM staged_results", "SELECT * FROM staged_query");
  }

  private static void checkCatalog(StreamFixture fixture) throws SQLException {
    fixture.assertRows("SELECT ts AT TIME ZONE 'UTC' FROM midnight", "2026-03-14 15:00:00");
    fixture.assertRows("SELECT sum(id) FROM adopted", "15");
    fixture.assertRows("SELECT rolconnlimit FROM pg_roles WHERE rolname = 'ana'", "5");
    fixture.assertRows(
        "SELECT table_name FROM information_schema.table_privileges WHERE grantee = 'analysts'",
        "even_hubs",
        "replaced");
  }

  private static void checkTableHistory(StreamFixture fixture) throws SQLException {
    List<String> snapshotIds =
        fixture.queryRows(
            "SELECT snapshot_id FROM \"replaced$snapshots\" WHERE row_count > 0 ORDER BY valid_from");
    List<String> lastRows = new ArrayList<>();
    for (String snapshotId : snapshotIds) {
      lastRows.addAll(
          fixture.queryRows(
              "SELECT * FROM replaced FOR VERSION AS OF %s ORDER BY id DESC LIMIT 1"
                  .formatted(snapshotId)));
    }
    assertThat(lastRows).containsExactly("1", "2", "3|second", "4|second", "6|t", "5|t");
    fixture.executeSql(
        "CALL system.rollback_to_snapshot('replaced', %s)".formatted(snapshotIds.get(2)));
    fixture.assertRows("SELECT * FROM replaced", "1|second", "2|second", "3|second");
  }

  private static void checkUnfinishedRuns(StreamFixture fixture) throws SQLException {
    fixture.executeSql(
        "WAIT FOR JOB unfinished_append",
        "WAIT FOR JOB unfinished_update",
        "WAIT FOR JOB unfinished_replace");
    fixture.assertRows("SELECT count(*), sum(id) FROM appended", "8|21");
    fixture.assertRows("SELECT id FROM updated", "1", "20", "30");
    fixture.assertRows("SELECT round(mean, 3), round(deviation, 3) FROM recreated", "3.000|2.160");
  }

  private static void checkFailedBackfill(StreamFixture fixture) throws SQLException {
    assertSqlState(() -> fixture.executeSql("WAIT FOR JOB backfilled"), "22012");
    fixture.executeSql(
        "EXECUTE JOB backfilled FOR TIMESTAMP '2026-03-01'", "WAIT FOR JOB backfilled");
    fixture.assertRows("SELECT quotient FROM quotients", "3", "3");
  }

  /** Continues a paused view and a dropped sink, and checks them with the other outputs. */
  private static void checkStoppedStreams(StreamFixture fixture) throws Exception {
    fixture.assertRows("SELECT name FROM system.streams WHERE state <> 'running'", "paused");
    String createSink = "CREATE SINK resumed INTO resumed_history %s AS SELECT ts, code FROM scans";
    assertSqlState(() -> fixture.executeSql(createSink.formatted("")), "55000");
    fixture.executeSql(createSink.formatted("WITH (startup_mode = 'resume')"), "RESUME JOB paused");
    checkStreams(fixture);
    fixture.waitUntilCommitted("resumed", "paused", "even_totals");
    checkEqualRows(fixture, "SELECT * FROM resumed_history", "SELECT ts, code FROM events");
    checkEqualRows(
        fixture, "SELECT * FROM paused", "SELECT hub_id, count(*) FROM events GROUP BY 1");
    checkEqualRows(
        fixture,
        "SELECT * FROM freight.even_totals",
        "SELECT hub_id, count(*) FROM events WHERE hub_id % 2 = 0 GROUP BY 1");
    checkEqualRows(fixture, "SELECT code FROM recent_scans", "SELECT code FROM events");
  }

  private static void assertSqlState(ThrowingCallable statement, String expectedSqlState) {
    assertThatThrownBy(statement)
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).isEqualTo(expectedSqlState));
  }

  private static void checkTables(StreamFixture fixture) throws SQLException {
    assertThat(
            fixture.queryRows(
                """
                SELECT id, ts, tz AT TIME ZONE 'UTC', amount, round(ratio, 3), code::text, note, document ->> 'b', key, tags, duration
                FROM typed ORDER BY id\
                """))
        .containsExactly(
            "1|2026-03-15 10:00:00|2026-03-15 08:00:00|12.50|0.125|ab|x|2|c4ca4238-a0b9-2382-0dcc-509a6f75849b|{a,b}|1 day",
            "2|2026-03-16 10:00:00|null|-3.00|1001.000|abcd|null|2|null|null|null");
    fixture.executeSql(
        "INSERT INTO typed (id, ts, ratio) VALUES (4, '2026-03-15 12:00', 2.5)",
        "UPDATE typed SET amount = 1 WHERE id = 2");
    assertThat(fixture.queryRows("SELECT count(*), sum(amount), round(sum(ratio), 3) FROM typed"))
        .containsExactly("3|13.50|1003.625");
  }

  private static void checkRoles(TestCluster cluster) throws SQLException {
    cluster.executeSql("GRANT USAGE ON SCHEMA mart TO analysts");
    // Of two parameters with one name, pgjdbc takes the last.
    try (SqlClient client =
        new SqlClient(
            () -> DriverManager.getConnection(cluster.getJdbcUrl() + "&user=ana&password=ana"))) {
      assertThat(client.mapRows("SELECT * FROM mart.even_hubs ORDER BY 1", TestCluster::formatRow))
          .containsExactly("0|region 0", "2|region 0", "4|region 0", "6|region 0");
      assertSqlState(() -> client.executeSql("SELECT * FROM hubs"), "42501");
    }
  }

  private static void checkJobs(StreamFixture fixture) throws SQLException {
    fixture.executeSql(
        "EXECUTE JOB record_run",
        "WAIT FOR JOB record_run",
        "DROP JOB leap_day",
        "DROP SECRET broker_password");
    assertThat(fixture.queryRows("SELECT count(*) FROM runs")).containsExactly("2");
  }

  private static void checkStreams(StreamFixture fixture) throws Exception {
    fixture.sendEvents(
        "scans",
        0,
        IntStream.range(0, 4500).mapToObj(StoredFormatTest::formatEvent).toArray(String[]::new));
    TestCluster.waitUntil(
        "every output has committed the new events",
        () ->
            fixture
                .queryRows(
                    "SELECT DISTINCT sum(committed_offset) FROM system.source_offsets GROUP BY view_name")
                .equals(List.of("9001")));
    fixture.waitUntilCommitted("totals", "tumbling", "hopping", "ingest");
    fixture.executeSql(CREATE_EVENTS);
    checkEqualRows(
        fixture,
        "SELECT code, scan_count, weight, round(charge, 12), round(rate, 12), latest FROM totals",
        "SELECT code, count(*), sum(weight), round(avg(charge), 12), round(sum(rate), 12), max(ts) FROM events GROUP BY 1");
    checkEqualRows(
        fixture,
        "SELECT window_start, region, round(rate, 12), scan_count, code FROM tumbling",
        "SELECT date_trunc('minute', ts), region, round(rate, 12), count(*), min(code) FROM events JOIN hubs USING (hub_id) GROUP BY 1, 2, 3");
    checkEqualRows(
        fixture,
        "SELECT window_start, hub_id, code_count, charge FROM hopping",
        """
        SELECT window_start, hub_id, count(DISTINCT code), sum(charge)
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '10' MINUTE)) GROUP BY 1, 2\
        """);
    checkEqualRows(fixture, "SELECT ts, code FROM history", "SELECT ts, code FROM events");
    assertThat(fixture.queryRows("SELECT payload FROM totals_errors")).containsExactly("not json");
  }

  private static String formatEvent(int index) {
    return "{'ts': '2026-03-15 %02d:%02d:%02d', 'hub_id': %d, 'code': 'c%d', 'weight': %d.5, 'charge': %d.25, 'rate': 1.%d}"
        .formatted(
            10 + index / 3600,
            index / 60 % 60,
            index % 60,
            index % 7,
            index % 50,
            index % 11,
            index % 13,
            index % 3);
  }

  private static void checkEqualRows(StreamFixture fixture, String actualSql, String expectedSql)
      throws SQLException {
    assertThat(fixture.queryRows(actualSql).stream().sorted().toList())
        .as(actualSql)
        .isNotEmpty()
        .isEqualTo(fixture.queryRows(expectedSql).stream().sorted().toList());
  }
}
