package io.crossdock.faulttests.promises;

import static io.crossdock.faulttests.promises.Operation.Kind.APPEND;
import static io.crossdock.faulttests.promises.Operation.Kind.BASELINE;
import static io.crossdock.faulttests.promises.Operation.Kind.CLOSE_PRODUCER;
import static io.crossdock.faulttests.promises.Operation.Kind.CREATE_JOB;
import static io.crossdock.faulttests.promises.Operation.Kind.OVERWRITE;
import static io.crossdock.faulttests.promises.Operation.Kind.QUERY;
import static io.crossdock.faulttests.promises.Operation.Kind.READ_JOB_RUNS;
import static io.crossdock.faulttests.promises.Operation.Kind.READ_LEDGER;
import static io.crossdock.faulttests.promises.Operation.Kind.READ_OFFSETS;
import static io.crossdock.faulttests.promises.Operation.Kind.READ_OUTPUT;
import static io.crossdock.faulttests.promises.Operation.Kind.READ_REGISTER;
import static io.crossdock.faulttests.promises.Operation.Kind.READ_SCHEDULED_OUTPUT;
import static io.crossdock.faulttests.promises.Operation.Kind.READ_SCHEDULED_RUNS;
import static io.crossdock.faulttests.promises.Operation.Kind.ROLLBACK;
import static io.crossdock.faulttests.promises.Operation.Kind.SEND_EVENTS;
import static io.crossdock.faulttests.promises.StreamOutput.INGEST;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.faulttests.promises.Operation.Failure;
import io.crossdock.faulttests.promises.Operation.Kind;
import io.crossdock.faulttests.promises.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid and violating histories. Operations are sequential unless a test extends one. */
class HistoryCheckerTest {
  private static final String ADDRESS = "master:1";

  private final List<Operation> operations = new ArrayList<>();
  private final List<FaultInterval> faults = new ArrayList<>();

  @Test
  void detectsOneDifferentBitInQueryResult() {
    addSuccess(BASELINE, 0, "0.3");
    addSuccess(QUERY, 0, "0.3");
    assertViolations();
    addSuccess(QUERY, 0, "0.30000000000000004");
    assertViolations(Promise.QUERY_RESULT);
  }

  @Test
  void detectsPartialWrite() {
    addSuccess(APPEND, 1);
    addSuccess(READ_LEDGER, "", "1|10000|50005000");
    assertViolations(Promise.ATOMIC_WRITE);
  }

  @Test
  void detectsLostAcknowledgedWrite() {
    addSuccess(APPEND, 1);
    addSuccess(READ_LEDGER, "");
    assertViolations(Promise.WRITE_DURABILITY);
    extendOperation(0);
    assertViolations();
  }

