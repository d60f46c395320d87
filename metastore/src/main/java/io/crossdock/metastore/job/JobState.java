package io.crossdock.metastore.job;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import org.jspecify.annotations.Nullable;

/** The value of {@code system.jobs.state}. */
public enum JobState {
  QUEUED,
  RUNNING,
  SUCCEEDED,
  FAILED,
  CANCELLED;

  /** Returns the state of a job that ended with {@code error}, or succeeded if it is null. */
  public static JobState ofOutcome(@Nullable QueryException error) {
    if (error == null) {
      return SUCCEEDED;
    }
    return error.getSqlState() == SqlState.QUERY_CANCELED ? CANCELLED : FAILED;
  }

  public boolean isTerminal() {
    return this != QUEUED && this != RUNNING;
  }
}
