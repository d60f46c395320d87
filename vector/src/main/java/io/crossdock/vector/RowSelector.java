package io.crossdock.vector;

import java.util.List;

/** Applies a selection vector to a batch. Dictionary and constant columns keep their encoding. */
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
      case BytesVector bytes ->
          selectRanges(bytes, rows, count, (BytesVector) flatColumns[columnIndex]);
      case FlatVector flat -> {
        FlatVector output = flatColumns[columnIndex];
        output.clear();
        output.appendRows(flat, rows, 0, count);
        yield output;
      }
    };
  }

  /** Selects strings without copying their bytes. */
  private static BytesVector selectRanges(
      BytesVector input, int[] rows, int count, BytesVector output) {
    output.reset(count);
    output.borrowData(input.getData());
    for (int i = 0; i < count; i++) {
      output.starts[i] = input.starts[rows[i]];
      output.lengths[i] = input.lengths[rows[i]];
    }
    boolean[] nulls = input.getNulls();
    if (nulls != null) {
      boolean[] outputNulls = output.getMutableNulls();
      for (int i = 0; i < count; i++) {
        outputNulls[i] = nulls[rows[i]];
      }
    }
    return output;
  }
}
