package io.crossdock.master.history;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.history.StoredErrors;
import io.crossdock.metastore.history.ValueErasure;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.job.JobRun;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.scheduler.job.JobSummary;
import io.crossdock.sql.Redaction;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies each {@link ValueErasure} to the query history and to stored errors. Methods block. */
final class HistoryErasure {
  private static final String ERASED_ERROR = "the message was erased with the rows of a table";

  /** What decides which files this master must rewrite, and how. */
  private record Assignment(
      long erasureVersion, boolean isLeader, List<MasterRegistration> masters) {}

  private final MetadataLog log;
  private final String masterName;
  private final EventLog<JobSummary> queries;
  private final StoredErrors errors;
  private @Nullable Assignment finishedAssignment;

  HistoryErasure(
      MetadataLog log, String masterName, EventLog<JobSummary> queries, StoredErrors errors) {
    this.log = log;
    this.masterName = masterName;
    this.queries = queries;
    this.errors = errors;
  }

  /** Returns the row of a session's job without the values that an erasure covers. */
  static JobSummary redactJob(MetadataView view, JobSummary job) {
    return job.state().isTerminal()
            && ValueErasure.isErased(view, job.tableKeys(), job.submittedAt())
        ? job.withErasedTexts(
            redactSql(job.sql()), job.state() == JobState.FAILED ? ERASED_ERROR : job.error())
        : job;
  }

  private static String redactSql(String sql) {
    try {
      return SqlParser.redactLiterals(sql, Redaction.STRINGS, /* hidesNumbers= */ true);
    } catch (QueryException _) {
      // The text was truncated within a token.
      return sql.split("\\W", 2)[0] + " ...";
    }
  }

  /** Rewrites the files unless nothing has changed since the last success. One thread calls it. */
  void applyErasures() throws IOException {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    Assignment assignment =
        new Assignment(
            snapshot.getVersion(ValueErasure.KEYSPACE.name(), null),
            log.isLeader(),
            log.isLeader() ? MasterRegistration.listLive(snapshot) : List.of());
    if (!assignment.equals(finishedAssignment) && !snapshot.list(ValueErasure.KEYSPACE).isEmpty()) {
      errors.checkWarehouseMounted();
      if (assignment.isLeader()) {
        moveLoggedErrors();
        deleteObsoleteErrors();
      }
      queries.redactFiles(isWriter -> MasterRegistration.isResponsible(log, masterName, isWriter));
    }
    finishedAssignment = assignment;
  }

  /** Runs on the leader. Removes the erasures before {@code cutoff}, whose rows have expired. */
  void deleteExpiredEntries(Instant cutoff) throws IOException {
    deleteObsoleteErrors();
    log.update(transaction ->
        transaction
            .list(ValueErasure.KEYSPACE)
            .forEach((key, erasure) -> {
              if (erasure.time().isBefore(cutoff)) {
                transaction.remove(ValueErasure.KEYSPACE, key);
              }
            }));
  }

  /** The log has the full messages of the runs that failed before cluster version 5. */
  private void moveLoggedErrors() {
    for (DurableJob job : log.getLocalSnapshot().list(DurableJob.KEYSPACE).values()) {
      if (job.runs().stream().anyMatch(HistoryErasure::hasLoggedValue)) {
        log.update(transaction ->
            transaction
                .get(DurableJob.KEYSPACE, job.name())
                .ifPresent(current ->
                    transaction.put(
                        DurableJob.KEYSPACE, job.name(), storeErrors(transaction, current))));
      }
    }
  }

  private DurableJob storeErrors(MetadataView view, DurableJob job) {
    DurableJob changed = job;
    for (JobRun run : job.runs()) {
      if (hasLoggedValue(run)) {
        QueryException error =
            new QueryException(requireNonNull(run.errorState()), requireNonNull(run.error()));
        changed =
            changed.withRun(
                run.withError(errors.storeMessage(view, error, null, run.submittedAt())));
      }
    }
    return changed;
  }

  private static boolean hasLoggedValue(JobRun run) {
    return run.errorState() != null
        && StoredErrors.mayQuoteValue(run.errorState(), requireNonNull(run.error()));
  }

  private void deleteObsoleteErrors() throws IOException {
    MetadataSnapshot snapshot = log.readSnapshot();
    errors.deleteObsoleteFiles(
        snapshot,
        Stream.concat(
                snapshot.list(DurableJob.KEYSPACE).values().stream()
                    .flatMap(job -> job.runs().stream())
                    .flatMap(run -> Stream.ofNullable(run.error())),
                snapshot.list(StreamCatalog.OUTPUTS).values().stream()
                    .flatMap(output -> Stream.ofNullable(output.error())))
            .toList());
  }
}
