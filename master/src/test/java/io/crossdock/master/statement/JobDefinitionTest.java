package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class JobDefinitionTest {
  private static final String RARE_SCHEDULE = " SCHEDULE '0 0 29 2 *' ";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
    session = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    session.close();
    cluster.close();
  }

  @Test
  void runsStatementsInOrderUntilOneFails(@TempDir Path outputDirectory) {
    runSql(
        session,
        """
        CREATE JOB script AS $$
          CREATE TABLE steps AS SELECT 1 AS n; INSERT INTO steps SELECT n + 1 FROM steps; UPDATE steps SET n = n * 10;
          CALL system.rewrite_data_files('steps'); COPY (SELECT sum(n) FROM steps) TO '%s';
          INSERT INTO steps SELECT 1 / (n - 10) FROM steps; TRUNCATE steps
        $$\
        """
            .formatted(outputDirectory.resolve("sum.txt")));

    assertSqlState("22012", "WAIT FOR JOB script");
    assertThat(runSql(session, "SELECT n FROM steps ORDER BY n")).containsExactly("10", "20");
    assertThat(outputDirectory.resolve("sum.txt")).hasContent("30");
    assertThat(
            runSql(
                session, "SELECT statement_number FROM system.job_runs WHERE job_name = 'script'"))
        .containsExactly("6");
  }

  @Test
  void runsAfterEachSuccessOfItsPredecessorUnlessPaused() {
    runSql(
        session,
        "CREATE TABLE days (day date); CREATE JOB load"
            + RARE_SCHEDULE
            + "AS SELECT 1 / (extract(day FROM scheduled_time())::int - 2)");
    runSql(
        session, "CREATE JOB report AFTER load AS INSERT INTO days SELECT scheduled_time()::date");
    String execution = "EXECUTE JOB load FOR TIMESTAMP '2026-03-0%d'; WAIT FOR JOB load";
    runSql(session, execution.formatted(1));
    runSql(session, "PAUSE JOB report; " + execution.formatted(3));
    runSql(session, "RESUME JOB report; " + execution.formatted(4));
    assertSqlState("22012", execution.formatted(2));
    runSql(session, "WAIT FOR JOB report");

    assertThat(runSql(session, "SELECT day::text FROM days ORDER BY 1"))
        .containsExactly("2026-03-01", "2026-03-04");
    assertSqlState("22023", "ALTER JOB load AFTER report");
    assertSqlState("2BP01", "DROP JOB load");
    runSql(session, "DROP JOB load, report");
  }

  @Test
  void replacementKeepsTheStartedRunAndTheHistory() {
    runSql(
        session,
        "CREATE TABLE versions (n int); CREATE JOB versioned"
            + RARE_SCHEDULE
            + "AS $$INSERT INTO versions VALUES (1); INSERT INTO versions VALUES (2)$$");
    runSql(
        session,
        "EXECUTE JOB versioned; CREATE OR REPLACE JOB versioned AS INSERT INTO versions VALUES (3); WAIT FOR JOB versioned");
    assertThat(runSql(session, "SELECT n FROM versions ORDER BY n")).containsExactly("1", "2", "3");

    String reason = "SELECT queue_reason FROM system.jobs WHERE name = 'versioned'";
    runSql(
        session,
        "ALTER JOB versioned SCHEDULE '0 9 29 2 *' TIME ZONE 'Asia/Tokyo'; ALTER JOB versioned SCHEDULE '0 10 29 2 *'");
    assertThat(runSql(session, reason).getFirst()).endsWith("-02-29T01:00:00Z");
    runSql(session, "PAUSE JOB versioned");
    assertThat(runSql(session, reason)).containsExactly("paused");
  }

  private static void assertSqlState(String expectedCode, String sql) {
    assertThatThrownBy(() -> runSql(session, sql))
        .isInstanceOfSatisfying(
            QueryException.class,
            e -> assertThat(e.getSqlState().getCode()).as(e.getMessage()).isEqualTo(expectedCode));
  }

  @Test
  void eachQueuedRunKeepsItsStatements() {
    String submission = "CREATE OR REPLACE JOB submitted %s AS INSERT INTO loads VALUES (%d);";
    runSql(session, "CREATE TABLE loads (day int)");
    runSql(
        session,
        submission.formatted("", 1)
            + submission.formatted("", 2)
            + submission.formatted(RARE_SCHEDULE, 3)
            + "EXECUTE JOB submitted;"
            + submission.formatted("", 4)
            + "WAIT FOR JOB submitted");
    assertThat(runSql(session, "TABLE loads ORDER BY 1")).containsExactly("1", "2", "3", "4");

    runSql(session, "PAUSE JOB submitted");
    assertSqlState("55000", submission.formatted("", 5));
  }

  @Test
  void successorReportsItsFailedBackfill() {
    runSql(
        session,
        "CREATE JOB backfilled"
            + RARE_SCHEDULE
            + "AS SELECT 1; CREATE JOB successor AFTER backfilled AS SELECT 1 / (extract(day FROM scheduled_time())::int - 2)");
    String execution = "EXECUTE JOB backfilled FOR TIMESTAMP '2026-03-0%d';";
    runSql(session, execution.formatted(2) + execution.formatted(3) + "WAIT FOR JOB backfilled");
    assertSqlState("22012", "WAIT FOR JOB successor");

    runSql(session, "CREATE OR REPLACE JOB successor AFTER backfilled AS SELECT 1");
    runSql(session, execution.formatted(2) + "WAIT FOR JOB backfilled; WAIT FOR JOB successor");
  }
}
