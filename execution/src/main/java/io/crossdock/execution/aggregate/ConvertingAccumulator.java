package io.crossdock.execution.aggregate;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.function.cast.ResultConverter;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import java.util.List;

/**
 * Returns the results of another accumulator in the type of a stored plan. The state is the same.
 */
record ConvertingAccumulator(Accumulator delegate, ResultConverter converter)
    implements Accumulator {
  @Override
  public void ensureGroupCount(int groupCount) {
    delegate.ensureGroupCount(groupCount);
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    delegate.addRows(groupIds, arguments, rowCount);
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    delegate.mergeStates(groupIds, states, rowCount);
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    delegate.readStates(groupIds, count, states);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    converter.convertResults(
        computed -> delegate.readResults(groupIds, count, computed), count, results);
  }

  @Override
  public boolean prepareResults(int[] groupIds, int count) {
    return delegate.prepareResults(groupIds, count);
  }

  @Override
  public void clear() {
    delegate.clear();
  }

  @Override
  public long getRetainedBytes() {
    return delegate.getRetainedBytes();
  }
}
