package io.crossdock.connectors.parquet;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;

/** Reads the {@link PlanNode.ChangeColumns} of one task's write. */
final class ChangeCollector {
  private final int fileIndex;
  private final int countIndex;
  private final RowSelector selector;
  private final int[] selection = new int[RowBatch.MAX_ROW_COUNT];
  private final List<String> replacedFiles = new ArrayList<>();
  private long changedRowCount;

  ChangeCollector(PlanNode input, PlanNode.ChangeColumns columns) {
    fileIndex = input.getOutputColumns().indexOf(columns.replacedFile());
    countIndex = input.getOutputColumns().indexOf(columns.changedRowCount());
    selector = new RowSelector(input.getOutputTypes());
  }

  /** Returns the rows of {@code batch} to write, which are valid until the next call. */
  RowBatch collectChanges(RowBatch batch) {
    ColumnVector files = batch.getColumn(fileIndex);
    ColumnVector counts = batch.getColumn(countIndex);
    int selectedCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      changedRowCount += counts.getLong(row);
      if (files.isNull(row)) {
        selection[selectedCount++] = row;
      } else {
        replacedFiles.add(files.getString(row));
      }
    }
    return selectedCount == batch.rowCount()
        ? batch
        : selector.selectRows(batch, selection, selectedCount);
  }

  WriteResult createResult(List<WrittenFile> files) {
    return new WriteResult(files, List.copyOf(replacedFiles), changedRowCount);
  }
}
