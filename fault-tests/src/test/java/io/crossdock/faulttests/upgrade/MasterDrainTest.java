package io.crossdock.faulttests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

@Timeout(300)
class MasterDrainTest {
  @Test
  void finishesStatementsAndTransactionsAfterSigterm() throws Exception {
    try (TestCluster cluster = TestCluster.start("master-drain", "--workers=1");
        Connection idle = cluster.openConnection();
        Connection running = cluster.openConnection();
        Connection inTransaction = cluster.openConnection()) {
      cluster.executeSql(
          "CREATE TABLE parcels AS SELECT i AS id FROM generate_series(1, 100000) t(i)");
      inTransaction.setAutoCommit(false);
      executeSql(inTransaction, "INSERT INTO parcels VALUES (0)");
      CopyIn copy =
          running.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY parcels FROM STDIN");

      cluster.signalNode("master-1", "TERM");

      TestCluster.waitUntil("the idle session has ended", () -> !idle.isValid(10));
      cluster.executeSql("CREATE SCHEMA on_another_master");
      copy.writeToCopy(new byte[] {'7', '\n'}, 0, 2);
      executeSql(inTransaction, "INSERT INTO parcels SELECT -id FROM parcels WHERE id > 0");
      assertThat(copy.endCopy()).isOne();
      inTransaction.commit();
      assertThatThrownBy(() -> executeSql(inTransaction, "SELECT 1"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57P01"));
      cluster.waitUntilStopped("master-1");
      assertThat(cluster.queryRows("SELECT count(*), sum(id) FROM parcels"))
          .containsExactly("200002|7");
      checkCrashDuringDrain(cluster);
    }
  }

  /** Iceberg starts its thread pools at a master's first commit, which a JVM shutdown refuses. */
  @Test
  void continuesViewsAndJobsWhoseFirstCommitIsDuringTheDrain() throws Exception {
    try (StreamFixture fixture = new StreamFixture("first-commit", "--masters=1", "--workers=1")) {
      TestCluster cluster = fixture.getCluster();
      fixture.createSource("scans", 1, "v INTEGER");
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW totals AS SELECT v, count(*) FROM scans GROUP BY v",
          "CREATE TABLE parcels (id INTEGER)",
          "CREATE JOB load SCHEDULE '0 2 29 2 *' AS INSERT INTO parcels VALUES (1)");
      fixture.waitUntilCommitted("totals");
      cluster.killNode("master-1");
      cluster.startNodes("master-1");
      try (Connection idle = cluster.openConnection();
          Connection observer = cluster.openConnection();
          Connection writer = cluster.openConnection()) {
        executeSql(observer, "BEGIN; SELECT 1");
        executeSql(writer, "BEGIN; EXECUTE JOB load");
        cluster.signalNode("master-1", "TERM");
        TestCluster.waitUntil("the drain has started", () -> !idle.isValid(10));

        executeSql(writer, "INSERT INTO parcels VALUES (2); COMMIT");
        fixture.sendValues("scans", 7);
        executeSql(observer, "WAIT FOR JOB load");
        TestCluster.waitUntil(
            "the view has the event",
            () -> {
              try (Statement statement = observer.createStatement()) {
                return statement.executeQuery("TABLE totals").next();
              }
            });
      }
      cluster.waitUntilStopped("master-1");
      cluster.startNodes("master-1");
      fixture.sendValues("scans", 7);
      fixture.waitForRows("TABLE totals", "7|2");
      fixture.assertRows("TABLE parcels", "1", "2");
    }
  }

  private static void checkCrashDuringDrain(TestCluster cluster) throws Exception {
    cluster.startNodes("master-1");
    // By default, pgjdbc would skip master-1 for 10 s after its refusal.
    String url = cluster.getJdbcUrl() + "&hostRecheckSeconds=0";
    try (Connection idle = DriverManager.getConnection(url);
        Connection committed = DriverManager.getConnection(url);
        Connection interrupted = DriverManager.getConnection(url)) {
      executeSql(committed, "BEGIN; INSERT INTO parcels VALUES (10)");
      executeSql(interrupted, "BEGIN; INSERT INTO parcels VALUES (100)");
      cluster.signalNode("master-1", "TERM");
      TestCluster.waitUntil("the drain has started", () -> !idle.isValid(10));
      executeSql(committed, "COMMIT");
      cluster.killNode("master-1");
    }
    cluster.startNodes("master-1");
    assertThat(cluster.queryRows("SELECT sum(id) FROM parcels")).containsExactly("17");
  }

  private static boolean executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql);
    }
  }
}
