package io.crossdock.execution.shuffle;

import io.crossdock.exchange.SegmentWriter;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowVector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects rows until each partition has enough of them for an efficient block. */
sealed interface ShuffleBuffer {
  /** With more partitions, a batch has too few rows of each to be worth scattering on its own. */
  int MAX_SCATTERED_PARTITIONS = 128;

  static ShuffleBuffer create(
      List<DataType> types, int[] keyIndexes, int partitionCount, SegmentWriter writer) {
    RowPartitioner partitioner = new RowPartitioner(keyIndexes, partitionCount);
    return partitionCount <= MAX_SCATTERED_PARTITIONS
        ? new Scattered(types, partitioner, partitionCount, writer)
        : new Sorted(types, partitioner, partitionCount, writer);
  }

  void addRows(RowBatch batch);

  /**
   * Writes the buffered rows of one partition. A flush calls it for each partition in ascending
   * order.
   */
  void flushPartition(int partition);

  /** Returns the size of the vectors, which grow and are kept for reuse. */
  long getRetainedBytes();

  /** Estimates the bytes that the buffered rows occupy. */
  long getBufferedBytes();

  /** Estimates the flat size of a batch from a sample of its variable-width values. */
  private static long estimateBytes(RowBatch batch) {
    long byteCount = 0;
    for (ColumnVector column : batch.columns()) {
      long valueBytes =
          switch (column.getBase()) {
            case BooleanVector _ -> 1;
            case IntVector _ -> Integer.BYTES;
            case LongVector _, DoubleVector _ -> Long.BYTES;
            case Int128Vector _ -> 2 * Long.BYTES;
            case BytesVector strings -> Long.BYTES + sampleLength(column, strings);
            case ArrayVector _, RowVector _ ->
                column.getBase().getRetainedBytes() / Math.max(1, column.getBase().getSize());
          };
      byteCount += valueBytes * batch.rowCount();
    }
    return byteCount;
  }

  private static long sampleLength(ColumnVector column, BytesVector strings) {
    int step = Math.max(1, column.getSize() / 32);
    long total = 0;
    int sampleCount = 0;
    for (int row = 0; row < column.getSize(); row += step, sampleCount++) {
      total += strings.getLengths()[column.getBaseIndex(row)];
    }
    return total / Math.max(1, sampleCount);
  }

  /** One buffer per partition, filled while the input batch is in the CPU cache. */
  final class Scattered implements ShuffleBuffer {
    private final RowPartitioner partitioner;
    private final SegmentWriter writer;
    private final List<DataType> types;
    private final @Nullable RowBuffer[] buffers;
    private long bufferedRowCount;
    private long addedRowCount;
    private long addedBytes;

    private Scattered(
        List<DataType> types,
        RowPartitioner partitioner,
        int partitionCount,
        SegmentWriter writer) {
      this.types = types;
      this.partitioner = partitioner;
      this.writer = writer;
      buffers = new RowBuffer[partitionCount];
    }

    @Override
    public void addRows(RowBatch batch) {
      addedRowCount += batch.rowCount();
      addedBytes += estimateBytes(batch);
      if (buffers.length == 1) {
        addUnpartitioned(batch);
        return;
      }
      partitioner.addRows(batch);
      int[] rows = partitioner.sortRows();
      for (int partition = 0; partition < buffers.length; partition++) {
        int count = partitioner.getRowCount(partition);
        if (count > 0) {
          reserveRows(partition, count)
              .appendRows(batch, rows, partitioner.getStart(partition), count);
        }
      }
    }

    private void addUnpartitioned(RowBatch batch) {
      if (batch.rowCount() < RowBatch.MAX_ROW_COUNT / 4) {
        reserveRows(0, batch.rowCount()).appendBatch(batch);
      } else {
        flushPartition(0);
        writer.appendBatch(0, batch);
      }
    }

    /**
     * Returns the partition's buffer, after writing its rows if {@code count} more would exceed a
     * block.
     */
    private RowBuffer reserveRows(int partition, int count) {
      RowBuffer buffer = buffers[partition];
      if (buffer == null) {
        buffer = new RowBuffer(types);
        buffers[partition] = buffer;
      } else if (buffer.getRowCount() + count > RowBatch.MAX_ROW_COUNT) {
        flushPartition(partition);
      }
      bufferedRowCount += count;
      return buffer;
    }

    @Override
    public void flushPartition(int partition) {
      RowBuffer buffer = buffers[partition];
      if (buffer != null) {
        writer.appendBatch(partition, buffer.getBatch());
        bufferedRowCount -= buffer.getRowCount();
        buffer.clear();
      }
    }

    @Override
    public long getRetainedBytes() {
      return Arrays.stream(buffers)
          .filter(Objects::nonNull)
          .mapToLong(RowBuffer::getRetainedBytes)
          .sum();
    }

    @Override
    public long getBufferedBytes() {
      return addedRowCount == 0 ? 0 : addedBytes / addedRowCount * bufferedRowCount;
    }
  }

  /** One buffer for all partitions, whose rows are gathered by partition when it is flushed. */
  final class Sorted implements ShuffleBuffer {
    private final RowPartitioner partitioner;
    private final int partitionCount;
    private final SegmentWriter writer;
    private final RowBuffer buffer;
    private int[] sortedRows = new int[0];
    private long bufferedBytes;

    private Sorted(
        List<DataType> types,
        RowPartitioner partitioner,
        int partitionCount,
        SegmentWriter writer) {
      this.partitioner = partitioner;
      this.partitionCount = partitionCount;
      this.writer = writer;
      buffer = new RowBuffer(types);
    }

    @Override
    public void addRows(RowBatch batch) {
      partitioner.addRows(batch);
      buffer.appendBatch(batch);
      bufferedBytes += estimateBytes(batch) + 2L * Integer.BYTES * batch.rowCount();
    }

    @Override
    public void flushPartition(int partition) {
      if (partition == 0) {
        sortedRows = partitioner.sortRows();
      }
      writer.appendRows(
          partition,
          buffer.getBatch(),
          sortedRows,
          partitioner.getStart(partition),
          partitioner.getRowCount(partition));
      if (partition == partitionCount - 1) {
        buffer.clear();
        bufferedBytes = 0;
      }
    }

    @Override
    public long getRetainedBytes() {
      return buffer.getRetainedBytes() + 2L * Integer.BYTES * sortedRows.length;
    }

    @Override
    public long getBufferedBytes() {
      return bufferedBytes;
    }
  }
}
