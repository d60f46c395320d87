package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/**
 * The minimum or maximum of BOOLEAN, INT, LONG or DOUBLE values. Each value is mapped to a {@code
 * long} key of which the greatest wins. The state is the result.
 */
public final class PrimitiveExtremeAccumulator extends AbstractAccumulator {
  /** All ones for a minimum, because the complement reverses the order. */
  private final long orderMask;

  private long[] keys = new long[0];
  private boolean[] hasValues = new boolean[0];
  private long[] scratch = new long[0];

  public PrimitiveExtremeAccumulator(boolean isMinimum) {
    orderMask = isMinimum ? -1 : 0;
  }

  public static boolean isSupported(DataType type) {
    return IntegerColumns.isSupported(type) || type.isFloatingPoint();
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    NonNullRows rows = argumentRows.load(groupIds, arguments, rowCount);
    int count = rows.getRowCount();
    int[] groups = rows.getGroupIds();
    long[] values = readValues(rows.getColumn(0), count);
    long[] greatest = keys;
    boolean[] isSet = hasValues;
    long mask = orderMask;
    if (getGroupCount() == 1 && count > 0) {
      greatest[0] = Math.max(greatest[0], findGreatestKey(values, mask, count));
      isSet[0] = true;
      return;
    }
    for (int row = 0; row < count; row++) {
      long key = values[row] ^ mask;
      if (key >= greatest[groups[row]]) {
        greatest[groups[row]] = key;
        isSet[groups[row]] = true;
      }
    }
  }

  private static long findGreatestKey(long[] values, long mask, int count) {
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      greatest = Math.max(greatest, values[row] ^ mask);
    }
    return greatest;
  }

  private long[] readValues(FlatVector column, int count) {
    if (scratch.length < count && !(column instanceof LongVector)) {
      scratch = new long[count];
    }
    if (!(column instanceof DoubleVector doubles)) {
      return IntegerColumns.readValues(column, count, scratch);
    }
    for (int row = 0; row < count; row++) {
      scratch[row] = flipNegative(Double.doubleToLongBits(doubles.getValues()[row]));
    }
    return scratch;
  }

  /** Converts between the bits of a double and a key with the same order, in both directions. */
  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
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
    results.reset(count);
    for (int i = 0; i < count; i++) {
      long value = hasValues[groupIds[i]] ? keys[groupIds[i]] ^ orderMask : 0;
      if (results instanceof LongVector longs) {
        longs.getValues()[i] = value;
      } else if (results instanceof IntVector ints) {
        ints.getValues()[i] = (int) value;
      } else if (results instanceof DoubleVector doubles) {
        doubles.getValues()[i] = Double.longBitsToDouble(flipNegative(value));
      } else {
        ((BooleanVector) results).getValues()[i] = value != 0;
      }
      if (!hasValues[groupIds[i]]) {
        results.setNull(i);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return keys.length * (Long.BYTES + 1L);
  }

  @Override
  protected void growArrays(int groupCapacity) {
    keys = Arrays.copyOf(keys, groupCapacity);
    hasValues = Arrays.copyOf(hasValues, groupCapacity);
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(keys, start, end, Long.MIN_VALUE);
    Arrays.fill(hasValues, start, end, false);
  }
}
