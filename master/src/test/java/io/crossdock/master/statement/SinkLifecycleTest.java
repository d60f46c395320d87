package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No statement about a table sink or its table loses or repeats events. */
@Timeout(300)
class SinkLifecycleTest {
  private static final String RESUME = "WITH (startup_mode = 'resume')";
  private static final String CREATE_SINK = "CREATE SINK ingest INTO history AS TABLE events";
  private static final String RESUME_SINK =
      "CREATE SINK ingest INTO history " + RESUME + " AS TABLE events";

  /** Replaces the table {@code @} as dbt does. */
  private static final String REBUILD =
      "CREATE TABLE @_new AS TABLE @; ALTER TABLE @ RENAME TO @_backup; ALTER TABLE @_new RENAME TO @";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static int schemaCount;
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
  void createSchema() throws IOException {
    broker = new StubKafkaBroker();
    schemaCount++;
    openSession();
    runSql(session, "CREATE SCHEMA s%d; CREATE TABLE history (id int)".formatted(schemaCount));
    createSource("events", "earliest");
  }

  @AfterEach
  void dropSources() throws IOException {
    runSql(session, "DROP SOURCE IF EXISTS events, other_events CASCADE");
    session.close();
    broker.close();
  }

  @Test
  void mergeAndSplitOfJobsLeaveTablesOfSinksWritable() {
    createSource("other_events", "earliest");
    runSql(
        session,
        """
        CREATE TABLE other_history (id int);
        CREATE SINK ingest INTO history AS TABLE events;
        CREATE SINK other_ingest INTO other_history AS TABLE other_events\
        """);
    for (String sql :
        List.of(
            "CREATE MATERIALIZED VIEW pairs AS SELECT id FROM events JOIN other_events USING (id)",
            "DROP MATERIALIZED VIEW pairs")) {
      runSql(session, sql);
      runSql(session, "INSERT INTO history VALUES (0); INSERT INTO other_history VALUES (0)");
    }
  }

