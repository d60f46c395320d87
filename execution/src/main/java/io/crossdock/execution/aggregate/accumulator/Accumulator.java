package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import java.util.List;

/**
 * The states of one aggregate call for groups with dense ids. Not thread-safe.
 *
 * <p>Results are independent of the order of rows and merges, unless the function is defined by an
 * order. Reading leaves the states unchanged. Inputs may have any encoding and any row count.
 */
public interface Accumulator {
  /** Makes the ids below {@code groupCount} valid. A new group has no rows. */
  void ensureGroupCount(int groupCount);

  /**
   * Adds row {@code i} of {@code arguments} to group {@code groupIds[i]}, for each {@code i} below
   * {@code rowCount}.
   */
  void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount);

  /**
   * Like {@link #addRows}, for vectors that {@link #readStates} produced. Requires a mergeable
   * function.
   */
  default void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    throw new UnsupportedOperationException("the aggregate is not mergeable");
  }

  /**
   * Replaces the contents of {@code states}, of the signature's state types, with the states of the
   * first {@code count} of {@code groupIds}.
   */
  default void readStates(int[] groupIds, int count, List<FlatVector> states) {
    throw new UnsupportedOperationException("the aggregate is not mergeable");
  }

  /**
   * Replaces the contents of {@code results} with the results of the first {@code count} of {@code
   * groupIds}.
   */
  void readResults(int[] groupIds, int count, FlatVector results);

  /**
   * Does a short part of the work of the next {@link #readResults}, which must have the same groups
   * and precede any change. Returns true when none is left. Calling it is optional.
   */
  default boolean prepareResults(int[] groupIds, int count) {
    return true;
  }

  /**
   * Returns true only if adding {@code inputs} leaves a word other than 0 in the {@link StateWords}
   * of each row's group, until they are cleared.
   */
  default boolean marksGroups(List<? extends ColumnVector> inputs, boolean areStates) {
    return false;
  }

  /** Removes all groups and keeps the arrays for reuse. */
  void clear();

  long getRetainedBytes();
}
