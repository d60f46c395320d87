package io.crossdock.bench.data;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The batch job: a join that writes a table, followed by a query that summarizes that table.
 *
 * @param dayCount the number of the history's last days that the join reads
 */
public record NightlyJob(int dayCount) {
  private static final String JOB_NAME = "nightly";
  public static final Query CHECK_QUERY =
      new Query("nightly_check", "check", SqlResources.readStatement("freight/nightly_check.sql"));
  private static final Query DROP_QUERY =
      new Query("nightly_drop", "setup", "DROP TABLE IF EXISTS enriched_events");
  private static final double FAILURE_BACKOFF_SECONDS = 1;

  public NightlyJob {
    if (dayCount < 1 || dayCount > FreightModel.DAY_COUNT) {
      throw new BenchmarkException(
          "--nightly-days is %d, but must be from 1 to %d"
              .formatted(dayCount, FreightModel.DAY_COUNT));
    }
  }

  public Query getJobQuery() {
    return new Query(
        JOB_NAME,
        "batch",
        SqlResources.substituteParameters(
            SqlResources.readStatement("freight/nightly.sql"),
            Map.of(
                "first_day", FreightModel.FIRST_DAY.plusDays(FreightModel.DAY_COUNT - dayCount))));
  }

  public String getSelectSql() {
    String sql = getJobQuery().sql();
    return sql.substring(sql.indexOf("SELECT"));
  }

  /** Returns the check as one query on the input tables, and any other query as it is. */
  public String formatOracleQuery(Query query) {
    return query.equals(CHECK_QUERY) ? formatCheckQuery(getSelectSql()) : query.sql();
  }

  /** Returns the check of the rows that {@code selectSql} would write. */
  public static String formatCheckQuery(String selectSql) {
    return "WITH enriched_events AS (" + selectSql + ") " + CHECK_QUERY.sql();
  }

  /** Drops the output, runs the job and reads its summary, up to the first failure. */
  public List<Execution> runOnce(SqlClient client, RunClock clock, double deadlineSeconds) {
    List<Execution> executions = new ArrayList<>();
    for (Query query : List.of(DROP_QUERY, getJobQuery(), CHECK_QUERY)) {
      executions.add(Execution.runQuery(client, query, clock, clock.getSeconds(), deadlineSeconds));
      if (executions.getLast().result() == null) {
        break;
      }
    }
    return executions;
  }

  public List<Execution> runOnce(SqlClient client) {
    return runOnce(client, new RunClock(), Double.POSITIVE_INFINITY);
  }

  /** Starts runs back to back until {@code endSeconds}. The last one is allowed to finish. */
  public List<Execution> runRepeatedly(SqlClient client, RunClock clock, double endSeconds)
      throws InterruptedException {
    List<Execution> executions = new ArrayList<>();
    while (clock.getSeconds() < endSeconds) {
      executions.addAll(runOnce(client, clock, Double.POSITIVE_INFINITY));
      if (executions.getLast().result() == null) {
        clock.sleepUntil(clock.getSeconds() + FAILURE_BACKOFF_SECONDS);
      }
    }
    return executions;
  }

  public static List<Execution> selectJobRuns(List<Execution> executions) {
    return executions.stream()
        .filter(execution -> execution.query().name().equals(JOB_NAME))
        .toList();
  }

  public static List<Execution> selectChecks(List<Execution> executions) {
    return executions.stream().filter(execution -> execution.query().equals(CHECK_QUERY)).toList();
  }
}
