package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A transaction or an external reader delays the erasure of only the tables that it can read. */
@Timeout(300)
final class UnrelatedReaderErasureTest {
  @TempDir Path directory;

  @Test
  void deletesOnlyTheFilesOfOtherTables() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        ExternalCatalog catalog =
            cluster
                .getMaster("master-1")
                .getSessionFactory()
                .openExternalCatalog(Duration.ofHours(1))) {
      Session admin = cluster.openSession("master-1");
      List<String> names = List.of("granted", "viewed", "loaded", "unchanged", "erased");
      Map<String, Path> files = new HashMap<>();
      for (String name : names) {
        runSql(admin, "CREATE TABLE %s AS SELECT 1 AS id".formatted(name));
        files.put(
            name,
            Path.of(
                runSql(admin, "SELECT file_path FROM \"%s$files\"".formatted(name)).getFirst()));
      }
      runSql(
          admin, "CREATE USER ana PASSWORD 'password-1'; CREATE VIEW inner_view AS TABLE viewed");
      runSql(
          admin,
          "CREATE VIEW outer_view AS TABLE inner_view; GRANT SELECT ON granted, outer_view TO ana");
      Session analyst = cluster.openSession("master-1", "ana");
      runSql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      catalog.loadTable(
          new ExternalCatalog.Client("admin", "127.0.0.1", null), "public", "loaded", false);

      runSql(admin, "REVOKE SELECT ON granted FROM ana");
      for (String name : List.of("granted", "viewed", "loaded", "erased")) {
        runSql(admin, "DELETE FROM " + name);
        runSql(admin, "CALL system.expire_snapshots('%s')".formatted(name));
      }
      waitUntil(() -> !Files.exists(files.get("erased")));
      assertThat(files.get("loaded")).exists();

      runSql(admin, "GRANT SELECT ON granted, unchanged, erased TO ana");
      String query = "TABLE granted UNION ALL TABLE outer_view UNION ALL TABLE unchanged";
      assertThat(runSql(analyst, query)).containsExactly("1", "1", "1");
      runSql(admin, "DELETE FROM unchanged; CALL system.expire_snapshots('unchanged')");
      runSql(admin, "CREATE TABLE marker AS SELECT 1 AS id");
      Path marker = Path.of(runSql(admin, "SELECT file_path FROM \"marker$files\"").getFirst());
      runSql(admin, "DROP TABLE marker");
      waitUntil(() -> !Files.exists(marker));
      assertThat(runSql(analyst, query)).containsExactly("1", "1", "1");
      assertSqlState(analyst, "TABLE erased", "40001");

      runSql(analyst, "ROLLBACK");
      waitUntil(() -> !Files.exists(files.get("granted")));
    }
  }
}
