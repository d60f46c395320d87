package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;

/**
 * The value of a scalar subquery: NULL for no rows, and SQLSTATE 21000 for more than one. The state
 * is the row count and the value.
 */
public final class SingleValueAccumulator extends CompositeAccumulator {
  private final CountAccumulator counts = addPart(new CountAccumulator(new StateWords()), 1);
  private final Accumulator values;

  public SingleValueAccumulator(Accumulator values) {
    this.values = addPart(values, 1);
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    counts.addRows(groupIds, List.of(), rowCount);
    values.addRows(groupIds, arguments, rowCount);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    for (int i = 0; i < count; i++) {
      if (counts.getCount(groupIds[i]) > 1) {
        throw new QueryException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
    }
    values.readResults(groupIds, count, results);
  }
}
