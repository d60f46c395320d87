package io.crossdock.execution.window;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns rows to tumbling or hopping windows. Each pass over a batch returns one window per row,
 * the latest first.
 */
public final class TimeWindowOperator extends TransformOperator {
  private final PlanNode.TimeWindow node;
  private final int timeIndex;
  private final RowSelector selector;
  private final LongVector starts;
  private final LongVector ends;
  private long[] scratch = new long[0];
  private int[] rows = new int[0];

  /** How far the start of this pass's window is before that of a row's latest window. */
  private long passOffsetMicros;

  public TimeWindowOperator(PlanNode.TimeWindow node) {
    this.node = node;
    timeIndex = ColumnLayout.getIndex(node.input().getOutputColumns(), node.timeColumn());
    selector = new RowSelector(node.input().getOutputTypes());
    starts = new LongVector(node.startColumn().type());
    ends = new LongVector(node.endColumn().type());
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    int count = assignWindows(batch.getColumn(timeIndex), batch.rowCount());
    passOffsetMicros += node.slideMicros();
    if (passOffsetMicros >= node.sizeMicros()) {
      passOffsetMicros = 0;
      releaseInput();
    }
    List<ColumnVector> columns =
        new ArrayList<>(
            (count == batch.rowCount() ? batch : selector.selectRows(batch, rows, count))
                .columns());
    columns.add(starts);
    columns.add(ends);
    return new RowBatch(columns, count);
  }

  private int assignWindows(ColumnVector timeColumn, int rowCount) {
    if (rows.length < rowCount) {
      rows = new int[rowCount];
      scratch = new long[rowCount];
    }
    long[] times = IntegerColumns.readValues(timeColumn, rowCount, scratch);
    boolean mayHaveNulls = timeColumn.mayHaveNulls();
    starts.reset(rowCount);
    ends.reset(rowCount);
    long[] startValues = starts.getValues();
    long[] endValues = ends.getValues();
    long slide = node.slideMicros();
    long latestStart = 0;
    int count = 0;
    try {
      for (int row = 0; row < rowCount; row++) {
        if (mayHaveNulls && timeColumn.isNull(row)) {
          continue;
        }
        // Consecutive rows mostly share a window, which saves the division.
        if (Long.compareUnsigned(times[row] - latestStart, slide) >= 0) {
          latestStart = Math.subtractExact(times[row], Math.floorMod(times[row], slide));
        }
        startValues[count] = Math.subtractExact(latestStart, passOffsetMicros);
        endValues[count] = Math.addExact(startValues[count], node.sizeMicros());
        rows[count] = row;
        count += times[row] < endValues[count] ? 1 : 0;
      }
    } catch (ArithmeticException e) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "window bound is out of range for type " + starts.getType(),
          e);
    }
    starts.resize(count);
    ends.resize(count);
    return count;
  }
}
