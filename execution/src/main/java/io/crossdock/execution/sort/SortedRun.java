package io.crossdock.execution.sort;

import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A sorted sequence of rows, in memory or spilled, and a cursor over it. It is read once. */
final class SortedRun implements AutoCloseable {

  private final @Nullable SpillFile file;
  private @Nullable SourceOperator reader;

  // The rows at hand are those from position to before end of batch, in the order of rows if set.
  private RowBatch batch;
  private int @Nullable [] rows;
  private int position;
  private int end;
  private long maxRowBytes;

  SortedRun(RowBatch batch, int @Nullable [] rows, int rowCount) {
    file = null;
    this.batch = batch;
    this.rows = rows;
    end = rowCount;
    maxRowBytes = batch.getMaxRowBytes();
  }

  /** Takes ownership of a sealed file. */
  SortedRun(SpillFile file) {
    this.file = file;
    batch = RowBatch.of(0);
  }

  RowBatch getBatch() {
    return batch;
  }

  /** Returns the number of unread rows in memory. */
  int getAvailableCount() {
    return end - position;
  }

  /** Returns the index in {@link #getBatch} of the unread row at {@code offset}. */
  int getRow(int offset) {
    return rows == null ? position + offset : rows[position + offset];
  }

  /** Returns an upper bound of the size of the next {@code count} rows, exact if any is wide. */
  long estimateBytes(int count) {
    return maxRowBytes <= RowBatch.MAX_NARROW_ROW_BYTES
        ? maxRowBytes * count
        : IntStream.range(0, count).mapToLong(offset -> batch.getRowBytes(getRow(offset))).sum();
  }

  /** Copies the next {@code count} rows and advances past them. */
  void moveRows(int count, RowBuffer output) {
    if (rows == null) {
      output.appendRange(batch, position, count);
    } else {
      output.appendRows(batch, rows, position, count);
    }
    position += count;
  }

  /** Tries to make a row available. Returns true if there is one or the run has ended. */
  boolean tryRefill() {
    if (position < end || file == null) {
      return true;
    }
    if (reader == null) {
      reader = file.openPartition(0);
    }
    RowBatch next = reader.isFinished() ? null : reader.pollOutput();
    if (next == null) {
      return reader.isFinished();
    }
    batch = next;
    position = 0;
    end = next.rowCount();
    maxRowBytes = next.getMaxRowBytes();
    return end > 0;
  }

  @Nullable CompletableFuture<?> getBlockingFuture() {
    return reader == null || position < end || reader.isFinished()
        ? null
        : reader.getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(reader, file);
  }
}
