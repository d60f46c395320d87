package io.crossdock.connectors.parquet;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.FileVersion;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/** Reads the {@link PlanNode.ChangeColumns} of one task's write. */
final class ChangeCollector {
  private final int fileIndex;
  private final int countIndex;
  private final int positionsIndex;
  private final DeletionVectorWriter vectorWriter;
  private final RowSelector selector;
  private final int[] selection = new int[RowBatch.MAX_ROW_COUNT];
  private final List<String> replacedFiles = new ArrayList<>();
  private long changedRowCount;

  ChangeCollector(
      PlanNode input, PlanNode.ChangeColumns columns, DeletionVectorWriter vectorWriter) {
    this.vectorWriter = vectorWriter;
    positionsIndex =
        columns.deletedPositions() == null
            ? -1
            : input.getOutputColumns().indexOf(columns.deletedPositions());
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
      long rowCount = 1;
      if (files.isNull(row)) {
        selection[selectedCount++] = row;
      } else if (positionsIndex < 0) {
        replacedFiles.add(files.getString(row));
      } else {
        RoaringBitmap positions = decodePositions(batch.getColumn(positionsIndex), row);
        rowCount = positions.getLongCardinality();
        vectorWriter.deleteRows(FileVersion.parseText(files.getString(row)), positions);
      }
      changedRowCount += rowCount * counts.getLong(row);
    }
    return selectedCount == batch.rowCount()
        ? batch
        : selector.selectRows(batch, selection, selectedCount);
  }

  private static RoaringBitmap decodePositions(ColumnVector column, int row) {
    ArrayVector arrays = (ArrayVector) column.getBase();
    int index = column.getBaseIndex(row);
    long[] words = new long[arrays.getLengths()[index]];
    Arrays.setAll(words, i -> arrays.getElements().getLong(arrays.getStarts()[index] + i));
    Arrays.sort(words);
    RoaringBitmapWriter<RoaringBitmap> positions =
        RoaringBitmapWriter.writer().constantMemory().get();
    for (long word : words) {
      int firstPosition = Math.toIntExact((word >>> Integer.SIZE) * Integer.SIZE);
      for (int bits = (int) word; bits != 0; bits &= bits - 1) {
        positions.add(firstPosition + Integer.numberOfTrailingZeros(bits));
      }
    }
    return positions.get();
  }

  /** Returns the result of the task, once {@code dataFiles} and the vectors are durable. */
  CompletableFuture<WriteResult> finishWrite(CompletableFuture<List<WrittenFile>> dataFiles) {
    replacedFiles.addAll(vectorWriter.listEmptiedFiles());
    return dataFiles.thenCombine(
        vectorWriter.flushVectors(),
        (files, vectors) ->
            new WriteResult(files, List.copyOf(replacedFiles), vectors, changedRowCount));
  }
}
