package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.assertSqlState;
import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.StatementCluster;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Backfills, EXPLAIN ANALYZE, logs, schema changes and the shell. */
@Timeout(600)
class OperationsTest {
  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster();

  @Test
  void backfillReplacesOnlyItsOwnDay() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE TABLE scans AS SELECT DATE '2026-03-14' + i % 3 AS day FROM generate_series(1, 30) t(i)");
      executeSql(connection, "CREATE TABLE daily (day date, scan_count bigint)");
      executeSql(
          connection,
          """
          CREATE JOB totals SCHEDULE '0 2 1 1 *' TIME ZONE 'Europe/Berlin' AS
          INSERT INTO daily REPLACE WHERE day = scheduled_time()::date
          SELECT day, count(*) FROM scans WHERE day = scheduled_time()::date GROUP BY day
          """);
      executeSql(connection, "EXECUTE JOB totals FOR TIMESTAMP '2026-03-14 02:00'");
      executeSql(connection, "EXECUTE JOB totals FOR TIMESTAMP '2026-03-15 02:00'");
      executeSql(connection, "WAIT FOR JOB totals");
      executeSql(connection, "INSERT INTO scans VALUES ('2026-03-14'), ('2026-03-15')");
      executeSql(connection, "EXECUTE JOB totals FOR TIMESTAMP '2026-03-15 02:00'");
      executeSql(connection, "WAIT FOR JOB totals");
      assertThat(queryRows(connection, "SELECT * FROM daily ORDER BY day"))
          .containsExactly("2026-03-14|10", "2026-03-15|11");
      assertThat(
              queryRows(
                  connection,
                  "SELECT min(scheduled_time) AT TIME ZONE 'UTC' FROM system.job_runs WHERE job_name = 'totals'"))
          .containsExactly("2026-03-14 01:00:00");
    }
  }

  @Test
  void explainAnalyzeReportsRowsAndTimeOfEachOperator() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE TABLE parcels AS SELECT i AS id, i % 10 AS hub_id FROM generate_series(1, 1000) t(i)");
      String query = "SELECT hub_id, count(*) FROM parcels WHERE id <= 700 GROUP BY hub_id";
      String metrics = ".*  \\(rows=%d time=\\d+\\.\\dms\\)";
      for (String statement : new String[] {query, "CREATE TABLE analyzed AS " + query}) {
        assertThat(queryRows(connection, "EXPLAIN ANALYZE " + statement))
            .anyMatch(line -> line.matches(" *Scan public.parcels" + metrics.formatted(700)))
            .anyMatch(line -> line.matches(" *Aggregate" + metrics.formatted(10)));
      }
      assertThat(queryRows(connection, "EXPLAIN " + query))
          .noneMatch(line -> line.contains("time="));
    }
  }

  @Test
  void explainAnalyzeReportsReadAndSkippedFiles() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection, "CREATE TABLE pallets (hub_id int, id int) WITH (partitioning = 'hub_id')");
      executeSql(
          connection, "INSERT INTO pallets SELECT i % 4, i FROM generate_series(1, 100) t(i)");
      String query = "EXPLAIN ANALYZE SELECT sum(id) FROM pallets";
      String pattern =
          "Files of public.pallets in stage 0: files_read=%d files_skipped=%d bytes_read=[1-9]\\d+ bytes_skipped=%s";
      assertThat(queryRows(connection, query))
          .anyMatch(line -> line.matches(pattern.formatted(4, 0, "0")));
      assertThat(queryRows(connection, query + " WHERE hub_id = 2"))
          .anyMatch(line -> line.matches(pattern.formatted(1, 3, "[1-9]\\d+")));
    }
  }

  @Test
  void logNamesAFailedJob() throws Exception {
    String sql =
        "CREATE TABLE quotients AS SELECT 1 / (i - 5) AS q FROM generate_series(1, 9) t(i)";
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertSqlState(connection, sql, "22012");
      String jobId =
          queryRows(connection, "SELECT job_id FROM system.jobs WHERE sql = '%s'".formatted(sql))
              .getFirst();
      Path log = CLUSTER.getCluster().getCommands().getDirectory().resolve("logs/master-1.log");
      TestCluster.waitUntil(
          "the log names job " + jobId,
          () ->
              Files.readAllLines(log).stream()
                  .anyMatch(line -> line.contains(jobId) && line.contains("22012")));
    }
  }

  @Test
  void shellHasCompletionHistoryAndAProgressBar(@TempDir Path directory) {
    Prerequisites.requireProgram("/usr/bin/python3 --version", "python3");
    CommandResult result =
        CLUSTER
            .getCluster()
            .runClient(
                SqlResources.readText("clients/shell_client.py"),
                "/usr/bin/python3",
                "-",
                LocalCluster.getLauncher(),
                directory.resolve("history").toString());
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  /** Runs {@code script} with bash, in which {@code $0} is the launcher. */
  private static CommandResult runShellScript(String script) {
    return CLUSTER.getCluster().runClient("", "bash", "-c", script, LocalCluster.getLauncher());
  }

  @Test
  void sqlCommandStoresNoReplacementCharacter() throws Exception {
    String insert = "$'INSERT INTO hubs VALUES ($$M%snchen$$)'";
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE hubs (name text)");
      CommandResult valid =
          runShellScript("LC_ALL=C \"$0\" sql -c " + insert.formatted("\\xc3\\xbc"));
      CommandResult argument = runShellScript("\"$0\" sql -c " + insert.formatted("\\xfc"));
      CommandResult input = runShellScript("\"$0\" sql <<< " + insert.formatted("\\xfc"));
      assertThat(queryRows(connection, "SELECT * FROM hubs")).containsExactly("München");
      assertThat(valid.exitCode()).isZero();
      assertThat(List.of(argument, input))
          .allSatisfy(result -> {
            assertThat(result.exitCode()).isOne();
            assertThat(result.errorOutput()).contains("UTF-8");
          });
    }
  }

  @Test
  void scriptStopsWhenItsOutputCannotBeWritten() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE exports AS SELECT 1 AS id");
      CommandResult result =
          runShellScript(
              "\"$0\" sql --format csv -c 'TABLE exports; TRUNCATE exports' > /dev/full");
      assertThat(result.exitCode()).isOne();
      assertThat(result.errorOutput()).contains("standard output");
      assertThat(queryRows(connection, "TABLE exports")).containsExactly("1");
    }
    assertThat(runShellScript("\"$0\" --version > /dev/full").exitCode()).isOne();
  }

  @Test
  void sslModeAppliesToJdbcUrl() {
    CommandResult result =
        runShellScript("unset PGHOST; PGSSLMODE=verify-full \"$0\" sql -c 'SELECT 1'");
    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains("SSL");
  }

  @Test
  void preparedStatementFailsAfterItsColumnNamesChange() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE tariffs AS SELECT 20 AS weight, 300 AS price");
      executeSql(connection, "PREPARE all_tariffs AS SELECT * FROM tariffs");
      assertThat(queryRows(connection, "EXECUTE all_tariffs")).containsExactly("20|300");
      executeSql(
          connection, "CREATE OR REPLACE TABLE tariffs AS SELECT price, weight FROM tariffs");
      assertSqlState(connection, "EXECUTE all_tariffs", "0A000");
    }
  }

  @Test
  void elementsOfNumericArrayParameterKeepTheirScales() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "PREPARE rates (numeric[]) AS SELECT $1::text, 1.5 = ANY ($1)");
      assertThat(queryRows(connection, "EXECUTE rates ('{1.5,NULL,2.25}')"))
          .containsExactly("{1.5,NULL,2.25}|t");
    }
  }
}
