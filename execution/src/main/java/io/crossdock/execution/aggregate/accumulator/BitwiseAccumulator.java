package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** {@code bit_and}, {@code bit_or} and {@code bit_xor}. The state is the result. */
public final class BitwiseAccumulator extends AbstractAccumulator {
  private final LongBinaryOperator operator;
  private long[] values = new long[0];
  private boolean[] hasValues = new boolean[0];

  public BitwiseAccumulator(LongBinaryOperator operator) {
    this.operator = operator;
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    NonNullRows rows = argumentRows.load(groupIds, arguments, rowCount);
    for (int row = 0; row < rows.getRowCount(); row++) {
      int groupId = rows.getGroupIds()[row];
      long value = rows.getColumn(0).getLong(row);
      values[groupId] = hasValues[groupId] ? operator.applyAsLong(values[groupId], value) : value;
      hasValues[groupId] = true;
    }
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    addRows(groupIds, states, rowCount);
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    readResults(groupIds, count, states.getFirst());
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      if (!hasValues[groupIds[i]]) {
        results.appendNull();
      } else if (results instanceof IntVector ints) {
        ints.appendInt((int) values[groupIds[i]]);
      } else {
        ((LongVector) results).appendLong(values[groupIds[i]]);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return values.length * (Long.BYTES + 1L);
  }

  @Override
  protected void growArrays(int groupCapacity) {
    values = Arrays.copyOf(values, groupCapacity);
    hasValues = Arrays.copyOf(hasValues, groupCapacity);
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(hasValues, start, end, false);
  }
}
