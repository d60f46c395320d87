package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;

/** Tracks the group count and the capacity of a subclass's per-group arrays. */
public abstract class AbstractAccumulator implements Accumulator {
  protected final NonNullRows argumentRows = new NonNullRows();
  protected final NonNullRows stateRows = new NonNullRows();
  private int groupCount;
  private int capacity;

  @Override
  public final void ensureGroupCount(int newGroupCount) {
    if (newGroupCount <= groupCount) {
      return;
    }
    if (newGroupCount > capacity) {
      capacity = Math.max(newGroupCount, 2 * capacity);
      growArrays(capacity);
    }
    initializeGroups(groupCount, newGroupCount);
    groupCount = newGroupCount;
  }

  @Override
  public void clear() {
    groupCount = 0;
  }

  protected final int getGroupCount() {
    return groupCount;
  }

  protected abstract void growArrays(int groupCapacity);

  /** Empties the groups from {@code start} to {@code end}, exclusive. */
  protected abstract void initializeGroups(int start, int end);

  /** Resets a LONG vector to {@code count} rows and returns the array to fill. */
  public static long[] resetLongs(FlatVector vector, int count) {
    vector.reset(count);
    return ((LongVector) vector).getValues();
  }
}
