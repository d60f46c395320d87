package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.faulttests.TestCluster;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Opens the cluster directory that {@code formats/create-version-1.sh} wrote with 6420d16. */
@Timeout(900)
class StoredFormatTest {
  /** The stored metadata has absolute paths and fixed ports. */
  private static final Path DIRECTORY = Path.of("/tmp/crossdock-format-1");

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
  void opensTheDataOfTheFirstFormatVersion() throws Exception {
    try (FileChannel lockChannel =
        FileChannel.open(
            Path.of(DIRECTORY + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockChannel.lock();
      LocalCluster.deleteDirectory(DIRECTORY);
      CommandResult.readOutput(
          List.of(
              "tar",
              "--extract",
              "--file=src/test/resources/formats/version-1.tar.gz",
              "--directory=" + Files.createDirectories(DIRECTORY)));
      try (StreamFixture fixture = new StreamFixture(TestCluster.startIn(DIRECTORY, List.of()))) {
        checkTables(fixture);
        checkRoles(fixture.getCluster());
        checkJobs(fixture);
        checkStreams(fixture);
      }
    }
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
      assertThatThrownBy(() -> client.executeSql("SELECT * FROM hubs"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("42501"));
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
