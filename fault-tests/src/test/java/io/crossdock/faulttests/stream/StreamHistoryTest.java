package io.crossdock.faulttests.stream;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An output starts at the offsets that its statement means. Each test has its own topic. */
class StreamHistoryTest {
  private static final String RESUME = "WITH (startup_mode = 'resume')";
  private static final String LATEST = "startup_mode = 'latest'";
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("stream-history", "--masters=1", "--workers=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @AfterEach
  void pauseOutputs() throws Exception {
    for (String name :
        fixture.queryRows("SELECT name FROM system.streams WHERE state = 'running'")) {
      fixture.executeSql("PAUSE JOB " + name);
    }
  }

  /** In {@code statements}, {@code @} stands for the topic. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rebuilt | BEGIN ISOLATION LEVEL REPEATABLE READ; DROP SINK @_sink; CREATE TABLE @_copy AS SELECT * FROM @_rows; ALTER TABLE @_rows RENAME TO @_old; ALTER TABLE @_copy RENAME TO @_rows; CREATE SINK @_sink INTO @_rows WITH (startup_mode = 'resume') AS SELECT v FROM @
          moved | BEGIN; CREATE TABLE @_copy AS SELECT * FROM @_rows; CREATE OR REPLACE SINK @_sink INTO @_copy AS SELECT v FROM @
          filled | BEGIN; CREATE TABLE @_copy (v INTEGER); CREATE OR REPLACE SINK @_sink INTO @_copy AS SELECT v FROM @; INSERT INTO @_copy SELECT * FROM @_rows
          paused | BEGIN; PAUSE JOB @_sink; SELECT * FROM @_rows; CREATE TABLE @_copy AS SELECT 1 AS v
          """)
  void refusesCopyThatLacksEventsOfTheStoppedSink(String topic, String statements)
      throws Exception {
    createSink(topic);
    try (Connection connection = fixture.getCluster().openConnection();
        Statement session = connection.createStatement()) {
      session.execute(statements.replace("@", topic));
      fixture.sendValues(topic, 2);
      fixture.waitUntilCommitted(topic + "_sink");
      assertSqlError(() -> session.execute("COMMIT"), "40001", statements);

      session.execute(statements.replace("@", topic));
      fixture.waitForCheckpoints(topic + "_sink", 1);
      session.execute("COMMIT");
    }
  }

  @Test
  void refusesOutdatedCopyOfARecursiveQuery() throws Exception {
    refusesCopyThatLacksEventsOfTheStoppedSink(
        "iterated",
        """
        BEGIN;
        CREATE TABLE @_copy AS WITH RECURSIVE r (v) AS (SELECT v FROM @_rows UNION SELECT v FROM r) SELECT v FROM r;
        CREATE OR REPLACE SINK @_sink INTO @_copy AS SELECT v FROM @\
        """);
  }

  @ParameterizedTest
  @CsvSource({
    "archived, @_view, DROP MATERIALIZED VIEW @_view",
    "cascaded, @_view, DROP SOURCE @ CASCADE",
    "rejected, @_view_errors, DROP MATERIALIZED VIEW @_view",
    "salvaged, @_sink_errors, DROP SINK @_sink"
  })
  void refusesDropOfAnOutputWhoseCopyLacksEvents(String topic, String table, String drop)
      throws Exception {
    createSink(topic);
    fixture.executeSql("CREATE MATERIALIZED VIEW @_view AS SELECT v FROM @".replace("@", topic));
    String statements =
        "BEGIN; CREATE TABLE @_copy AS SELECT * FROM %s; %s"
            .formatted(table, drop)
            .replace("@", topic);
    try (Connection connection = fixture.getCluster().openConnection();
        Statement session = connection.createStatement()) {
      fixture.waitUntilCommitted(topic + "_view");
      session.execute(statements);
      fixture.sendValues(topic, 2);
      fixture.sendEvents(topic, 0, "not JSON");
      fixture.waitUntilCommitted(topic + "_view", topic + "_sink");
      assertSqlError(() -> session.execute("COMMIT"), "40001", statements);

      session.execute(statements);
      fixture.waitForCheckpoints(topic + "_sink", 1);
      session.execute("COMMIT");
    }
  }

  @Test
  void movesRunningSinkToAnEmptyTable() throws Exception {
    createSink("rotated");
    try (Connection connection = fixture.getCluster().openConnection();
        Statement session = connection.createStatement()) {
      session.execute(
          """
          BEGIN; SELECT count(*) FROM rotated_rows; ALTER TABLE rotated_rows RENAME TO rotated_old;
          CREATE TABLE rotated_rows (v INTEGER);
          CREATE OR REPLACE SINK rotated_sink INTO rotated_rows AS SELECT v FROM rotated\
          """);
      fixture.sendValues("rotated", 2);
      fixture.waitUntilCommitted("rotated_sink");
      session.execute("COMMIT");
    }
    fixture.sendValues("rotated", 3);
    fixture.waitUntilCommitted("rotated_sink");
    fixture.assertRows("SELECT v FROM rotated_old", "1", "2");
    fixture.assertRows("SELECT v FROM rotated_rows", "3");
  }

  @Test
  void resolvesLatestOffsetsOncePerStatement() throws Exception {
    fixture.createTopic("staged", 1);
    fixture.sendValues("staged", 1);
    try (Connection connection = fixture.getCluster().openConnection();
        Statement session = connection.createStatement()) {
      connection.setAutoCommit(false);
      session.execute(fixture.formatCreateSource("staged", "staged", "v INTEGER", LATEST));
      fixture.sendValues("staged", 2);
      session.execute("CREATE MATERIALIZED VIEW staged_view AS SELECT v FROM staged");
      connection.commit();
    }
    fixture.waitUntilCommitted("staged_view");
    fixture.assertRows("SELECT v FROM staged_view", "2");
  }

  @Test
  void resumesEachSinkAtItsOwnOffsets() throws Exception {
    fixture.createSource("divided", 1, "v INTEGER");
    String sink = "CREATE SINK %s INTO divided_rows %s AS SELECT v FROM divided WHERE v %% 2 = %d";
    fixture.sendValues("divided", 0, 1);
    fixture.executeSql(
        "CREATE TABLE divided_rows (v INTEGER)",
        sink.formatted("evens", "", 0),
        sink.formatted("odds", "", 1));
    fixture.waitUntilCommitted("evens", "odds");
    fixture.executeSql("DROP SINK evens");
    fixture.sendValues("divided", 2, 3);
    fixture.waitUntilCommitted("odds");
    fixture.executeSql(
        "DROP SINK odds",
        sink.formatted("evens", RESUME, 0),
        sink.formatted("renamed_odds", RESUME, 1));
    fixture.waitUntilCommitted("evens", "renamed_odds");
    fixture.assertRows("SELECT v FROM divided_rows", "0", "1", "2", "3");

    fixture.executeSql("DROP SINK evens");
    fixture.sendValues("divided", 4, 5);
    fixture.waitUntilCommitted("renamed_odds");
    fixture.executeSql("DROP SINK renamed_odds");
    fixture.assertRefused(sink.formatted("ambiguous", RESUME, -1), "55000");
    fixture.assertRefused(sink.formatted("renamed_odds", RESUME, 0), "55000");
    fixture.executeSql(
        sink.formatted("last_evens", RESUME, 0), sink.formatted("last_odds", RESUME, 1));
    fixture.waitUntilCommitted("last_evens", "last_odds");
    fixture.assertRows("SELECT v FROM divided_rows", "0", "1", "2", "3", "4", "5");
  }

  @Test
  void resumesAfterTheLatestOfSeveralVersionsOfASink() throws Exception {
    fixture.createSource("versioned", 1, "v INTEGER");
    String sink =
        "CREATE SINK version_%d INTO versioned_rows %s AS SELECT v FROM versioned WHERE v >= %d";
    fixture.executeSql("CREATE TABLE versioned_rows (v INTEGER)");
    for (int version = 1; version <= 3; version++) {
      fixture.executeSql(sink.formatted(version, version == 1 ? "" : RESUME, version));
      fixture.sendValues("versioned", version);
      fixture.waitUntilCommitted("version_" + version);
      fixture.executeSql("DROP SINK version_" + version);
    }
    fixture.assertRefused(sink.formatted(1, RESUME, 1), "55000");
    fixture.assertRefused(sink.formatted(4, RESUME, 2), "55000");
    fixture.executeSql(sink.formatted(3, RESUME, 1));
    fixture.sendValues("versioned", 4);
    fixture.waitUntilCommitted("version_3");
    fixture.assertRows("SELECT v FROM versioned_rows", "1", "2", "3", "4");

    fixture.executeSql(
        sink.formatted(2, "WITH (startup_mode = 'resume', allow_duplicates = true)", 2));
    fixture.waitUntilCommitted("version_2");
    fixture.assertRows("SELECT v FROM versioned_rows", "1", "2", "3", "3", "4", "4");
  }

  @Test
  void resumesAtTheLatestDropOfTheSink() throws Exception {
    createSink("replayed");
    String sink = "CREATE SINK replayed_sink INTO replayed_rows %s AS SELECT v FROM replayed";
    fixture.executeSql(
        "DROP SINK replayed_sink",
        "UPDATE replayed_rows SET v = 0",
        sink.formatted("WITH (allow_duplicates = true)") + "; PAUSE JOB replayed_sink",
        "DROP SINK replayed_sink",
        sink.formatted(RESUME));
    fixture.waitUntilCommitted("replayed_sink");
    fixture.assertRows("SELECT v FROM replayed_rows", "0", "1");
  }

  @Test
  void joinsTableWhoseDottedNameIsAmbiguous() throws Exception {
    fixture.createSource("dotted", 1, "v INTEGER");
    fixture.sendValues("dotted", 1);
    fixture.executeSql(
        """
        CREATE SCHEMA a; CREATE SCHEMA "a.b";
        CREATE TABLE a."b.c" AS SELECT 2 AS n; CREATE TABLE "a.b".c AS SELECT 3 AS n\
        """,
        "CREATE MATERIALIZED VIEW dotted_view AS SELECT v, x.n, y.n AS m FROM dotted, a.\"b.c\" x, \"a.b\".c y");
    fixture.waitUntilCommitted("dotted_view");
    fixture.assertRows("SELECT * FROM dotted_view", "1|2|3");
  }

  @Test
  void refusesReplacementThatOverlapsAnotherSink() throws Exception {
    fixture.createSource("widened", 1, "v INTEGER");
    String sink =
        "CREATE OR REPLACE SINK widened_%d INTO widened_rows %s AS SELECT v FROM widened %s";
    fixture.executeSql(
        "CREATE TABLE widened_rows (v INTEGER)",
        sink.formatted(1, "", "WHERE v = 1"),
        sink.formatted(2, "", "WHERE v = 2"),
        sink.formatted(2, "", "WHERE v > 1"));
    fixture.assertRefused(sink.formatted(2, "", ""), "55000");
    fixture.assertRefused(sink.formatted(2, "", "WHERE v = 1"), "55000");
    fixture.executeSql(
        sink.formatted(2, "WITH (allow_duplicates = true)", ""),
        "PAUSE JOB widened_1",
        "RESUME JOB widened_1",
        sink.formatted(2, "", ""));
  }

  @Test
  void refusesSinkThatRepeatsTheEventsOfAReplacedQuery() throws Exception {
    createSink("narrowed");
    fixture.executeSql(
        "CREATE OR REPLACE SINK narrowed_sink INTO narrowed_rows AS SELECT v FROM narrowed WHERE v > 5");
    fixture.sendValues("narrowed", 2, 6);
    String sink =
        "CREATE SINK remainder INTO narrowed_rows %s AS SELECT v FROM narrowed WHERE v <= 5";
    fixture.assertRefused(sink.formatted(""), "55000");
    fixture.executeSql(sink.formatted(RESUME));
    fixture.waitUntilCommitted("narrowed_sink", "remainder");
    fixture.assertRows("SELECT v FROM narrowed_rows", "1", "2", "6");
  }

  @Test
  void refusesToResumeSinkThatHasASuccessor() throws Exception {
    createSink("followed");
    fixture.executeSql(
        "PAUSE JOB followed_sink",
        fixture.formatCreateSource("followed_latest", "followed", "v INTEGER", LATEST),
        "CREATE SINK successor INTO followed_rows AS SELECT v FROM followed_latest");
    fixture.assertRefused("RESUME JOB followed_sink", "55000");
    fixture.sendValues("followed", 2);
    fixture.waitUntilCommitted("successor");
    fixture.executeSql("PAUSE JOB successor", "RESUME JOB successor", "DROP SINK successor");
    fixture.assertRefused("RESUME JOB followed_sink", "55000");
  }

  @Test
  void comparesFiltersIndependentlyOfThePlan() throws Exception {
    fixture.createSource("ordered", 1, "v INTEGER, w INTEGER");
    String sink = "CREATE SINK ordered_%d INTO ordered_rows AS SELECT v FROM %s";
    fixture.executeSql(
        fixture.formatCreateSource("reordered", "ordered", "w BIGINT, v INTEGER"),
        "CREATE TABLE ordered_rows (v INTEGER)",
        "CREATE TABLE ordered_keys AS SELECT 1 AS id",
        sink.formatted(1, "ordered WHERE w = 1 AND v > 0"));
    for (String input :
        List.of(
            "reordered WHERE w = 1 AND v > 0",
            "ordered WHERE 0 < v AND w = 1",
            "ordered_keys JOIN ordered ON id = v WHERE w = 1 AND v > 0")) {
      fixture.assertRefused(sink.formatted(2, input), "55000");
    }
  }

  @Test
  void remembersDroppedSinkAfterRollbackOfTruncate() throws Exception {
    createSink("restored");
    String snapshotId =
        fixture
            .queryRows(
                "SELECT snapshot_id FROM \"restored_rows$snapshots\" WHERE valid_until IS NULL")
            .getFirst();
    String sink = "CREATE SINK restored_%d INTO restored_rows %s AS SELECT v FROM restored %s";
    fixture.executeSql(
        "DROP SINK restored_sink",
        "TRUNCATE restored_rows",
        // These sinks never run, so their own offsets refuse nothing.
        "BEGIN",
        sink.formatted(1, "", "WHERE v = 2"),
        "INSERT INTO restored_rows VALUES (0)",
        "PAUSE JOB restored_1",
        "RESUME JOB restored_1",
        sink.formatted(2, "", "WHERE v = 3"),
        "DROP SINK restored_1, restored_2",
        "COMMIT",
        "CALL system.rollback_to_snapshot('restored_rows', %s)".formatted(snapshotId));
    fixture.assertRefused(sink.formatted(3, "", ""), "55000");
    fixture.executeSql(sink.formatted(3, RESUME, ""));
    fixture.waitUntilCommitted("restored_3");
    fixture.assertRows("SELECT v FROM restored_rows", "1");
  }

  @Test
  void ignoresSinkOfTruncatedRowsAfterARewrite() throws Exception {
    createSink("reloaded");
    String sink = "CREATE SINK reloaded_%d INTO reloaded_rows %s AS SELECT v FROM reloaded";
    fixture.sendValues("reloaded", 2);
    fixture.executeSql("DROP SINK reloaded_sink", "TRUNCATE reloaded_rows", sink.formatted(1, ""));
    fixture.sendValues("reloaded", 3);
    fixture.waitUntilCommitted("reloaded_1");
    fixture.executeSql(
        "DROP SINK reloaded_1",
        "DELETE FROM reloaded_rows WHERE v = 1",
        "INSERT OVERWRITE reloaded_rows SELECT v FROM reloaded_rows",
        sink.formatted(2, RESUME));
    fixture.sendValues("reloaded", 4);
    fixture.waitUntilCommitted("reloaded_2");
    fixture.assertRows("SELECT v FROM reloaded_rows", "2", "3", "4");
  }

  @Test
  void refusesSwapWithViewThatSkippedEvents() throws Exception {
    fixture.createSource("skipped", 1, "v INTEGER");
    String view = "CREATE MATERIALIZED VIEW %s AS SELECT v FROM skipped";
    fixture.executeSql(
        view.formatted("complete"),
        view.formatted("first_gap"),
        view.formatted("second_gap"),
        "PAUSE JOB first_gap",
        "PAUSE JOB second_gap");
    fixture.sendValues("skipped", 1, 2, 3);
    fixture.waitUntilCommitted("complete");
    fixture.deleteRecordsBefore("skipped", 0, 2);
    fixture.executeSql("RESUME JOB first_gap SKIP MISSING OFFSETS");
    fixture.assertRefused("ALTER MATERIALIZED VIEW complete SWAP WITH first_gap", "55000");
    fixture.assertRefused("ALTER MATERIALIZED VIEW complete SWAP WITH second_gap", "55000");
    fixture.executeSql("RESUME JOB second_gap SKIP MISSING OFFSETS");
    fixture.waitUntilCommitted("first_gap", "second_gap");
    fixture.executeSql("ALTER MATERIALIZED VIEW first_gap SWAP WITH second_gap");
  }

  @Test
  void refusesFirstOutputWhoseStartupOffsetsWereDeleted() throws Exception {
    fixture.createTopic("expired", 1);
    createGroupSource("unread", "expired", 0);
    fixture.executeSql(
        fixture.formatCreateSource("expired", "expired", "v INTEGER", LATEST),
        "CREATE MATERIALIZED VIEW expired_first AS SELECT v FROM expired");
    fixture.sendValues("expired", 1, 2);
    fixture.waitUntilCommitted("expired_first");
    fixture.deleteRecordsBefore("expired", 0, 1);
    fixture.assertRefused("CREATE MATERIALIZED VIEW unread_first AS SELECT v FROM unread", "55000");
    fixture.executeSql("CREATE MATERIALIZED VIEW expired_second AS SELECT v FROM expired");
    fixture.waitUntilCommitted("expired_second");
    fixture.assertRows("TABLE expired_second UNION ALL TABLE unread", "2", "2");
  }

  @Test
  void startsFirstOutputAtTheStartOfATrimmedLog() throws Exception {
    fixture.createTopic("aged", 2);
    fixture.executeSql(fixture.formatCreateSource("aged_latest", "aged", "v INTEGER", LATEST));
    fixture.sendValues("aged", 1, 2);
    fixture.deleteRecordsBefore("aged", 0, 1);
    createGroupSource("aged_group", "aged", 1);
    for (String source : List.of("aged_group", "aged_latest")) {
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW %s_view AS SELECT v FROM %s".formatted(source, source));
      fixture.waitUntilCommitted(source + "_view");
      fixture.assertRows("TABLE " + source + "_view", "2");
    }
  }

  /** The source's consumer group has committed only offset 0 of {@code partitionId}. */
  private static void createGroupSource(String name, String topic, int partitionId)
      throws Exception {
    fixture
        .getAdmin()
        .alterConsumerGroupOffsets(
            name, Map.of(new TopicPartition(topic, partitionId), new OffsetAndMetadata(0)))
        .all()
        .get();
    fixture.executeSql(
        fixture.formatCreateSource(
            name,
            topic,
            "v INTEGER",
            "startup_mode = 'group_offsets'",
            "group_id = '%s'".formatted(name)));
  }

  @Test
  void refusesStartupPositionBeyondTheLogEnd() throws Exception {
    fixture.createTopic("short", 1);
    fixture.sendValues("short", 1);
    fixture
        .getAdmin()
        .alterConsumerGroupOffsets(
            "readers", Map.of(new TopicPartition("short", 0), new OffsetAndMetadata(2)))
        .all()
        .get();
    String createSource =
        fixture.formatCreateSource(
            "short",
            "short",
            "v INTEGER",
            "startup_mode = 'group_offsets'",
            "group_id = 'readers'");
    fixture.assertRefused(createSource, "55000");
    fixture.assertRefused(
        fixture.formatCreateSource(
            "short",
            "short",
            "v INTEGER",
            "startup_mode = 'timestamp'",
            "startup_timestamp = '2999-01-01'"),
        "22023");
    fixture.sendValues("short", 2, 3);
    fixture.executeSql(createSource);
    fixture.assertRows("SELECT v FROM short", "3");
  }

  @Test
  void waitsForAStartupTimestampInTheNearFuture() throws Exception {
    fixture.createTopic("early", 1);
    fixture.sendValues("early", 1);
    String createSource =
        fixture.formatCreateSource(
            "early",
            "early",
            "v INTEGER",
            "startup_mode = 'timestamp'",
            "startup_timestamp = '%s'");
    Instant startupTime = Instant.now().plusSeconds(2);
    fixture.executeSql(createSource.formatted(startupTime));
    assertThat(Instant.now()).as("time of the next event").isAfterOrEqualTo(startupTime);
    fixture.sendValues("early", 2);
    fixture.assertRows("SELECT v FROM early", "2");
    fixture.executeSql("DROP SOURCE early");
    String waitingStatement = createSource.formatted(Instant.now().plusSeconds(59));
    assertSqlError(
        () -> fixture.executeSql("SET statement_timeout = '500ms'", waitingStatement),
        "57014",
        waitingStatement);
  }

  @Test
  void continuesOnceItsSecretIsSetUnderANewNodeSecret() throws Exception {
    fixture.createTopic("protected", 1);
    fixture.executeSql(
        "CREATE SECRET kafka_password AS 'unused'",
        fixture.formatCreateSource(
            "protected", "protected", "v INTEGER", "sasl_password = SECRET kafka_password"),
        "CREATE MATERIALIZED VIEW protected_view AS SELECT v FROM protected");
    TestCluster cluster = fixture.getCluster();
    Files.writeString(
        cluster.getCommands().getDirectory().resolve("secrets/node_secret"), "a".repeat(64));
    cluster.restartCluster();
    TestCluster.waitUntil(
        "the view reports the secret",
        () ->
            !fixture
                .queryRows(
                    "SELECT 1 FROM system.jobs WHERE name = 'protected_view' AND error LIKE '%ALTER SECRET%'")
                .isEmpty());
    fixture.executeSql("ALTER SECRET kafka_password AS 'unused'");
    fixture.sendValues("protected", 1);
    fixture.waitUntilCommitted("protected_view");
    fixture.assertRows("SELECT v FROM protected_view", "1");
  }

  @Test
  void keepsNotNullColumnsWithAStartupMode() throws Exception {
    fixture.createTopic("required", 1);
    fixture.executeSql(
        fixture.formatCreateSource(
            "required", "required", "v INTEGER NOT NULL, w INTEGER", LATEST));
    fixture.sendEvents("required", 0, "{'w': 1}", "{'v': 2}");
    fixture.assertRows("SELECT v FROM required", "2");
  }

  /**
   * Creates a source, and a sink {@code TOPIC_sink} that has put the value 1 in {@code TOPIC_rows}.
   */
  private static void createSink(String topic) throws Exception {
    fixture.createSource(topic, 1, "v INTEGER");
    fixture.sendValues(topic, 1);
    fixture.executeSql(
        "CREATE TABLE %s_rows (v INTEGER)".formatted(topic),
        "CREATE SINK %1$s_sink INTO %1$s_rows AS SELECT v FROM %1$s".formatted(topic));
    fixture.waitUntilCommitted(topic + "_sink");
  }
}
