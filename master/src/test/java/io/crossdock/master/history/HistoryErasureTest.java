package io.crossdock.master.history;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An erasure removes the values of a table's rows from errors and from the query history. */
@Timeout(300)
class HistoryErasureTest {
  private static final String ALL_TEXTS =
      """
      SELECT sql, error FROM system.query_history UNION ALL SELECT sql, error FROM system.jobs
      UNION ALL SELECT job_name, error FROM system.job_runs UNION ALL SELECT name, error FROM system.streams\
      """;

  @TempDir static Path directory;
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void erasesTheErrorsAndLiteralsOfOneTableOnAllMasters() {
    try (Session first = cluster.openSession("master-1");
        Session second = cluster.openSession("master-2")) {
      runSql(first, "CREATE TABLE orders (id int, email text); CREATE TABLE hubs (name text)");
      runSql(first, "INSERT INTO orders VALUES (4204242, 'zoe@example.com')");
      runSql(first, "INSERT INTO hubs VALUES ('Kiel'); CREATE VIEW mails AS TABLE orders");
      assertSqlState(second, "SELECT email::int FROM mails", "22P02");
      assertSqlState(second, "SELECT id FROM orders WHERE id = 'zoe@example.com'", "22P02");
      assertSqlState(second, "SELECT name::int FROM hubs WHERE name <> 'Ulm'", "22P02");
      runSql(first, "CREATE JOB report AS SELECT email::int FROM orders");
      runSql(first, "CREATE JOB copied AS CREATE TABLE ids AS SELECT email::int FROM orders");
      runSql(first, "CREATE JOB unrelated AS SELECT name::int FROM hubs");
      for (String name : List.of("report", "copied")) {
        assertThatThrownBy(() -> runSql(second, "WAIT FOR JOB " + name))
            .hasMessageContaining("zoe@example.com");
      }
      assertThat(runSql(second, "SELECT error FROM system.job_runs WHERE job_name = 'report'"))
          .containsExactly("invalid input syntax for type integer: \"zoe@example.com\"");
      runSql(second, "ALTER TABLE orders RENAME TO purchases");
      runSql(second, "DELETE FROM purchases WHERE id = 4204242 -- zoe@example.com");
      assertThat(runSql(first, ALL_TEXTS)).anyMatch(text -> text.contains("zoe@example.com"));

      runSql(first, "CALL system.expire_snapshots('purchases')");
      runSql(first, "SELECT id FROM purchases WHERE email = 'later@example.com'");
      waitForErasure(first, "zoe@example.com");
      waitForErasure(first, "4204242");
      assertSqlState(second, "WAIT FOR JOB report", "22P02");
      assertThatThrownBy(() -> runSql(second, "WAIT FOR JOB unrelated"))
          .hasMessageContaining("Kiel");
      assertThat(runSql(second, "SELECT sql, error FROM system.query_history"))
          .containsOnlyOnce(
              "DELETE FROM purchases WHERE id = '...'|NULL",
              "SELECT name::int FROM hubs WHERE name <> 'Ulm'|invalid input syntax for type integer: \"Kiel\"",
              "SELECT id FROM purchases WHERE email = 'later@example.com'|NULL");
    }
  }

  @Test
  void erasesTheErrorOfAFailedView() throws IOException {
    try (StubKafkaBroker broker = new StubKafkaBroker();
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE codes AS SELECT 'ida@example.com' AS code");
      runSql(
          session,
          "CREATE SOURCE events (id int) WITH (%s)".formatted(broker.formatSourceOptions()));
      runSql(
          session,
          "CREATE MATERIALIZED VIEW coded AS SELECT id FROM events JOIN codes ON id = code::int");
      broker.appendEvents(1);
      waitUntil(() ->
          runSql(session, "SELECT error FROM system.streams").getFirst().contains("ida@example"));
      runSql(session, "DELETE FROM codes; CALL system.expire_snapshots('codes')");
      waitForErasure(session, "ida@example.com");
      runSql(session, "DROP SOURCE events CASCADE");
    }
  }

  private static void waitForErasure(Session session, String value) {
    List.of("master-1", "master-2", "master-3")
        .forEach(name -> cluster.getLog(name).readSnapshot());
    assertThat(runSql(session, ALL_TEXTS)).noneMatch(text -> text.contains(value));
    waitUntil(() -> isInNoFile(value));
  }

  private static boolean isInNoFile(String value) {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.toString().matches(".*/(_history|master-\\d)/.*"))
          .filter(Files::isRegularFile)
          .noneMatch(path -> readFile(path).contains(value));
    } catch (IOException | UncheckedIOException _) {
      // A file was deleted during the walk.
      return false;
    }
  }

  private static String readFile(Path path) {
    try (InputStream file = Files.newInputStream(path);
        InputStream input = path.toString().endsWith(".gz") ? new GZIPInputStream(file) : file) {
      return new String(input.readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
