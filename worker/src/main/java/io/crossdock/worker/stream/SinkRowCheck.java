package io.crossdock.worker.stream;

import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.table.PartitionTransforms;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.stream.IntStream;

/** Fails for a row before the table's writer would, so that its event is isolated. */
final class SinkRowCheck extends TransformOperator {
  private final WriteTarget target;
  private final List<FlatVector> partitionColumns;
  private final List<Boolean> hasFixedLengths;

  SinkRowCheck(WriteTarget target) {
    this.target = target;
    hasFixedLengths = target.columns().stream().map(SinkRowCheck::hasFixedLength).toList();
    partitionColumns = PartitionTransforms.createPartitionColumns(target);
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    List<TableColumn> columns = target.columns();
    for (int i = 0; i < columns.size(); i++) {
      ColumnVector column = batch.getColumn(i);
      if (!columns.get(i).nullable()
          && column.mayHaveNulls()
          && IntStream.range(0, batch.rowCount()).anyMatch(column::isNull)) {
        throw new QueryException(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \"%s\" violates not-null constraint"
                .formatted(columns.get(i).name()));
      }
      for (int row = 0; hasFixedLengths.get(i) && row < batch.rowCount(); row++) {
        checkFixedLengths(columns.get(i), column.getBase(), column.getBaseIndex(row));
      }
    }
    PartitionTransforms.applyTransforms(target, batch, partitionColumns);
    return batch;
  }

  private static boolean hasFixedLength(TableColumn column) {
    return (column.modifier() != null && column.modifier().isFixedLength())
        || column.children().stream().anyMatch(SinkRowCheck::hasFixedLength);
  }

  private static void checkFixedLengths(TableColumn column, FlatVector values, int row) {
    if (values.isNull(row)) {
      return;
    }
    if (values instanceof ArrayVector arrays) {
      // The elements of a map are rows of its children.
      TableColumn element =
          column.type().kind() == TypeKind.MAP ? column : column.children().getFirst();
      for (int i = 0; i < arrays.getLengths()[row]; i++) {
        checkFixedLengths(element, arrays.getElements(), arrays.getStarts()[row] + i);
      }
    } else if (values instanceof RowVector rows) {
      for (int i = 0; i < rows.getFields().size(); i++) {
        checkFixedLengths(column.children().get(i), rows.getFields().get(i), row);
      }
    } else if (values instanceof BytesVector bytes
        && column.modifier() != null
        && column.modifier().isFixedLength()) {
      column.modifier().checkFixedLength(bytes.getLengths()[row]);
    }
  }
}
