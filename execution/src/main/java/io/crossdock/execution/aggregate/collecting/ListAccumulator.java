package io.crossdock.execution.aggregate.collecting;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import java.util.Arrays;

/** An accumulator whose groups own entries with dense ids, linked in one array. */
abstract class ListAccumulator extends AbstractAccumulator {
  private final IntVector previousEntries = new IntVector(DataType.INTEGER);
  private int[] lastEntries = new int[0];
  private int[] entryCounts = new int[0];

  /** Adds the entry with the next id to a group. */
  final void linkEntry(int groupId) {
    previousEntries.appendInt(lastEntries[groupId]);
    lastEntries[groupId] = previousEntries.getSize() - 1;
    entryCounts[groupId]++;
  }

  /** Returns the entries of a group in the order of their addition. */
  final int[] listEntries(int groupId) {
    int[] entries = new int[entryCounts[groupId]];
    int entry = lastEntries[groupId];
    for (int i = entries.length - 1; i >= 0; i--) {
      entries[i] = entry;
      entry = previousEntries.getInt(entry);
    }
    return entries;
  }

  @Override
  public void clear() {
    super.clear();
    previousEntries.clear();
  }

  @Override
  public long getRetainedBytes() {
    return previousEntries.getRetainedBytes() + 2L * lastEntries.length * Integer.BYTES;
  }

  @Override
  protected final void growArrays(int groupCapacity) {
    lastEntries = Arrays.copyOf(lastEntries, groupCapacity);
    entryCounts = Arrays.copyOf(entryCounts, groupCapacity);
  }

  @Override
  protected final void initializeGroups(int start, int end) {
    Arrays.fill(entryCounts, start, end, 0);
  }
}
