package io.crossdock.execution.expression;

import io.crossdock.vector.RowBatch;

/** A reusable set of the rows of a batch, which loops can test without a branch. */
final class RowMarks {
  private byte[] marks = new byte[0];

  /** Returns an array that is 1 for the given rows and 0 for the others, until they are cleared. */
  byte[] markRows(RowBatch batch, int[] rows, int count) {
    if (marks.length < batch.rowCount()) {
      marks = new byte[Math.max(batch.rowCount(), 2 * marks.length)];
    }
    setMarks(rows, count, (byte) 1);
    return marks;
  }

  void clearRows(int[] rows, int count) {
    setMarks(rows, count, (byte) 0);
  }

  private void setMarks(int[] rows, int count, byte value) {
    for (int i = 0; i < count; i++) {
      marks[rows[i]] = value;
    }
  }
}
