package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.execution.aggregate.accumulator.FewGroups;
import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.execution.aggregate.accumulator.StateWords;
import io.crossdock.execution.aggregate.accumulator.WordAccumulator;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.Quotients;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * The exact sum of integers or decimals. A group's total is a 62-bit sum plus a 128-bit carry in
 * units of 2^60. While a bound on the magnitude of all sums shows that none can overflow, a row
 * costs one unchecked addition; the carries are allocated when one is needed. No order of rows
 * overflows the total.
 *
 * <p>The word of a group is twice its sum plus one, or 0 if it has no rows. The state is the sum,
 * NULL for no rows, and the carry. It omits the carry of INT input, which takes 2^32 rows to
 * overflow.
 */
public final class ExactSumAccumulator extends WordAccumulator implements SumAccumulator {
  private static final int CARRY_SHIFT = 60;
  private static final long LOW_MASK = (1L << CARRY_SHIFT) - 1;
  private static final int SUM_BITS = 61;

  private final int scale;

  /** At least the magnitude of every sum. */
  private double sumBound;

  /** The high and low word of each group's carry, which is 0 beyond the array. */
  private long[] carries = new long[0];

  private long[] scratch = new long[0];
  private long[] wideGroupIds = new long[0];

  public ExactSumAccumulator(DataType inputType, StateWords store) {
    super(store);
    scale = inputType.scale();
  }

  public static List<DataType> getStateTypes(DataType inputType) {
    return switch (inputType.getPhysicalType()) {
      case INT -> List.of(DataType.BIGINT);
      case LONG -> List.of(DataType.BIGINT, DataType.BIGINT);
      default -> List.of(DataType.BIGINT, DataType.ofNumeric(DataType.MAX_PRECISION, 0));
    };
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    NonNullRows rows = argumentRows.load(groupIds, arguments, rowCount);
    int count = rows.getRowCount();
    if (rows.getColumn(0) instanceof Int128Vector wide) {
      addWideValues(rows.getGroupIds(), wide, count);
      return;
    }
    if (scratch.length < count && rows.getColumn(0) instanceof IntVector) {
      scratch = new long[count];
    }
    addValues(
        rows.getGroupIds(), IntegerColumns.readValues(rows.getColumn(0), count, scratch), count);
  }

  @Override
  public boolean marksGroups(List<? extends ColumnVector> inputs, boolean areStates) {
    return !inputs.getFirst().mayHaveNulls();
  }

  void addValues(int[] groupIds, long[] values, int count) {
    sumBound += Decimals.computeMagnitudeBound(values, count) * count;
    long[] totals = store.getWords();
    int stride = store.getStride();
    if (sumBound >= (double) (1L << CARRY_SHIFT)) {
      if (store.getGroupCount() == 1 && count > 0) {
        addLargeTotal(values, count);
      } else {
        addLargeValues(groupIds, values, count);
      }
    } else if (store.getGroupCount() == 1 && count > 0) {
      long sum = 0;
      for (int row = 0; row < count; row++) {
        sum += values[row];
      }
      totals[offset] = (totals[offset] + 2 * sum) | 1;
    } else if (FewGroups.isFaster(store.getGroupCount(), count)) {
      addToFewGroups(groupIds, values, count);
    } else {
      for (int row = 0; row < count; row++) {
        int index = groupIds[row] * stride + offset;
        totals[index] = (totals[index] + 2 * values[row]) | 1;
      }
    }
  }

  private void addToFewGroups(int[] groupIds, long[] values, int count) {
    if (wideGroupIds.length < count) {
      wideGroupIds = new long[count];
    }
    IntegerColumns.widenValues(groupIds, count, wideGroupIds);
    long[] totals = store.getWords();
    for (int groupId = 0; groupId < store.getGroupCount(); groupId++) {
      if (!isEmpty(groupId) || FewGroups.countRows(groupIds, count, groupId) > 0) {
        int index = groupId * store.getStride() + offset;
        totals[index] =
            (totals[index] + 2 * FewGroups.sumValues(wideGroupIds, values, count, groupId)) | 1;
      }
    }
  }

  /** Sums the halves of the values separately, which neither overflows nor branches. */
  private void addLargeTotal(long[] values, int count) {
    long highSum = 0;
    long lowSum = 0;
    for (int row = 0; row < count; row++) {
      highSum += values[row] >> Integer.SIZE;
      lowSum += values[row] & 0xFFFFFFFFL;
    }
    long carry = highSum >> (CARRY_SHIFT - Integer.SIZE);
    addCarry(0, carry >> 63, carry);
    addLargeValues(new int[2], new long[] {(highSum << Integer.SIZE) & LOW_MASK, lowSum}, 2);
  }

  private void addLargeValues(int[] groupIds, long[] values, int count) {
    for (int row = 0; row < count; row++) {
      long value = values[row];
      long sum = getWord(groupIds[row]) >> 1;
      long total = sum + value;
      if (value >> SUM_BITS != value >> 63 || total >> SUM_BITS != total >> 63) {
        total = (sum & LOW_MASK) + (value & LOW_MASK);
        long carry = (sum >> CARRY_SHIFT) + (value >> CARRY_SHIFT);
        addCarry(groupIds[row], carry >> 63, carry);
      }
      store.getWords()[groupIds[row] * store.getStride() + offset] = 2 * total + 1;
    }
  }

