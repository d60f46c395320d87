package io.crossdock.connectors.parquet;

import io.crossdock.connectors.parquet.CachedColumn.Block;
import io.crossdock.connectors.parquet.CachedColumn.DictionaryBlock;
import io.crossdock.connectors.parquet.CachedColumn.ExchangeBlock;
import io.crossdock.connectors.parquet.CachedColumn.PackedBlock;
import io.crossdock.connectors.parquet.CachedColumn.SparseBlock;
import io.crossdock.parquet.read.ColumnReader;
import io.crossdock.parquet.read.SparseRows;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BitUnpacker;
import io.crossdock.vector.encoding.ColumnDecoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads cached columns of one type. Each call reads from one block, starting at its first row. */
final class CachedColumnReader implements ColumnReader {
  /** From this mean length, copying runs of unpacked values is faster than unpacking each row. */
  private static final int MIN_RUN_LENGTH = 32;

  private final ColumnDecoder valueDecoder;
  private final FlatVector flatOutput;
  private final DictionaryVector dictionaryOutput;
  private final SparseRows sparseRows;
  private int[] valueRows = new int[0];
  private int[] denseInts = new int[0];
  private long[] denseLongs = new long[0];
  private List<Block> blocks = List.of();

  CachedColumnReader(DataType type) {
    valueDecoder = new ColumnDecoder(type);
    flatOutput = FlatVector.create(type);
    dictionaryOutput = new DictionaryVector(type);
    sparseRows = new SparseRows(type);
  }

  void openColumn(CachedColumn column) {
    blocks = column.blocks();
  }

  @Override
  public ColumnVector readRows(int firstRow, int @Nullable [] selection, int count) {
    return readBlock(blocks.get(firstRow / RowBatch.MAX_ROW_COUNT), selection, count);
  }

  private ColumnVector readBlock(Block block, int @Nullable [] selection, int count) {
    return switch (block) {
      case PackedBlock packed -> {
        flatOutput.reset(count);
        if (flatOutput instanceof IntVector ints) {
          unpackInts(packed, selection, count, ints.getValues());
        } else {
          unpackLongs(packed, selection, count, ((LongVector) flatOutput).getValues());
        }
        yield flatOutput;
      }
      case DictionaryBlock(PackedBlock indexes, FlatVector dictionary) -> {
        unpackInts(indexes, selection, count, dictionaryOutput.reset(dictionary, count));
        yield dictionaryOutput;
      }
      case SparseBlock(int valueCount, PackedBlock rows, Block values) -> {
        if (valueRows.length < valueCount) {
          valueRows = new int[2 * valueCount];
        }
        unpackInts(rows, null, valueCount, valueRows);
        int selectedCount = sparseRows.selectValues(valueRows, valueCount, 0, selection, count);
        yield sparseRows.expandValues(
            readBlock(values, sparseRows.getValueIndexes(), selectedCount).getBase(), count);
      }
      case ExchangeBlock(byte[] bytes) -> {
        valueDecoder.decodeRows(bytes, 0, selection, count, flatOutput);
        yield flatOutput;
      }
    };
  }

  /** A deletion vector leaves such a selection. */
  private static boolean hasLongRuns(int[] selection, int count) {
    return count >= MIN_RUN_LENGTH && (selection[count - 1] + 1 - count) * MIN_RUN_LENGTH <= count;
  }

  /** Copies the selected elements of the array {@code values} to the array {@code output}. */
  private static void copyRuns(Object values, int[] selection, int count, Object output) {
    int start = 0;
    while (start < count) {
      int end = start + findRunLength(selection, start, count);
      System.arraycopy(values, selection[start], output, start, end - start);
      start = end;
    }
  }

  private static int findRunLength(int[] selection, int start, int count) {
    int mismatch =
        Arrays.mismatch(
            selection,
            start,
            count,
            BlockScanner.ALL_ROWS,
            selection[start],
            selection[start] + count - start);
    return mismatch < 0 ? count - start : mismatch;
  }

  private void unpackInts(PackedBlock block, int @Nullable [] selection, int count, int[] output) {
    byte[] bytes = block.bytes();
    int bitWidth = block.bitWidth();
    int min = (int) block.min();
    if (selection == null) {
      BitUnpacker.unpackInts(bytes, 0, bitWidth, min, output, 0, count);
      return;
    }
    if (hasLongRuns(selection, count)) {
      denseInts = denseInts.length == 0 ? new int[RowBatch.MAX_ROW_COUNT] : denseInts;
      unpackInts(block, null, selection[count - 1] + 1, denseInts);
      copyRuns(denseInts, selection, count, output);
      return;
    }
    long mask = (1L << bitWidth) - 1;
    for (int i = 0; i < count; i++) {
      int bit = selection[i] * bitWidth;
      output[i] = min + (int) (BitUnpacker.loadBits(bytes, 0, bit) & mask);
    }
  }

  private void unpackLongs(
      PackedBlock block, int @Nullable [] selection, int count, long[] output) {
    byte[] bytes = block.bytes();
    int bitWidth = block.bitWidth();
    long min = block.min();
    if (selection == null) {
      BitUnpacker.unpackLongs(bytes, 0, bitWidth, min, output, 0, count);
      return;
    }
    if (hasLongRuns(selection, count)) {
      denseLongs = denseLongs.length == 0 ? new long[RowBatch.MAX_ROW_COUNT] : denseLongs;
      unpackLongs(block, null, selection[count - 1] + 1, denseLongs);
      copyRuns(denseLongs, selection, count, output);
      return;
    }
    long mask = (1L << bitWidth) - 1;
    for (int i = 0; i < count; i++) {
      int bit = selection[i] * bitWidth;
      output[i] = min + (BitUnpacker.loadBits(bytes, 0, bit) & mask);
    }
  }
}
