package io.crossdock.parquet.pruning;

import io.crossdock.parquet.format.ParquetFooter;
import org.apache.parquet.format.ColumnMetaData;

/**
 * Bytes of a file to read.
 *
 * @param firstRow for a range of data pages, the index of their first row in the row group
 */
public record ByteRange(long offset, int length, int firstRow) {
  public static ByteRange ofChunk(ColumnMetaData chunk) {
    return new ByteRange(ParquetFooter.getChunkStart(chunk), (int) chunk.total_compressed_size, 0);
  }

  public long getEnd() {
    return offset + length;
  }
}
