package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import io.crossdock.metastore.catalog.Relations;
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

/** No statement about a table sink or its table loses or repeats events. */
@Timeout(300)
class SinkLifecycleTest {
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
