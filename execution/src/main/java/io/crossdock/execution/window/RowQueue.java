package io.crossdock.execution.window;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.List;

/** Rows that are appended at the end and dropped at the start. */
final class RowQueue {

  private RowBuffer buffer;
  private RowBuffer spare;

  RowQueue(List<DataType> types) {
    buffer = new RowBuffer(types);
    spare = new RowBuffer(types);
  }

  void appendBatch(RowBatch batch) {
    buffer.appendBatch(batch);
  }

  void dropRows(int count) {
    RowBuffer previous = buffer;
    buffer = spare;
    spare = previous;
    buffer.clear();
    buffer.appendRange(previous.getBatch(), count, previous.getRowCount() - count);
  }

  int getRowCount() {
    return buffer.getRowCount();
  }

  /** Returns a view of the first {@code count} rows. Its vectors may be longer. */
  RowBatch getRows(int count) {
    return new RowBatch(buffer.getBatch().columns(), count);
  }

  /** Returns the memory that holding, extending and evaluating the rows takes. */
  long getRequiredBytes() {
    long largestColumnBytes = 0;
    for (ColumnVector column : buffer.getBatch().columns()) {
      largestColumnBytes = Math.max(largestColumnBytes, column.getRetainedBytes());
    }
    // A column grows by half, and its old arrays exist until they are copied.
    return buffer.getRetainedBytes()
        + largestColumnBytes * 3 / 2
        + spare.getRetainedBytes()
        + (long) getRowCount() * Partitions.BYTES_PER_ROW;
  }
}
