package io.crossdock.execution.window;

import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;

/**
 * Divides the rows of a {@link SpilledPartition} into blocks of a bounded row count and size. The
 * position after the last row counts as the start of a further block.
 */
final class BlockLayout {
  private static final int MAX_BLOCK_ROW_COUNT = 1024;
  private static final int MAX_BLOCK_BYTES = RowBatch.MAX_BYTES / 8;

  // By block, the count and the size of the rows before it.
  private final LongVector startPositions = new LongVector(DataType.BIGINT);
  private final LongVector startOffsets = new LongVector(DataType.BIGINT);
  private long rowCount;
  private long byteCount;

  void addRow(long rowBytes) {
    int lastBlock = getBlockCount() - 1;
    if (lastBlock < 0
        || rowCount - startPositions.getLong(lastBlock) == MAX_BLOCK_ROW_COUNT
        || byteCount + rowBytes - startOffsets.getLong(lastBlock) > MAX_BLOCK_BYTES) {
      startPositions.appendLong(rowCount);
      startOffsets.appendLong(byteCount);
    }
    rowCount++;
    byteCount += rowBytes;
  }

  int getBlockCount() {
    return startPositions.getSize();
  }

  boolean isBlockStart(int block, long position) {
    return block < getBlockCount() && startPositions.getLong(block) == position;
  }

  /** Returns the block that contains the row at {@code position}. */
  int findBlock(long position) {
    if (position == rowCount) {
      return getBlockCount();
    }
    int index = Arrays.binarySearch(startPositions.getValues(), 0, getBlockCount(), position);
    return index >= 0 ? index : -index - 2;
  }

  long getStartPosition(int block) {
    return block == getBlockCount() ? rowCount : startPositions.getLong(block);
  }

  long findBlockStart(long position) {
    return getStartPosition(findBlock(position));
  }

  /** Returns the size of the blocks before the one that contains {@code position}. */
  long countPrecedingBytes(long position) {
    return position == rowCount ? byteCount : startOffsets.getLong(findBlock(position));
  }
}
