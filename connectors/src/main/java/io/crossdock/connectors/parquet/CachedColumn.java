package io.crossdock.connectors.parquet;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.read.ColumnReader;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.encoding.ColumnDecoder;
import io.crossdock.vector.encoding.ColumnEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column chunk in the exchange encoding, which gives random access to rows. Immutable. A block is
 * the {@link RowBatch#MAX_ROW_COUNT} rows that a scan processes together.
 */
record CachedColumn(List<Block> blocks, long sizeBytes) {
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  /**
   * One block.
   *
   * @param bytes the values, or the indexes into {@code dictionary}, which the blocks share
   */
  record Block(byte[] bytes, @Nullable FlatVector dictionary, ColumnBounds bounds) {}

  /** Encodes a chunk one block at a time. */
  static final class Builder {
    private final ColumnEncoder valueEncoder;
    private final ColumnEncoder indexEncoder = new ColumnEncoder(DataType.INTEGER);
    private final IntVector indexes = new IntVector(DataType.INTEGER);
    private final ByteSink sink = new ByteSink();
    private final List<Block> blocks = new ArrayList<>();
    private long sizeBytes;

    Builder(DataType type) {
      valueEncoder = new ColumnEncoder(type);
    }

    int getBlockCount() {
      return blocks.size();
    }

    void addBlock(ColumnVector vector, int rowCount) {
      sink.clear();
      FlatVector dictionary = null;
      if (vector instanceof DictionaryVector encoded) {
        dictionary = encoded.getBase();
        indexes.reset(rowCount);
        System.arraycopy(encoded.getIndexes(), 0, indexes.getValues(), 0, rowCount);
        indexEncoder.encodeRange(indexes, 0, rowCount, sink);
        if (blocks.isEmpty() || blocks.getLast().dictionary() != dictionary) {
          sizeBytes += dictionary.getRetainedBytes() + getBorrowedBytes(dictionary);
        }
      } else {
        valueEncoder.encodeRange(vector, 0, rowCount, sink);
      }
      blocks.add(new Block(sink.toByteArray(), dictionary, computeBounds(vector, rowCount)));
      sizeBytes += sink.getSize() + BLOCK_OVERHEAD_BYTES;
    }

    /** Returns the column, and prepares for the next chunk. */
    CachedColumn finishColumn() {
      CachedColumn column = new CachedColumn(List.copyOf(blocks), sizeBytes);
      blocks.clear();
      sizeBytes = 0;
      return column;
    }

    private static long getBorrowedBytes(FlatVector dictionary) {
      return dictionary instanceof BytesVector bytes && bytes.getDataSize() == 0
          ? bytes.getData().length
          : 0;
    }

    private static ColumnBounds computeBounds(ColumnVector vector, int rowCount) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      if (vector instanceof LongVector longs && !longs.mayHaveNulls()) {
        long[] values = longs.getValues();
        for (int i = 0; i < rowCount; i++) {
          min = Math.min(min, values[i]);
          max = Math.max(max, values[i]);
        }
      } else if (vector instanceof IntVector ints && !ints.mayHaveNulls()) {
        int[] values = ints.getValues();
        for (int i = 0; i < rowCount; i++) {
          min = Math.min(min, values[i]);
          max = Math.max(max, values[i]);
        }
      }
      return min > max
          ? ColumnBounds.UNKNOWN
          : new ColumnBounds(new LongValue(min), new LongValue(max), false, true);
    }
  }

  /**
   * Reads cached columns of one type. Each call reads from one block, starting at its first row.
   */
  static final class Reader implements ColumnReader {
    private final ColumnDecoder valueDecoder;
    private final ColumnDecoder indexDecoder = new ColumnDecoder(DataType.INTEGER);
    private final IntVector indexes = new IntVector(DataType.INTEGER);
    private final FlatVector flatOutput;
    private final DictionaryVector dictionaryOutput;
    private List<Block> blocks = List.of();

    Reader(DataType type) {
      valueDecoder = new ColumnDecoder(type);
      flatOutput = FlatVector.create(type);
      dictionaryOutput = new DictionaryVector(type);
    }

    void openColumn(CachedColumn column) {
      blocks = column.blocks();
    }

    @Override
    public ColumnVector readRows(int firstRow, int @Nullable [] selection, int count) {
      Block block = blocks.get(firstRow / RowBatch.MAX_ROW_COUNT);
      FlatVector dictionary = block.dictionary();
      if (dictionary == null) {
        valueDecoder.decodeRows(block.bytes(), 0, selection, count, flatOutput);
        return flatOutput;
      }
      indexDecoder.decodeRows(block.bytes(), 0, selection, count, indexes);
      System.arraycopy(indexes.getValues(), 0, dictionaryOutput.reset(dictionary, count), 0, count);
      return dictionaryOutput;
    }
  }
}
