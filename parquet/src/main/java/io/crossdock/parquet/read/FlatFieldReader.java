package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a column that is not nested. Dictionary-encoded strings stay encoded; numbers are
 * flattened, because kernels are faster on flat arrays.
 */
final class FlatFieldReader implements FieldReader {
  private final LeafColumn leaf;
  private final PageReader pages;
  private final FlatVector flatOutput;
  private final DictionaryVector dictionaryOutput;
  private final SparseRows sparseRows;
  private int[] indexes = new int[0];

  FlatFieldReader(LeafColumn leaf, DataType type) {
    this.leaf = leaf;
    this.pages = new PageReader(leaf, type);
    this.flatOutput = FlatVector.create(type);
    this.sparseRows = new SparseRows(type);
    this.dictionaryOutput = new DictionaryVector(type);
  }

  @Override
  public void openRowGroup(
      RowGroupMetadata rowGroup, Function<LeafColumn, List<PageRun>> pageRuns) {
    pages.openChunk(rowGroup.getChunk(leaf), pageRuns.apply(leaf));
  }

  @Override
  public ColumnVector readRows(int firstRow, int @Nullable [] selection, int count) {
    if (indexes.length < count) {
      indexes = new int[count];
    }
    flatOutput.clear();
    // While this is set, the rows read so far are only in the index array.
    FlatVector dictionary = null;
    for (int readCount = 0; readCount < count; ) {
      seekRow(firstRow + (selection == null ? readCount : selection[readCount]));
      int entryOffset = firstRow - pages.getStartEntry();
      int end = findPageEnd(selection, readCount, count, pages.getEntryCount() - entryOffset);
      FlatVector values = pages.getValues();
      boolean isBytes = values instanceof BytesVector;
      if (readCount == 0
          && end == count
          && !(isBytes && pages.isDictionaryEncoded())
          && SparseRows.isSparse(
              values.getType(), pages.getPresentCount(), pages.getEntryCount())) {
        return readSparseRows(entryOffset, selection, count);
      }
      if (!isBytes && selection == null && pages.getValueIndexes() == null) {
        flatOutput.appendRange(values, entryOffset + readCount, end - readCount);
      } else {
        collectValueIndexes(selection, entryOffset, readCount, end);
        if (isBytes && pages.isDictionaryEncoded() && flatOutput.getSize() == 0) {
          dictionary = values;
        } else if (values instanceof BytesVector bytes && readCount == 0 && end == count) {
          return borrowBytes(bytes, count);
        } else {
          if (dictionary != null) {
            flatOutput.appendRows(dictionary, indexes, 0, readCount);
            dictionary = null;
          }
          flatOutput.appendRows(values, indexes, readCount, end - readCount);
        }
      }
      readCount = end;
    }
    if (dictionary == null) {
      return flatOutput;
    }
    System.arraycopy(indexes, 0, dictionaryOutput.reset(dictionary, count), 0, count);
    return dictionaryOutput;
  }

  private FlatVector readSparseRows(int firstEntry, int @Nullable [] selection, int count) {
    int valueCount =
        sparseRows.selectValues(
            pages.getPresentEntries(), pages.getPresentCount(), firstEntry, selection, count);
    int[] valueIndexes = sparseRows.getValueIndexes();
    int[] dictionaryIndexes = pages.getPresentIndexes();
    for (int i = 0; dictionaryIndexes != null && i < valueCount; i++) {
      valueIndexes[i] = dictionaryIndexes[valueIndexes[i]];
    }
    return sparseRows.expandValues(
        flatOutput.selectRows(pages.getValues(), valueIndexes, valueCount), count);
  }

  private void seekRow(int row) {
    if (row >= pages.getStartEntry() + pages.getEntryCount()) {
      do {
        if (!pages.advancePage()) {
          throw new ParquetFormatException(
              "the pages of column %d end before row %d".formatted(leaf.index(), row));
        }
      } while (row >= pages.getStartEntry() + pages.getEntryCount());
      pages.decodePage();
    }
  }

  /** Returns the number of requested rows whose offset is below {@code offsetLimit}. */
  private static int findPageEnd(int @Nullable [] selection, int from, int count, int offsetLimit) {
    if (selection == null) {
      return Math.min(count, offsetLimit);
    }
    int index = Arrays.binarySearch(selection, from, count, offsetLimit);
    return index >= 0 ? index : -index - 1;
  }

  private void collectValueIndexes(int @Nullable [] selection, int entryOffset, int from, int to) {
    int[] valueIndexes = pages.getValueIndexes();
    int[] output = indexes;
    if (selection == null && valueIndexes != null) {
      System.arraycopy(valueIndexes, entryOffset + from, output, from, to - from);
    } else if (selection == null) {
      for (int i = from; i < to; i++) {
        output[i] = entryOffset + i;
      }
    } else if (valueIndexes == null) {
      for (int i = from; i < to; i++) {
        output[i] = entryOffset + selection[i];
      }
    } else {
      for (int i = from; i < to; i++) {
        output[i] = valueIndexes[entryOffset + selection[i]];
      }
    }
  }

  /** Returns views of the page's bytes. */
  private BytesVector borrowBytes(BytesVector values, int count) {
    BytesVector output = (BytesVector) flatOutput;
    output.reset(count);
    output.borrowData(values.getData());
    int[] inputStarts = values.getStarts();
    int[] inputLengths = values.getLengths();
    int[] starts = output.getStarts();
    int[] lengths = output.getLengths();
    for (int i = 0; i < count; i++) {
      starts[i] = inputStarts[indexes[i]];
      lengths[i] = inputLengths[indexes[i]];
    }
    boolean[] inputNulls = values.getNulls();
    if (inputNulls != null) {
      boolean[] nulls = output.getMutableNulls();
      for (int i = 0; i < count; i++) {
        nulls[i] = inputNulls[indexes[i]];
      }
    }
    return output;
  }

  @Override
  public long getRetainedBytes() {
    return pages.getRetainedBytes()
        + flatOutput.getRetainedBytes()
        + 2L * indexes.length * Integer.BYTES;
  }
}
