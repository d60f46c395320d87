package io.crossdock.execution.join;

import io.crossdock.execution.hash.ColumnStore;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Materializes columns of the probe and build sides for pairs of rows. */
final class PairGatherer {
  private final List<Column> columns;
  private final int[] probeIndexes;
  private final @Nullable ColumnStore[] buildColumns;
  private final RowSelector probeSelector;
  private final FlatVector[] flatVectors;
  private final DictionaryVector[] dictionaryVectors;

  /** A column of neither side is the mark. */
  PairGatherer(PlanNode.Join join, JoinTable table, List<Column> columns) {
    this.columns = columns;
    List<Column> probeLayout = join.left().getOutputColumns();
    List<Column> buildLayout = join.right().getOutputColumns();
    List<DataType> types = ColumnLayout.getTypes(columns);
    probeIndexes = new int[columns.size()];
    buildColumns = new ColumnStore[columns.size()];
    for (int i = 0; i < probeIndexes.length; i++) {
      probeIndexes[i] = ColumnLayout.findIndex(probeLayout, columns.get(i));
      if (probeIndexes[i] < 0 && !columns.get(i).equals(join.markColumn())) {
        buildColumns[i] = table.columns[ColumnLayout.getIndex(buildLayout, columns.get(i))];
      }
    }
    probeSelector = new RowSelector(types);
    flatVectors = types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    dictionaryVectors = types.stream().map(DictionaryVector::new).toArray(DictionaryVector[]::new);
  }

  /**
   * Returns {@code count} rows, valid until the next call.
   *
   * @param probeBatch null to make the probe columns NULL
   * @param probeRows null for all rows of {@code probeBatch}, which are then not copied
   */
  RowBatch gatherPairs(
      @Nullable RowBatch probeBatch,
      int @Nullable [] probeRows,
      int[] buildRows,
      int count,
      @Nullable ColumnVector marks) {
    ColumnVector[] output = new ColumnVector[probeIndexes.length];
    for (int i = 0; i < output.length; i++) {
      ColumnStore column = buildColumns[i];
      if (column != null) {
        output[i] = column.gatherRows(buildRows, count, flatVectors[i], dictionaryVectors[i]);
      } else if (probeIndexes[i] < 0) {
        output[i] = Objects.requireNonNull(marks);
      } else if (probeBatch == null) {
        output[i] = ConstantVector.of(columns.get(i).type(), ScalarValue.ofNull(), count);
      } else {
        ColumnVector input = probeBatch.getColumn(probeIndexes[i]);
        output[i] =
            probeRows == null ? input : probeSelector.selectRows(i, input, probeRows, count);
      }
    }
    return RowBatch.of(count, output);
  }
}
