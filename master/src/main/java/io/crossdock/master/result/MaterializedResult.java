package io.crossdock.master.result;

import static java.util.Objects.requireNonNull;

import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result that the master computed itself. */
public final class MaterializedResult implements StatementResult {
  private final @Nullable List<ResultColumn> columns;
  private final Iterator<List<ScalarValue>> rows;
  private final String commandTag;

  private MaterializedResult(
      @Nullable List<ResultColumn> columns, List<List<ScalarValue>> rows, String commandTag) {
    this.columns = columns;
    this.rows = rows.iterator();
    this.commandTag = commandTag;
  }

  public static StatementResult ofCommand(String commandTag) {
    return new MaterializedResult(null, List.of(), commandTag);
  }

  public static StatementResult ofRows(
      List<ResultColumn> columns, List<List<ScalarValue>> rows, String commandTag) {
    return new MaterializedResult(columns, rows, commandTag);
  }

  @Override
  public @Nullable List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public @Nullable RowBatch readBatch() {
    if (!rows.hasNext()) {
      return null;
    }
    RowBuffer buffer =
        new RowBuffer(requireNonNull(columns).stream().map(ResultColumn::type).toList());
    while (rows.hasNext() && buffer.getRowCount() < RowBatch.MAX_ROW_COUNT) {
      buffer.appendValues(rows.next());
    }
    return buffer.getBatch();
  }

  @Override
  public String getCommandTag() {
    return commandTag;
  }

  @Override
  public void close() {}
}
