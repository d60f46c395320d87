package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Kind;
import io.crossdock.faulttests.promises.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks a history against every guarantee. It knows nothing but the history. */
final class HistoryChecker {
  private static final String DUPLICATE_OBJECT = "42710";
  private static final String UNDEFINED_OBJECT = "42704";
  static final String SERIALIZATION_FAILURE = "40001";
  private static final String CONNECTION_FAILURE = "08006";

  /** The writes that may cause 40001 in each kind of write. */
  private static final Map<Kind, Set<Kind>> CONFLICTING_KINDS =
      Map.of(
          Kind.REWRITE, Set.of(Kind.REWRITE),
          Kind.INCREMENT, Set.of(Kind.INCREMENT),
          Kind.APPEND_REPLACED, Set.of(Kind.REPLACE_TABLE),
          Kind.REPLACE_TABLE, Set.of(Kind.REPLACE_TABLE, Kind.APPEND_REPLACED));

  private final List<Operation> operations;
  private final List<FaultInterval> faults;
  private final List<Violation> violations = new ArrayList<>();

  private HistoryChecker(List<Operation> operations, List<FaultInterval> faults) {
    this.operations = operations;
    this.faults = faults;
  }

  /** Requires that each client's {@code operations} are in the order of their execution. */
  static List<Violation> findViolations(List<Operation> operations, List<FaultInterval> faults) {
    HistoryChecker checker = new HistoryChecker(operations, faults);
    checker.checkEventLog();
    checker.checkQueries();
    checker.checkJobCreations();
    checker.checkJobs();
    checker.checkSchedule();
    checker.checkIsolation();
    checker.checkFailures();
    checker.violations.addAll(CatalogChecker.findViolations(operations));
    checker.violations.addAll(LatencyChecker.findViolations(operations, faults));
    checker.violations.addAll(TableChecker.findViolations(operations));
    checker.violations.addAll(StreamChecker.findViolations(operations));
    return checker.violations;
  }

  static boolean hasRunState(Operation read, String state) {
    return read.rows().stream().anyMatch(row -> row.startsWith(state + "|"));
  }

  /** A retry that finds the job of its lost request is an acknowledgement too. */
  static boolean isJobAcknowledged(Operation creation) {
    return creation.isSuccessful() || creation.hasSqlState(DUPLICATE_OBJECT);
  }

  private void checkEventLog() {
    selectSuccessful(Kind.SEND_EVENTS)
        .filter(send -> !send.rows().isEmpty())
        .forEach(send -> addViolation(Promise.EVENT_LOG, send, "offsets " + send.rows()));
  }

  private void checkQueries() {
    Map<String, List<String>> baselines = new HashMap<>();
    selectSuccessful(Kind.BASELINE).forEach(query -> baselines.put(query.subject(), query.rows()));
    selectSuccessful(Kind.QUERY)
        .filter(query -> !query.rows().equals(baselines.get(query.subject())))
        .forEach(query ->
            addViolation(
                Promise.QUERY_RESULT,
                query,
                "returned %s, expected %s"
                    .formatted(query.rows(), baselines.get(query.subject()))));
  }

  /** Unless an earlier attempt can have created it, an existing job means a repeated commit. */
  private void checkJobCreations() {
    Set<String> possiblyCreatedJobs = new HashSet<>();
    for (Operation operation : operations) {
      Operation.Failure failure = operation.failure();
      if (operation.kind() != Kind.CREATE_JOB || failure == null) {
        continue;
      }
      if (failure.isOutcomeUnknown()) {
        possiblyCreatedJobs.add(operation.subject());
      } else if (operation.hasSqlState(DUPLICATE_OBJECT)
          && !possiblyCreatedJobs.contains(operation.subject())) {
        addViolation(
            Promise.JOB_RUNS_ONCE, operation, "no earlier attempt can have created the job");
      }
    }
  }

  private void checkJobs() {
    Map<String, Operation> acknowledgements = new HashMap<>();
    operations.stream()
        .filter(operation -> operation.kind() == Kind.CREATE_JOB && isJobAcknowledged(operation))
        .forEach(creation -> acknowledgements.put(creation.subject(), creation));
    // A client waits only for a job that was acknowledged.
    operations.stream()
        .filter(wait -> wait.kind() == Kind.WAIT_FOR_JOB && wait.hasSqlState(UNDEFINED_OBJECT))
        .forEach(
            wait -> addViolation(Promise.JOB_RUNS_ONCE, wait, "the acknowledged job is unknown"));
    for (Operation read : selectSuccessful(Kind.READ_JOB_RUNS).toList()) {
      Operation creation = acknowledgements.get(read.subject());
      if (creation == null || !creation.precedes(read)) {
        continue;
      }
      if (read.rows().size() != 1) {
        addViolation(Promise.JOB_RUNS_ONCE, read, "the job has the runs " + read.rows());
      } else if ((hasRunState(read, "failed") || hasRunState(read, "cancelled"))
          && faults.stream()
              .noneMatch(fault ->
                  fault.isAnyFailurePermitted()
                      && fault.overlaps(creation.startNanos(), read.endNanos()))) {
        addViolation(Promise.AVAILABILITY, read, "the job ended as " + read.rows());
      }
    }
  }

