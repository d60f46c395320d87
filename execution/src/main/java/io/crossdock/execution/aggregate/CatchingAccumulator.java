package io.crossdock.execution.aggregate;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import java.util.Arrays;
import java.util.List;

/** Catches the data errors in the results of another accumulator. A read that fails is bisected. */
final class CatchingAccumulator implements Accumulator {
  private final Accumulator delegate;
  private final DataType resultType;
  private final boolean returnsMessages;

  /**
   * @param resultType that of {@code delegate}
   * @param returnsMessages true for each group's error message or NULL; false for its result, which
   *     is NULL after an error
   */
  CatchingAccumulator(Accumulator delegate, DataType resultType, boolean returnsMessages) {
    this.delegate = delegate;
    this.resultType = resultType;
    this.returnsMessages = returnsMessages;
  }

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
    results.clear();
    appendResults(Arrays.copyOf(groupIds, count), results);
  }

  private void appendResults(int[] groupIds, FlatVector results) {
    FlatVector values = FlatVector.create(resultType);
    try {
      delegate.readResults(groupIds, groupIds.length, values);
    } catch (QueryException e) {
      if (!e.getSqlState().isDataError()) {
        throw e;
      } else if (groupIds.length > 1) {
        appendResults(Arrays.copyOf(groupIds, groupIds.length / 2), results);
        appendResults(Arrays.copyOfRange(groupIds, groupIds.length / 2, groupIds.length), results);
      } else if (returnsMessages) {
        ((BytesVector) results).appendString(e.getMessage());
      } else {
        results.appendNull();
      }
      return;
    }
    if (returnsMessages) {
      for (int i = 0; i < groupIds.length; i++) {
        results.appendNull();
      }
    } else {
      results.appendRange(values, 0, groupIds.length);
    }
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
