package io.crossdock.master.session;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The forward-only cursors of one transaction. Not thread-safe. */
final class Cursors {
  private static final int MAX_CURSOR_COUNT = 1000;

  private final Map<String, Cursor> cursorsByName = new HashMap<>();
  private long declaredCount;

  void declareCursor(String name, Supplier<StatementResult> query) {
    if (cursorsByName.containsKey(name)) {
      throw new QueryException(
          SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists".formatted(name));
    } else if (cursorsByName.size() == MAX_CURSOR_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most %d cursors".formatted(MAX_CURSOR_COUNT));
    }
    cursorsByName.put(name, new Cursor(declaredCount++, query.get()));
  }

  /** Returns the sequence number of the next cursor. */
  long getDeclaredCount() {
    return declaredCount;
  }

  List<ResultColumn> getColumns(String name) {
    return getCursor(name).getColumns();
  }

  StatementResult fetchRows(Statement.Fetch fetch) {
    FetchResult result = new FetchResult(getCursor(fetch.cursorName()), fetch.rowCount());
    result.checkResumable();
    if (!fetch.isMove()) {
      return result;
    }
    result.skipRows();
    return MaterializedResult.ofCommand("MOVE " + result.rowCount);
  }

  void closeCursor(String name) {
    getCursor(name).result.close();
    cursorsByName.remove(name);
  }

  /** Closes the cursors whose sequence number is at least {@code sequenceNumber}. */
  void closeCursorsFrom(long sequenceNumber) {
    for (String name : List.copyOf(cursorsByName.keySet())) {
      if (getCursor(name).sequenceNumber >= sequenceNumber) {
        closeCursor(name);
      }
    }
  }

  private Cursor getCursor(String name) {
    Cursor cursor = cursorsByName.get(name);
    if (cursor == null) {
      throw new QueryException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist".formatted(name));
    }
    return cursor;
  }

  private static final class Cursor {
    final long sequenceNumber;
    final StatementResult result;

    /** Null at the end of the result. */
    private @Nullable RowBatch batch = RowBatch.of(0);

    private int nextRow;

    Cursor(long sequenceNumber, StatementResult result) {
      this.sequenceNumber = sequenceNumber;
      this.result = result;
    }

    List<ResultColumn> getColumns() {
      return requireNonNull(result.getColumns());
    }

    @Nullable RowBatch readRows(long maxRowCount) {
      while (batch != null && nextRow == batch.rowCount()) {
        batch = result.readBatch();
        nextRow = 0;
      }
      if (batch == null) {
        return null;
      }
      int rowCount = (int) Math.min(maxRowCount, batch.rowCount() - nextRow);
      RowBuffer rows = new RowBuffer(getColumns().stream().map(ResultColumn::type).toList());
      rows.appendRange(batch, nextRow, rowCount);
      nextRow += rowCount;
      return rows.getBatch();
    }
  }

  private static final class FetchResult implements StatementResult {
    private final Cursor cursor;
    private final long maxRowCount;
    private long rowCount;

    FetchResult(Cursor cursor, long maxRowCount) {
      this.cursor = cursor;
      this.maxRowCount = maxRowCount;
    }

    @Override
    public List<ResultColumn> getColumns() {
      return cursor.getColumns();
    }

    @Override
    public @Nullable RowBatch readBatch() {
      RowBatch batch = rowCount == maxRowCount ? null : cursor.readRows(maxRowCount - rowCount);
      rowCount += batch == null ? 0 : batch.rowCount();
      return batch;
    }

    @Override
    public void checkResumable() {
      cursor.result.checkResumable();
    }

    @Override
    public String getCommandTag() {
      return "FETCH " + rowCount;
    }

    @Override
    public void close() {}
  }
}
