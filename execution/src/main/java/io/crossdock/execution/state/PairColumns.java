package io.crossdock.execution.state;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers columns of both inputs of a join for pairs of rows. Not thread-safe. */
final class PairColumns {
  private final List<Column> columns;
  private final int[] leftIndexes;
  private final int[] rightIndexes;
  private final RowSelector selector;

  PairColumns(PlanNode.Join join, List<Column> columns) {
    this.columns = columns;
    leftIndexes = columns.stream().mapToInt(join.left().getOutputColumns()::indexOf).toArray();
    rightIndexes = columns.stream().mapToInt(join.right().getOutputColumns()::indexOf).toArray();
    selector = new RowSelector(ColumnLayout.getTypes(columns));
  }

  /**
   * Returns a mutable list of vectors that are valid until the next call. Without {@code other},
   * the columns that {@code probe} lacks are NULL.
   */
  List<ColumnVector> selectColumns(
      boolean isProbeLeft,
      WeightedRows probe,
      int[] probeRows,
      @Nullable WeightedRows other,
      int[] otherRows,
      int count) {
    List<ColumnVector> vectors = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      int probeIndex = (isProbeLeft ? leftIndexes : rightIndexes)[i];
      int otherIndex = (isProbeLeft ? rightIndexes : leftIndexes)[i];
      if (probeIndex >= 0) {
        vectors.add(selector.selectRows(i, probe.getColumn(probeIndex), probeRows, count));
      } else if (other != null) {
        vectors.add(selector.selectRows(i, other.getColumn(otherIndex), otherRows, count));
      } else {
        vectors.add(ConstantVector.of(columns.get(i).type(), ScalarValue.ofNull(), count));
      }
    }
    return vectors;
  }
}