  @Test
  void permitsWriteWithUnknownOutcomeToAppearButNotToDisappear() {
    permitAllFailures();
    addFailure(APPEND, 1, "40003");
    addSuccess(READ_LEDGER, "");
    addSuccess(READ_LEDGER, "", formatWrite(1));
    assertViolations();
    addSuccess(READ_LEDGER, "");
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void detectsVisibleRejectedWrite() {
    permitAllFailures();
    addFailure(APPEND, 1, "40001");
    addSuccess(READ_LEDGER, "", formatWrite(1));
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void detectsVisibleRollback() {
    addSuccess(ROLLBACK, 1);
    addSuccess(READ_LEDGER, "", formatWrite(1));
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void detectsMixedOverwrites() {
    addSuccess(OVERWRITE, 1);
    addSuccess(OVERWRITE, 2);
    addSuccess(READ_REGISTER, "", formatWrite(1), formatWrite(2));
    assertViolations(Promise.ATOMIC_WRITE);
  }

  @Test
  void detectsEmptyTableAfterOverwrite() {
    addSuccess(READ_REGISTER, "");
    addSuccess(OVERWRITE, 1);
    assertViolations();
    addSuccess(READ_REGISTER, "");
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void detectsLostRewrite() {
    addSuccess(Kind.REWRITE, 1);
    addSuccess(Kind.READ_REWRITTEN, "", formatWrite(1));
    addSuccess(Kind.REWRITE, 2);
    assertViolations();
    addSuccess(Kind.READ_REWRITTEN, "", formatWrite(1));
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void permitsRewriteConflictOnlyAfterAnUnknownOutcome() {
    addFailure(Kind.REWRITE, 1, "40001");
    assertViolations(Promise.AVAILABILITY);
    operations.clear();
    faults.add(new FaultInterval("kill", 0, 5, Set.of(ADDRESS), false));
    addFailure(Kind.REWRITE, 1, "08006");
    addFailure(Kind.REWRITE, 2, "40001");
    assertViolations();
  }

  @Test
  void permitsOneCommitOfWriteWithUnknownOutcome() {
    faults.add(new FaultInterval("kill", 0, 15, Set.of(ADDRESS), false));
    addFailure(Kind.INCREMENT, 1, "08006");
    addFailure(Kind.INCREMENT, 2, "40003");
    addFailure(Kind.INCREMENT, 3, "40001");
    addFailure(Kind.INCREMENT, 4, "40001");
    assertViolations();
    addFailure(Kind.INCREMENT, 5, "40001");
    assertViolations(Promise.AVAILABILITY);
    extendOperation(3);
    assertViolations();
  }

  @Test
  void detectsStaleOverwrite() {
    addSuccess(OVERWRITE, 1);
    addSuccess(OVERWRITE, 2);
    addSuccess(READ_REGISTER, "", formatWrite(1));
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void permitsDelayedOverwriteWithUnknownOutcome() {
    permitAllFailures();
    addFailure(OVERWRITE, 1, "08006");
    addSuccess(OVERWRITE, 2);
    addSuccess(READ_REGISTER, "", formatWrite(1));
    assertViolations();
  }

  @Test
  void detectsJobThatRanTwice() {
    addSuccess(CREATE_JOB, 1);
    addSuccess(READ_LEDGER, "", "1|40000|400020000");
    assertViolations(Promise.JOB_RUNS_ONCE);
  }

  @Test
  void detectsLostJobThatRetryAcknowledged() {
    permitAllFailures();
    addFailure(CREATE_JOB, 1, "08006");
    addSuccess(READ_JOB_RUNS, 1);
    assertViolations();
    addFailure(CREATE_JOB, 1, "42710");
    addSuccess(READ_JOB_RUNS, 1);
    assertViolations(Promise.JOB_RUNS_ONCE);
  }

  @Test
  void detectsJobThatConflictsWithItsOwnCreation() {
    addFailure(CREATE_JOB, 1, "42710");
    assertViolations(Promise.JOB_RUNS_ONCE);
  }

  @Test
  void detectsAcknowledgedJobThatWaitCannotFind() {
    permitAllFailures();
    addSuccess(CREATE_JOB, 1);
    addFailure(Kind.WAIT_FOR_JOB, 1, "42704");
    assertViolations(Promise.JOB_RUNS_ONCE);
  }

  @Test
  void detectsSuccessfulJobWithoutOutput() {
    addSuccess(CREATE_JOB, 1);
    addSuccess(READ_JOB_RUNS, 1, "succeeded|null");
    addSuccess(READ_LEDGER, "");
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void detectsFailedJobAndItsOutput() {
    faults.add(new FaultInterval("master loss", 0, Long.MAX_VALUE, Set.of(ADDRESS), false));
    addSuccess(CREATE_JOB, 1);
    addSuccess(READ_JOB_RUNS, 1, "failed|error");
    assertViolations(Promise.AVAILABILITY);
    permitAllFailures();
    addSuccess(READ_LEDGER, "", formatWrite(1));
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @Test
  void detectsSkippedAndRepeatedDueTimes() {
    addSuccess(READ_SCHEDULED_RUNS, "", "1|succeeded", "2|running");
    addSuccess(READ_SCHEDULED_OUTPUT, "", "1|1");
    assertViolations();
    addSuccess(READ_SCHEDULED_RUNS, "", "1|succeeded", "3|running");
    addSuccess(READ_SCHEDULED_RUNS, "", "1|succeeded", "1|running");
    addSuccess(READ_SCHEDULED_OUTPUT, "", "1|1", "2|2");
    addSuccess(READ_SCHEDULED_OUTPUT, "");
    assertThat(HistoryChecker.findViolations(operations, faults)).hasSize(4);
    assertViolations(Promise.JOB_RUNS_ONCE);
  }

  @Test
  void permitsFailureOnlyOnLostMasterDuringItsFault() {
    addFailure(QUERY, 0, "08006");
    faults.add(new FaultInterval("worker loss", 0, 100, Set.of(), false));
    faults.add(new FaultInterval("other master", 0, 100, Set.of("master:2"), false));
    faults.add(new FaultInterval("later", 50, 100, Set.of(ADDRESS), true));
    assertViolations(Promise.AVAILABILITY);
    faults.add(new FaultInterval("this master", 0, 100, Set.of(ADDRESS), false));
    assertViolations();
  }

  @Test
  void permitsClosedConnectionOnlyForFaultAfterItsLastUse() {
    operations.add(
        new Operation(
            QUERY, "0", 30, 60, 65, ADDRESS, "", List.of(), new Failure("08006", "message")));
    faults.add(new FaultInterval("before the last use", 10, 20, Set.of(), true));
    assertViolations(Promise.AVAILABILITY);
    faults.add(new FaultInterval("while idle", 40, 50, Set.of(), true));
    assertViolations();
  }

  @Test
  void computesRowsOfShortPrefix() {
    // Partition 0 starts with the parcels 0, 7919, 15838 and 0, which have the hubs 0, 3, 2 and 0.
    assertThat(new StreamModel(StreamOutput.PARCEL_TOTALS, 0).computeRows(4))
        .containsExactly("0|0|2|3|1", "0|1|2|3|2");
  }

  @ParameterizedTest
  @EnumSource
  void detectsDuplicateEventThatReplacesLostEvent(StreamOutput output) {
    String[] rows = computeRows(output, 5_000);
    addSuccess(READ_OUTPUT, output, rows);
    assertViolations();
    String[] values = rows[1].split("\\|", -1);
    values[3] = Long.toString(Long.parseLong(values[3]) - 4);
    rows[1] = String.join("|", values);
    addSuccess(READ_OUTPUT, output, rows);
    assertViolations(Promise.EXACTLY_ONCE);
  }

  @Test
  void detectsShrinkingPrefixUnlessReadsOverlap() {
    addSuccess(READ_OUTPUT, INGEST, computeRows(INGEST, 200));
    addSuccess(READ_OUTPUT, INGEST, computeRows(INGEST, 100));
    assertViolations(Promise.CHECKPOINT_DURABILITY);
    extendOperation(0);
    assertViolations();
  }

  @Test
  void detectsOutputAheadOfCheckpoint() {
    addSuccess(READ_OUTPUT, INGEST, computeRows(INGEST, 200));
    addSuccess(READ_OFFSETS, INGEST, "0|200", "1|200", "2|200", "3|199");
    assertViolations(Promise.CHECKPOINT_DURABILITY);
  }

  @Test
  void detectsDroppedTrailingEvent() {
    for (StreamOutput output : StreamOutput.values()) {
      addSuccess(READ_OUTPUT, output, computeRows(output, 100));
    }
    addSuccess(CLOSE_PRODUCER, "", "100");
    assertViolations();
    addSuccess(CLOSE_PRODUCER, "", "101");
    assertViolations(Promise.NO_EVENT_DROPPED);
  }

  @Test
  void reportsEventAtWrongOffset() {
    addSuccess(SEND_EVENTS, 25, "0|3|4");
    assertViolations(Promise.EVENT_LOG);
  }

  @ParameterizedTest
  @CsvSource({
    "GRANT_SELECT, TABLE, 42501, 1",
    "REVOKE_SELECT, TABLE, 1, 42501",
    "CHANGE_PASSWORD, FIRST_PASSWORD, 1, 28P01",
    "CHANGE_PASSWORD, SECOND_PASSWORD, 28P01, 1",
    "GRANT_GROUP, TABLE, 42501, 1",
    "ADD_COLUMN, TABLE, 1, 1|null",
    "REPLACE_TABLE, TABLE, 1|null, 2|3|4",
    "RENAME_TABLE, TABLE, 2|3|4, 42P01",
    "RESTORE_NAME, TABLE, 42P01, 2|3|4",
    "REVOKE_GROUP, TABLE, 2|3|4, 42501",
    "RECREATE_USER, SECOND_PASSWORD, 1, 42501",
    "DROP, TABLE, 42501, 42P01"
  })
  void detectsStaleCatalog(
      CatalogStep step, CatalogProbe probe, String oldResponse, String newResponse) {
    addSuccess(Kind.CHANGE_CATALOG, "1/" + step);
    addProbe(probe, newResponse);
    assertViolations();
    permitAllFailures();
    addProbe(probe, oldResponse);
    assertViolations(Promise.CATALOG_CHANGE);
  }

  @Test
  void permitsGrantWithUnknownOutcomeButNotRejectedGrant() {
    permitAllFailures();
    addSuccess(Kind.CHANGE_CATALOG, "1/CREATE");
    addFailure(Kind.CHANGE_CATALOG, "1/GRANT_SELECT", "40003");
    addProbe(CatalogProbe.TABLE, "42501");
    addProbe(CatalogProbe.TABLE, "1");
    assertViolations();
    operations.subList(1, operations.size()).clear();
    addFailure(Kind.CHANGE_CATALOG, "1/GRANT_SELECT", "40001");
    addProbe(CatalogProbe.TABLE, "1");
    assertViolations(Promise.CATALOG_CHANGE);
  }

  @Test
  void detectsProbeThatFailsWithoutFault() {
    addSuccess(Kind.CHANGE_CATALOG, "1/CREATE");
    addProbe(CatalogProbe.TABLE, "58030");
    assertViolations(Promise.AVAILABILITY);
  }

  @ParameterizedTest
  @CsvSource({"APPEND_REPLACED, READ_REPLACED", "INCREMENT, READ_INCREMENTS"})
  void detectsSmallWriteThatIsLost(Kind writeKind, Kind readKind) {
    addSuccess(writeKind, 1);
    addSuccess(readKind, "", "1|500|125250");
    assertViolations();
    addSuccess(readKind, "");
    assertViolations(Promise.WRITE_DURABILITY);
  }

  @ParameterizedTest
  @CsvSource({
    "APPEND_REPLACED, REPLACE_TABLE",
    "REPLACE_TABLE, APPEND_REPLACED",
    "INCREMENT, INCREMENT"
  })
  void permitsConflictOnlyWithConcurrentWrite(Kind winnerKind, Kind loserKind) {
    addSuccess(winnerKind, 1);
    addFailure(loserKind, 2, "40001");
    assertViolations(Promise.AVAILABILITY);
    extendOperation(0);
    assertViolations();
  }

  @Test
  void detectsAppendThatConflictsWithAppendOrRejectedReplacement() {
    addSuccess(Kind.APPEND_REPLACED, 1);
    addFailure(Kind.REPLACE_TABLE, 2, "40001");
    addFailure(Kind.APPEND_REPLACED, 3, "40001");
    extendOperation(0);
    extendOperation(1);
    assertViolations(Promise.AVAILABILITY);
    operations.removeLast();
    assertViolations();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5001|5000|500|500",
        "5000|4999|500|500",
        "5000|5000|1000|500",
        "5000|5000|500|1000"
      })
  void detectsLostOrRepeatedRowChange(String row) {
    addSuccess(Kind.READ_COUNTERS, "", "5000|5000|500|500");
    assertViolations();
    addSuccess(Kind.READ_COUNTERS, "", row);
    assertViolations(Promise.ROW_CHANGE);
  }

  @Test
  void detectsChangedSnapshot() {
    addSuccess(Kind.READ_SNAPSHOT, "", "7|100|500", "7|100|500");
    assertViolations();
    addSuccess(Kind.READ_SNAPSHOT, "", "7|100|500", "7|100|1000");
    assertViolations(Promise.REPEATABLE_READ);
  }

  @Test
  void detectsStaleOutputOnlyWithoutFault() {
    addSends(10);
    addOutputRead(39, 100);
    assertViolations();
    addOutputRead(41, 100);
    assertViolations(Promise.FRESHNESS);
    faults.add(new FaultInterval("earlier", 0, SECONDS.toNanos(10), Set.of(), true));
    assertViolations(Promise.FRESHNESS);
    faults.add(new FaultInterval("overlapping", 0, SECONDS.toNanos(12), Set.of(), false));
    assertViolations();
  }

  @Test
  void permitsStaleOutputOnOverloadedMachine() {
    addSends(2);
    addOutputRead(41, 10);
    assertViolations();
  }

  @Test
  void detectsSlowRecoveryFromWorkerLoss() {
    permitAllFailures();
    addSends(10);
    addSuccessAt(SECONDS.toNanos(10), Kind.LOSE_WORKER, "worker-1");
    addOutputRead(69, 100);
    addOutputRead(72, 110);
    assertViolations();
    addOutputRead(71, 100);
    assertViolations(Promise.RECOVERY_TIME);
  }

  /** Adds 80 s of sends of one event to each partition. */
  private void addSends(int sendsPerSecond) {
    for (int eventCount = 1; eventCount <= 80 * sendsPerSecond; eventCount++) {
      addSuccessAt(SECONDS.toNanos(eventCount) / sendsPerSecond, SEND_EVENTS, eventCount);
    }
  }

  private void addOutputRead(long seconds, long prefixLength) {
    addSuccessAt(SECONDS.toNanos(seconds), READ_OUTPUT, INGEST, computeRows(INGEST, prefixLength));
  }

  private void addSuccessAt(long nanos, Kind kind, Object subject, String... rows) {
    operations.add(
        new Operation(kind, subject.toString(), 0, nanos, nanos, ADDRESS, "", List.of(rows), null));
  }

  /** {@code response} is a SQLSTATE or a row. */
  private void addProbe(CatalogProbe probe, String response) {
    if (response.matches("\\w{5}")) {
      addFailure(Kind.PROBE_CATALOG, "1/" + probe, response);
    } else {
      addSuccess(Kind.PROBE_CATALOG, "1/" + probe, response);
    }
  }

  private static String formatWrite(long writeId) {
    return writeId + "|20000|200010000";
  }

  private static String[] computeRows(StreamOutput output, long prefixLength) {
    return IntStream.range(0, Event.PARTITION_COUNT)
        .boxed()
        .flatMap(partition -> new StreamModel(output, partition).computeRows(prefixLength).stream())
        .toArray(String[]::new);
  }

  private void permitAllFailures() {
    faults.add(new FaultInterval("any", 0, Long.MAX_VALUE, Set.of(), true));
  }

  private void addSuccess(Kind kind, Object subject, String... rows) {
    addOperation(kind, subject, List.of(rows), null);
  }

  private void addFailure(Kind kind, Object subject, String sqlState) {
    addOperation(kind, subject, List.of(), new Failure(sqlState, "message"));
  }

  private void addOperation(Kind kind, Object subject, List<String> rows, Failure failure) {
    long startNanos = 10L * operations.size();
    operations.add(
        new Operation(
            kind, subject.toString(), 0, startNanos, startNanos + 5, ADDRESS, "", rows, failure));
  }

  /** Makes the operation at {@code index} overlap all later ones. */
  private void extendOperation(int index) {
    Operation operation = operations.get(index);
    operations.set(
        index,
        new Operation(
            operation.kind(),
            operation.subject(),
            0,
            operation.startNanos(),
            Long.MAX_VALUE,
            ADDRESS,
            "",
            operation.rows(),
            operation.failure()));
  }

  private void assertViolations(Promise... expectedPromises) {
    assertThat(
            HistoryChecker.findViolations(operations, faults).stream()
                .map(Violation::promise)
                .distinct())
        .containsExactly(expectedPromises);
  }
}
