package io.crossdock.execution.expression;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the result of a conditional expression. Each branch takes some of the open rows; the
 * branches' values are concatenated and finally gathered into row order.
 */
final class BranchMerger {
  private final FlatVector branchValues;
  private final FlatVector result;
  private final RowMarks marks = new RowMarks();
  private int @Nullable [] inputRows;
  private int[] openRows = new int[0];
  private int[] openPositions = new int[0];
  private int[] valueIndexes = new int[0];
  private int openCount;
  private int rowCount;

  BranchMerger(DataType type) {
    branchValues = FlatVector.create(type);
    result = FlatVector.create(type);
  }

  void startBatch(int @Nullable [] rows, int count) {
    inputRows = rows;
    rowCount = count;
    openCount = count;
    openRows = Selections.ensureLength(openRows, count);
    openPositions = Selections.ensureLength(openPositions, count);
    valueIndexes = Selections.ensureLength(valueIndexes, count);
    System.arraycopy(Selections.getRowsOrIdentity(rows, count), 0, openRows, 0, count);
    System.arraycopy(Selections.getRowsOrIdentity(null, count), 0, openPositions, 0, count);
    branchValues.clear();
  }

  /** Returns the rows that no branch has taken, in the form that {@link Evaluator} takes. */
  int @Nullable [] getOpenRows() {
    return openCount == rowCount ? inputRows : openRows;
  }

  int getOpenCount() {
    return openCount;
  }

  /** Assigns {@code values} to {@code takenRows}, a subsequence of the open rows. */
  void takeRows(RowBatch batch, int[] takenRows, int takenCount, ColumnVector values) {
    int valueIndex = branchValues.getSize();
    int step = appendValues(values, takenCount);
    byte[] takenMarks = marks.markRows(batch, takenRows, takenCount);
    int taken = 0;
    int remainingCount = 0;
    for (int i = 0; i < openCount; i++) {
      int row = openRows[i];
      int position = openPositions[i];
      int isTaken = takenMarks[row];
      // A row that stays open is assigned again later.
      valueIndexes[position] = valueIndex + taken * step;
      openRows[remainingCount] = row;
      openPositions[remainingCount] = position;
      taken += isTaken;
      remainingCount += 1 - isTaken;
    }
    marks.clearRows(takenRows, takenCount);
    openCount = remainingCount;
  }

  /** Assigns {@code values}, one per open row, and leaves open the rows whose value is NULL. */
  void takeNonNullRows(ColumnVector values) {
    int valueIndex = branchValues.getSize();
    int step = appendValues(values, openCount);
    int remainingCount = 0;
    for (int i = 0; i < openCount; i++) {
      int position = openPositions[i];
      valueIndexes[position] = valueIndex + i * step;
      openRows[remainingCount] = openRows[i];
      openPositions[remainingCount] = position;
      remainingCount += branchValues.isNull(valueIndex + i * step) ? 1 : 0;
    }
    openCount = remainingCount;
  }

  /** Evaluates {@code lastBranch} for the open rows and returns the values of all rows. */
  ColumnVector finishBatch(RowBatch batch, Evaluator lastBranch) {
    if (openCount == rowCount) {
      return lastBranch.evaluate(batch, inputRows, rowCount);
    }
    if (openCount > 0) {
      int valueIndex = branchValues.getSize();
      int step = appendValues(lastBranch.evaluate(batch, openRows, openCount), openCount);
      for (int i = 0; i < openCount; i++) {
        valueIndexes[openPositions[i]] = valueIndex + i * step;
      }
    }
    return result.selectRows(branchValues, valueIndexes, rowCount);
  }

  /** Returns the distance between the appended values of consecutive rows. */
  private int appendValues(ColumnVector values, int count) {
    boolean isConstant = values instanceof ConstantVector;
    branchValues.appendRange(isConstant ? values.getBase() : values, 0, isConstant ? 1 : count);
    return isConstant ? 0 : 1;
  }
}
