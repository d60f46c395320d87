package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.job.JobRun;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.scheduler.job.JobRegistry;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.TimeZones;
import io.crossdock.vector.text.ValueText;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** EXECUTE, CANCEL, DROP and WAIT FOR JOB. They change only the log; the owner follows it. */
final class JobStatements {

  private JobStatements() {}

  static void executeJob(Statement.ExecuteJob execute, StatementScope scope) {
    DurableJob job = getJob(scope, execute.name());

    Instant scheduledTime = scope.startTime();
    if (execute.scheduledTime() != null) {
      ZoneId zone =
          job.schedule() == null
              ? job.settings().getTimeZone()
              : TimeZones.parseZone(job.schedule().timeZone());
      long micros =
          ((ScalarValue.LongValue)
                  ValueText.parse(DataType.TIMESTAMPTZ, execute.scheduledTime(), zone))
              .value();
      scheduledTime = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
    scope
        .transaction()
        .put(
            DurableJob.KEYSPACE,
            job.name(),
            job.withRequestedRun(scheduledTime, execute.scheduledTime() != null, Instant.now()));
  }

  /**
   * Cancels the session job whose id is {@code name}, on any master, unless a job has that name.
   */
  static boolean tryCancelSessionJob(String name, StatementScope scope) {
    if (scope.transaction().get(DurableJob.KEYSPACE, name).isPresent()) {
      return false;
    }
    return scope
        .services()
        .jobs()
        .cancelJob(
            new JobRegistry.CancelSessionJob(
                name, scope.userName(), scope.getRoleId(), scope.getAccessControl().canActAs(null)),
            scope.services().masters().getPeerConnections());
  }

  /** Cancels the running run and the queued ones, and ends a backfill. The schedule continues. */
  static void cancelJob(String name, StatementScope scope) {
    DurableJob job = getJob(scope, name);
    if (job.getUnfinishedRuns().isEmpty() && job.listFailedBackfills().isEmpty()) {
      scope.addNotice("job \"%s\" has no queued or running run to cancel".formatted(name));
    }
    cancelRuns(name, scope);
  }

  private static void cancelRuns(String name, StatementScope scope) {
    DurableJob job = getJob(scope, name);
    QueryException reason =
        new QueryException(
            SqlState.QUERY_CANCELED,
            "job \"%s\" was cancelled by %s".formatted(name, scope.userName()));
    for (JobRun run : job.getUnfinishedRuns()) {
      job =
          job.finishRun(
              scope.transaction(),
              run,
              reason,
              run.counters(),
              Instant.now(),
              scope.services().context().config());
    }
    scope.transaction().put(DurableJob.KEYSPACE, name, job.withoutBackfills());
  }

  static void dropJobs(Statement.Drop drop, StatementScope scope) {
    for (QualifiedName name : drop.names()) {
      Optional<DurableJob> job = scope.transaction().get(DurableJob.KEYSPACE, name.name());
      if (job.isEmpty()) {
        CatalogStatements.reportProblem(
            drop.ifExists(), SqlState.UNDEFINED_OBJECT, describeMissingJob(name.name()), scope);
        continue;
      }
      cancelRuns(name.name(), scope);
      for (String successorName : job.get().listSuccessorNames(scope.transaction())) {
        DurableJob successor =
            scope.transaction().get(DurableJob.KEYSPACE, successorName).orElseThrow();
        if (!successor.canFollow(job.get(), scope.transaction())) {
          scope
              .transaction()
              .put(
                  DurableJob.KEYSPACE,
                  successorName,
                  successor.withTrigger(null, null, successor.isPaused(), Instant.now()));
        } else if (!drop.names().contains(new QualifiedName(null, successorName))) {
          throw new QueryException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop job \"%s\" because job \"%s\" runs after it"
                  .formatted(name, successorName));
        }
      }
      scope.transaction().remove(DurableJob.KEYSPACE, name.name());
      scope.transaction().remove(JobLease.KEYSPACE, job.get().jobId());
    }
  }

  /**
   * Blocks until the run that is now the latest has ended, and throws its error or that of a
   * backfill.
   */
  static void waitForJob(String name, StatementScope scope, Cancellation cancellation) {
    DurableJob job = getJob(scope, name);
    if (job.runs().isEmpty()) {
      scope.addNotice("job \"%s\" has no run yet; it is %s".formatted(name, job.describeNextRun()));
      return;
    }
    long runNumber = job.runs().getLast().runNumber();
    MetadataLog log = scope.services().context().log();
    while (true) {
      long index = log.getLocalSnapshot().getIndex();
      DurableJob latest =
          log.readSnapshot()
              .get(DurableJob.KEYSPACE, name)
              .filter(current -> current.jobId().equals(job.jobId()))
              .filter(current -> current.findRun(runNumber).isPresent())
              .orElseThrow(() ->
                  new QueryException(
                      SqlState.QUERY_CANCELED, "job \"%s\" was dropped".formatted(name)));
      JobRun run = latest.selectReportedRun(latest.findRun(runNumber).orElseThrow());
      if (run.errorState() != null) {
        String text = requireNonNull(run.error());
        String message =
            scope
                .services()
                .history()
                .getErrors()
                .loadMessages(log.getLocalSnapshot(), List.of(text))
                .apply(text);
        throw new QueryException(
            run.errorState(),
            run.runNumber() == runNumber
                ? message
                : "the backfill of job \"%s\" for %s failed: %s; execute it again, or end the backfill with CANCEL JOB"
                    .formatted(name, run.scheduledTime(), message));
      }
      if (run.state().isTerminal()) {
        return;
      }
      // The timeout lets the next read report a lost quorum.
      cancellation.waitFor(log.watchChange(index).completeOnTimeout(false, 5, TimeUnit.SECONDS));
    }
  }

  /** Returns a job that the user may control, or throws. */
  static DurableJob getJob(StatementScope scope, String name) {
    DurableJob job =
        scope
            .transaction()
            .get(DurableJob.KEYSPACE, name)
            .orElseThrow(
                () -> new QueryException(SqlState.UNDEFINED_OBJECT, describeMissingJob(name)));
    scope.getAccessControl().checkOwner(job.userName(), "job", name);
    return job;
  }

  private static String describeMissingJob(String name) {
    return "batch job \"%s\" does not exist".formatted(name);
  }
}
