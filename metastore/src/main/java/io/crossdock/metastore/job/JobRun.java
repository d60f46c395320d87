package io.crossdock.metastore.job;

import com.google.common.base.Ascii;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run of a durable job.
 *
 * @param runNumber counts the job's runs from 1
 * @param epoch the last epoch that started tasks; 0 before the first
 * @param planLocation the stored {@code WritePlan}, from before the first task until the run ends
 * @param isBackfill whether the run, or the one that it follows, was queued with FOR TIMESTAMP,
 *     after the last CANCEL JOB
 * @param statementIndex the number of statements that have committed, other than the last
 * @param replacedDefinition what the run executes if its job has changed since it was queued
 */
public record JobRun(
    long runNumber,
    JobState state,
    Instant scheduledTime,
    Instant submittedAt,
    @Nullable Instant startedAt,
    @Nullable Instant finishedAt,
    long epoch,
    @Nullable String planLocation,
    @Nullable SqlState errorState,
    @Nullable String error,
    JobCounters counters,
    boolean isBackfill,
    int statementIndex,
    @Nullable Definition replacedDefinition) {
  /** The statements of a job, and their settings. */
  public record Definition(String sql, SessionSettings settings) {}

  /** A message can quote a value of any size, and a run whose failure cannot be logged repeats. */
  private static final int MAX_ERROR_LENGTH = 2_000;

  public JobRun withStart(long newEpoch, @Nullable String newPlanLocation, Instant now) {
    return new JobRun(
        runNumber,
        JobState.RUNNING,
        scheduledTime,
        submittedAt,
        Objects.requireNonNullElse(startedAt, now),
        null,
        newEpoch,
        newPlanLocation,
        null,
        null,
        counters,
        isBackfill,
        statementIndex,
        replacedDefinition);
  }

  JobRun withOutcome(@Nullable QueryException failure, JobCounters finalCounters, Instant now) {
    return new JobRun(
        runNumber,
        JobState.ofOutcome(failure),
        scheduledTime,
        submittedAt,
        startedAt,
        now,
        epoch,
        null,
        failure == null ? null : failure.getSqlState(),
        failure == null ? null : Ascii.truncate(failure.getMessage(), MAX_ERROR_LENGTH, "..."),
        finalCounters,
        isBackfill,
        statementIndex,
        null);
  }

  /** The next statement has another run id, so its attempts can reuse the epoch. */
  JobRun withNextStatement(JobCounters totals) {
    return new JobRun(
        runNumber,
        state,
        scheduledTime,
        submittedAt,
        startedAt,
        null,
        0,
        null,
        null,
        null,
        totals,
        isBackfill,
        statementIndex + 1,
        replacedDefinition);
  }

  public JobRun withError(String message) {
    return new JobRun(
        runNumber,
        state,
        scheduledTime,
        submittedAt,
        startedAt,
        finishedAt,
        epoch,
        planLocation,
        errorState,
        message,
        counters,
        isBackfill,
        statementIndex,
        replacedDefinition);
  }

  JobRun withDefinition(Definition definition) {
    return copyRun(counters, isBackfill, definition);
  }

  public JobRun withCounters(JobCounters newCounters) {
    return copyRun(newCounters, isBackfill, replacedDefinition);
  }

  JobRun withoutBackfill() {
    return copyRun(counters, false, replacedDefinition);
  }

  private JobRun copyRun(
      JobCounters newCounters, boolean newIsBackfill, @Nullable Definition definition) {
    return new JobRun(
        runNumber,
        state,
        scheduledTime,
        submittedAt,
        startedAt,
        finishedAt,
        epoch,
        planLocation,
        errorState,
        error,
        newCounters,
        newIsBackfill,
        statementIndex,
        definition);
  }
}
