package io.crossdock.faulttests.stream;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** No event is lost, duplicated or disclosed without an error. Each test has its own topic. */
class StreamSafeguardsTest {
  private static final String PASSWORD = "password";
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("stream-safeguards", "--masters=1");
    fixture.executeSql(
        "CREATE USER ana PASSWORD '%s'".formatted(PASSWORD),
        "GRANT CREATE ON SCHEMA public TO ana");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void errorOfOutputQuotesOnlyTablesThatItsOwnerCanSelect() throws Exception {
    fixture.createSource("badges", 1, "v INTEGER");
    sendValues("badges", 0, 1);
    fixture.executeSql(
        "CREATE TABLE badge_codes AS SELECT 'hidden' AS code",
        "CREATE VIEW highest_code AS SELECT max(code::int) AS v FROM badge_codes",
        "GRANT SELECT ON badges, highest_code TO ana");
    String query = " AS SELECT v FROM badges JOIN highest_code USING (v)";
    fixture.executeSql("CREATE MATERIALIZED VIEW badges_of_owner" + query);
    executeAsUser("CREATE MATERIALIZED VIEW badges_of_reader" + query);
    assertThat(fixture.waitForFailure("badges_of_owner")).contains("hidden");
    assertThat(fixture.waitForFailure("badges_of_reader"))
        .contains("a joined row")
        .doesNotContain("hidden");
  }

  @Test
  void errorTableRequiresSelectOnSourceAndJoinedTables() throws Exception {
    fixture.createSource("cards", 1, "v INTEGER, card TEXT");
    fixture.executeSql(
        "CREATE TABLE holders AS SELECT 1 AS v, 'Ada' AS name",
        "CREATE VIEW public_cards AS SELECT v FROM cards",
        "CREATE MATERIALIZED VIEW held AS SELECT (name || v)::int AS n FROM cards JOIN holders USING (v)",
        "GRANT SELECT ON public_cards, held, held_errors TO ana");
    executeAsUser("CREATE MATERIALIZED VIEW divided AS SELECT v / (v - v) AS x FROM public_cards");
    sendValues("cards", 0, 1);
    fixture.waitUntilCommitted("divided");
    fixture.assertRows("SELECT reason FROM divided_errors", "division by zero");
    assertDenied("SELECT payload FROM divided_errors");
    assertDenied("CREATE VIEW leak AS SELECT payload FROM divided_errors");
    assertDenied("SELECT payload FROM held_errors");
    assertThat(loadTableStatus("held")).isEqualTo(200);
    assertThat(loadTableStatus("held_errors")).isEqualTo(403);

    fixture.executeSql("GRANT SELECT ON cards TO ana");
    executeAsUser("SELECT payload FROM divided_errors");
    assertDenied("SELECT reason FROM held_errors");
    fixture.executeSql("GRANT SELECT ON holders TO ana");
    assertThat(loadTableStatus("held_errors")).isEqualTo(200);
  }

