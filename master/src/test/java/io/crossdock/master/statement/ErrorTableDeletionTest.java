package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Statements delete the rows of an error table while its output runs. */
@Timeout(300)
class ErrorTableDeletionTest {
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
  void createSource() throws IOException {
    broker = new StubKafkaBroker();
    session = cluster.openSession("master-1");
    runSql(session, "CREATE SCHEMA s%1$d; SET search_path = s%1$d".formatted(++schemaCount));
    runSql(
        session,
        "CREATE SOURCE events (id bigint) WITH (%s, checkpoint_interval = '100 milliseconds')"
            .formatted(broker.formatSourceOptions()));
  }

  @AfterEach
  void dropSource() throws IOException {
    runSql(session, "DROP SOURCE events CASCADE");
    session.close();
    broker.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MATERIALIZED VIEW output", "SINK output INTO history"})
  void deletesAndErasesAnInvalidEvent(String output) {
    broker.appendEvent("erased");
    runSql(
        session, "CREATE TABLE history (id bigint); CREATE %s AS TABLE events".formatted(output));
    waitForErrors("erased");
    List<String> paths = runSql(session, "SELECT file_path FROM \"output_errors$files\"");
    Path erasedFile = Path.of(paths.getFirst().replaceFirst("^file:", ""));
    assertThat(erasedFile).exists();
    broker.appendEvent("kept");
    waitForErrors("erased", "kept");

    assertThat(runSql(session, "DELETE FROM output_errors WHERE payload = 'erased'"))
        .containsExactly("DELETE 1");
    runSql(session, "CALL system.expire_snapshots('output_errors')");
    waitUntil(() -> !Files.exists(erasedFile));

    broker.appendEvent("later");
    waitForErrors("kept", "later");
    runSql(session, "TRUNCATE output_errors");
    broker.appendEvent("last");
    waitForErrors("last");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "code::int FROM events JOIN people USING (id)",
        "(code || id)::date FROM events JOIN people USING (id)",
        "make_date(pin + id, 13, 1) FROM events JOIN people USING (id)",
        "pin FROM events e JOIN people p ON p.code::int = e.id",
        "id, max(code)::int FROM events JOIN people USING (id) GROUP BY id",
        "pin, count(*) / (min(id) - 7) FROM events JOIN people USING (id) GROUP BY pin",
        "sum(c::int) FROM (SELECT id, max(code) c FROM events JOIN people USING (id) GROUP BY id) q",
        "a.code::int FROM (SELECT id, code FROM events JOIN people USING (id)) a JOIN events b USING (id)",
        "a.id FROM (SELECT id, code FROM events JOIN people USING (id)) a JOIN events b ON a.id = b.id AND (a.code || b.id)::int > 0"
      })
  void erasureOfALookedUpTableCoversTheReasonsThatQuoteIt(String query) {
    runSql(
        session,
        "CREATE TABLE people (id, code, pin) AS VALUES (7, 'zoe@example.com', 4710), (8, '9', 0)");
    runSql(session, "CREATE MATERIALIZED VIEW output AS SELECT " + query);
    broker.appendEvents(7);
    waitUntil(() -> runSql(session, "TABLE output_errors").size() == 1);
    runSql(session, "DELETE FROM people");
    runSql(session, "CALL system.expire_snapshots('people')");
    broker.appendEvent("later");
    waitUntil(() -> runSql(session, "TABLE output_errors").size() == 2);
    assertThat(runSql(session, "SELECT payload, reason FROM output_errors"))
        .as("the payloads and reasons after the erasure")
        .noneMatch(reason -> reason.contains("zoe") || reason.contains("471"));
  }

  @Test
  void deletionsBesideCheckpointsAndCompactionsKeepTheOtherRows() {
    runSql(session, "CREATE MATERIALIZED VIEW output AS TABLE events");
    for (int i = 0; i < 12; i++) {
      String payload = "deleted " + i;
      broker.appendEvent(payload);
      broker.appendEvent("kept " + i);
      String suffix = " FROM output_errors WHERE payload = '%s'".formatted(payload);
      waitUntil(() -> !runSql(session, "SELECT payload" + suffix).isEmpty());
      runSql(session, "BEGIN; DELETE" + suffix);
      broker.appendEvent("concurrent " + i);
      runSql(session, "COMMIT");
    }
    waitUntil(() -> runSql(session, "TABLE output_errors").size() >= 24);
    assertThat(runSql(session, "SELECT payload FROM output_errors"))
        .hasSize(24)
        .doesNotHaveDuplicates()
        .noneMatch(payload -> payload.startsWith("deleted"));
  }

  @Test
  void retractsAnErrorFromAFileThatADeletionHasRewritten() {
    runSql(session, "CREATE TABLE rates AS SELECT id, 0 AS v FROM generate_series(1, 3) t (id)");
    runSql(session, "CREATE MATERIALIZED VIEW output AS SELECT id / v FROM rates");
    waitForErrors("id=1, v=0", "id=2, v=0", "id=3, v=0");
    runSql(session, "DELETE FROM output_errors WHERE payload LIKE 'id=1%'");
    runSql(session, "DELETE FROM rates WHERE id < 3");
    runSql(session, "REFRESH MATERIALIZED VIEW output");
    assertThat(runSql(session, "SELECT payload FROM output_errors")).containsExactly("id=3, v=0");
  }

  @Test
  void keepsTheErrorOfAGroupWhileItFails() {
    broker.appendEvents(7);
    broker.appendEvent("invalid");
    runSql(
        session,
        "CREATE MATERIALIZED VIEW output AS SELECT id, 6 / (count(*) - 1) AS ratio FROM events GROUP BY id");
    waitUntil(() -> runSql(session, "TABLE output_errors").size() == 2);
    assertSqlState(session, "DELETE FROM output_errors", "55006");
    assertSqlState(session, "TRUNCATE output_errors", "55006");
    assertThat(runSql(session, "DELETE FROM output_errors WHERE \"offset\" IS NOT NULL"))
        .containsExactly("DELETE 1");

    broker.appendEvents(7);
    waitForErrors();
    runSql(session, "TRUNCATE output_errors");
    broker.appendEvents(7);
    waitUntil(() -> runSql(session, "TABLE output").equals(List.of("7|3")));
  }

  @Test
  void acceptsOnlyDeletionsByARoleThatCanReadTheInputs() {
    broker.appendEvent("invalid");
    runSql(session, "CREATE MATERIALIZED VIEW output AS TABLE events");
    waitForErrors("invalid");
    assertSqlState(session, "UPDATE output_errors SET payload = NULL", "55006");
    assertSqlState(session, "INSERT INTO output_errors (payload) VALUES ('a')", "55006");
    assertSqlState(session, "DELETE FROM output", "42809");

    runSql(
        session,
        "CREATE ROLE cleaner; GRANT USAGE ON SCHEMA s%d TO cleaner; GRANT ALL ON output_errors TO cleaner"
            .formatted(schemaCount));
    assertSqlState(session, "SET ROLE cleaner; DELETE FROM output_errors", "42501");
    runSql(session, "GRANT SELECT ON events TO cleaner; SET ROLE cleaner");
    runSql(session, "CREATE JOB cleanup AS DELETE FROM output_errors; WAIT FOR JOB cleanup");
    runSql(session, "RESET ROLE");
    waitForErrors();
  }

  private void waitForErrors(String... expectedPayloads) {
    waitUntil(() ->
        runSql(session, "SELECT payload FROM output_errors ORDER BY 1")
            .equals(List.of(expectedPayloads)));
  }
}
