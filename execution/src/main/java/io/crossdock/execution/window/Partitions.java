package io.crossdock.execution.window;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sorted partitions in one flat batch, divided into peer groups. Ends are exclusive. The batch
 * holds complete partitions, or a part of one spilled partition.
 */
final class Partitions {
  /**
   * Where the rows of the batch are in a spilled partition.
   *
   * @param firstPeerPosition the position in the partition of the first peer of the batch's first
   *     row
   */
  record Part(
      long precedingRowCount,
      long precedingGroupCount,
      long firstPeerPosition,
      long totalRowCount,
      List<Gap> gaps) {}

  /**
   * The positions of a spilled partition that are missing before the batch's {@code row}.
   *
   * @param precedingGroupCount the number of peer groups before that of {@code row}
   */
  record Gap(int row, long startPosition, long endPosition, long precedingGroupCount) {}

  private final int[] sortColumns;
  private @Nullable Part part;
  private List<Gap> gaps = List.of();
  private long version;
  private RowBatch batch = RowBatch.of(0);
  private int[] groupOfRow = new int[0];
  private int[] partitionOfGroup = new int[0];
  // Each of these has one more entry than there are groups or partitions.
  private int[] firstRowOfGroup = new int[1];
  private int[] firstGroupOfPartition = new int[1];

  /** The bytes per row that this class and the frame indexes need at most. */
  static final int BYTES_PER_ROW = 32;

  Partitions(int[] sortColumns) {
    this.sortColumns = sortColumns;
  }

  /** Sets {@code changes[i]} where row {@code i} differs from the row before in {@code columns}. */
  static void markChanges(RowBatch batch, int[] columns, int from, int to, boolean[] changes) {
    for (int columnIndex : columns) {
      ColumnVector column = batch.getColumn(columnIndex);
      if (column instanceof LongVector longs && !column.mayHaveNulls()) {
        long[] values = longs.getValues();
        for (int i = Math.max(from, 1); i < to; i++) {
          changes[i] |= values[i] != values[i - 1];
        }
      } else if (column instanceof IntVector ints && !column.mayHaveNulls()) {
        int[] values = ints.getValues();
        for (int i = Math.max(from, 1); i < to; i++) {
          changes[i] |= values[i] != values[i - 1];
        }
      } else if (column instanceof DoubleVector doubles && !column.mayHaveNulls()) {
        double[] values = doubles.getValues();
        for (int i = Math.max(from, 1); i < to; i++) {
          changes[i] |= !ValueOrder.areDoublesEqual(values[i], values[i - 1]);
        }
      } else if (column instanceof BytesVector bytes
          && bytes.getType().hasByteOrder()
          && !column.mayHaveNulls()) {
        for (int i = Math.max(from, 1); i < to; i++) {
          changes[i] |= bytes.computeDifference(i, bytes, i - 1) != 0;
        }
      } else {
        for (int i = Math.max(from, 1); i < to; i++) {
          changes[i] = changes[i] || ValueOrder.compareRows(column, i, column, i - 1) != 0;
        }
      }
    }
  }

  /** {@code changes} marks the rows that start a partition, and is overwritten. */
  void reset(RowBatch rows, boolean[] changes) {
    version++;
    part = null;
    gaps = List.of();
    batch = rows;
    int rowCount = rows.rowCount();
    if (groupOfRow.length < rowCount) {
      groupOfRow = new int[rowCount + rowCount / 8];
      partitionOfGroup = new int[groupOfRow.length];
      firstRowOfGroup = new int[groupOfRow.length + 1];
      firstGroupOfPartition = new int[groupOfRow.length + 1];
    }
    changes[0] = true;
    for (int i = 0, partition = -1; i < rowCount; i++) {
      partition += changes[i] ? 1 : 0;
      groupOfRow[i] = partition;
    }
    markChanges(rows, sortColumns, 0, rowCount, changes);
    int groupCount = 0;
    int partitionCount = 0;
    for (int i = 0; i < rowCount; i++) {
      if (groupOfRow[i] == partitionCount) {
        firstGroupOfPartition[partitionCount++] = groupCount;
      }
      if (changes[i]) {
        partitionOfGroup[groupCount] = partitionCount - 1;
        firstRowOfGroup[groupCount++] = i;
      }
      groupOfRow[i] = groupCount - 1;
    }
    firstRowOfGroup[groupCount] = rowCount;
    firstGroupOfPartition[partitionCount] = groupCount;
  }

