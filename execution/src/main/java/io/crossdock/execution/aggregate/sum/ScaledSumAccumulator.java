package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.ScaledDecimals;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The exact sum of unconstrained NUMERIC values. A group's total is a 128-bit subtotal plus a
 * BigDecimal for what does not fit it. The state is the sum, NULL for no rows.
 */
public final class ScaledSumAccumulator extends AbstractAccumulator implements SumAccumulator {
  /** The size of a BigDecimal with a BigInteger of 128 bits. */
  private static final int TOTAL_BYTES = 112;

  private static final int SUBTOTAL_WORDS = 3;

  /** Two values with high words of at most this many bits have a sum that fits 128 bits. */
  private static final int MAX_HIGH_BITS = 61;

  private @Nullable BigDecimal[] totals = new BigDecimal[0];

  /**
   * For each group, the high word, the low word and the scale of its subtotal; scale -1 for no
   * rows.
   */
  private long[] subtotals = new long[0];

  private int maxScale;

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    ColumnVector values = arguments.getFirst();
    for (int row = 0; row < rowCount; row++) {
      if (!values.isNull(row)
          && !tryAddToSubtotal(
              groupIds[row], (BytesVector) values.getBase(), values.getBaseIndex(row))) {
        addValue(groupIds[row], Decimals.toBigDecimal(values, row));
      }
    }
  }

  private boolean tryAddToSubtotal(int groupId, BytesVector values, int row) {
    int index = groupId * SUBTOTAL_WORDS;
    int shift = (int) subtotals[index + 2] - ScaledDecimals.getScale(values, row);
    if (shift < 0
        || shift > DataType.MAX_LONG_PRECISION
        || !ScaledDecimals.fitsInt128(values, row)) {
      return false;
    }
    long factor = Decimals.getPowerOfTen(shift);
    long high = ScaledDecimals.getHigh(values, row);
    long low = ScaledDecimals.getLow(values, row);
    if (countBits(high) + countBits(factor) > MAX_HIGH_BITS
        || countBits(subtotals[index]) > MAX_HIGH_BITS) {
      return false;
    }
    subtotals[index] +=
        high * factor
            + Math.unsignedMultiplyHigh(low, factor)
            + Decimals.computeCarry(subtotals[index + 1], low * factor);
    subtotals[index + 1] += low * factor;
    return true;
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63));
  }

  /** Also empties the subtotal, which takes the scale of the total. */
  void addValue(int groupId, BigDecimal value) {
    BigDecimal total = getTotal(groupId).add(value);
    totals[groupId] = total;
    int index = groupId * SUBTOTAL_WORDS;
    subtotals[index] = 0;
    subtotals[index + 1] = 0;
    subtotals[index + 2] = total.scale();
    maxScale = Math.max(maxScale, value.scale());
  }

  BigDecimal getTotal(int groupId) {
    BigDecimal total = totals[groupId];
    int index = groupId * SUBTOTAL_WORDS;
    return total == null
        ? BigDecimal.ZERO
        : total.add(Decimals.toBigDecimal(subtotals[index], subtotals[index + 1], total.scale()));
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    addRows(groupIds, states, rowCount);
  }

  /** A state has no limit on its digits, so that no order of rows overflows. */
  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    readTotals(groupIds, count, (BytesVector) states.getFirst(), ScaledDecimals::appendState);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    readTotals(groupIds, count, (BytesVector) results, Decimals::appendBigDecimal);
  }

  private void readTotals(
      int[] groupIds, int count, BytesVector output, BiConsumer<BytesVector, BigDecimal> appender) {
    output.clear();
    for (int i = 0; i < count; i++) {
      if (totals[groupIds[i]] == null) {
        output.appendNull();
      } else {
        appender.accept(output, getTotal(groupIds[i]));
      }
    }
  }

  @Override
  public void appendAverage(int groupId, long rowCount, FlatVector results) {
    Decimals.appendBigDecimal(
        results, Quotients.divide(getTotal(groupId), BigDecimal.valueOf(rowCount)));
  }

  @Override
  public long getRetainedBytes() {
    return ((long) totals.length + subtotals.length) * Long.BYTES
        + (long) getGroupCount() * (TOTAL_BYTES + maxScale / 2);
  }

  @Override
  protected void growArrays(int groupCapacity) {
    totals = Arrays.copyOf(totals, groupCapacity);
    subtotals = Arrays.copyOf(subtotals, Math.multiplyExact(groupCapacity, SUBTOTAL_WORDS));
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(totals, start, end, null);
    Arrays.fill(subtotals, start * SUBTOTAL_WORDS, end * SUBTOTAL_WORDS, -1);
  }
}
