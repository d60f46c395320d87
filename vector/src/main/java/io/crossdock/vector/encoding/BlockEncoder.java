package io.crossdock.vector.encoding;

import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows as a block: {@code version:byte rowCount:int} and one {@link ColumnEncoder} column
 * per type. A block does not record its types. Not thread-safe.
 */
public final class BlockEncoder {
  static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 5;

  private final List<ColumnEncoder> encoders;
  private final @Nullable BlockCompressor compressor;
  private int uncompressedBytes;

  public BlockEncoder(List<DataType> types) {
    this(types, BlockCompression.NONE);
  }

  /** {@code compression} spends CPU time on smaller blocks; see {@link BlockCompressor}. */
  public BlockEncoder(List<DataType> types, BlockCompression compression) {
    compressor =
        compression == BlockCompression.NONE
            ? null
            : new BlockCompressor(compression == BlockCompression.ALL);
    encoders = types.stream().map(type -> new ColumnEncoder(type, compressor)).toList();
  }

  /** Returns the size of the last block before compression. */
  public int getUncompressedBytes() {
    return uncompressedBytes;
  }

  /** Appends a block of {@code count} consecutive rows of {@code batch} to {@code sink}. */
  public void encodeRange(RowBatch batch, int offset, int count, ByteSink sink) {
    int start = startBlock(count, sink);
    for (int column = 0; column < encoders.size(); column++) {
      encoders.get(column).encodeRange(batch.getColumn(column), offset, count, sink);
    }
    finishBlock(start, sink);
  }

  /** Appends a block of the rows {@code rows[offset]} to {@code rows[offset + count - 1]}. */
  public void encodeRows(RowBatch batch, int[] rows, int offset, int count, ByteSink sink) {
    int start = startBlock(count, sink);
    for (int column = 0; column < encoders.size(); column++) {
      encoders.get(column).encodeRows(batch.getColumn(column), rows, offset, count, sink);
    }
    finishBlock(start, sink);
  }

  private int startBlock(int rowCount, ByteSink sink) {
    int start = sink.getSize();
    if (compressor != null) {
      compressor.startBlock(sink);
    }
    sink.write(FORMAT_VERSION);
    sink.writeInt(rowCount);
    return start;
  }

  private void finishBlock(int start, ByteSink sink) {
    uncompressedBytes = sink.getSize() - start;
    if (compressor != null) {
      compressor.finishBlock(sink);
    }
  }
}
