package io.crossdock.scheduler.job;

import io.crossdock.metastore.history.ValueErasure;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.system.InternalColumn;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code system.jobs}.
 *
 * @param tableKeys see {@link ValueErasure}
 */
public record JobSummary(
    String jobId,
    @Nullable String name,
    JobKind kind,
    JobState state,
    String userName,
    String sql,
    @Nullable String error,
    @Nullable String queueReason,
    Instant submittedAt,
    long queueMs,
    long elapsedMs,
    JobCounters counters,
    @InternalColumn @Nullable String roleId,
    @InternalColumn @Nullable String tableKeys) {
  /** Creates the row of a durable job or a stream, whose role cannot be dropped. */
  public JobSummary(
      String jobId,
      String name,
      JobKind kind,
      JobState state,
      String userName,
      String sql,
      @Nullable String error,
      @Nullable String queueReason,
      Instant submittedAt,
      long queueMs,
      long elapsedMs,
      JobCounters counters) {
    this(
        jobId,
        name,
        kind,
        state,
        userName,
        sql,
        error,
        queueReason,
        submittedAt,
        queueMs,
        elapsedMs,
        counters,
        null,
        null);
  }

  /**
   * Returns this row with the id and start, and also the queue time and counters, of {@code
   * earlier}.
   */
  JobSummary withEarlierJob(JobSummary earlier) {
    return new JobSummary(
        earlier.jobId,
        name,
        kind,
        state,
        userName,
        sql,
        error,
        queueReason,
        earlier.submittedAt,
        queueMs + earlier.queueMs,
        elapsedMs + Duration.between(earlier.submittedAt, submittedAt).toMillis(),
        counters.addCounters(earlier.counters),
        roleId,
        ValueErasure.joinTableKeys(
            Stream.concat(Stream.ofNullable(earlier.tableKeys), Stream.ofNullable(tableKeys))));
  }

  JobSummary withTruncatedError(int maxLength) {
    return new JobSummary(
        jobId,
        name,
        kind,
        state,
        userName,
        sql,
        error == null ? null : QueryException.truncateMessage(error, maxLength),
        queueReason,
        submittedAt,
        queueMs,
        elapsedMs,
        counters,
        roleId,
        tableKeys);
  }

  JobSummary withCurrentState(JobState newState, @Nullable String newError) {
    return new JobSummary(
        jobId,
        name,
        kind,
        newState,
        userName,
        sql,
        newError,
        null,
        submittedAt,
        queueMs,
        Duration.between(submittedAt, Instant.now()).toMillis(),
        counters,
        roleId,
        tableKeys);
  }

  /** Returns this row with texts that have no value, so that no later erasure changes it. */
  public JobSummary withErasedTexts(String newSql, @Nullable String newError) {
    return new JobSummary(
        jobId,
        name,
        kind,
        state,
        userName,
        newSql,
        newError,
        queueReason,
        submittedAt,
        queueMs,
        elapsedMs,
        counters,
        roleId,
        ValueErasure.NO_TABLES);
  }
}
