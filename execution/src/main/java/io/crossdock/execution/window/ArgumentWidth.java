package io.crossdock.execution.window;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.List;

/** The size of the arguments of a window call in the rows of {@link Partitions}. */
final class ArgumentWidth {
  private final Partitions partitions;
  private final int[] columnIndexes;
  private long literalBytes = 1;

  ArgumentWidth(WindowCall call, List<Column> inputColumns, Partitions partitions) {
    this.partitions = partitions;
    List<Column> columns = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      columns.addAll(Expressions.findColumns(argument));
      if (argument instanceof Expression.Literal literal) {
        literalBytes += ConstantVector.of(literal.type(), literal.value(), 1).getMaxRowBytes();
      }
    }
    columnIndexes = ColumnLayout.getIndexes(inputColumns, columns);
  }

  /** Returns the number of rows whose arguments fit in {@link RowBatch#MAX_BYTES}, at least 1. */
  int getRowsPerBatch() {
    return (int) Math.max(1, RowBatch.MAX_BYTES / getMaxRowBytes(partitions.getBatch()));
  }

  /** Returns an upper bound of the size of the arguments in one row of {@code batch}. */
  long getMaxRowBytes(RowBatch batch) {
    long rowBytes = literalBytes;
    for (int index : columnIndexes) {
      rowBytes += batch.getColumn(index).getBase().getMaxEntryBytes();
    }
    return rowBytes;
  }
}