  private void addWideValues(int[] groupIds, Int128Vector values, int count) {
    long[] highs = values.getHighs();
    long[] lows = values.getLows();
    if (values.fitsLongs(count)) {
      addValues(groupIds, lows, count);
      return;
    }
    if (scratch.length < count) {
      scratch = new long[count];
    }
    for (int row = 0; row < count; row++) {
      scratch[row] = lows[row] & LOW_MASK;
      addCarry(
          groupIds[row],
          highs[row] >> CARRY_SHIFT,
          (highs[row] << (Long.SIZE - CARRY_SHIFT)) | (lows[row] >>> CARRY_SHIFT));
    }
    addValues(groupIds, scratch, count);
  }

  private void addCarry(int groupId, long high, long low) {
    if (carries.length <= 2 * groupId) {
      carries = Arrays.copyOf(carries, 4 * store.getGroupCount());
    }
    long newLow = carries[2 * groupId + 1] + low;
    carries[2 * groupId] += high + (Long.compareUnsigned(newLow, low) < 0 ? 1 : 0);
    carries[2 * groupId + 1] = newLow;
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    boolean hasCarries = states.size() > 1 && !isZero(states.get(1), rowCount);
    NonNullRows rows =
        stateRows.load(groupIds, hasCarries ? states : states.subList(0, 1), rowCount);
    addValues(rows.getGroupIds(), rows.getLongs(0), rows.getRowCount());
    for (int row = 0; hasCarries && row < rows.getRowCount(); row++) {
      if (rows.getColumn(1) instanceof Int128Vector wide) {
        addCarry(rows.getGroupIds()[row], wide.getHighs()[row], wide.getLows()[row]);
      } else {
        addCarry(rows.getGroupIds()[row], rows.getLongs(1)[row] >> 63, rows.getLongs(1)[row]);
      }
    }
  }

  /** Returns true only if all rows are zero. */
  private static boolean isZero(ColumnVector column, int rowCount) {
    int count = column instanceof FlatVector ? rowCount : column.getBase().getSize();
    return column.getBase() instanceof Int128Vector wide
        ? isZero(wide.getHighs(), count) && isZero(wide.getLows(), count)
        : isZero(((LongVector) column.getBase()).getValues(), count);
  }

  private static boolean isZero(long[] values, int count) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= values[i];
    }
    return bits == 0;
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    if (states.size() == 1) {
      readResults(groupIds, count, states.getFirst());
      return;
    }
    readSums(
        groupIds,
        count,
        states.getFirst(),
        AbstractAccumulator.resetLongs(states.getFirst(), count));
    FlatVector output = states.get(1);
    output.reset(count);
    if (output instanceof Int128Vector wide) {
      Arrays.fill(wide.getHighs(), 0, count, 0);
      Arrays.fill(wide.getLows(), 0, count, 0);
    } else {
      Arrays.fill(((LongVector) output).getValues(), 0, count, 0);
    }
    for (int i = 0; carries.length > 0 && i < count; i++) {
      if (hasCarry(groupIds[i])) {
        ExactValues.setUnscaled(output, i, getCarry(groupIds[i]));
      }
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.reset(count);
    if (results instanceof Int128Vector wide) {
      readSums(groupIds, count, results, wide.getLows());
      wide.extendSigns();
    } else {
      readSums(groupIds, count, results, ((LongVector) results).getValues());
    }
    for (int i = 0; carries.length > 0 && i < count; i++) {
      if (hasCarry(groupIds[i])) {
        ExactValues.setUnscaled(results, i, getTotal(groupIds[i]));
      }
    }
  }

  private void readSums(int[] groupIds, int count, FlatVector vector, long[] output) {
    gatherWords(groupIds, count, output);
    long commonBits = 1;
    for (int i = 0; i < count; i++) {
      commonBits &= output[i];
      output[i] >>= 1;
    }
    for (int i = 0; commonBits == 0 && i < count; i++) {
      if (isEmpty(groupIds[i])) {
        vector.setNull(i);
      }
    }
  }

  @Override
  public void appendAverage(int groupId, long rowCount, FlatVector results) {
    if (hasCarry(groupId)) {
      Decimals.appendBigDecimal(
          results,
          Quotients.divide(new BigDecimal(getTotal(groupId), scale), BigDecimal.valueOf(rowCount)));
    } else {
      Quotients.appendQuotient(results, getWord(groupId) >> 1, scale, rowCount, 0);
    }
  }

  boolean hasCarries() {
    return carries.length > 0;
  }

  int getScale() {
    return scale;
  }

  boolean isEmpty(int groupId) {
    return getWord(groupId) == 0;
  }

  /** Returns the unscaled total of a non-empty group. */
  BigInteger getTotal(int groupId) {
    BigInteger sum = BigInteger.valueOf(getWord(groupId) >> 1);
    return hasCarry(groupId) ? getCarry(groupId).shiftLeft(CARRY_SHIFT).add(sum) : sum;
  }

  private boolean hasCarry(int groupId) {
    return 2 * groupId < carries.length && (carries[2 * groupId] | carries[2 * groupId + 1]) != 0;
  }

  private BigInteger getCarry(int groupId) {
    return Decimals.toBigInteger(carries[2 * groupId], carries[2 * groupId + 1]);
  }

  @Override
  public void clear() {
    super.clear();
    carries = new long[0];
    sumBound = 0;
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes() + (long) carries.length * Long.BYTES;
  }
}
