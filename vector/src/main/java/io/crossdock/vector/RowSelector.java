package io.crossdock.vector;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Applies a selection vector to a batch. Dictionary and constant columns keep their encoding, and
 * string data and array elements are not copied.
 */
public final class RowSelector {
  private final FlatVector[] flatColumns;
  private final DictionaryVector[] dictionaryColumns;

  public RowSelector(List<DataType> types) {
    flatColumns = types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    dictionaryColumns = types.stream().map(DictionaryVector::new).toArray(DictionaryVector[]::new);
  }

  /**
   * Returns the first {@code count} of {@code rows}, valid until the next call or until {@code
   * batch} changes.
   */
  public RowBatch selectRows(RowBatch batch, int[] rows, int count) {
    ColumnVector[] output = new ColumnVector[flatColumns.length];
    for (int i = 0; i < output.length; i++) {
      output[i] = selectRows(i, batch.getColumn(i), rows, count);
    }
    return RowBatch.of(count, output);
  }

  /** Like {@link #selectRows(RowBatch, int[], int)} for {@code count} consecutive rows. */
  public RowBatch selectRange(RowBatch batch, int offset, int count) {
    return count == batch.rowCount()
        ? batch
        : selectRows(batch, IntStream.range(offset, offset + count).toArray(), count);
  }

  /** Selects rows of one column into the reused vectors of {@code columnIndex}. */
  public ColumnVector selectRows(int columnIndex, ColumnVector column, int[] rows, int count) {
    return switch (column) {
      case ConstantVector constant -> new ConstantVector(constant.getBase(), count);
      case DictionaryVector dictionary -> {
        int[] input = dictionary.getIndexes();
        int[] output = dictionaryColumns[columnIndex].reset(dictionary.getBase(), count);
        for (int i = 0; i < count; i++) {
          output[i] = input[rows[i]];
        }
        yield dictionaryColumns[columnIndex];
      }
      case FlatVector flat -> flatColumns[columnIndex].selectRows(flat, rows, count);
    };
  }
}