  void resetToPart(RowBatch rows, Part newPart) {
    reset(rows, new boolean[rows.rowCount()]);
    part = newPart;
    gaps = newPart.gaps();
  }

  /** Returns a number that changes when the rows are replaced. */
  long getVersion() {
    return version;
  }

  /** Returns null if the partitions are complete. */
  @Nullable Part getPart() {
    return part;
  }

  /**
   * Returns the number of rows before the batch's row {@code position} in the partition of {@code
   * row}.
   */
  long countPrecedingRows(int row, int position) {
    return part == null ? position - getPartitionStart(row) : getPosition(position);
  }

  List<Gap> getGaps() {
    return gaps;
  }

  /** Returns the last gap before {@code row}, or null. */
  @Nullable Gap findPrecedingGap(int row) {
    for (int i = gaps.size() - 1; i >= 0; i--) {
      if (gaps.get(i).row() <= row) {
        return gaps.get(i);
      }
    }
    return null;
  }

  /** Returns the position of {@code row} in the spilled partition. It can be the row count. */
  long getPosition(int row) {
    Gap gap = findPrecedingGap(row);
    return gap == null
        ? row + (part == null ? 0 : part.precedingRowCount())
        : gap.endPosition() + row - gap.row();
  }

  /** Returns the first row at or after {@code position}, or the row count. */
  int findRow(long position) {
    return findFirstRow(this::getPosition, position);
  }

  /** Returns false if rows of the spilled partition are missing directly before {@code row}. */
  boolean isExactBoundary(int row) {
    if (row == 0 || row == batch.rowCount()) {
      return getPosition(row) == (row == 0 ? 0 : getPartitionSize(0));
    }
    Gap gap = findPrecedingGap(row);
    return gap == null || gap.row() != row;
  }

  /** Returns the row that is {@code distance} after {@code row}, limited to its partition. */
  int findRowAtDistance(int row, long distance) {
    return gaps.isEmpty()
        ? Math.clamp(row + distance, getPartitionStart(row), getPartitionEnd(row))
        : findRow(getPosition(row) + distance);
  }

  private int findFirstRow(IntToLongFunction ascendingValues, long minValue) {
    int low = 0;
    int high = batch.rowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ascendingValues.applyAsLong(middle) < minValue) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the number of rows of the partition before the first peer of {@code row}. */
  long countRowsBeforePeers(int row) {
    int peerStart = getPeerStart(row);
    return part != null && peerStart == 0
        ? part.firstPeerPosition()
        : countPrecedingRows(row, peerStart);
  }

  long getPartitionSize(int row) {
    return part == null ? getPartitionEnd(row) - getPartitionStart(row) : part.totalRowCount();
  }

  RowBatch getBatch() {
    return batch;
  }

  int getPartitionStart(int row) {
    return firstRowOfGroup[firstGroupOfPartition[partitionOfGroup[groupOfRow[row]]]];
  }

  int getPartitionEnd(int row) {
    return firstRowOfGroup[firstGroupOfPartition[partitionOfGroup[groupOfRow[row]] + 1]];
  }

  int getPeerStart(int row) {
    return firstRowOfGroup[groupOfRow[row]];
  }

  int getPeerEnd(int row) {
    return firstRowOfGroup[groupOfRow[row] + 1];
  }

  /** Returns the number of peer groups before the row's in its partition. */
  long countPrecedingGroups(int row) {
    Gap gap = findPrecedingGap(row);
    if (gap != null) {
      return gap.precedingGroupCount() + groupOfRow[row] - groupOfRow[gap.row()];
    }
    return (part == null ? 0 : part.precedingGroupCount())
        + groupOfRow[row]
        - firstGroupOfPartition[partitionOfGroup[groupOfRow[row]]];
  }

  /** Returns the start of the group {@code distance} after the row's, limited to its partition. */
  int getGroupStart(int row, long distance) {
    if (!gaps.isEmpty()) {
      return findFirstRow(this::countPrecedingGroups, countPrecedingGroups(row) + distance);
    }
    int partition = partitionOfGroup[groupOfRow[row]];
    return firstRowOfGroup[
        Math.clamp(
            groupOfRow[row] + distance,
            firstGroupOfPartition[partition],
            firstGroupOfPartition[partition + 1])];
  }
}
