package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A materialized view equals its query when a name gets another meaning, or it fails. */
@Timeout(180)
class OutputBindingTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
    session = cluster.openSession("master-1", "admin");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  @Test
  void viewFailsIfARenameMakesItReadItsOwnResult() throws InterruptedException {
    runSql(
        session,
        """
        CREATE TABLE seeds AS SELECT 1 AS v;
        CREATE MATERIALIZED VIEW successors AS SELECT v + 1 AS v FROM seeds;
        CREATE MATERIALIZED VIEW copied AS TABLE successors
        """);
    waitForRow("TABLE copied", "2");
    runSql(
        session,
        "ALTER TABLE seeds RENAME TO old_seeds; ALTER MATERIALIZED VIEW copied RENAME TO seeds");
    waitForFailure("successors", "a result of this query");

    runSql(
        session,
        "ALTER MATERIALIZED VIEW seeds RENAME TO copied; RESUME JOB successors; UPDATE old_seeds SET v = 5");
    waitForRow("TABLE copied", "6");
  }

  @Test
  void viewNeverRunsWithAReplacedFunction() throws InterruptedException {
    String create = "CREATE OR REPLACE FUNCTION add_fee(v INTEGER) RETURNS INTEGER RETURN v + ";
    runSql(session, create + 1);
    runSql(
        session,
        """
        CREATE TABLE prices (v INTEGER);
        CREATE FUNCTION get_total(v INTEGER) RETURNS INTEGER RETURN add_fee(v);
        CREATE VIEW priced AS SELECT get_total(v) AS total FROM prices;
        CREATE MATERIALIZED VIEW invoices AS TABLE priced
        """);
    runSql(session, create + 1);
    assertSqlState(session, create + 2, "2BP01");
    runSql(session, "PAUSE JOB invoices; " + create + "2; RESUME JOB invoices");
    waitForFailure("invoices", "add_fee was replaced");

    runSql(session, create + "1; RESUME JOB invoices; INSERT INTO prices VALUES (5)");
    waitForRow("TABLE invoices", "6");
  }

  private static void waitForFailure(String viewName, String expectedPart)
      throws InterruptedException {
    waitForRow(
        "SELECT name FROM system.streams WHERE state = 'failed' AND error ~ '%s'"
            .formatted(expectedPart),
        viewName);
  }

  /** The test's timeout ends the wait. */
  private static void waitForRow(String sql, String expectedRow) throws InterruptedException {
    while (!runSql(session, sql).equals(List.of(expectedRow))) {
      Thread.sleep(100);
    }
  }
}
