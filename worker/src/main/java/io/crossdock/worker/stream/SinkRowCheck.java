package io.crossdock.worker.stream;

import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.table.PartitionTransforms;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.stream.IntStream;

/** Fails for a row before the table's writer would, so that its event is isolated. */
final class SinkRowCheck extends TransformOperator {
  private final WriteTarget target;
  private final List<FlatVector> partitionColumns;

  SinkRowCheck(WriteTarget target) {
    this.target = target;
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
    }
    PartitionTransforms.applyTransforms(target, batch, partitionColumns);
    return batch;
  }
}
