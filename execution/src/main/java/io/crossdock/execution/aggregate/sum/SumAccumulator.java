package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.vector.FlatVector;

/** A sum from which an average can be computed. */
public interface SumAccumulator extends Accumulator {
  /** Appends the sum of a non-empty group divided by {@code rowCount}. */
  void appendAverage(int groupId, long rowCount, FlatVector results);
}
