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
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows until each partition has enough of them for an efficient block.
 *
 * <p>Each input batch is scattered, while it is in the CPU cache, to a few groups of adjacent
 * partitions. With few partitions, a group is one partition. Otherwise a full group is sorted by
 * partition, so that both passes work on data that fits the cache.
 */
final class ShuffleBuffer {
  private static final int MAX_GROUP_COUNT = 64;

  /** Small blocks are encoded and read more slowly, and large buffers leave the CPU cache. */
  private static final int TARGET_BLOCK_ROWS = RowBatch.MAX_ROW_COUNT / 2;

  private final List<DataType> types;
  private final int partitionCount;
  private final long limitBytes;
  private final SegmentWriter writer;
  private final RowPartitioner partitioner;

  /** A group has {@code 1 << groupShift} partitions. */
  private final int groupShift;

  private final @Nullable RowBuffer[] groups;
  private final BitSet fullGroups = new BitSet();
  private long addedRowCount;
  private long addedBytes;

  ShuffleBuffer(
      List<DataType> types,
      int[] keyIndexes,
      int partitionCount,
      long limitBytes,
      SegmentWriter writer) {
    this.types = types;
    this.partitionCount = partitionCount;
    this.limitBytes = limitBytes;
    this.writer = writer;
    partitioner = new RowPartitioner(keyIndexes, partitionCount);
    int partitionsPerGroup =
        partitionCount <= MAX_GROUP_COUNT ? 1 : Math.ceilDiv(partitionCount, MAX_GROUP_COUNT / 2);
    groupShift = Integer.SIZE - Integer.numberOfLeadingZeros(partitionsPerGroup - 1);
    groups = new RowBuffer[Math.ceilDiv(partitionCount, 1 << groupShift)];
  }

  /** Copies {@code batch}. Requires that no group is full. */
  void addRows(RowBatch batch) {
    if (partitionCount == 1 && batch.rowCount() >= TARGET_BLOCK_ROWS / 2) {
      writeGroup(0);
      writer.appendBatch(0, batch);
      return;
    }
    addedRowCount += batch.rowCount();
    addedBytes += estimateBytes(batch);
    long rowLimit = getGroupRowLimit();
    int[] rows = partitioner.sortRows(batch, 0, groupShift, groups.length);
    for (int index = 0; index < groups.length; index++) {
      int count = partitioner.getRowCount(index);
      if (count == 0) {
        continue;
      }
      RowBuffer group = groups[index];
      if (group == null) {
        group = new RowBuffer(types);
        groups[index] = group;
      }
      group.appendRows(batch, rows, partitioner.getStart(index), count);
      if (group.getRowCount() >= rowLimit) {
        fullGroups.set(index);
      }
    }
  }

  private long getRowBytes() {
    return Math.max(1, addedBytes / Math.max(1, addedRowCount));
  }

  private long getGroupRowLimit() {
    return Math.min(
        (long) TARGET_BLOCK_ROWS << groupShift, limitBytes / groups.length / getRowBytes());
  }

  /** Estimates the size of the vectors, which grow by half and are kept for reuse. */
  long estimateRetainedBytes() {
    return Math.min(addedRowCount, getGroupRowLimit() * groups.length + RowBatch.MAX_ROW_COUNT)
        * getRowBytes()
        * 3
        / 2;
  }

  boolean hasFullGroup() {
    return !fullGroups.isEmpty();
  }

  void markAllGroupsFull() {
    fullGroups.set(0, groups.length);
  }

  /** Writes one full group. */
  void writeFullGroup() {
    int index = fullGroups.nextSetBit(0);
    fullGroups.clear(index);
    writeGroup(index);
  }

  private void writeGroup(int index) {
    RowBuffer group = groups[index];
    if (group == null) {
      return;
    }
    RowBatch batch = group.getBatch();
    int firstPartition = index << groupShift;
    if (groupShift == 0) {
      writer.appendBatch(index, batch);
    } else {
      int bucketCount = Math.min(1 << groupShift, partitionCount - firstPartition);
      int[] rows = partitioner.sortRows(batch, firstPartition, 0, bucketCount);
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        writer.appendRows(
            firstPartition + bucket,
            batch,
            rows,
            partitioner.getStart(bucket),
            partitioner.getRowCount(bucket));
      }
    }
    group.clear();
    if (group.getRetainedBytes() > 3 * limitBytes / groups.length) {
      // With a moving hot key, each group in turn would keep the vectors of a whole batch.
      groups[index] = null;
    }
  }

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
}
