package io.crossdock.worker.context;

import io.crossdock.exchange.DiskContentionException;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentLostException;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.rpc.Failures;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the failure of an attempt for its coordinator. */
public final class TaskFailures {
  private static final Logger LOG = LoggerFactory.getLogger(TaskFailures.class);

  private static final Set<SqlState> WORKER_ERRORS =
      Set.of(
          SqlState.CONNECTION_FAILURE,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.DISK_FULL,
          SqlState.OUT_OF_MEMORY,
          SqlState.QUERY_CANCELED,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.SYSTEM_ERROR,
          SqlState.IO_ERROR,
          // This worker can lack the mount of a file system that the others have.
          SqlState.UNDEFINED_FILE,
          SqlState.INTERNAL_ERROR);

  private TaskFailures() {}

  /**
   * Returns the report; {@code isInput} tells the segments of input stages from the task's spills.
   */
  public static TaskFailed createReport(
      AttemptId attempt, Throwable failure, Predicate<SegmentId> isInput, TaskMetrics metrics) {
    QueryException error = toQueryException(Failures.unwrap(failure));
    if (error instanceof SegmentLostException lost && isInput.test(lost.getSegmentId())) {
      LOG.info("Attempt {} lost an input: {}", attempt, error.getMessage());
      return new TaskFailed(
          attempt,
          FailureKind.LOST_INPUT,
          error.getSqlState(),
          error.getMessage(),
          lost.getSegmentId(),
          metrics);
    }
    FailureKind kind =
        error instanceof DiskContentionException
            ? FailureKind.DISK_CONTENTION
            : WORKER_ERRORS.contains(error.getSqlState())
                ? FailureKind.WORKER_ERROR
                : FailureKind.USER_ERROR;
    if (kind == FailureKind.WORKER_ERROR) {
      LOG.warn("Attempt {} failed", attempt, failure);
    }
    return new TaskFailed(attempt, kind, error.getSqlState(), error.getMessage(), null, metrics);
  }

  /** Gives a failure of any kind its SQLSTATE. */
  public static QueryException toQueryException(Throwable failure) {
    return switch (failure) {
      case OutOfMemoryError _ ->
          new QueryException(
              SqlState.OUT_OF_MEMORY, "the worker's heap is exhausted: " + failure.getMessage());
      case StackOverflowError _ ->
          new QueryException(SqlState.STATEMENT_TOO_COMPLEX, "the statement is nested too deeply");
      case IOException _, UncheckedIOException _ ->
          new QueryException(SqlState.IO_ERROR, "I/O error: " + failure);
      default -> QueryException.from(failure);
    };
  }
}
