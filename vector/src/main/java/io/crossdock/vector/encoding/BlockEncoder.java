package io.crossdock.vector.encoding;

import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.List;

/**
 * Encodes rows as a block: {@code version:byte rowCount:int} and one {@link ColumnEncoder} column
 * per type. A block does not record its types. Not thread-safe.
 */
public final class BlockEncoder {
  static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 5;

  private final List<ColumnEncoder> encoders;

  public BlockEncoder(List<DataType> types) {
    encoders = types.stream().map(ColumnEncoder::new).toList();
  }

  /** Appends a block of {@code count} consecutive rows of {@code batch} to {@code sink}. */
  public void encodeRange(RowBatch batch, int offset, int count, ByteSink sink) {
    writeHeader(count, sink);
    for (int column = 0; column < encoders.size(); column++) {
      encoders.get(column).encodeRange(batch.getColumn(column), offset, count, sink);
    }
  }

  /** Appends a block of the rows {@code rows[offset]} to {@code rows[offset + count - 1]}. */
  public void encodeRows(RowBatch batch, int[] rows, int offset, int count, ByteSink sink) {
    writeHeader(count, sink);
    for (int column = 0; column < encoders.size(); column++) {
      encoders.get(column).encodeRows(batch.getColumn(column), rows, offset, count, sink);
    }
  }

  private static void writeHeader(int rowCount, ByteSink sink) {
    sink.write(FORMAT_VERSION);
    sink.writeInt(rowCount);
  }
}
