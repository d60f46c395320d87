package io.crossdock.vector.encoding;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.util.List;

/** Decodes the blocks of a {@link BlockEncoder} with the same types into reused vectors. */
public final class BlockDecoder {
  private final List<ColumnDecoder> decoders;
  private final BlockDecompressor decompressor = new BlockDecompressor();

  public BlockDecoder(List<DataType> types) {
    decoders = types.stream().map(ColumnDecoder::new).toList();
  }

  private static int getRowCount(byte[] bytes, int offset) {
    return (int) ByteSink.INTS.get(bytes, offset + 1);
  }

  /** Returns the size of the decompression buffers, which a batch does not count. */
  public long getBufferBytes() {
    return decompressor.getRetainedBytes();
  }

  /** Returns a batch that is valid until the next call and while {@code bytes} is unchanged. */
  public RowBatch decode(byte[] bytes, int offset) {
    if (bytes[offset] == BlockCompressor.FORMAT_VERSION) {
      return decode(decompressor.decompressBlock(bytes, offset), 0);
    }
    if (bytes[offset] != BlockEncoder.FORMAT_VERSION) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "block format version %d is not %d"
              .formatted(bytes[offset], BlockEncoder.FORMAT_VERSION));
    }
    ColumnVector[] columns = new ColumnVector[decoders.size()];
    int position = offset + BlockEncoder.HEADER_BYTES;
    for (int column = 0; column < columns.length; column++) {
      columns[column] = decoders.get(column).decode(bytes, position);
      position += ColumnDecoder.getByteLength(bytes, position);
    }
    return RowBatch.of(getRowCount(bytes, offset), columns);
  }
}
