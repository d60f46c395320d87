package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.List;

/**
 * {@code min_by} and {@code max_by}. The state is the extreme {@code ROW(key, value)} whose key is
 * not NULL. Only the rows that have the best rank of their group are compared as pairs.
 */
public final class KeyedExtremeAccumulator extends AbstractAccumulator {
  private final ValueExtremeAccumulator extremePairs;
  private final RowVector pairs;
  private final FlatVector flatKeys;

  /** Reverses the order of the ranks for a minimum. */
  private final long rankMask;

  /** A lower bound of the rank of each group's key. */
  private long[] groupRanks = new long[0];

  private long[] rowRanks = new long[0];
  private int[] selectedRows = new int[0];
  private int[] selectedGroupIds = new int[0];

  public KeyedExtremeAccumulator(DataType stateType, boolean isMinimum) {
    extremePairs = new ValueExtremeAccumulator(stateType, isMinimum);
    pairs = new RowVector(stateType);
    flatKeys = FlatVector.create(stateType.fields().getFirst().type());
    rankMask = isMinimum ? -1 : 0;
  }

  public static DataType createStateType(DataType valueType, DataType keyType) {
    return DataType.ofRow(
        List.of(new DataType.Field("key", keyType), new DataType.Field("value", valueType)));
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    if (selectedRows.length < rowCount) {
      rowRanks = new long[rowCount];
      selectedRows = new int[rowCount];
      selectedGroupIds = new int[rowCount];
    }
    FlatVector keys = arguments.getLast().flatten(flatKeys);
    long[] ranks = computeRanks(keys, rowCount);
    int candidateCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long rank = ranks[row] ^ rankMask;
      if (rank >= groupRanks[groupIds[row]] && !keys.isNull(row)) {
        groupRanks[groupIds[row]] = rank;
        selectedRows[candidateCount++] = row;
      }
    }
    int pairCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int row = selectedRows[i];
      if ((ranks[row] ^ rankMask) == groupRanks[groupIds[row]]) {
        selectedGroupIds[pairCount] = groupIds[row];
        selectedRows[pairCount++] = row;
      }
    }
    pairs.clear();
    pairs.getFields().getFirst().appendRows(keys, selectedRows, 0, pairCount);
    pairs.getFields().getLast().appendRows(arguments.getFirst(), selectedRows, 0, pairCount);
    pairs.resize(pairCount);
    extremePairs.addRows(selectedGroupIds, List.of(pairs), pairCount);
  }

  /** Returns numbers that do not decrease as the key increases. Different keys can share one. */
  private long[] computeRanks(FlatVector keys, int rowCount) {
    switch (keys) {
      case LongVector longs -> {
        return longs.getValues();
      }
      case IntVector ints -> {
        for (int row = 0; row < rowCount; row++) {
          rowRanks[row] = ints.getInt(row);
        }
      }
      case DoubleVector doubles -> {
        for (int row = 0; row < rowCount; row++) {
          rowRanks[row] = ValueOrder.computeDoublePrefix(doubles.getDouble(row));
        }
      }
      case BytesVector strings when strings.getType().hasByteOrder() -> {
        for (int row = 0; row < rowCount; row++) {
          if (!strings.isNull(row)) {
            rowRanks[row] = ValueOrder.computeBytesPrefix(strings, row);
          }
        }
      }
      default -> {}
    }
    return rowRanks;
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    extremePairs.mergeStates(groupIds, states, rowCount);
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    extremePairs.readStates(groupIds, count, states);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    extremePairs.readResults(groupIds, count, pairs);
    results.clear();
    results.appendRange(pairs.getFields().getLast(), 0, count);
  }

  @Override
  public void clear() {
    super.clear();
    extremePairs.clear();
  }

  @Override
  public long getRetainedBytes() {
    return extremePairs.getRetainedBytes()
        + pairs.getRetainedBytes()
        + (groupRanks.length + 2L * rowRanks.length) * Long.BYTES;
  }

  @Override
  protected void growArrays(int groupCapacity) {
    groupRanks = Arrays.copyOf(groupRanks, groupCapacity);
  }

  @Override
  protected void initializeGroups(int start, int end) {
    extremePairs.ensureGroupCount(end);
    Arrays.fill(groupRanks, start, end, Long.MIN_VALUE);
  }
}
