package io.crossdock.connectors.parquet;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.read.ColumnReader;
import io.crossdock.parquet.read.FieldReader;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of a scan: it reads from the cache or the file, and keeps its buffers between row
 * groups.
 */
final class ColumnSource {
  private final int columnIndex;
  private final TableColumn column;
  private @Nullable ColumnReader reader;
  private @Nullable ParquetField decodedField;
  private @Nullable FieldReader fieldReader;
  private @Nullable CachedColumn cachedColumn;
  private @Nullable CachedColumnReader cacheReader;
  private @Nullable CachedColumnBuilder cacheBuilder;

  ColumnSource(int columnIndex, TableColumn column) {
    this.columnIndex = columnIndex;
    this.column = column;
  }

  void openRowGroup(RowGroupPlan plan) {
    ParquetField field = plan.file.findField(columnIndex);
    CachedColumn cached = plan.cachedColumns.get(columnIndex);
    cachedColumn = null;
    if (cached != null) {
      openCachedColumn(cached);
    } else if (field != null) {
      if (fieldReader == null || !field.equals(decodedField)) {
        fieldReader = FieldReader.create(field, column);
        decodedField = field;
      }
      fieldReader.openRowGroup(
          plan.rowGroup, leaf -> Objects.requireNonNull(plan.pageRuns.get(leaf)));
      reader = fieldReader;
    } else if (column.fieldId() == TableColumn.ROW_POSITION.fieldId()) {
      reader = createPositionReader(plan.rowGroup.firstRow());
    } else {
      ConstantVector constant = ConstantVector.of(column.type(), plan.file.getConstant(column), 0);
      reader = (_, _, count) -> constant.resize(count);
    }
  }

  private static ColumnReader createPositionReader(long rowGroupFirstRow) {
    LongVector positions = new LongVector(DataType.BIGINT);
    return (firstRow, selection, count) -> {
      positions.reset(count);
      for (int i = 0; i < count; i++) {
        positions.getValues()[i] =
            rowGroupFirstRow + firstRow + (selection == null ? i : selection[i]);
      }
      return positions;
    };
  }

  private void openCachedColumn(CachedColumn cached) {
    if (cacheReader == null) {
      cacheReader = new CachedColumnReader(column.type());
    }
    cacheReader.openColumn(cached);
    cachedColumn = cached;
    reader = cacheReader;
  }

  /**
   * Transcodes up to {@code maxBlockCount} more blocks of the open chunk. After the last one it
   * switches to the result and returns it; until then it returns null.
   */
  @Nullable CachedColumn transcodeBlocks(RowGroupPlan plan, int maxBlockCount) {
    if (cacheBuilder == null) {
      cacheBuilder = new CachedColumnBuilder(column.type());
    }
    int endBlock = Math.min(plan.getBlockCount(), cacheBuilder.getBlockCount() + maxBlockCount);
    for (int block = cacheBuilder.getBlockCount(); block < endBlock; block++) {
      int rowCount = plan.getBlockRowCount(block);
      cacheBuilder.addBlock(readRows(block, null, rowCount), rowCount);
    }
    if (endBlock == plan.getBlockCount()) {
      openCachedColumn(cacheBuilder.finishColumn());
    }
    return cachedColumn;
  }

  ColumnVector readRows(int block, int @Nullable [] selection, int count) {
    return Objects.requireNonNull(reader)
        .readRows(block * RowBatch.MAX_ROW_COUNT, selection, count);
  }

  ColumnBounds getBlockBounds(int block) {
    return cachedColumn == null ? ColumnBounds.UNKNOWN : cachedColumn.getBlockBounds(block);
  }

  long getRetainedBytes() {
    return fieldReader == null ? 0 : fieldReader.getRetainedBytes();
  }
}
