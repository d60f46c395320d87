package io.crossdock.execution.aggregate;

import io.crossdock.vector.FlatVector;

/** A sum from which an average can be computed. */
interface SumAccumulator extends Accumulator {
  /**
   * Sets an existing row of {@code results} to the sum of a non-empty group divided by {@code
   * rowCount}.
   */
  void writeAverage(int groupId, long rowCount, FlatVector results, int row);
}
