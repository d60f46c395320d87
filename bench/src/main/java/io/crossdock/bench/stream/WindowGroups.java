package io.crossdock.bench.stream;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The measures of the groups of one window. It is a sorted list while few groups exist, so that a
 * month of windows fits in memory, and then an array with one slot for each possible group.
 */
final class WindowGroups {
  private static final int MAX_SPARSE_SLOT_COUNT = 4096;

  private final int possibleGroupCount;
  private final int measureCount;

  /** The group of each slot, ascending. Null once a slot's index is its group's index. */
  private int @Nullable [] groupIndexes = new int[0];

  private long[] values = new long[0];
  private int slotCount;

  WindowGroups(int possibleGroupCount, int measureCount) {
    this.possibleGroupCount = possibleGroupCount;
    this.measureCount = measureCount;
  }

  int getSlotCount() {
    return slotCount;
  }

  int getGroupIndex(int slot) {
    return groupIndexes == null ? slot : groupIndexes[slot];
  }

  /** Every measure of a group without events is 0. */
  long getValue(int slot, int measureIndex) {
    return values[slot * measureCount + measureIndex];
  }

  void setValue(int slot, int measureIndex, long value) {
    values[slot * measureCount + measureIndex] = value;
  }

  /** Returns the slot of a group, which is valid until the next call. */
  int getOrAddSlot(int groupIndex) {
    if (groupIndexes == null) {
      return groupIndex;
    }
    int slot = Arrays.binarySearch(groupIndexes, 0, slotCount, groupIndex);
    if (slot >= 0) {
      return slot;
    }
    if (slotCount == MAX_SPARSE_SLOT_COUNT) {
      convertToDense();
      return groupIndex;
    }
    if (slotCount == groupIndexes.length) {
      groupIndexes = Arrays.copyOf(groupIndexes, slotCount + slotCount / 2 + 4);
      values = Arrays.copyOf(values, groupIndexes.length * measureCount);
    }
    slot = -slot - 1;
    int offset = slot * measureCount;
    System.arraycopy(groupIndexes, slot, groupIndexes, slot + 1, slotCount - slot);
    System.arraycopy(
        values, offset, values, offset + measureCount, (slotCount - slot) * measureCount);
    groupIndexes[slot] = groupIndex;
    Arrays.fill(values, offset, offset + measureCount, 0);
    slotCount++;
    return slot;
  }

  private void convertToDense() {
    long[] denseValues = new long[possibleGroupCount * measureCount];
    for (int slot = 0; slot < slotCount; slot++) {
      System.arraycopy(
          values,
          slot * measureCount,
          denseValues,
          getGroupIndex(slot) * measureCount,
          measureCount);
    }
    values = denseValues;
    groupIndexes = null;
    slotCount = possibleGroupCount;
  }
}
