package io.crossdock.bench.query;

import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * One run of a statement. It has either a result or an error.
 *
 * @param startSeconds the scheduled time, from which the latency is measured
 */
public record Execution(
    Query query,
    double startSeconds,
    double endSeconds,
    @Nullable QueryResult result,
    @Nullable String error) {
  private static final String INSUFFICIENT_RESOURCES = "53000";
  static final String UNFINISHED_ERROR = "unfinished at the end of the run";

  /** Runs {@code query}, and cancels it at {@code deadlineSeconds} of {@code clock}. */
  public static Execution runQuery(
      SqlClient client, Query query, RunClock clock, double startSeconds, double deadlineSeconds) {
    String error = UNFINISHED_ERROR;
    try {
      if (clock.getSeconds() < deadlineSeconds) {
        QueryResult result = client.executeSql(query.sql(), deadlineSeconds - clock.getSeconds());
        return new Execution(query, startSeconds, clock.getSeconds(), result, null);
      }
    } catch (SQLException exception) {
      if (clock.getSeconds() < deadlineSeconds) {
        error = exception.getSQLState() + " " + exception.getMessage();
        // An overloaded cluster refuses thousands of queries, which the report counts.
        if (!INSUFFICIENT_RESOURCES.equals(exception.getSQLState())) {
          Progress.printStep("%s failed: %.300s", query.name(), error);
        }
      }
    }
    return new Execution(query, startSeconds, clock.getSeconds(), null, error);
  }

  /** Runs {@code query} now, with no deadline. */
  public static Execution runQuery(SqlClient client, Query query) {
    return runQuery(client, query, new RunClock(), 0, Double.POSITIVE_INFINITY);
  }

  /** Returns whether the cluster refused the statement because its queue was full. */
  public boolean isRefused() {
    return error != null && error.startsWith(INSUFFICIENT_RESOURCES);
  }

  /** Returns infinity for a statement that failed or did not finish. */
  public double getLatencySeconds() {
    return result == null ? Double.POSITIVE_INFINITY : endSeconds - startSeconds;
  }
}