  /** Due times have no gap or duplicate, and each successful run has written one row. */
  private void checkSchedule() {
    Map<Long, Operation> successesByMinute = new HashMap<>();
    for (Operation read : selectSuccessful(Kind.READ_SCHEDULED_RUNS).toList()) {
      TreeSet<Long> minutes = new TreeSet<>();
      for (String row : read.rows()) {
        long minute = Long.parseLong(row.substring(0, row.indexOf('|')));
        minutes.add(minute);
        if (row.endsWith("|succeeded")) {
          successesByMinute.putIfAbsent(minute, read);
        }
      }
      if (!minutes.isEmpty()
          && (minutes.size() != read.rows().size()
              || minutes.last() - minutes.first() + 1 != minutes.size())) {
        addViolation(Promise.JOB_RUNS_ONCE, read, "the schedule has the runs " + read.rows());
      }
    }
    for (Operation read : selectSuccessful(Kind.READ_SCHEDULED_OUTPUT).toList()) {
      if (read.parseIntegerRows().stream().anyMatch(row -> row[1] != 1)
          || successesByMinute.entrySet().stream()
              .anyMatch(success ->
                  success.getValue().precedes(read)
                      && !read.rows().contains(success.getKey() + "|1"))) {
        addViolation(Promise.JOB_RUNS_ONCE, read, "the schedule has the output " + read.rows());
      }
    }
  }

  private void checkIsolation() {
    for (Operation read : selectSuccessful(Kind.READ_COUNTERS).toList()) {
      long[] row = read.parseIntegerRows().getFirst();
      if (row[0] != IsolationStatements.COUNTER_COUNT || row[1] != row[0] || row[2] != row[3]) {
        addViolation(
            Promise.ROW_CHANGE,
            read,
            "%d rows with %d ids have the sum %d, expected %d rows with the sum %d"
                .formatted(row[0], row[1], row[2], IsolationStatements.COUNTER_COUNT, row[3]));
      }
    }
    selectSuccessful(Kind.READ_SNAPSHOT)
        .filter(read -> Set.copyOf(read.rows()).size() != 1)
        .forEach(read ->
            addViolation(Promise.REPEATABLE_READ, read, "the statements returned " + read.rows()));
  }

  private void checkFailures() {
    List<Operation> unexpectedFailures = new ArrayList<>();
    for (Operation operation : operations) {
      if (operation.isSuccessful()
          || (operation.kind() == Kind.CREATE_JOB && isJobAcknowledged(operation))
          || (operation.kind() == Kind.PROBE_CATALOG
              && CatalogProbe.findOutcome(operation).isPresent())
          || isConflictWithConcurrentWrite(operation)) {
        continue;
      }
      // A client notices a closed connection only at its next statement.
      long startNanos =
          operation.hasSqlState(CONNECTION_FAILURE)
              ? operation.lastKnownOpenNanos()
              : operation.startNanos();
      if (faults.stream()
          .filter(fault -> fault.overlaps(startNanos, operation.endNanos()))
          .noneMatch(fault ->
              fault.isAnyFailurePermitted()
                  || fault.lostAddresses().contains(operation.address()))) {
        unexpectedFailures.add(operation);
      }
    }
    CONFLICTING_KINDS
        .keySet()
        .forEach(kind -> removeConflictsWithLateCommits(unexpectedFailures, kind));
    unexpectedFailures.forEach(
        failure -> addViolation(Promise.AVAILABILITY, failure, "no fault permits this failure"));
  }

  /**
   * A write with an unknown outcome can commit at any later instant, but only once. It explains the
   * conflicts that are running at that instant, and the most at the end of the earliest one.
   */
  private void removeConflictsWithLateCommits(List<Operation> failures, Kind kind) {
    Predicate<Operation> isConflict =
        failure -> failure.kind() == kind && failure.hasSqlState(SERIALIZATION_FAILURE);
    selectConflictingWrites(kind)
        .filter(Operation::isOutcomeUnknown)
        .sorted(Comparator.comparingLong(Operation::startNanos))
        .forEachOrdered(write ->
            failures.stream()
                .filter(isConflict.and(failure -> !failure.precedes(write)))
                .min(Comparator.comparingLong(Operation::endNanos))
                .ifPresent(earliest ->
                    failures.removeIf(
                        isConflict.and(
                            failure -> !failure.precedes(write) && !earliest.precedes(failure)))));
  }

  private boolean isConflictWithConcurrentWrite(Operation operation) {
    return operation.hasSqlState(SERIALIZATION_FAILURE)
        && selectConflictingWrites(operation.kind())
            .anyMatch(other ->
                other.isSuccessful() && !operation.precedes(other) && !other.precedes(operation));
  }

  private Stream<Operation> selectConflictingWrites(Kind kind) {
    Set<Kind> kinds = CONFLICTING_KINDS.getOrDefault(kind, Set.of());
    return operations.stream().filter(other -> kinds.contains(other.kind()));
  }

  private Stream<Operation> selectSuccessful(Kind kind) {
    return operations.stream()
        .filter(operation -> operation.kind() == kind && operation.isSuccessful());
  }

  private void addViolation(Promise promise, Operation operation, String description) {
    violations.add(new Violation(promise, operation.formatSummary() + ": " + description));
  }
}
