package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Failure;
import io.crossdock.faulttests.promises.Operation.Kind;
import io.crossdock.faulttests.promises.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the reads of one table against its writes. The ledger must hold every confirmed write, and
 * a register the latest one.
 */
final class TableChecker {
  /** The earliest start of a request that may have applied each write. */
  private final Map<Long, Long> startNanosByWriteId = new HashMap<>();

  /** The earliest-ended operation that acknowledged or observed each write. */
  private final Map<Long, Operation> confirmationsByWriteId = new HashMap<>();

  private final long writeRowCount;
  private final Set<Long> jobWriteIds = new HashSet<>();
  private final List<Operation> reads = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();

  private TableChecker(long writeRowCount) {
    this.writeRowCount = writeRowCount;
  }

  static List<Violation> findViolations(List<Operation> operations) {
    TableChecker ledger = new TableChecker(BatchStatements.WRITE_ROW_COUNT);
    TableChecker register = new TableChecker(BatchStatements.WRITE_ROW_COUNT);
    TableChecker rewritten = new TableChecker(BatchStatements.WRITE_ROW_COUNT);
    TableChecker replaced = new TableChecker(IsolationStatements.WRITE_ROW_COUNT);
    TableChecker increments = new TableChecker(IsolationStatements.WRITE_ROW_COUNT);
    for (Operation operation : operations) {
      switch (operation.kind()) {
        case APPEND, CREATE_JOB -> ledger.addWrite(operation);
        case WAIT_FOR_JOB, READ_JOB_RUNS -> ledger.addJobOutcome(operation);
        case READ_LEDGER -> ledger.addRead(operation);
        case OVERWRITE -> register.addWrite(operation);
        case READ_REGISTER -> register.addRead(operation);
        case REWRITE -> rewritten.addWrite(operation);
        case READ_REWRITTEN -> rewritten.addRead(operation);
        case APPEND_REPLACED -> replaced.addWrite(operation);
        case READ_REPLACED -> replaced.addRead(operation);
        case INCREMENT -> increments.addWrite(operation);
        case READ_INCREMENTS -> increments.addRead(operation);
        default -> {}
      }
    }
    List<Violation> violations = new ArrayList<>();
    for (TableChecker checker : List.of(ledger, replaced, increments)) {
      for (Operation read : checker.reads) {
        checker.checkLedgerRead(read, checker.checkRows(read));
      }
      violations.addAll(checker.violations);
    }
    for (TableChecker checker : List.of(register, rewritten)) {
      for (Operation read : checker.reads) {
        checker.checkRegisterRead(read, checker.checkRows(read));
      }
      violations.addAll(checker.violations);
    }
    return violations;
  }

  private void addWrite(Operation write) {
    long writeId = Long.parseLong(write.subject());
    Failure failure = write.failure();
    if (failure == null || failure.isOutcomeUnknown()) {
      startNanosByWriteId.merge(writeId, write.startNanos(), Math::min);
    }
    if (write.kind() == Kind.CREATE_JOB) {
      jobWriteIds.add(writeId);
    } else if (failure == null) {
      addConfirmation(writeId, write);
    }
  }

  private void addJobOutcome(Operation operation) {
    long writeId = Long.parseLong(operation.subject());
    if (operation.kind() == Kind.WAIT_FOR_JOB
        ? operation.isSuccessful()
        : HistoryChecker.hasRunState(operation, "succeeded")) {
      addConfirmation(writeId, operation);
    } else if (HistoryChecker.hasRunState(operation, "failed")) {
      startNanosByWriteId.remove(writeId);
    }
  }

  private void addRead(Operation read) {
    if (read.isSuccessful()) {
      reads.add(read);
      read.parseIntegerRows().forEach(row -> addConfirmation(row[0], read));
    }
  }

  private void addConfirmation(long writeId, Operation operation) {
    confirmationsByWriteId.merge(
        writeId, operation, (left, right) -> left.endNanos() <= right.endNanos() ? left : right);
  }

  /** Checks that each visible write is whole and legitimate, and returns their ids. */
  private Set<Long> checkRows(Operation read) {
    Set<Long> writeIds = new HashSet<>();
    for (long[] row : read.parseIntegerRows()) {
      long writeId = row[0];
      if (!writeIds.add(writeId)
          || row[1] != writeRowCount
          || row[2] != writeRowCount * (writeRowCount + 1) / 2) {
        addViolation(
            jobWriteIds.contains(writeId) && row[1] > writeRowCount
                ? Promise.JOB_RUNS_ONCE
                : Promise.ATOMIC_WRITE,
            read,
            "write %d has row count %d and id sum %d".formatted(writeId, row[1], row[2]));
      }
      if (startNanosByWriteId.getOrDefault(writeId, Long.MAX_VALUE) > read.endNanos()) {
        addViolation(
            Promise.WRITE_DURABILITY,
            read,
            "write " + writeId + " is visible, but was rejected, rolled back or not yet sent");
      }
    }
    return writeIds;
  }

  private void checkLedgerRead(Operation read, Set<Long> writeIds) {
    confirmationsByWriteId.forEach((writeId, confirmation) -> {
      if (confirmation.precedes(read) && !writeIds.contains(writeId)) {
        addMissingWrite(read, writeId, confirmation);
      }
    });
  }

  private void checkRegisterRead(Operation read, Set<Long> writeIds) {
    if (writeIds.size() > 1) {
      addViolation(Promise.ATOMIC_WRITE, read, "the overwrites " + writeIds + " are mixed");
      return;
    }
    // The value is stale if it was in effect before the start of a write that precedes the read. A
    // write with an unknown outcome may take effect at any time until its first observation.
    long confirmedNanos =
        writeIds.stream()
            .map(confirmationsByWriteId::get)
            .mapToLong(Operation::endNanos)
            .findAny()
            .orElse(Long.MIN_VALUE);
    confirmationsByWriteId.entrySet().stream()
        .filter(entry ->
            entry.getValue().precedes(read)
                && confirmedNanos
                    < startNanosByWriteId.getOrDefault(entry.getKey(), Long.MIN_VALUE))
        .findAny()
        .ifPresent(entry -> addMissingWrite(read, entry.getKey(), entry.getValue()));
  }

  private void addMissingWrite(Operation read, long writeId, Operation confirmation) {
    addViolation(
        Promise.WRITE_DURABILITY,
        read,
        "write %d is missing after %s".formatted(writeId, confirmation.formatSummary()));
  }

  private void addViolation(Promise promise, Operation read, String description) {
    violations.add(new Violation(promise, read.formatSummary() + ": " + description));
  }
}