  @Test
  void startupUnlocksTablesThatAnEarlierReleaseMarkedAsErrorTables() throws IOException {
    runSql(session, "CREATE SINK ingest INTO history AS TABLE events");
    cluster
        .getLog("master-1")
        .update(transaction ->
            Relations.putRelation(
                transaction,
                Relations.getRelation(transaction, "s" + schemaCount, "history").withJobId("job")));
    assertSqlState(session, "INSERT INTO history VALUES (0)", "55006");
    session.close();
    cluster.restartNodes();
    openSession();
    runSql(session, "INSERT INTO history VALUES (0)");
    assertSqlState(session, "DROP TABLE ingest_errors", "55006");
    appendAndAssertHistory(1, "0", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ingest", "renamed"})
  void resumedSinkContinuesTheErrorTable(String sinkName) {
    createSinkWithErrorRow();
    runSql(session, "DROP SINK ingest; ALTER TABLE history ALTER id TYPE bigint");
    runSql(session, "CREATE SINK %s INTO history %s AS TABLE events".formatted(sinkName, RESUME));
    broker.appendEvent("not JSON");
    appendAndAssertHistory(3_000_000_001L, "1", "3000000001");
    assertThat(runSql(session, "SELECT \"offset\" FROM %s_errors".formatted(sinkName)))
        .containsExactlyInAnyOrder("0", "2");
    assertSqlState(session, "TABLE ingest_dropped_errors", "42P01");
    assertSqlState(session, "DROP TABLE %s_errors".formatted(sinkName), "55006");
  }

  @Test
  void dropKeepsErrorRowsUnlessItIsForced() {
    createSinkWithErrorRow();
    runSql(session, "GRANT SELECT ON ingest_errors TO public; DROP SINK ingest; TRUNCATE history");
    assertThat(runSql(session, "SELECT count(*) FROM ingest_dropped_errors")).containsExactly("1");
    runSql(session, "CREATE ROLE reader LOGIN PASSWORD 'secret'");
    runSql(session, "GRANT USAGE ON SCHEMA s%d TO reader".formatted(schemaCount));
    try (Session reader = cluster.openSession("master-1", "reader")) {
      assertSqlState(reader, "TABLE s%d.ingest_dropped_errors".formatted(schemaCount), "42501");
    }

    runSql(session, CREATE_SINK);
    appendAndAssertHistory(2, "1", "2");
    assertThat(runSql(session, "SELECT count(*) FROM ingest_errors")).containsExactly("1");
    runSql(session, "DROP TABLE ingest_dropped_errors; DROP SINK ingest FORCE");
    assertSqlState(session, "TABLE ingest_dropped_errors", "42P01");
  }

  @Test
  void memberOfASuperuserCannotReadItsDroppedErrors() {
    runSql(session, "CREATE ROLE dba SUPERUSER; CREATE USER member PASSWORD 'secret' IN ROLE dba");
    runSql(session, "GRANT USAGE ON SCHEMA s%d TO member; SET ROLE dba".formatted(schemaCount));
    createSinkWithErrorRow();
    runSql(session, "DROP SINK ingest; RESET ROLE");
    try (Session member = cluster.openSession("master-1", "member")) {
      assertSqlState(member, "TABLE s%d.ingest_dropped_errors".formatted(schemaCount), "42501");
    }
  }

  @Test
  void nobodyInheritsDroppedErrorsIfEverySuperuserHasAMember() {
    runSql(session, "CREATE ROLE operators SUPERUSER");
    List<String> names = runSql(session, "SELECT rolname FROM pg_roles WHERE rolsuper");
    for (String name : names) {
      runSql(session, "CREATE USER %1$s_deputy PASSWORD 'secret' IN ROLE %1$s".formatted(name));
    }
    try {
      runSql(session, "SET ROLE operators");
      createSinkWithErrorRow();
      for (String sql : List.of("DROP SINK ingest", RESUME_SINK + "; DROP SINK ingest")) {
        runSql(session, sql);
        assertThat(runSql(session, "TABLE ingest_dropped_errors")).hasSize(1);
        try (Session deputy = cluster.openSession("master-1", "admin_deputy")) {
          assertSqlState(deputy, "TABLE s%d.ingest_dropped_errors".formatted(schemaCount), "42501");
        }
      }
    } finally {
      runSql(session, "RESET ROLE");
      names.forEach(name -> runSql(session, "DROP ROLE %s_deputy".formatted(name)));
    }
  }

  @Test
  void cascadingDropOfSourceKeepsErrorRows() {
    createSinkWithErrorRow();
    runSql(session, "CREATE TABLE ingest_dropped_errors (id int); DROP SOURCE events CASCADE");
    assertThat(runSql(session, "SELECT count(*) FROM ingest_dropped_errors_2"))
        .containsExactly("1");
    createSource("events", "earliest");
    runSql(session, RESUME_SINK);
    assertThat(runSql(session, "SELECT count(*) FROM ingest_errors")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT DISTINCT id FROM events", "TABLE received"})
  void refusesToResumeSinkThatHadStateOrReadAView(String query) {
    runSql(session, "CREATE MATERIALIZED VIEW received AS TABLE events");
    runSql(session, "CREATE SINK ingest INTO history AS " + query);
    appendAndAssertHistory(1, "1");
    runSql(session, "DROP SINK ingest");
    assertSqlState(session, RESUME_SINK, "0A000");
    assertThatThrownBy(() -> runSql(session, CREATE_SINK))
        .hasMessageContaining("TRUNCATE")
        .hasMessageNotContaining("'resume'");
    runSql(session, "TRUNCATE history; " + CREATE_SINK);
    appendAndAssertHistory(2, "1", "2");
  }

  @Test
  void successorOfPausedReaderOfViewStartsAtItsOffsets() {
    runSql(session, "CREATE MATERIALIZED VIEW received AS TABLE events");
    runSql(session, "CREATE SINK ingest INTO history AS TABLE received");
    appendAndAssertHistory(1, "1");
    runSql(session, "PAUSE JOB ingest");
    createSource("other_events", "latest");
    broker.appendEvents(2);
    waitUntil(() -> runSql(session, "TABLE received").size() == 2);
    runSql(session, "CREATE SINK successor INTO history AS TABLE other_events");
    assertSqlState(session, "RESUME JOB ingest", "55000");
    appendAndAssertHistory(3, "1", "2", "3");
    runSql(session, "DROP SINK successor");
    assertSqlState(session, "RESUME JOB ingest", "55000");
  }

  @Test
  void resumesEachSourceOfOneTopicAtItsOwnOffsets() {
    broker.appendEvents(0, 1);
    createSource("other_events", "latest");
    String evens = "SELECT id FROM events WHERE id % 2 = 0";
    String odds = "SELECT id FROM other_events WHERE id % 2 = 1";
    String sink = "CREATE SINK ingest INTO history %s AS %s UNION ALL %s; PAUSE JOB ingest";
    runSql(session, sink.formatted("", evens, odds));
    runSql(session, "DROP SINK ingest");
    assertSqlState(session, RESUME_SINK, "55000");
    runSql(session, sink.formatted(RESUME, odds, evens));
    runSql(session, "DROP SINK ingest");
    runSql(session, sink.formatted(RESUME, evens, odds));
    runSql(session, "RESUME JOB ingest");
    broker.appendEvents(2, 3);
    waitUntil(() -> runSql(session, "TABLE history").containsAll(List.of("2", "3")));
    assertThat(runSql(session, "TABLE history")).containsExactlyInAnyOrder("0", "2", "3");
  }

  @Test
  void swapsViewsOfTwoSourcesWithDifferentOffsetsInOneTopic() {
    broker.appendEvents(0, 1);
    createSource("other_events", "latest");
    String view = "CREATE MATERIALIZED VIEW %s AS TABLE events UNION ALL TABLE other_events";
    runSql(session, view.formatted("blue") + "; " + view.formatted("green"));
    waitUntil(() -> runSql(session, "TABLE blue UNION ALL TABLE green").size() == 4);
    runSql(session, "ALTER MATERIALIZED VIEW blue SWAP WITH green");
    runSql(session, "CREATE MATERIALIZED VIEW recent AS TABLE other_events");
    assertSqlState(session, "ALTER MATERIALIZED VIEW blue SWAP WITH recent", "55000");
  }

  /** In {@code statements}, {@code @} stands for the rebuild of the table {@code facts}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE history RENAME TO facts; @; DROP SINK ingest",
        "DROP SINK ingest; ALTER TABLE history RENAME TO facts; @",
        "ALTER TABLE history RENAME TO facts; CREATE OR REPLACE SINK ingest INTO facts AS TABLE events; @; DROP SINK ingest"
      })
  void tableThatIsRebuiltByRenamesKeepsItsDroppedSink(String statements) {
    runSql(session, CREATE_SINK);
    appendAndAssertHistory(1, "1");
    runSql(session, "PAUSE JOB ingest");
    runSql(session, statements.replace("@", REBUILD.replace("@", "facts")));
    runSql(session, "DROP TABLE facts_backup");
    assertSqlState(session, "CREATE SINK ingest INTO facts AS TABLE events", "55000");
    runSql(session, "CREATE SINK ingest INTO facts %s AS TABLE events".formatted(RESUME));
    runSql(session, "ALTER TABLE facts RENAME TO history");
    appendAndAssertHistory(2, "1", "2");
  }

  @Test
  void refusesRebuildThatLeavesARunningSinkOnTheBackup() {
    runSql(session, CREATE_SINK);
    appendAndAssertHistory(1, "1");
    assertSqlState(session, REBUILD.replace("@", "history"), "2BP01");
    runSql(session, "PAUSE JOB ingest");
    runSql(session, REBUILD.replace("@", "history"));
    assertSqlState(session, "CREATE SINK second INTO history AS TABLE events", "55000");
    runSql(
        session, "CREATE OR REPLACE SINK ingest INTO history AS TABLE events; RESUME JOB ingest");
    appendAndAssertHistory(2, "1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id > 5 | id > 10 | true
          id > 5 | id < 7 | true
          id > 5 | id < 6 | false
          id > 5.5 | id <= 5.5 | false
          id % 2 = 0 | id % 3 = 1 | true
          id % 2 = 0 | id % 2 <> 0 | false
          id > 5 | kind = 'a' | true
          kind = 'a' | kind IN ('a', 'b') | true
          kind = 'a' | kind IN ('b', 'c') | false
          kind IN ('a', 'b') | kind NOT IN ('a', 'b') OR kind IS NULL | false
          kind = 'a' | kind IS DISTINCT FROM 'a' | false
          kind IS NULL | kind IS DISTINCT FROM 'a' | true
          kind = 'a' AND id > 1 | kind = 'b' OR id = 2 | true
          kind = 'a' AND id > 1 | NOT (kind = 'a' AND id > 1) | false
          kind LIKE 'a%' | kind LIKE 'b%' | false
          kind LIKE 'a%' | kind LIKE 'ab%' | true
          kind LIKE '%a' | kind NOT LIKE '%a' | false
          kind::char(2) = 'a' | kind::char(2) = 'b' | false
          weight > 1.5 | weight <= 1.5 | false
          weight > 1 | weight < 2 | true
          weight::int = 1 | weight > 1 | true
          id < weight | weight <= id | false
          id <= weight | weight <= id | true
          is_late | NOT is_late | false
          is_late = true | is_late = false | false
          is_late | is_late IS NOT TRUE | false
          id > 1 AND kind = 'a' | (id > 1 AND kind = 'a') IS NOT TRUE | false
          kind IS NULL | (kind = 'a') IS NOT TRUE | true
          kind ~ '^a' | kind !~ '^a' | false
          kind ~* '^a' | kind !~* '^a' | false
          kind ~ '^a' | kind !~* '^b' | true
          'a' = ANY (string_to_array(kind, ',')) | 'a' <> ALL (string_to_array(kind, ',')) | false
          (id / 2.0)::numeric(5, 0) >= 5 | id / 2.0 < 5 | true
          id > 5 | id <= 5::bigint | false
          id IS NULL | id > weight | false
          id < weight | (id < weight) IS NOT TRUE | false
          id IS NULL | (id < weight) IS NOT TRUE | true
          weight::real = 1 | weight::real IN (2, 3) | false
          id IS NULL | id::float8 > 1.5 | false
          day IS NULL | day::timestamp < '2026-01-01 10:00' | false
          day < '2026-01-01' | day >= '2026-01-01' | false
          kind::jsonb ->> '1' = 'a' | kind::jsonb ->> 1 IS NULL | true
          kind::jsonb ->> 1 = 'a' | kind::jsonb ->> 1 IS NULL | false
          kind::jsonb::int IS NULL | kind IS NOT NULL | true
          (id / 2)::float8 = 1 | id / 2::float8 > 1 | true
          kind::int::text = '1' | kind = '01' | true
          kind::real > 0.1 | kind::float8 <= 0.1 | true
          kind::numeric(5, 0) >= 1 | kind::numeric < 1 | true
          kind::int > 1 | kind::int <= 1 OR kind IS NULL | false
          code = 'a' | code LIKE 'b%' | false
          code = 'a' | code = 'b' | false
          code = 'b ' | code LIKE 'b%' | true
          code = 'b' | code LIKE 'b %' | true
          code = 'b' | code = 'b ' | true
          """)
  void refusesSinksWhoseFiltersCanOverlap(String filter, String otherFilter, boolean canOverlap) {
    runSql(
        session,
        "CREATE SOURCE other_events (id int, kind text, weight float8, is_late boolean, day date, code bpchar) WITH (%s)"
            .formatted(broker.formatSourceOptions()));
    String sink = "CREATE SINK %s INTO history AS SELECT id FROM other_events WHERE %s";
    String sinks = sink.formatted("first", filter) + "; " + sink.formatted("second", otherFilter);
    if (canOverlap) {
      assertSqlState(session, sinks, "55000");
    } else {
      runSql(session, sinks);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          origin.id IS NULL | e.id >= 100 | true
          origin.id IS NULL | destination.id IS NOT NULL | true
          """)
  void overlapCheckDistinguishesJoinedColumnsOfOneName(
      String filter, String otherFilter, boolean canOverlap) {
    runSql(session, "CREATE TABLE hubs AS SELECT 1::bigint AS id");
    String sink =
        "CREATE SINK %s INTO history AS SELECT e.id FROM events e LEFT JOIN hubs origin ON origin.id = e.id LEFT JOIN hubs destination ON destination.id = e.id + 1 WHERE %s";
    String sinks = sink.formatted("first", filter) + "; " + sink.formatted("second", otherFilter);
    if (canOverlap) {
      assertSqlState(session, sinks, "55000");
    } else {
      runSql(session, sinks);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          WHERE e.id IN (SELECT id FROM hubs) OR e.id < 0 | WHERE NOT (e.id IN (SELECT old_id FROM hubs) OR e.id < 0) | true
          WHERE e.id IN (SELECT id FROM hubs) OR e.id < 0 | WHERE NOT (e.id IN (SELECT id FROM hubs) OR e.id < 0) | true
          LEFT JOIN hubs h ON h.id = e.id WHERE coalesce(zone, 0) = 1 | LEFT JOIN hubs h ON old_id = e.id WHERE coalesce(zone, 0) = 2 | true
          LEFT JOIN hubs h ON h.id = e.id WHERE coalesce(zone, 0) = 1 | LEFT JOIN hubs h ON h.id = e.id WHERE coalesce(zone, 0) = 2 | true
          JOIN hubs h USING (id) WHERE zone = 1 | JOIN hubs h USING (id) WHERE zone = 2 | true
          WHERE EXISTS (SELECT FROM hubs WHERE id = e.id) | WHERE NOT EXISTS (SELECT FROM hubs WHERE id = e.id) | true
          LEFT JOIN (SELECT id, 1 AS one FROM hubs) h USING (id) WHERE one IS NULL | LEFT JOIN (SELECT old_id, 1 AS one FROM hubs) h ON old_id = id WHERE coalesce(one, 0) > 0 OR one IS NOT NULL | true
          JOIN hubs h USING (id) WHERE zone = 1 AND e.id % 2 = 0 | LEFT JOIN hubs h USING (id) WHERE zone IS NULL AND e.id % 2 = 1 | false
          LEFT JOIN hubs h ON h.id = e.id AND zone = 1 WHERE coalesce(h.id, 0) = 0 | LEFT JOIN hubs h ON h.id = e.id AND zone = 2 WHERE coalesce(h.id, 0) > 0 | true
          """)
  void overlapCheckDistinguishesLookups(String clauses, String otherClauses, boolean canOverlap) {
    runSql(session, "CREATE TABLE hubs (id bigint, old_id bigint, zone int)");
    String sink = "CREATE SINK %s INTO history AS SELECT e.id FROM events e %s";
    String sinks = sink.formatted("first", clauses) + "; " + sink.formatted("second", otherClauses);
    if (canOverlap) {
      assertSqlState(session, sinks, "55000");
    } else {
      runSql(session, sinks);
    }
  }

  @Test
  void filtersOnALookedUpRowOverlapBecauseTheRowCanChange() {
    runSql(session, "CREATE TABLE hubs (id bigint)");
    String sink =
        "CREATE SINK %s INTO history %s AS SELECT e.id FROM events e LEFT JOIN hubs h ON h.id = e.id WHERE coalesce(h.id, 0) %s";
    runSql(session, sink.formatted("unknown", "", "= 0"));
    appendAndAssertHistory(1, "1");
    runSql(session, "INSERT INTO hubs VALUES (1)");
    assertSqlState(session, sink.formatted("known", "", "<> 0"), "55000");
    runSql(session, sink.formatted("known", "WITH (allow_duplicates = true)", "<> 0"));
    waitUntil(() -> runSql(session, "TABLE history").equals(List.of("1", "1")));
  }

  @Test
  void overlapCheckDistinguishesAViewsColumnFromTheSources() {
    runSql(session, "CREATE MATERIALIZED VIEW shifted AS SELECT id + 100 AS id FROM events");
    String sink = "CREATE SINK %s INTO history AS SELECT id FROM %s";
    runSql(session, sink.formatted("high", "shifted WHERE id > 50"));
    assertSqlState(session, sink.formatted("low", "events WHERE id <= 50"), "55000");
    runSql(session, sink.formatted("low", "shifted WHERE id <= 50"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          numeric(10, 2) | numeric(10, 0) | 5 | true
          real | float8 | 4.6 | true
          date | date | '2026-04-01' | true
          bigint | bigint METADATA FROM 'offset' | 5 | true
          int | bigint | 5 | false
          text | text | 'a' | false
          """)
  void overlapCheckDistinguishesSourcesOfOneTopic(
      String type, String otherType, String bound, boolean canOverlap) {
    String source = "CREATE SOURCE %s (id int, v %s) WITH (%s, date_order = '%s')";
    runSql(session, "DROP SOURCE events");
    runSql(session, source.formatted("events", type, broker.formatSourceOptions(), "dmy"));
    runSql(
        session, source.formatted("other_events", otherType, broker.formatSourceOptions(), "mdy"));
    runSql(session, "CREATE SINK low INTO history AS SELECT id FROM events WHERE v < " + bound);
    String sink =
        "CREATE SINK high INTO history AS SELECT id FROM other_events WHERE v >= " + bound;
    if (canOverlap) {
      assertSqlState(session, sink, "55000");
    } else {
      runSql(session, sink);
    }
  }

  @Test
  void overlapCheckDistinguishesTimeZones() {
    String sink =
        "CREATE SINK %s INTO history AS SELECT id FROM events WHERE extract(hour FROM to_timestamp(id)) %s";
    runSql(session, "SET timezone = 'UTC'; " + sink.formatted("early", "< 12"));
    runSql(session, "SET timezone = 'Asia/Tokyo'");
    assertSqlState(session, sink.formatted("late", ">= 12"), "55000");
    runSql(session, "SET timezone = 'UTC'");
    runSql(session, sink.formatted("late", ">= 12"));
  }

  @Test
  void replacedSinkReleasesATableThatItNoLongerJoins() {
    runSql(session, "CREATE TABLE hubs (id bigint)");
    runSql(
        session, "CREATE SINK ingest INTO history AS SELECT id FROM events JOIN hubs USING (id)");
    assertSqlState(session, "DROP TABLE hubs RESTRICT", "2BP01");
    runSql(session, "CREATE OR REPLACE SINK ingest INTO history AS TABLE events");
    runSql(session, "DROP TABLE hubs RESTRICT");
    appendAndAssertHistory(1, "1");
  }

  @Test
  void refusesToResumeBehindADroppedSinkWithAnOverlappingFilter() {
    String sink = "CREATE SINK %s INTO history %s AS SELECT id FROM events WHERE %s";
    runSql(session, sink.formatted("low", "", "id < 0") + "; PAUSE JOB low");
    runSql(session, sink.formatted("high", "", "id > 0"));
    appendAndAssertHistory(1, "1");
    runSql(session, "DROP SINK high, low");
    assertSqlState(session, sink.formatted("low", RESUME, "id < 2"), "55000");
    runSql(session, sink.formatted("low", RESUME, "id < 1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT id FROM events",
        "SELECT DISTINCT ON (id) id FROM events",
        "SELECT DISTINCT id FROM received"
      })
  void sinkThatCannotBeResumedFollowsAWiderType(String query) {
    runSql(session, "ALTER TABLE history SET (partitioning = 'id')");
    runSql(session, "CREATE MATERIALIZED VIEW received AS TABLE events");
    runSql(session, "CREATE SINK ingest INTO history AS " + query);
    appendAndAssertHistory(1, "1");
    runSql(
        session,
        "ALTER SOURCE events RENAME TO other_events; ALTER MATERIALIZED VIEW received RENAME TO copied");
    runSql(session, "ALTER TABLE history ALTER id TYPE bigint");
    broker.appendEvents(1);
    appendAndAssertHistory(3_000_000_000L, "1", "3000000000");
  }

  @Test
  @ExpectedFailure("create a second table and sink")
  void sinkWhoseStateHasTheNarrowerTypeFollowsAWiderType() {
    runSql(
        session,
        """
        CREATE SOURCE other_events (id bigint, ts timestamp, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND) WITH (%s);
        CREATE TABLE totals (day timestamp, total int)\
        """
            .formatted(broker.formatSourceOptions()));
    runSql(
        session,
        "CREATE SINK ingest INTO totals WITH (allowed_lateness = '1 second') AS SELECT window_start, max(id) FROM TABLE(TUMBLE(TABLE other_events, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY 1");
    runSql(session, "ALTER TABLE totals ALTER total TYPE bigint");
    broker.appendEvent("{\"id\": 3000000000, \"ts\": \"2026-01-01\"}");
    broker.appendEvent("{\"id\": 1, \"ts\": \"2026-01-03\"}");
    waitUntil(() -> runSql(session, "SELECT total FROM totals").equals(List.of("3000000000")));
  }

  @Test
  void sinkWithPendingRowsFollowsTheChangesThatItsStateAllows() {
    runSql(
        session,
        """
        CREATE SOURCE other_events (id int, weight bigint, ts timestamp, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
        WITH (%s, checkpoint_interval = '100 milliseconds');
        CREATE TABLE firsts (id int, weight int NOT NULL, ts timestamp)\
        """
            .formatted(broker.formatSourceOptions()));
    runSql(
        session,
        "CREATE SINK ingest INTO firsts WITH (allowed_lateness = '1 hour') AS SELECT DISTINCT ON (id) * FROM other_events ORDER BY id, ts");
    String event = "{\"id\": %d, \"weight\": %s, \"ts\": \"2026-01-0%1$d\"}";
    broker.appendEvent(event.formatted(1, "5"));
    broker.appendEvent(event.formatted(2, "null"));
    waitUntil(() -> !runSql(session, "TABLE firsts").isEmpty());

    assertSqlState(session, "ALTER TABLE firsts ALTER weight TYPE bigint", "2BP01");
    runSql(session, "ALTER TABLE firsts ALTER id TYPE bigint, ALTER weight DROP NOT NULL");
    broker.appendEvent(event.formatted(3, "7"));
    waitUntil(() -> runSql(session, "TABLE firsts").size() > 1);
    assertThat(runSql(session, "SELECT id, weight FROM firsts"))
        .containsExactlyInAnyOrder("1|5", "2|NULL");

    runSql(session, "ALTER TABLE firsts DROP weight");
    broker.appendEvent(event.formatted(4, "9"));
    waitUntil(() -> runSql(session, "TABLE firsts").size() > 2);
    assertThat(runSql(session, "SELECT id, extract(day FROM ts) FROM firsts"))
        .containsExactlyInAnyOrder("1|1", "2|2", "3|3");
    runSql(session, "DROP SINK ingest FORCE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AS SELECT DISTINCT 'a', id % 2, id FROM events",
        "(label, parity, id) AS SELECT DISTINCT ON (id) 'a', id % 2, id FROM events",
        "AS SELECT DISTINCT 'a', id % 2, id FROM received"
      })
  void sinkThatCannotBeResumedFollowsDroppedColumns(String definition) {
    runSql(
        session,
        """
        CREATE MATERIALIZED VIEW received AS TABLE events;
        DROP TABLE history;
        CREATE TABLE history (label text NOT NULL, parity int, id int, note text) WITH (partitioning = 'id')\
        """);
    runSql(session, "CREATE SINK ingest INTO history " + definition);
    appendAndAssertHistory(1, "1");
    runSql(session, "ALTER TABLE history DROP parity, DROP label, ADD label text");
    broker.appendEvents(1);
    appendAndAssertHistory(2, "1", "2");
    runSql(session, "ALTER TABLE history ALTER id TYPE bigint");
    broker.appendEvents(2);
    appendAndAssertHistory(3_000_000_000L, "1", "2", "3000000000");
    assertThat(runSql(session, "SELECT DISTINCT note, label FROM history"))
        .containsExactly("NULL|NULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT id, id FROM events",
        "SELECT DISTINCT ON (id) id, id + 1 FROM events",
        "SELECT id, id + 1 FROM received",
        "SELECT id, weight FROM (SELECT id, id + 1 AS weight, row_number() OVER (PARTITION BY id) AS n FROM events) t WHERE n = 1"
      })
  void droppedColumnRejectsNoEvent(String query) {
    runSql(session, "CREATE MATERIALIZED VIEW received AS TABLE events");
    runSql(session, "ALTER TABLE history ADD weight smallint");
    runSql(session, "CREATE SINK ingest INTO history AS " + query);
    runSql(session, "ALTER TABLE history DROP weight");
    broker.appendEvent("{\"id\": 100000}");
    appendAndAssertHistory(1, "100000", "1");
  }

  @Test
  void droppedColumnRejectsNoPendingRow() {
    runSql(
        session,
        """
        CREATE SOURCE other_events (id int, note text, ts timestamp, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
        WITH (%s, checkpoint_interval = '100 milliseconds');
        CREATE TABLE notes (id int, note varchar(2), ts timestamp, event_count int)\
        """
            .formatted(broker.formatSourceOptions()));
    runSql(
        session,
        "CREATE SINK ingest INTO notes WITH (allowed_lateness = '1 second') AS SELECT id, max(note), window_start, count(*) FROM TABLE(TUMBLE(TABLE other_events, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY id, window_start");
    String event = "{\"id\": %d, \"note\": \"%s\", \"ts\": \"2026-01-0%d\"}";
    broker.appendEvent(event.formatted(1, "a", 1));
    waitUntil(() ->
        runSql(session, "SELECT committed_offset FROM system.source_offsets").equals(List.of("1")));
    runSql(session, "ALTER TABLE notes DROP note");
    broker.appendEvent(event.formatted(1, "b", 1));
    broker.appendEvent(event.formatted(2, "too long", 1));
    broker.appendEvent(event.formatted(3, "c", 3));
    waitUntil(() -> !runSql(session, "TABLE notes").isEmpty());
    assertThat(runSql(session, "SELECT id, event_count FROM notes"))
        .containsExactlyInAnyOrder("1|2", "2|1");
    runSql(session, "DROP SINK ingest FORCE");
  }

  @Test
  void invalidRowOfAnotherRolesViewDoesNotStopASink() {
    invalidLookedUpRowDoesNotStopASink("JOIN shared_codes USING (id)");
    assertThat(runSql(session, "TABLE history")).containsExactly("3");
  }

  /** The event can be written or rejected, but must not wait for the correction of the row. */
  @ParameterizedTest
  @ExpectedFailure("the sink has failed")
  @ValueSource(
      strings = {
        "WHERE id <= (SELECT max(code::int) FROM codes)",
        "JOIN (SELECT id, ntile(id - 2) OVER (PARTITION BY id) AS tile FROM codes) c USING (id) WHERE tile IS NULL",
        "JOIN codes c ON e.id = (c.code || 'x')::int"
      })
  void invalidLookedUpRowDoesNotStopASink(String clauses) {
    runSql(
        session,
        """
        CREATE TABLE codes AS SELECT * FROM (VALUES (3, '1'), (2, 'x')) t(id, code);
        CREATE TABLE hidden_codes AS TABLE codes;
        CREATE VIEW shared_codes AS SELECT id FROM hidden_codes WHERE code::int > 0;
        CREATE USER reader%1$d PASSWORD 'x';
        GRANT USAGE, CREATE ON SCHEMA s%1$d TO reader%1$d;
        GRANT SELECT ON events, codes, shared_codes TO reader%1$d;
        GRANT INSERT ON history TO reader%1$d\
        """
            .formatted(schemaCount));
    broker.appendEvent("{\"id\": 3}");
    try (Session reader = cluster.openSession("master-1", "reader" + schemaCount)) {
      runSql(reader, "SET search_path = s" + schemaCount);
      runSql(reader, "CREATE SINK ingest INTO history AS SELECT e.id FROM events e " + clauses);
    }
    String selectFailure = "SELECT error FROM system.streams WHERE state = 'failed'";
    waitUntil(() ->
        !runSql(session, selectFailure).isEmpty()
            || runSql(session, "SELECT committed_offset FROM system.source_offsets")
                .equals(List.of("1")));
    assertThat(runSql(session, selectFailure)).as("the sink has failed").isEmpty();
  }

  /** The event at offset 0 overflows the table's column. */
  private void createSinkWithErrorRow() {
    runSql(session, CREATE_SINK);
    broker.appendEvent("{\"id\": 3000000000}");
    appendAndAssertHistory(1, "1");
  }

  private void openSession() {
    session = cluster.openSession("master-1");
    runSql(session, "SET search_path = s" + schemaCount);
  }

  private void createSource(String name, String startupMode) {
    runSql(
        session,
        "CREATE SOURCE %s (id bigint) WITH (%s, startup_mode = '%s', checkpoint_interval = '100 milliseconds')"
            .formatted(name, broker.formatSourceOptions(), startupMode));
  }

  private void appendAndAssertHistory(long id, String... expectedIds) {
    broker.appendEvent("{\"id\": %d}".formatted(id));
    waitUntil(() -> runSql(session, "SELECT id FROM history").contains(String.valueOf(id)));
    assertThat(runSql(session, "SELECT id FROM history")).containsExactlyInAnyOrder(expectedIds);
  }
}
