package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.Watermark;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The source starts with the keys 1 and 2, at the offsets 0 and 1. */
@Timeout(300)
class CompactedTopicTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private StubKafkaBroker broker;
  private Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createSource() throws IOException {
    broker = new StubKafkaBroker();
    session = cluster.openSession("master-1");
    runSql(
        session,
        "CREATE SOURCE items (id int PRIMARY KEY, v int) WITH (%s, envelope = 'upsert', checkpoint_interval = '100 milliseconds')"
            .formatted(broker.formatSourceOptions()));
    appendRow(1, 10);
    appendRow(2, 20);
  }

  @AfterEach
  void dropSource() throws IOException {
    runSql(session, "DROP SOURCE items CASCADE");
    session.close();
    broker.close();
  }

  @Test
  void queryReadsUpdateThatReplacedPlannedRecord() {
    broker.runBeforeNextFetch(() -> {
      appendRow(2, 21);
      broker.compactRecords(1);
    });
    assertThat(runSql(session, "SELECT v FROM items")).containsExactlyInAnyOrder("10", "21");
  }

  @Test
  void invalidEventFailsQueriesUnlessTheSourceSkipsIt() {
    broker.appendChange("2", "{\"id\": 2, \"v\": \"secret\"}");
    runSql(
        session,
        "CREATE SOURCE events (v int) WITH (%s); CREATE TABLE copied (v int)"
            .formatted(broker.formatSourceOptions()));
    for (String sql :
        List.of(
            "TABLE items",
            "SELECT count(*) FROM events",
            "CREATE TABLE loaded AS TABLE events",
            "INSERT INTO copied SELECT v FROM items WHERE id = 1")) {
      assertThatThrownBy(() -> runSql(session, sql))
          .hasMessageContainingAll("offset 2 of partition 0", "secret", "on_invalid_event");
    }
    runSql(
        session,
        "CREATE VIEW first_item AS SELECT v FROM items WHERE id = 1; CREATE ROLE reader; GRANT SELECT ON first_item TO reader");
    runSql(session, "SET ROLE reader");
    assertThatThrownBy(() -> runSql(session, "TABLE first_item")).hasMessageNotContaining("secret");
    runSql(session, "RESET ROLE; DROP VIEW first_item; DROP SOURCE events");

    runSql(session, "ALTER SOURCE items SET (on_invalid_event = 'skip')");
    assertThat(runSql(session, "SELECT v FROM items")).containsExactlyInAnyOrder("10", "20");
  }

  @Test
  void numberOfDebeziumNeedsItsZoneOutsideUtc() throws IOException {
    try (StubKafkaBroker changes = new StubKafkaBroker()) {
      changes.appendChange("1", "{\"op\": \"c\", \"after\": {\"at\": 1773568800000}}");
      String create =
          "CREATE SOURCE changes (id int PRIMARY KEY%%s) WITH (%s, envelope = 'debezium', timestamp_unit = 'milliseconds')"
              .formatted(changes.formatSourceOptions());
      String addColumn = "ALTER SOURCE changes ADD COLUMN at timestamptz";
      runSql(session, "SET TimeZone = 'Europe/Berlin'");
      assertSqlState(session, create.formatted(", at timestamptz"), "22023");
      runSql(session, create.formatted(""));
      assertSqlState(session, addColumn, "22023");

      String query = "SELECT (at AT TIME ZONE 'UTC')::text FROM changes";
      runSql(session, "ALTER SOURCE changes SET (numeric_time_zone = 'UTC');" + addColumn);
      assertThat(runSql(session, query)).containsExactly("2026-03-15 10:00:00");
      runSql(session, "ALTER SOURCE changes SET (numeric_time_zone = 'Asia/Tokyo')");
      assertThat(runSql(session, query)).containsExactly("2026-03-15 01:00:00");
      runSql(session, "DROP SOURCE changes");
    }
  }

  @Test
  void scansOfOneQueryShareTheirRecords() {
    String query = "SELECT a.v, b.v FROM items a FULL JOIN items b USING (id)";
    assertThat(runSql(session, "EXPLAIN " + query))
        .filteredOn(line -> line.contains("Scan"))
        .hasSize(1);
    broker.runBeforeNextFetch(() -> {
      appendRow(2, 21);
      broker.compactRecords(1);
    });
    assertThat(runSql(session, query)).containsExactlyInAnyOrder("10|10", "21|21");
    assertThat(
            runSql(
                session,
                "WITH w AS (TABLE items) SELECT (SELECT sum(v) FROM w), (SELECT count(*) FROM w), (SELECT v FROM items WHERE id = 1)"))
        .containsExactly("31|2|10");
  }

  /** Each request for the partition's end finds one more row. */
  @Test
  void iterationsOfARecursiveQueryReadTheSameRecords() {
    appendRow(1, 11);
    broker.compactRecords(0);
    AtomicInteger lastId = new AtomicInteger(2);
    broker.runAfterEachOffsetRequest(() -> appendRow(lastId.incrementAndGet(), 0));
    String query =
        "WITH RECURSIVE r (i, n) AS (SELECT 0, count(*) FROM items UNION ALL SELECT i + 1, (SELECT count(*) FROM items) FROM r WHERE i < 1) SELECT DISTINCT n FROM r";
    assertThat(runSql(session, query)).as("the row counts of the iterations").hasSize(1);
  }

  @Test
  void subqueryInLimitReadsTheRecordsOfItsQuery() {
    appendRow(1, 11);
    broker.compactRecords(0);
    AtomicInteger lastId = new AtomicInteger(2);
    broker.runAfterEachOffsetRequest(() -> appendRow(lastId.incrementAndGet(), 0));
    List<String> counts =
        runSql(session, "SELECT count(*) OVER () FROM items LIMIT (SELECT count(*) FROM items)");
    assertThat(counts).hasSizeGreaterThan(1).containsOnly(String.valueOf(counts.size()));
  }

  /** The second scan would lack key 2, whose update follows the range of the first. */
  @Test
  void recursiveQueryFailsIfItsRecordsAreCompacted() {
    appendRow(3, 30);
    broker.runAfterNextFetch(() -> {
      appendRow(2, 21);
      broker.compactRecords(1);
    });
    String query =
        "WITH RECURSIVE r (i, n) AS (SELECT 0, sum(v) FROM items UNION ALL SELECT i + 1, (SELECT sum(v) FROM items) FROM r WHERE i < 1) SELECT n FROM r";
    assertSqlState(session, query, "40001");
    assertThat(runSql(session, query)).containsExactly("61", "61");
  }

  /** The scheduler then discards what the consumers of a lost scan have computed. */
  @Test
  void scanThatCanExtendIsIndeterminate() {
    assertThat(runSql(session, "EXPLAIN SELECT v, count(*) FROM items GROUP BY v"))
        .anyMatch(line -> line.contains("(indeterminate)"));
  }

  @Test
  void viewFailsIfTombstoneCanHaveExpired() {
    broker.setTombstoneRetentionMillis(0);
    createPausedView();
    broker.appendChange("1", null);
    appendRow(3, 30);
    broker.compactRecords(0, 2);
    runSql(session, "RESUME JOB item_values");
    waitForValue("30");
    assertThat(listErrors()).singleElement().asString().contains("delete.retention.ms");

    // A longer retention does not restore the tombstone.
    broker.setTombstoneRetentionMillis(Duration.ofDays(7).toMillis());
    runSql(session, "PAUSE JOB item_values");
    runSql(session, "RESUME JOB item_values");
    waitForValue("30");
    assertThat(listErrors()).singleElement().asString().contains("delete.retention.ms");

    runSql(session, "RESUME JOB item_values SKIP MISSING OFFSETS");
    waitForValue("30");
    assertThat(runSql(session, "TABLE item_values")).containsExactlyInAnyOrder("10", "20", "30");

    runSql(session, "DROP MATERIALIZED VIEW item_values");
    runSql(session, "CREATE MATERIALIZED VIEW item_values AS SELECT v FROM items");
    waitForValue("30");
    assertThat(runSql(session, "TABLE item_values")).containsExactlyInAnyOrder("20", "30");
  }

  @Test
  void viewAcceptsGapWithinTombstoneRetention() {
    createPausedView();
    appendRow(1, 11);
    appendRow(1, 12);
    broker.compactRecords(0, 2);
    runSql(session, "RESUME JOB item_values");
    waitForValue("12");
    assertThat(runSql(session, "TABLE item_values")).containsExactlyInAnyOrder("12", "20");
  }

  @Test
  void viewFailsIfTheRetentionIsRaisedAfterTheTombstoneExpired() {
    broker.setTombstoneRetentionMillis(0);
    createPausedView();
    broker.appendChange("1", null);
    appendRow(3, 30);
    broker.compactRecords(0, 2);
    broker.setTombstoneRetentionMillis(Duration.ofDays(7).toMillis());
    runSql(session, "RESUME JOB item_values");
    waitForValue("30");
    assertThat(listErrors()).as("the errors after a missed tombstone").isNotEmpty();
  }

  @Test
  void viewFailsAtAGapIfItsSyncTimeIsInTheFuture() {
    createPausedView();
    storeFutureSyncTimes();
    broker.appendChange("1", null);
    appendRow(3, 30);
    broker.compactRecords(0, 2);
    runSql(session, "RESUME JOB item_values");
    waitForValue("30");
    assertThat(listErrors()).singleElement().asString().contains("delete.retention.ms");
  }

  @Test
  void currentViewReplacesASyncTimeInTheFuture() {
    createPausedView();
    long futureMicros = storeFutureSyncTimes();
    runSql(session, "RESUME JOB item_values");
    waitUntil(() ->
        cluster.getLog("master-1").readSnapshot().list(StreamCatalog.WATERMARKS).values().stream()
            .allMatch(time -> time.micros() < futureMicros));
  }

  @Test
  void viewWithoutAPrimaryKeyFailsIfAnUnreadEventIsCompacted() {
    removePrimaryKey();
    createPausedView();
    appendRow(3, 29);
    appendRow(3, 30);
    broker.compactRecords(2);
    runSql(session, "RESUME JOB item_values");
    waitForValue("30");
    assertThat(listErrors()).singleElement().asString().contains("min.compaction.lag.ms");

    runSql(session, "RESUME JOB item_values SKIP MISSING OFFSETS");
    waitForValue("30");
    assertThat(runSql(session, "TABLE item_values")).containsExactlyInAnyOrder("10", "20", "30");
  }

  @Test
  void viewWithoutAPrimaryKeyAcceptsGapsBeforeItsCreation() {
    removePrimaryKey();
    appendRow(1, 11);
    broker.compactRecords(0);
    createPausedView();
    appendRow(2, 21);
    broker.compactRecords(1);
    runSql(session, "RESUME JOB item_values");
    waitForValue("21");
    assertThat(runSql(session, "TABLE item_values")).containsExactlyInAnyOrder("20", "11", "21");
    assertThat(runSql(session, "SELECT v FROM items")).containsExactlyInAnyOrder("11", "21");
  }

  /** Stores and returns the time of a worker whose clock is 30 days ahead. */
  private static long storeFutureSyncTimes() {
    long micros = (System.currentTimeMillis() + Duration.ofDays(30).toMillis()) * 1000;
    cluster
        .getLog("master-1")
        .update(transaction -> {
          for (String outputId : transaction.list(StreamCatalog.OUTPUTS).keySet()) {
            Stream.of(
                    StreamCatalog.buildSyncTimeKey(outputId),
                    StreamCatalog.buildTombstoneDeadlineKey(outputId))
                .forEach(
                    key -> transaction.put(StreamCatalog.WATERMARKS, key, new Watermark(micros)));
          }
        });
    return micros;
  }

  private void removePrimaryKey() {
    runSql(session, "DROP SOURCE items");
    runSql(
        session,
        "CREATE SOURCE items (id int, v int) WITH (%s, checkpoint_interval = '100 milliseconds')"
            .formatted(broker.formatSourceOptions()));
  }

  private void createPausedView() {
    runSql(session, "CREATE MATERIALIZED VIEW item_values AS SELECT v FROM items");
    waitForValue("20");
    runSql(session, "PAUSE JOB item_values");
  }

  private void appendRow(int id, int value) {
    broker.appendChange(String.valueOf(id), "{\"id\": %d, \"v\": %d}".formatted(id, value));
  }

  /** Also returns after a failure. */
  private void waitForValue(String value) {
    waitUntil(
        () -> runSql(session, "TABLE item_values").contains(value) || !listErrors().isEmpty());
  }

  private List<String> listErrors() {
    return runSql(session, "SELECT error FROM system.streams WHERE state = 'failed'");
  }
}
