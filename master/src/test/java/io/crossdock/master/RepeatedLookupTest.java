package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a master keeps for repeated lookups changes no answer. */
@Timeout(120)
class RepeatedLookupTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void frequentLookupHasOneTask() {
    try (Session session = cluster.openSession("master-1")) {
      runSql(
          session,
          "CREATE TABLE orders AS SELECT i::bigint AS id, 'n' || i AS note FROM generate_series(0, 1999999) s(i)");
      String sql = "SELECT note FROM orders WHERE id = 200000";
      String taskCountSql =
          "SELECT min(task_count) FROM system.jobs WHERE sql = '%s'".formatted(sql);
      runSql(session, sql);
      assertThat(runSql(session, taskCountSql)).doesNotContain("1");
      waitUntil(() -> runSql(session, sql + ";" + taskCountSql).equals(List.of("n200000", "1")));
      for (int id = 0; id < 2_000_000; id += id % 2 == 0 ? 32_767 : 1) {
        assertThat(runSql(session, "SELECT note FROM orders WHERE id = " + id))
            .containsExactly("n" + id);
      }
      assertThat(runSql(session, "SELECT count(*) FROM orders WHERE id >= 131000 AND id < 300000"))
          .containsExactly("169000");
      assertThat(runSql(session, "SELECT id FROM orders WHERE id = 5 OR note = 'n400000'"))
          .containsExactlyInAnyOrder("5", "400000");
    }
  }

  @Test
  void repeatedQuerySeesEachChangeOfItsInputs() {
    try (Session admin = cluster.openSession("master-1")) {
      runSql(
          admin,
          """
          CREATE TABLE t AS SELECT 1 AS id, 'a' AS code; CREATE USER clerk PASSWORD 'x'; GRANT SELECT ON t TO clerk;
          CREATE SCHEMA other AUTHORIZATION clerk
          """);
      try (Session session = cluster.openSession("master-1", "clerk")) {
        String sql = "SELECT * FROM t WHERE id = 2 AND code >= 'b'";
        assertRepeatedRows(session, "SELECT * FROM t WHERE id = 1 AND code >= 'a'", "1|a");
        assertRepeatedRows(session, sql);
        runSql(admin, "INSERT INTO t VALUES (2, 'b')");
        assertRepeatedRows(session, sql, "2|b");
        assertRepeatedRows(session, "SELECT * FROM t WHERE id = '2' AND code >= ''", "2|b");
        assertRepeatedRows(session, "SELECT * FROM t WHERE id = 4294967298 AND code >= 'b'");
        assertSqlState(session, "SELECT * FROM t WHERE id = 'x' AND code >= 'b'", "22P02");
        runSql(admin, "ALTER TABLE t ADD COLUMN note text");
        assertRepeatedRows(session, sql, "2|b|NULL");
        runSql(admin, "REVOKE SELECT ON t FROM clerk");
        assertSqlState(session, sql, "42501");
        runSql(session, "SET search_path = other; CREATE TABLE t AS SELECT 'c' AS code, 2 AS id");
        assertRepeatedRows(session, sql, "c|2");
      }
    }
  }

  @Test
  void repeatedQuerySeesReplacedFunction() {
    try (Session session = cluster.openSession("master-1")) {
      for (String value : List.of("1", "2")) {
        runSql(
            session,
            "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql RETURN " + value);
        assertRepeatedRows(session, "SELECT get_rate()", value);
      }
    }
  }

  private static void assertRepeatedRows(Session session, String sql, String... expected) {
    for (int i = 0; i < 3; i++) {
      assertThat(runSql(session, sql)).containsExactly(expected);
    }
  }
}