  @Test
  void deeplyNestedViewRuns() throws Exception {
    fixture.createSource("chained", 1, "v INTEGER");
    StringBuilder steps = new StringBuilder("s0 AS (SELECT v * 0 AS v FROM chained)");
    for (int i = 1; i <= 700; i++) {
      steps.append(
          ", s%d AS (SELECT CASE WHEN v > %d THEN v - 1 ELSE v + 1 END AS v FROM s%d)"
              .formatted(i, i, i - 1));
    }
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW chained_total AS WITH %s SELECT sum(v) FROM s700"
            .formatted(steps));
    sendValues("chained", 0, 1);
    fixture.waitUntilCommitted("chained_total");
    fixture.assertRows("TABLE chained_total", "700");
    fixture.executeSql("DROP MATERIALIZED VIEW chained_total");
  }

  @Test
  void errorOfOneOutputIsHiddenFromTheOthers() throws Exception {
    fixture.createSource("shared", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE codes AS SELECT '1' AS code",
        "CREATE MATERIALIZED VIEW coded AS SELECT v FROM shared JOIN codes ON v = code::int");
    fixture.waitUntilCommitted("coded");
    fixture.executeSql("UPDATE codes SET code = 'classified'");
    assertThat(fixture.waitForFailure("coded")).contains("classified");
    fixture.assertRows("SELECT error FROM system.checkpoints WHERE error LIKE '%classified%'");
  }

  @Test
  void outputOfAnotherRoleDoesNotBlockReplacementOfView() throws Exception {
    fixture.createSource("published", 1, "v INTEGER");
    fixture.executeSql("GRANT SELECT ON published TO ana");
    executeAsUser("CREATE VIEW published_view AS SELECT v FROM published");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW subscriber AS SELECT v, count(*) FROM published_view GROUP BY v");
    executeAsUser("CREATE OR REPLACE VIEW published_view AS SELECT v FROM published WHERE v < 0");
    sendValues("published", 0, 1);
    assertThat(fixture.waitForFailure("subscriber"))
        .contains("published_view was dropped or replaced");
    fixture.assertRows("SELECT count(*) FROM subscriber", "0");
  }

  @Test
  void currentUserOfReplacedSinkIsItsOwner() throws Exception {
    fixture.createSource("signed", 1, "v INTEGER");
    fixture.executeSql("GRANT SELECT ON signed TO ana");
    executeAsUser("CREATE TABLE signatures (name TEXT)");
    String create =
        "CREATE OR REPLACE SINK signer INTO signatures AS SELECT current_user FROM signed";
    executeAsUser(create);
    fixture.executeSql(create);
    sendValues("signed", 0, 1);
    fixture.waitUntilCommitted("signer");
    fixture.assertRows("TABLE signatures", "ana");
  }

  @Test
  void stopsOutputWhoseOwnerLostAPrivilege() throws Exception {
    fixture.createSource("revoked", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE copies (v INTEGER)",
        "CREATE TABLE lookup (v INTEGER)",
        "CREATE VIEW revoked_view AS SELECT v FROM revoked",
        "GRANT SELECT, INSERT ON revoked_view, lookup, copies TO ana");
    executeAsUser(
        "CREATE SINK copier INTO copies AS SELECT v FROM revoked_view r WHERE NOT EXISTS (SELECT 1 FROM lookup l WHERE l.v = r.v)");
    int rowCount = 0;
    for (String privilege :
        List.of("SELECT ON revoked_view", "SELECT ON lookup", "INSERT ON copies")) {
      fixture.executeSql("REVOKE %s FROM ana".formatted(privilege));
      sendValues("revoked", 0, 1);
      assertThat(fixture.waitForFailure("copier")).contains("permission denied");
      fixture.assertRows("SELECT count(*) FROM copies", String.valueOf(rowCount++));
      fixture.executeSql("GRANT %s TO ana".formatted(privilege), "RESUME JOB copier");
      fixture.waitUntilCommitted("copier");
    }
    fixture.assertRows("SELECT count(*) FROM copies", "3");

    String replaceView = "CREATE OR REPLACE VIEW revoked_view AS SELECT v * 1000 AS v FROM revoked";
    assertRefused(replaceView, "2BP01");
    assertRefused("DROP TABLE lookup RESTRICT", "2BP01");
    fixture.executeSql("PAUSE JOB copier", replaceView, "RESUME JOB copier");
    assertThat(fixture.waitForFailure("copier")).contains("revoked_view was dropped or replaced");
  }

  @Test
  void replacedSinkRunsWithThePrivilegesOfItsOwner() throws Exception {
    fixture.createSource("owned", 1, "v INTEGER");
    String sink = "CREATE OR REPLACE SINK owned_sink INTO owned_rows AS SELECT v FROM ";
    fixture.executeSql(
        "CREATE TABLE owned_rows (v INTEGER)",
        "CREATE VIEW owned_view AS SELECT v FROM owned",
        "GRANT SELECT, INSERT ON owned_view, owned_rows TO ana");
    executeAsUser(sink + "owned_view");
    assertRefused(sink + "owned", "42501");
    for (String privilege : List.of("SELECT ON owned_view", "INSERT ON owned_rows")) {
      fixture.executeSql(sink + "owned_view");
      fixture.sendValues("owned", 1);
      fixture.waitUntilCommitted("owned_sink");
      fixture.executeSql("REVOKE %s FROM ana".formatted(privilege));
      assertThat(fixture.waitForFailure("owned_sink")).contains("permission denied");
      fixture.executeSql("GRANT %s TO ana".formatted(privilege));
    }
  }

  @Test
  void reportsOnlyEventsWhoseWindowsHaveAllExpired() throws Exception {
    fixture.createSource("visits", 1, "times TIMESTAMP[]");
    fixture.executeSql(
        """
        CREATE MATERIALIZED VIEW recent_visits WITH (retention = '1 day') AS
        WITH expanded AS (SELECT visit_time FROM visits, unnest(times) AS u (visit_time))
        SELECT window_start, count(*) AS n FROM TABLE(TUMBLE(TABLE expanded, DESCRIPTOR(visit_time), INTERVAL '1' HOUR)) GROUP BY 1\
        """);
    fixture.sendEvents(
        "visits",
        0,
        "{'ts': '2026-01-01', 'times': ['2000-01-01', '2999-01-01']}",
        "{'ts': '2026-01-01', 'times': ['2000-01-01', '2001-01-01']}");
    fixture.waitUntilCommitted("recent_visits");
    fixture.assertRows("SELECT n FROM recent_visits", "1");
    fixture.assertRows("SELECT \"offset\" FROM recent_visits_errors", "1");
  }

  @Test
  void stopsWhenRecordsOfAnAddedPartitionWereDeleted() throws Exception {
    fixture.createSource("grown", 1, "v INTEGER");
    fixture.executeSql("CREATE MATERIALIZED VIEW grown_view AS SELECT sum(v) AS total FROM grown");
    sendValues("grown", 0, 1);
    fixture.waitUntilCommitted("grown_view");
    fixture.executeSql("PAUSE JOB grown_view");
    fixture.getAdmin().createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
    sendValues("grown", 1, 10, 100, 1000);
    fixture.deleteRecordsBefore("grown", 1, 2);
    fixture.executeSql("RESUME JOB grown_view");
    assertThat(fixture.waitForFailure("grown_view"))
        .contains("partition 1: offsets 0 to 1 were deleted");
    fixture.executeSql("RESUME JOB grown_view SKIP MISSING OFFSETS");
    fixture.waitUntilCommitted("grown_view");
    fixture.assertRows("SELECT total FROM grown_view", "1001");
  }

  @Test
  void reportsMissingTopic() throws Exception {
    createUntimedSource("missing", "v INTEGER", "earliest");
    String createView = "CREATE MATERIALIZED VIEW missing_view AS SELECT v FROM missing";
    assertRefused(createView, "42704");
    fixture.createTopic("missing", 1);
    fixture.executeSql(createView);
    fixture.getAdmin().deleteTopics(List.of("missing")).all().get();
    assertThat(fixture.waitForFailure("missing_view")).contains("does not exist");
  }

  @Test
  void eachOutputKeepsTheTimestampUnitsOfItsCreation() throws Exception {
    fixture.createTopic("units", 1);
    fixture.executeSql(
        "CREATE SOURCE units (updated_at TIMESTAMP, ts_ms TIMESTAMP, v INTEGER) WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'units', timestamp_unit = 'microseconds')"
            .formatted(fixture.getCluster().getBootstrapServers()),
        "CREATE MATERIALIZED VIEW one_unit AS SELECT updated_at, ts_ms FROM units",
        "ALTER SOURCE units SET (\"timestamp_unit.ts_ms\" = 'milliseconds')",
        "CREATE MATERIALIZED VIEW two_units AS SELECT updated_at, ts_ms FROM units");
    fixture.sendEvents("units", 0, "{'updated_at': 1773568805000000, 'ts_ms': 1773568800000}");
    fixture.waitUntilCommitted("one_unit", "two_units");
    fixture.assertRows("TABLE one_unit");
    fixture.assertRows(
        "SELECT count(*) FROM one_unit_errors WHERE reason ~ 'timestamp_unit.ts_ms'", "1");
    fixture.assertRows("TABLE two_units", "2026-03-15 10:00:05|2026-03-15 10:00:00");
    assertSqlState(
        () -> fixture.executeSql("ALTER SOURCE units SET (\"timestamp_unit.v\" = 'seconds')"),
        "0A000");
    assertSqlState(
        () -> fixture.executeSql("ALTER SOURCE units SET (\"timestamp_unit.ts_ms\" = 'ms')"),
        "22023");
  }

  @Test
  void validatesOnlyTheColumnsDeclaredBeforeAnOutput() throws Exception {
    createUntimedSource("evolved", "v INTEGER", "earliest");
    fixture.createTopic("evolved", 1);
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW narrow AS SELECT v FROM evolved",
        "ALTER SOURCE evolved ADD COLUMN w INTEGER NOT NULL",
        "CREATE MATERIALIZED VIEW wide AS SELECT v FROM evolved");
    fixture.sendEvents(
        "evolved",
        0,
        "{'v': 1, 'w': 1}",
        "{'v': 2, 'w': 'n/a'}",
        "{'v': 3}",
        "{'schema': {}, 'payload': {'v': 4}}",
        "{}",
        "{'v': null, 'w': null}");
    fixture.waitUntilCommitted("narrow", "wide");
    fixture.assertRows("SELECT v FROM narrow", "1", "2", "3", "null", "null");
    fixture.assertRows(
        "SELECT \"offset\", reason FROM narrow_errors",
        "3|no field of the event is a column of the source");
    fixture.assertRows("SELECT v FROM wide UNION ALL SELECT v FROM evolved", "1", "1");
    fixture.assertRows("SELECT \"offset\" FROM wide_errors", "1", "2", "3", "4", "5");
  }

  @Test
  void keepsBinaryPayloadsRecoverable() throws Exception {
    fixture.createSource("encoded", 1, "v INTEGER");
    fixture.executeSql("CREATE MATERIALIZED VIEW encoded_view AS SELECT v FROM encoded");
    String[] payloads = {"000141", "ff41c3", "5c783431"};
    try (KafkaProducer<byte[], byte[]> producer = fixture.createProducer(Map.of())) {
      for (String payload : payloads) {
        producer.send(new ProducerRecord<>("encoded", HexFormat.of().parseHex(payload))).get();
      }
    }
    fixture.waitUntilCommitted("encoded_view");
    fixture.assertRows("SELECT encode(payload::bytea, 'hex') FROM encoded_view_errors", payloads);
  }

  @Test
  void changesSinkQueryWithoutRepeatingEvents() throws Exception {
    fixture.createSource("ingested", 1, "v INTEGER");
    String sink = "SINK ingest INTO archive %s AS SELECT v * %d FROM ingested";
    fixture.executeSql(
        "CREATE TABLE archive AS SELECT 0 AS v", "CREATE OR REPLACE " + sink.formatted("", 1));
    sendValues("ingested", 0, 1);
    fixture.waitUntilCommitted("ingest");
    assertRefused("CREATE SINK second INTO archive AS SELECT v FROM ingested", "55000");
    fixture.executeSql("GRANT SELECT, INSERT ON ingested, archive TO ana");
    assertDenied("CREATE OR REPLACE " + sink.formatted("", 10));
    fixture.executeSql("CREATE OR REPLACE " + sink.formatted("", 10));
    sendValues("ingested", 0, 2);
    fixture.waitUntilCommitted("ingest");
    fixture.assertRows("SELECT v FROM archive", "0", "1", "20");

    fixture.executeSql("DROP SINK ingest");
    sendValues("ingested", 0, 3);
    assertRefused("CREATE " + sink.formatted("", 100), "55000");
    fixture.executeSql("CREATE OR REPLACE TABLE archive AS SELECT v::bigint AS v FROM archive");
    assertRefused("CREATE " + sink.formatted("", 100), "55000");
    fixture.executeSql("CREATE " + sink.formatted("WITH (startup_mode = 'resume')", 100));
    fixture.waitUntilCommitted("ingest");
    fixture.assertRows("SELECT v FROM archive", "0", "1", "20", "300");

    fixture.executeSql("DROP SINK ingest", "TRUNCATE archive", "CREATE " + sink.formatted("", 1));
    fixture.waitUntilCommitted("ingest");
    fixture.executeSql(
        "DROP SINK ingest", "CREATE " + sink.formatted("WITH (allow_duplicates = true)", 1));
    fixture.waitUntilCommitted("ingest");
    fixture.assertRows("SELECT v, count(*) FROM archive GROUP BY v", "1|2", "2|2", "3|2");
  }

  @Test
  void refusesSinksThatCannotAvoidDuplicates() throws Exception {
    fixture.createSource("split", 1, "v INTEGER");
    String sink = "CREATE SINK %s INTO halves AS SELECT v FROM split s WHERE %s";
    fixture.executeSql(
        "CREATE TABLE halves (v INTEGER)", "CREATE VIEW all_halves AS SELECT v FROM halves");
    assertRefused(
        sink.formatted("unique_rows", "NOT EXISTS (SELECT 1 FROM all_halves h WHERE h.v = s.v)"),
        "0A000");
    fixture.executeSql(sink.formatted("low", "v < 5"), sink.formatted("high", "v >= 5"));
    assertRefused(sink.formatted("low_again", "v < 5"), "55000");
  }

  @Test
  void swapKeepsHistoryAndGrants() throws Exception {
    fixture.createSource("swapped", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW totals AS SELECT sum(v) AS total FROM swapped",
        "GRANT SELECT ON totals TO ana");
    sendValues("swapped", 0, 1, 10);
    fixture.waitUntilCommitted("totals");
    fixture.deleteRecordsBefore("swapped", 0, 1);
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW new_totals AS SELECT sum(v) AS total FROM swapped");
    fixture.waitUntilCommitted("new_totals");
    assertRefused("ALTER MATERIALIZED VIEW totals SWAP WITH new_totals", "55000");
    assertRefused("ALTER MATERIALIZED VIEW new_totals SWAP WITH totals", "55000");
    fixture.executeSql("ALTER MATERIALIZED VIEW totals SWAP WITH new_totals FORCE");
    fixture.assertRows("SELECT * FROM totals, new_totals", "10|11");
    executeAsUser("SELECT * FROM totals");
    assertDenied("SELECT * FROM new_totals");

    fixture.getAdmin().deleteTopics(List.of("swapped")).all().get();
    fixture.createTopic("swapped", 1);
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW empty_totals AS SELECT sum(v) AS total FROM swapped");
    assertRefused("ALTER MATERIALIZED VIEW new_totals SWAP WITH empty_totals", "55000");
  }

  @Test
  void joinsConstantRows() throws Exception {
    fixture.createSource("mapped", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW named AS SELECT name FROM mapped JOIN (VALUES (1, 'one'), (2, 'two')) m (v, name) USING (v)",
        "CREATE MATERIALIZED VIEW scaled AS SELECT v * factor AS v FROM mapped, unnest(ARRAY[2, 3]) AS u (factor)");
    sendValues("mapped", 0, 1);
    fixture.waitUntilCommitted("named", "scaled");
    fixture.assertRows("SELECT * FROM named, scaled", "one|2", "one|3");
  }

  @Test
  void joinsTheTableThatHasTheName() throws Exception {
    fixture.createSource("routed", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE routes AS SELECT 1 AS v, 'old' AS route",
        "CREATE TABLE new_routes AS SELECT 1 AS v, 'new' AS route",
        "CREATE MATERIALIZED VIEW routed_view AS SELECT route FROM routed JOIN routes USING (v)");
    for (String rename : List.of("routes RENAME TO old_routes", "new_routes RENAME TO routes")) {
      fixture.executeSql("ALTER TABLE " + rename);
      fixture.waitForCheckpoints("routed_view", 2);
      sendValues("routed", 0, 1);
      fixture.waitUntilCommitted("routed_view");
    }
    fixture.assertRows("SELECT route FROM routed_view", "old", "new");
  }

  @Test
  void keepsFilesOfAJoinedTableThatIsOverwrittenWhileItLoads() throws Exception {
    fixture.createSource("loading", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE rates AS SELECT 1 AS v, 0 AS rate",
        """
        CREATE MATERIALIZED VIEW rated AS SELECT digest, rate FROM loading e
        LEFT JOIN (SELECT i % 2 AS v, max(md5(repeat(i::text, 200))) AS digest FROM generate_series(1, 3000000) t (i) GROUP BY 1) slow ON slow.v = e.v
        LEFT JOIN rates ON rates.v = slow.v\
        """);
    sendValues("loading", 0, 1);
    TestCluster.waitUntil(
        "the view has its row",
        () -> {
          fixture.executeSql("INSERT OVERWRITE rates VALUES (1, 7)");
          return !fixture.queryRows("SELECT * FROM rated").isEmpty();
        });
    fixture.assertRows(
        "SELECT error FROM system.checkpoints WHERE error LIKE '%file%does not exist%'");
    fixture.executeSql("DROP SOURCE loading CASCADE");
  }

  @Test
  void detachesViewWhoseJoinedTableDoesNotFitAtTheFirstAttempt() throws Exception {
    fixture.createSource("crowded", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW small_view AS SELECT v FROM crowded",
        "CREATE MATERIALIZED VIEW large_view AS SELECT digest FROM crowded JOIN (SELECT i AS v, md5(i::text) AS digest FROM generate_series(1, 100000000) t (i)) digests USING (v)");
    sendValues("crowded", 0, 1);
    assertThat(fixture.waitForFailure("large_view")).contains("the joined tables need more than");
    fixture.waitUntilCommitted("small_view");
    fixture.assertRows(
        "SELECT retried_task_count <= task_count FROM system.jobs WHERE name = 'small_view'", "t");
  }

  /** The rows of the join have 800 MB, and a worker has 768 MB. */
  @Test
  @ExpectedFailure("the joined tables need more than")
  void spillsJoinedTableThatExceedsMemory() throws Exception {
    fixture.createSource("tagged", 1, "v INTEGER");
    sendValues("tagged", 0, 1);
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW tags AS SELECT md5(tag || v) AS digest FROM tagged JOIN (SELECT i AS v, repeat(md5(i::text), 125) AS tag FROM generate_series(1, 200000) t (i)) texts USING (v)");
    String errorQuery = "SELECT error FROM system.streams WHERE name = 'tags' AND state = 'failed'";
    try {
      TestCluster.waitUntil(
          "the view has failed or has its row",
          () ->
              !fixture.queryRows(errorQuery).isEmpty()
                  || !fixture.queryRows("TABLE tags").isEmpty());
      fixture.assertRows(errorQuery);
      fixture.assertRows("SELECT digest = md5(repeat(md5('1'), 125) || 1) FROM tags", "t");
    } finally {
      fixture.executeSql("DROP SOURCE tagged CASCADE");
    }
  }

  private static void createUntimedSource(String topic, String columns, String startupMode)
      throws SQLException {
    fixture.executeSql(
        "CREATE SOURCE %1$s (%2$s) WITH (connector = 'kafka', bootstrap_servers = '%3$s', topic = '%1$s', startup_mode = '%4$s', checkpoint_interval = '300 milliseconds', on_invalid_event = 'skip')"
            .formatted(topic, columns, fixture.getCluster().getBootstrapServers(), startupMode));
  }

  private static void sendValues(String topic, int partition, int... values) throws Exception {
    fixture.sendEvents(
        topic,
        partition,
        IntStream.of(values)
            .mapToObj("{'ts': '2026-01-01 00:00:00', 'v': %d}"::formatted)
            .toArray(String[]::new));
  }

  private static void executeAsUser(String sql) throws SQLException {
    String url = fixture.getCluster().getJdbcUrl().replaceFirst("\\?.*", "");
    try (Connection connection = DriverManager.getConnection(url, "ana", PASSWORD);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the HTTP status with which the REST catalog answers the unprivileged user. */
  private static int loadTableStatus(String tableName) throws Exception {
    String url =
        fixture.getCluster().getEnvironment().get("CROSSDOCK_HTTP_URL")
            + "/iceberg/v1/namespaces/public/tables/"
            + tableName;
    String login =
        Base64.getEncoder().encodeToString(("ana:" + PASSWORD).getBytes(StandardCharsets.UTF_8));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create(url))
                  .header("Authorization", "Basic " + login)
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static void assertDenied(String sql) {
    assertSqlState(() -> executeAsUser(sql), "42501");
  }

  private static void assertRefused(String sql, String expectedCode) {
    assertSqlState(() -> fixture.executeSql(sql), expectedCode);
  }

  private static void assertSqlState(ThrowingCallable call, String expectedCode) {
    assertSqlError(call, expectedCode, "SQLSTATE " + expectedCode);
  }
}
