package io.crossdock.faulttests.promises;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request of a client and its response. Times are nanoseconds since the history's start.
 *
 * @param subject identifies the query, write or stream output within {@code kind}
 * @param lastKnownOpenNanos the start of the connection's last successful statement, or of the
 *     connection
 * @param address the master's {@code host:port}
 * @param rows each row as its text values joined by "|"
 */
record Operation(
    Kind kind,
    String subject,
    long lastKnownOpenNanos,
    long startNanos,
    long endNanos,
    String address,
    String sql,
    List<String> rows,
    @Nullable Failure failure) {

  enum Kind {
    SETUP,
    /** A query on a constant table while no fault is active. */
    BASELINE,
    QUERY,
    /** An append to the ledger; the subject is its write id. */
    APPEND,
    /** An append in a transaction that is rolled back. */
    ROLLBACK,
    /** A durable job that appends to the ledger; the subject is its write id. */
    CREATE_JOB,
    WAIT_FOR_JOB,
    /** One row of state and error for each run of a job. */
    READ_JOB_RUNS,
    /** Rows of write id, row count and id sum. */
    READ_LEDGER,
    /** A replacement of the register table; the subject is its write id. */
    OVERWRITE,
    /** Rows as for {@link #READ_LEDGER}. */
    READ_REGISTER,
    /** A statement of {@link RewriteStatements}; the subject is its write id. */
    REWRITE,
    /** Rows as for {@link #READ_LEDGER}. */
    READ_REWRITTEN,
    /** CREATE OR REPLACE of a table by a copy of itself. */
    REPLACE_TABLE,
    /** An append to the table of {@link #REPLACE_TABLE}; the subject is its write id. */
    APPEND_REPLACED,
    /** Rows as for {@link #READ_LEDGER}. */
    READ_REPLACED,
    /** A joined UPDATE or MERGE of {@link IsolationStatements}; the subject is its write id. */
    INCREMENT,
    /** Rows as for {@link #READ_LEDGER}. */
    READ_INCREMENTS,
    /** One row of row count, distinct id count, sum of the counters and expected sum. */
    READ_COUNTERS,
    /** One row for each statement of a REPEATABLE READ transaction. */
    READ_SNAPSHOT,
    /** The subject is an object id, "/" and a {@link CatalogStep}. */
    CHANGE_CATALOG,
    /** The subject is an object id, "/" and a {@link CatalogProbe}. */
    PROBE_CATALOG,
    /** The injection of a fault into one worker of a healthy cluster; the subject is its name. */
    LOSE_WORKER,
    /** Rows of due minute and state for the scheduled job. */
    READ_SCHEDULED_RUNS,
    /** Rows of due minute and row count from the scheduled job's table. */
    READ_SCHEDULED_OUTPUT,
    /** The rows of a {@link StreamOutput}, whose name is the subject. */
    READ_OUTPUT,
    /** Rows of partition and committed offset for a {@link StreamOutput}. */
    READ_OFFSETS,
    /** One row for each event of a send: partition, sequence number and offset. Only mismatches. */
    SEND_EVENTS,
    /** One row with the number of events that each partition finally holds. */
    CLOSE_PRODUCER
  }

  record Failure(String sqlState, String message) {
    /** Whether the statement may have taken effect, or may still do so. */
    boolean isOutcomeUnknown() {
      return sqlState.startsWith("08") || sqlState.equals("40003") || sqlState.equals("57P01");
    }
  }

  boolean isSuccessful() {
    return failure == null;
  }

  boolean isOutcomeUnknown() {
    return failure != null && failure.isOutcomeUnknown();
  }

  boolean hasSqlState(String sqlState) {
    return failure != null && failure.sqlState().equals(sqlState);
  }

  /** Whether this operation ended before {@code other} started. */
  boolean precedes(Operation other) {
    return endNanos < other.startNanos;
  }

  /** Parses rows whose values are all integers. */
  List<long[]> parseIntegerRows() {
    return rows.stream()
        .map(row -> Arrays.stream(row.split("\\|", -1)).mapToLong(Long::parseLong).toArray())
        .toList();
  }

  String formatSummary() {
    return "%s %s on %s at %.3f-%.3f s%s"
        .formatted(
            kind,
            subject,
            address,
            startNanos / 1e9,
            endNanos / 1e9,
            failure == null ? "" : " (" + failure.sqlState() + ": " + failure.message() + ")");
  }
}
