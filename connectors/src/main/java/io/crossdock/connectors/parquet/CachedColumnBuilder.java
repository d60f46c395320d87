package io.crossdock.connectors.parquet;

import io.crossdock.connectors.parquet.CachedColumn.Block;
import io.crossdock.connectors.parquet.CachedColumn.DictionaryBlock;
import io.crossdock.connectors.parquet.CachedColumn.ExchangeBlock;
import io.crossdock.connectors.parquet.CachedColumn.PackedBlock;
import io.crossdock.connectors.parquet.CachedColumn.SparseBlock;
import io.crossdock.parquet.read.SparseRows;
import io.crossdock.parquet.write.BitPacker;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BitUnpacker;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.encoding.ColumnEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes a {@link CachedColumn} one block at a time. */
final class CachedColumnBuilder {
  private static final int BLOCK_OVERHEAD_BYTES = 80;

  private final ColumnEncoder valueEncoder;
  private final FlatVector sparseValues;
  private final ByteSink sink = new ByteSink();
  private final List<Block> blocks = new ArrayList<>();
  private final long[] differences = new long[RowBatch.MAX_ROW_COUNT];
  private final int[] valueRows = new int[RowBatch.MAX_ROW_COUNT];
  private long sizeBytes;

  CachedColumnBuilder(DataType type) {
    valueEncoder = new ColumnEncoder(type);
    sparseValues = FlatVector.create(type);
  }

  int getBlockCount() {
    return blocks.size();
  }

  void addBlock(ColumnVector vector, int rowCount) {
    blocks.add(encodeBlock(vector, rowCount));
  }

  /** Returns the column, and prepares for the next chunk. */
  CachedColumn finishColumn() {
    CachedColumn column = new CachedColumn(List.copyOf(blocks), sizeBytes);
    blocks.clear();
    sizeBytes = 0;
    return column;
  }

  private Block encodeBlock(ColumnVector vector, int rowCount) {
    if (vector instanceof DictionaryVector encoded) {
      FlatVector dictionary = encoded.getBase();
      if (blocks.isEmpty()
          || !(blocks.getLast() instanceof DictionaryBlock last
              && last.dictionary() == dictionary)) {
        sizeBytes += dictionary.getRetainedBytes() + getBorrowedBytes(dictionary);
      }
      return new DictionaryBlock(packInts(encoded.getIndexes(), rowCount), dictionary);
    }
    if (vector instanceof FlatVector flat && flat.mayHaveNulls()) {
      int valueCount = 0;
      for (int row = 0; row < rowCount; row++) {
        valueRows[valueCount] = row;
        valueCount += flat.isNull(row) ? 0 : 1;
      }
      if (SparseRows.isSparse(flat.getType(), valueCount, rowCount)) {
        sparseValues.selectRows(flat, valueRows, valueCount);
        return new SparseBlock(
            valueCount, packInts(valueRows, valueCount), encodeValues(sparseValues, valueCount));
      }
      if (valueCount < rowCount) {
        return encodeForExchange(vector, rowCount);
      }
    }
    return encodeValues(vector, rowCount);
  }

  /** No row of an integer vector is NULL. */
  private Block encodeValues(ColumnVector vector, int count) {
    return switch (vector) {
      case IntVector ints -> packInts(ints.getValues(), count);
      case LongVector longs -> packLongs(longs, count);
      default -> encodeForExchange(vector, count);
    };
  }

  private PackedBlock packInts(int[] values, int count) {
    int min = count == 0 ? 0 : values[0];
    int max = min;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    for (int i = 0; i < count; i++) {
      differences[i] = (long) values[i] - min;
    }
    return packDifferences(count, min, max);
  }

  private Block packLongs(LongVector vector, int count) {
    long[] values = vector.getValues();
    long min = count == 0 ? 0 : values[0];
    long max = min;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    if (BitPacker.getBitWidth(max - min) > BitUnpacker.MAX_SINGLE_LOAD_BIT_WIDTH) {
      return encodeForExchange(vector, count);
    }
    for (int i = 0; i < count; i++) {
      differences[i] = values[i] - min;
    }
    return packDifferences(count, min, max);
  }

  private PackedBlock packDifferences(int count, long min, long max) {
    int bitWidth = BitPacker.getBitWidth(max - min);
    int paddedCount = Math.ceilDiv(count, Byte.SIZE) * Byte.SIZE;
    Arrays.fill(differences, count, paddedCount, 0);
    sink.clear();
    BitPacker.packLongs(differences, 0, paddedCount, bitWidth, sink);
    sink.allocate(ByteSink.PADDING_BYTES);
    return new PackedBlock(takeBytes(), bitWidth, min, max);
  }

  private ExchangeBlock encodeForExchange(ColumnVector vector, int count) {
    sink.clear();
    valueEncoder.encodeRange(vector, 0, count, sink);
    return new ExchangeBlock(takeBytes());
  }

  private byte[] takeBytes() {
    sizeBytes += sink.getSize() + BLOCK_OVERHEAD_BYTES;
    return sink.toByteArray();
  }

  private static long getBorrowedBytes(FlatVector dictionary) {
    return dictionary instanceof BytesVector bytes && bytes.getDataSize() == 0
        ? bytes.getData().length
        : 0;
  }
}
