package io.crossdock.master.session;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A staged statement keeps the objects that it resolved, or its transaction fails. */
@Timeout(300)
class TransactionConflictTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static int schemaCount;
  private String schemaName;
  private String userName;
  private Session session;
  private Session other;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openSessions() {
    schemaName = "schema_" + ++schemaCount;
    userName = "user_" + schemaCount;
    session = openSession("admin");
    other = openSession("admin");
    runSql(session, "CREATE SCHEMA " + schemaName);
  }

  @AfterEach
  void closeSessions() {
    session.close();
    other.close();
  }

  private Session openSession(String roleName) {
    Session opened = cluster.openSession("master-1", roleName);
    runSql(opened, "SET search_path = " + schemaName);
    return opened;
  }

  private Session openUserSession() {
    runSql(session, "CREATE USER %s PASSWORD 'x'".formatted(userName));
    return openSession(userName);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t, t", "pg_temp.t, t", "IF EXISTS t, t CASCADE"})
  void repeatedNameInDropTableMeansOneTable(String names) {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    try (Session user = openUserSession()) {
      runSql(user, "CREATE TEMP TABLE t (id int); DROP TABLE " + names);
      assertSqlState(user, "TABLE pg_temp.t", "42P01");
    }
    assertThat(runSql(session, "TABLE t")).containsExactly("1");
  }

  @Test
  void repeatedNameInDropViewMeansOneView() {
    try (Session user = openUserSession()) {
      runSql(
          session,
          "CREATE VIEW v AS SELECT 1 AS id; CREATE SCHEMA %1$s AUTHORIZATION %1$s"
              .formatted(userName));
      runSql(
          user,
          "SET search_path = %s, %s; CREATE VIEW v AS SELECT 2 AS id; DROP VIEW v, v"
              .formatted(userName, schemaName));
    }
    assertThat(runSql(session, "TABLE v")).containsExactly("1");
  }
}
