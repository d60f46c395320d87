package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Another role's stopped view neither keeps the erased rows of its inputs nor misses a change. */
@Timeout(300)
final class StoppedReaderErasureTest {
  @TempDir Path directory;

  @Test
  void releasesTheVersionsOfStoppedViewsAndComputesThemAgain() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
      Session admin = cluster.openSession("master-1");
      runEach(
          admin,
          "CREATE TABLE customers AS SELECT * FROM (VALUES (0, 'a'), (1, 'b'), (2, 'b')) t (id, email)",
          "CREATE MATERIALIZED VIEW contacts AS TABLE customers",
          "CREATE USER ana PASSWORD 'password-1'",
          "CREATE SCHEMA sandbox AUTHORIZATION ana",
          "GRANT SELECT ON customers, contacts TO ana");
      Session analyst = cluster.openSession("master-1", "ana");
      runEach(
          analyst,
          "SET search_path = sandbox, public",
          "CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS n FROM contacts",
          "CREATE MATERIALIZED VIEW doubled AS SELECT 2 * n AS n FROM totals",
          "CREATE MATERIALIZED VIEW ratios AS SELECT 2 / (id % 2) AS ratio FROM customers",
          "REFRESH MATERIALIZED VIEW doubled",
          "REFRESH MATERIALIZED VIEW ratios",
          "PAUSE JOB totals",
          "PAUSE JOB ratios");
      List<String> files =
          runSql(
              admin,
              "SELECT file_path FROM \"customers$files\" UNION ALL SELECT file_path FROM \"contacts$files\"");

      runEach(
          admin,
          "INSERT OVERWRITE customers VALUES (2, 'b'), (3, 'c'), (5, 'd'), (7, 'e')",
          "CALL system.expire_snapshots('customers')",
          "CALL system.expire_snapshots('contacts')");
      List<String> notices = admin.drainNotices();
      waitUntil(() -> files.stream().map(Path::of).noneMatch(Files::exists));
      assertThat(notices)
          .anyMatch(text -> text.contains("sandbox.ratios"))
          .anyMatch(text -> text.contains("sandbox.totals"));
      assertThat(runSql(analyst, "TABLE totals; TABLE doubled")).containsExactly("3", "6");

      runEach(analyst, "RESUME JOB totals; RESUME JOB ratios");
      waitUntil(() -> {
        List<String> rows = runSql(analyst, "TABLE totals UNION ALL TABLE doubled ORDER BY 1");
        assertThat(rows).isIn(List.of("3", "6"), List.of("4", "6"), List.of("4", "8"));
        return rows.contains("8");
      });
      runEach(analyst, "REFRESH MATERIALIZED VIEW ratios");
      assertThat(runSql(analyst, "TABLE ratios; SELECT count(*) FROM ratios_errors"))
          .containsExactly("2", "2", "2", "1");

      runEach(admin, "DELETE FROM customers WHERE id < 4");
      runEach(analyst, "REFRESH MATERIALIZED VIEW doubled", "REFRESH MATERIALIZED VIEW ratios");
      assertThat(runSql(analyst, "TABLE doubled; TABLE ratios; TABLE ratios_errors"))
          .containsExactly("4", "2", "2");

      runEach(admin, "PAUSE JOB contacts", "DELETE FROM customers");
      String expiry = "CALL system.expire_snapshots('customers')";
      String snapshots = "SELECT count(*) FROM \"customers$snapshots\"";
      assertSqlState(admin, "INSERT INTO customers VALUES (9, 'f');" + expiry, "55006");
      assertThat(runSql(admin, snapshots)).containsExactly("3");
      assertThatThrownBy(() -> runSql(admin, expiry))
          .hasMessageContainingAll("erased rows can remain", "public.contacts", "keeps");
      assertThat(runSql(admin, snapshots)).containsExactly("1");
      assertThatThrownBy(() -> runSql(admin, "CALL system.expire_snapshots('sandbox.doubled')"))
          .hasMessageContaining("public.contacts is stopped");
      runEach(admin, "RESUME JOB contacts", expiry);
    }
  }

  private static void runEach(Session session, String... statements) {
    List.of(statements).forEach(sql -> runSql(session, sql));
  }
}
