package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import java.util.ArrayList;
import java.util.List;

/**
 * Flattens the input of an accumulator and removes the rows in which a column is NULL, so that
 * kernels are plain loops.
 */
public final class NonNullRows {
  private final List<FlatVector> scratchColumns = new ArrayList<>();
  private final List<FlatVector> columns = new ArrayList<>();
  private int[] groupIds = new int[0];
  private int[] selectedGroupIds = new int[0];
  private int[] rows = new int[0];
  private boolean[] nullScratch = new boolean[0];
  private int rowCount;

  /** Loads a batch. The input must have the same column types on every call. */
  public NonNullRows load(
      int[] inputGroupIds, List<? extends ColumnVector> input, int inputRowCount) {
    groupIds = inputGroupIds;
    rowCount = inputRowCount;
    boolean isSelected = false;
    for (int i = 0; i < input.size(); i++) {
      if (scratchColumns.size() == i) {
        scratchColumns.add(FlatVector.create(input.get(i).getType()));
      }
      if (input.get(i).mayHaveNulls()) {
        isSelected |= removeNulls(input.get(i), inputRowCount, isSelected);
      }
    }
    columns.clear();
    for (int i = 0; i < input.size(); i++) {
      FlatVector scratch = scratchColumns.get(i);
      if (isSelected) {
        scratch.clear();
        scratch.appendRows(input.get(i), rows, 0, rowCount);
      }
      columns.add(isSelected ? scratch : input.get(i).flatten(scratch));
    }
    if (isSelected) {
      for (int i = 0; i < rowCount; i++) {
        selectedGroupIds[i] = inputGroupIds[rows[i]];
      }
      groupIds = selectedGroupIds;
    }
    return this;
  }

  private boolean removeNulls(ColumnVector column, int inputRowCount, boolean isSelected) {
    if (rows.length < inputRowCount) {
      rows = new int[inputRowCount];
      selectedGroupIds = new int[inputRowCount];
      nullScratch = new boolean[inputRowCount];
    }
    boolean[] nulls = IntegerColumns.readNulls(column, inputRowCount, nullScratch);
    if (nulls == null) {
      return false;
    }
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      int row = isSelected ? rows[i] : i;
      rows[count] = row;
      count += nulls[row] ? 0 : 1;
    }
    rowCount = count;
    return true;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int[] getGroupIds() {
    return groupIds;
  }

  public FlatVector getColumn(int index) {
    return columns.get(index);
  }

  public long[] getLongs(int index) {
    return ((LongVector) columns.get(index)).getValues();
  }
}
