package io.crossdock.catalog;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.parquet.read.FieldReader;
import io.crossdock.parquet.read.PageRun;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobReader;
import java.io.IOException;
import java.util.List;

/** Reads the few columns whose values a master needs, one whole chunk at a time. */
final class ColumnChunks {
  private ColumnChunks() {}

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
