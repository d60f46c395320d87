package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.system.SessionDirectory;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.Statement;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;

/**
 * Evaluates {@code pg_cancel_backend} and {@code pg_terminate_backend} on the rows of a query's
 * result.
 */
final class SessionSignals {
  private static final int MAX_ROW_COUNT = 10_000;

  private SessionSignals() {}

  static List<ResultColumn> mapColumns(Statement.Query query, List<ResultColumn> columns) {
    List<ResultColumn> mapped = new ArrayList<>(columns);
    for (ParsedQuery.SignalSessions signal : listSignals(query)) {
      mapped.set(
          signal.columnIndex(),
          new ResultColumn(columns.get(signal.columnIndex()).name(), DataType.BOOLEAN));
    }
    return mapped;
  }

  /** Returns {@code result} itself if {@code query} calls neither function. */
  static StatementResult sendSignals(
      Statement.Query query, StatementResult result, StatementScope scope) {
    List<ParsedQuery.SignalSessions> signals = listSignals(query);
    if (signals.isEmpty()) {
      return result;
    }
    List<List<ScalarValue>> rows = readRows(result);
    for (List<ScalarValue> row : rows) {
      for (ParsedQuery.SignalSessions signal : signals) {
        if (row.get(signal.columnIndex()) instanceof ScalarValue.LongValue(long sessionId)) {
          boolean isFound =
              scope
                  .services()
                  .sessions()
                  .sendSignal(
                      new SessionDirectory.SignalSession(
                          (int) sessionId, signal.isTermination(), scope.userName()));
          row.set(signal.columnIndex(), new ScalarValue.BooleanValue(isFound));
        }
      }
    }
    return MaterializedResult.ofRows(
        mapColumns(query, requireNonNull(result.getColumns())), rows, "SELECT " + rows.size());
  }

  private static List<List<ScalarValue>> readRows(StatementResult result) {
    List<List<ScalarValue>> rows = new ArrayList<>();
    try (result) {
      for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          List<ScalarValue> values = new ArrayList<>();
          for (ColumnVector column : batch.columns()) {
            values.add(ScalarValue.readRow(column, row));
          }
          rows.add(values);
        }
        if (rows.size() > MAX_ROW_COUNT) {
          throw new QueryException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a query that signals sessions can have at most %d rows".formatted(MAX_ROW_COUNT));
        }
      }
    }
    return rows;
  }

  private static List<ParsedQuery.SignalSessions> listSignals(Statement.Query query) {
    return query.query().operations().stream()
        .filter(ParsedQuery.SignalSessions.class::isInstance)
        .map(ParsedQuery.SignalSessions.class::cast)
        .toList();
  }
}
