package io.crossdock.frontend.postgres;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.result.ParallelRowWriter;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.RowBatch;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values, and the position in its result. */
final class Portal implements AutoCloseable {
  private final ClientStatement statement;
  private final List<Literal> parameters;
  private final FormatCodes resultFormats;
  private final long savepointId;
  private @Nullable StatementResult result;
  private @Nullable RowBatch batch;
  private int nextRow;
  private boolean isSuspended;
  private @Nullable String commandTag;

  Portal(
      ClientStatement statement,
      List<Literal> parameters,
      FormatCodes resultFormats,
      long savepointId) {
    this.savepointId = savepointId;
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
  }

  ClientStatement getStatement() {
    return statement;
  }

  /** Returns the id of the session's last savepoint when the portal was created. */
  long getSavepointId() {
    return savepointId;
  }

  FormatCodes getResultFormats() {
    return resultFormats;
  }

  /** Starts the statement, which must not be empty, unless it has started. */
  StatementResult openResult() {
    if (result == null) {
      result = statement.startExecution(parameters);
    }
    return result;
  }

  /** Starts the query, so that it does not see changes that precede its first Execute. */
  void startSuspended() {
    openResult();
    isSuspended = true;
  }

  /**
   * Writes at most {@code maxRowCount} rows, or all if it is not positive.
   *
   * @return the command tag, or null if the portal is suspended at the limit
   */
  @Nullable String writeRows(int maxRowCount, ZoneId timeZone, MessageWriter writer)
      throws IOException {
    if (commandTag != null) {
      return replaceSelectCount(commandTag, 0);
    }
    if (isSuspended) {
      openResult().checkResumable();
    }
    StatementResult rows = openResult();
    List<ResultColumn> columns = rows.getColumns();
    long rowCount = 0;
    if (columns != null) {
      resultFormats.checkValueCount(columns.size(), "result columns");

      try (ParallelRowWriter rowWriter =
          new ParallelRowWriter(
              slice -> new RowEncoder(writer, slice > 0, 'D', resultFormats, timeZone))) {
        while (advanceBatch(rows)) {
          if (maxRowCount > 0 && rowCount == maxRowCount) {
            rowWriter.finishRows();
            isSuspended = true;
            return null;
          }
          int count = requireNonNull(batch).rowCount() - nextRow;
          count = maxRowCount > 0 ? (int) Math.min(count, maxRowCount - rowCount) : count;
          rowWriter.writeRows(batch, nextRow, count);
          nextRow += count;
          rowCount += count;
        }
        rowWriter.finishRows();
      }
    }
    commandTag = rows.getCommandTag();
    rows.close();
    return replaceSelectCount(commandTag, rowCount);
  }

  /** PostgreSQL counts the rows of one Execute message, not those of the portal. */
  private String replaceSelectCount(String tag, long rowCount) {
    return tag.startsWith("SELECT ") && openResult().getColumns() != null
        ? "SELECT " + rowCount
        : tag;
  }

  /** Returns whether a row is left, which is then at {@code nextRow} of {@code batch}. */
  private boolean advanceBatch(StatementResult rows) {
    while (batch == null || nextRow == batch.rowCount()) {
      batch = rows.readBatch();
      nextRow = 0;
      if (batch == null) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    if (result != null && commandTag == null) {
      result.close();
    }
  }
}
