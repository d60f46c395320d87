package io.crossdock.scheduler.job;

import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.job.JobState;
import io.crossdock.scheduler.stage.BoundedHistory;
import io.crossdock.vector.QueryException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rows of {@code system.jobs} for the session statements without an active job. A statement,
 * which its {@link Cancellation} identifies, has one row for its last job and its steps: the jobs
 * that its planning ran, such as the iterations of a recursive query. Thread-safe.
 */
final class StatementHistory {
  private static final int MAX_ROW_COUNT = 5000;
  private static final int MAX_ERROR_LENGTH = 2000;

  private final BoundedHistory<JobSummary> finishedRows =
      new BoundedHistory<>(MAX_ROW_COUNT, job -> job.state() != JobState.SUCCEEDED);
  private final Map<Cancellation, JobSummary> stepTotals = new HashMap<>();

  /** The statements whose row is that of an active job, or is among {@link #finishedRows}. */
  private final Set<Cancellation> reportedStatements =
      Collections.newSetFromMap(new WeakHashMap<>());

  private Consumer<JobSummary> finishListener = _ -> {};

  synchronized void setFinishListener(Consumer<JobSummary> listener) {
    finishListener = listener;
  }

  /**
   * Returns false if the statement has a row of steps already. Otherwise it requires a later call
   * of {@link #endStatement}.
   */
  synchronized boolean startPlanning(Cancellation statement, JobSummary row) {
    if (stepTotals.putIfAbsent(statement, row) != null) {
      return false;
    }
    reportedStatements.remove(statement);
    return true;
  }

  synchronized Optional<String> findStatementId(Cancellation statement) {
    return Optional.ofNullable(stepTotals.get(statement)).map(JobSummary::jobId);
  }

  synchronized Optional<Cancellation> findPlanningStatement(Predicate<JobSummary> filter) {
    return stepTotals.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .findAny();
  }

  synchronized void startJob(Cancellation statement) {
    reportedStatements.add(statement);
  }

  synchronized void finishJob(Cancellation statement, JobSummary job, boolean isStep) {
    JobSummary row = addEarlierSteps(statement, job);
    if (isStep && job.state() == JobState.SUCCEEDED && stepTotals.containsKey(statement)) {
      stepTotals.put(statement, row);
      reportedStatements.remove(statement);
      if (statement.findReason() != null) {
        endStatement(statement);
      }
    } else {
      addFinishedRow(statement, row);
    }
  }

  synchronized void failStatement(Cancellation statement, JobSummary failure) {
    if (reportedStatements.add(statement)) {
      finishJob(statement, failure, false);
    }
  }

  synchronized void endStatement(Cancellation statement) {
    JobSummary steps = stepTotals.get(statement);
    if (steps != null && reportedStatements.add(statement)) {
      QueryException reason = statement.findReason();
      addFinishedRow(
          statement,
          steps.withCurrentState(
              JobState.ofOutcome(reason), reason == null ? null : reason.getMessage()));
    }
  }

  private void addFinishedRow(Cancellation statement, JobSummary row) {
    stepTotals.remove(statement);
    JobSummary retained = row.withTruncatedError(MAX_ERROR_LENGTH);
    finishedRows.addEntry(retained);
    finishListener.accept(retained);
  }

  synchronized JobSummary addEarlierSteps(Cancellation statement, JobSummary job) {
    JobSummary steps = stepTotals.get(statement);
    return steps == null ? job : job.withEarlierJob(steps);
  }

  /** Returns the finished statements, oldest first, and then those between two jobs. */
  synchronized List<JobSummary> listRows() {
    return Stream.concat(
            finishedRows.listEntries().stream(),
            stepTotals.entrySet().stream()
                .filter(entry -> !reportedStatements.contains(entry.getKey()))
                .map(entry -> entry.getValue().withCurrentState(JobState.RUNNING, null)))
        .toList();
  }
}
