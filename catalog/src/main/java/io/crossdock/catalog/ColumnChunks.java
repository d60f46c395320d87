package io.crossdock.catalog;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.parquet.read.FieldReader;
import io.crossdock.parquet.read.PageRun;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Reads the few columns whose values a master needs, one whole chunk at a time. */
final class ColumnChunks {
  private ColumnChunks() {}

  static boolean matchesAllValues(
      BlobStore blobStore,
      String location,
      ParquetFooter footer,
      ParquetField field,
      TableColumn column,
      Predicate<ScalarValue> predicate) {
    try (BlobReader blob = blobStore.openReader(location)) {
      for (RowGroupMetadata rowGroup : footer.rowGroups()) {
        FieldReader reader = openChunk(blob, rowGroup, field, column);
        for (int firstRow = 0; firstRow < rowGroup.rowCount(); firstRow += RowBatch.MAX_ROW_COUNT) {
          int rowCount = Math.min(RowBatch.MAX_ROW_COUNT, rowGroup.rowCount() - firstRow);
          ColumnVector values = reader.readRows(firstRow, null, rowCount);
          for (int row = 0; row < rowCount; row++) {
            if (!predicate.test(ScalarValue.readRow(values, row))) {
              return false;
            }
          }
        }
      }
      return true;
    } catch (IOException | RuntimeException failure) {
      throw ParquetFormatException.describeFailure(location, failure);
    }
  }

  static FieldReader openChunk(
      BlobReader blob, RowGroupMetadata rowGroup, ParquetField field, TableColumn column)
      throws IOException {
    FieldReader reader = FieldReader.create(field, column);
    ByteRange range = ByteRange.ofChunk(rowGroup.getChunk(field.requireLeaf()));
    byte[] bytes = new byte[range.length() + LittleEndian.PADDING_BYTES];
    blob.readFully(range.offset(), bytes, 0, range.length());
    reader.openRowGroup(rowGroup, _ -> List.of(new PageRun(bytes, 0, range.length(), 0)));
    return reader;
  }
}
