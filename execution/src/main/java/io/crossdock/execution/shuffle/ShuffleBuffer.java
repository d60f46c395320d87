package io.crossdock.execution.shuffle;

import io.crossdock.exchange.PartitionWriter;
import io.crossdock.execution.hash.BucketSorter;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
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
  private static final int SAMPLED_ROWS_PER_BATCH = 16;

  /** Small blocks are encoded and read more slowly, and large buffers leave the CPU cache. */
  private static final int TARGET_BLOCK_ROWS = RowBatch.MAX_ROW_COUNT / 2;

  /** Scattering fewer rows per group costs more in calls than a further copy of the rows. */
  private static final int MIN_SCATTERED_ROWS_PER_GROUP = 24;

  /** The buffer grows to at most twice its limit to give each partition this much. */
  private static final int MIN_BLOCK_BYTES = 8 << 10;

  private final List<DataType> types;
  private final int partitionCount;
  private final long limitBytes;
  private final PartitionWriter writer;
  private final RowPartitioner partitioner;

  /** A group has {@code 1 << groupShift} partitions. */
  private final int groupShift;

  private final BucketSorter sorter = new BucketSorter();

  /** For each column that the groups hold as ids, its values. */
  private final @Nullable StringIds[] stringIds;

  /**
   * Each has the input's columns and, if it spans several partitions, the partition of each row.
   */
  private final @Nullable RowBuffer[] groups;

  /** Small batches that wait to be scattered together, in the layout of the groups. */
  private @Nullable RowBuffer stagedRows;

  private final IntVector stagedPartitions = new IntVector(DataType.INTEGER);

  private final BitSet fullGroups = new BitSet();
  private long addedRowCount;
  private long addedBytes;

  ShuffleBuffer(
      List<DataType> types, RowPartitioner partitioner, long limitBytes, PartitionWriter writer) {
    this.types = types;
    partitionCount = partitioner.getPartitionCount();
    this.limitBytes =
        Math.clamp((long) partitionCount * MIN_BLOCK_BYTES, limitBytes, 2 * limitBytes);
    this.writer = writer;
    this.partitioner = partitioner;
    stringIds = new StringIds[types.size()];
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
    for (int i = 0; addedRowCount == 0 && i < stringIds.length; i++) {
      boolean isEncoded =
          batch.getColumn(i) instanceof DictionaryVector dictionary
              && dictionary.getType().hasByteOrder();
      stringIds[i] = isEncoded ? new StringIds(types.get(i)) : null;
    }
    addedRowCount += batch.rowCount();
    addedBytes += estimateBytes(batch);
    // The row limit assumes the mean size, which a few wide rows hardly change.
    boolean hasWideRows = batch.getMaxRowBytes() > RowBatch.MAX_NARROW_ROW_BYTES;
    IntVector partitions = partitioner.computePartitions(batch);
    RowBatch storedRows = convertToStoredRows(batch, partitions, hasWideRows);
    int minRowCount = MIN_SCATTERED_ROWS_PER_GROUP * (groups.length - 1);
    if (hasWideRows || batch.rowCount() >= minRowCount) {
      scatterStagedRows();
      scatterRows(storedRows, partitions, hasWideRows);
      return;
    }
    if (stagedRows == null) {
      stagedRows = createGroup(storedRows);
    }
    stagedRows.appendBatch(storedRows);
    stagedPartitions.appendRange(partitions, 0, batch.rowCount());
    if (stagedRows.getRowCount()
        >= Math.min(2L * minRowCount, getGroupRowLimit() * groups.length / 8)) {
      scatterStagedRows();
    }
  }

  private void scatterStagedRows() {
    if (stagedRows != null && stagedRows.getRowCount() > 0) {
      scatterRows(stagedRows.getBatch(), stagedPartitions, false);
      stagedRows.clear();
      stagedPartitions.clear();
    }
  }

  private void scatterRows(RowBatch storedRows, IntVector partitions, boolean hasWideRows) {
    long rowLimit = getGroupRowLimit();
    int[] rows =
        sorter.sortRows(
            partitions.getValues(), storedRows.rowCount(), 0, groupShift, groups.length);
    for (int index = 0; index < groups.length; index++) {
      int count = sorter.getRowCount(index);
      if (count == 0) {
        continue;
      }
      RowBuffer group = groups[index];
      if (group == null) {
        group = createGroup(storedRows);
        groups[index] = group;
      }
      group.reserveRows(count, (int) rowLimit);
      group.appendRows(storedRows, rows, sorter.getStart(index), count);
      if (group.getRowCount() >= rowLimit || (hasWideRows && isOversized(group))) {
        fullGroups.set(index);
      }
    }
  }

  private RowBatch convertToStoredRows(RowBatch batch, IntVector partitions, boolean hasWideRows) {
    List<ColumnVector> columns = new ArrayList<>(batch.columns());
    for (int i = 0; i < stringIds.length; i++) {
      StringIds ids = stringIds[i];
      if (ids != null && (hasWideRows || ids.isFull())) {
        flattenColumn(i, ids);
      } else if (ids != null) {
        columns.set(i, ids.internValues(batch.getColumn(i), batch.rowCount()));
      }
    }
    if (groupShift > 0) {
      columns.add(partitions);
    }
    return new RowBatch(columns, batch.rowCount());
  }

  private void flattenColumn(int columnIndex, StringIds ids) {
    scatterStagedRows();
    stagedRows = null;
    stringIds[columnIndex] = null;
    for (int index = 0; index < groups.length; index++) {
      RowBuffer group = groups[index];
      if (group != null) {
        List<ColumnVector> columns = new ArrayList<>(group.getBatch().columns());
        columns.set(columnIndex, ids.resolveIds(group.getColumn(columnIndex)));
        RowBatch flatRows = new RowBatch(columns, group.getRowCount());
        RowBuffer flatGroup = createGroup(flatRows);
        flatGroup.appendBatch(flatRows);
        groups[index] = flatGroup;
      }
    }
  }

  private static RowBuffer createGroup(RowBatch storedRows) {
    return new RowBuffer(storedRows.columns().stream().map(ColumnVector::getType).toList());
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
    scatterStagedRows();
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
    ColumnVector[] columns = new ColumnVector[types.size()];
    for (int i = 0; i < columns.length; i++) {
      StringIds ids = stringIds[i];
      columns[i] = ids == null ? group.getColumn(i) : ids.resolveIds(group.getColumn(i));
    }
    RowBatch batch = RowBatch.of(group.getRowCount(), columns);
    int firstPartition = index << groupShift;
    if (groupShift == 0) {
      writer.appendBatch(index, batch);
    } else {
      int bucketCount = Math.min(1 << groupShift, partitionCount - firstPartition);
      int[] partitions = ((IntVector) group.getColumn(columns.length)).getValues();
      int[] rows = sorter.sortRows(partitions, batch.rowCount(), firstPartition, 0, bucketCount);
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        writer.appendRows(
            firstPartition + bucket,
            batch,
            rows,
            sorter.getStart(bucket),
            sorter.getRowCount(bucket));
      }
    }
    group.clear();
    if (isOversized(group)) {
      // With a moving hot key, each group in turn would keep the vectors of a whole batch.
      groups[index] = null;
    }
  }

  private boolean isOversized(RowBuffer group) {
    return group.getRetainedBytes() > 3 * limitBytes / groups.length;
  }

  /** Estimates the flat size of a batch from a sample of its rows. */
  private static long estimateBytes(RowBatch batch) {
    int step = Math.max(1, batch.rowCount() / SAMPLED_ROWS_PER_BATCH);
    long byteCount = 0;
    int sampleCount = 0;
    for (int row = 0; row < batch.rowCount(); row += step, sampleCount++) {
      byteCount += batch.getRowBytes(row);
    }
    return byteCount * batch.rowCount() / Math.max(1, sampleCount);
  }
}
