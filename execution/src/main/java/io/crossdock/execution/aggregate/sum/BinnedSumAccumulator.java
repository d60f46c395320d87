package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleDouble;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A floating-point sum whose bits do not depend on the order of its terms. A fixed grid divides the
 * exponent range into bins of 40 bits. Each value is cut into one integer digit per bin, and a
 * group keeps the digit totals of its highest bins. Bins never carry into each other, so discarding
 * a low bin early or late has the same effect. With three bins, at least 80 bits below the largest
 * term are exact.
 *
 * <p>The state is the header, NULL for no rows, and the 128-bit total of each bin, highest first.
 */
public final class BinnedSumAccumulator extends AbstractAccumulator implements SumAccumulator {
  public static final int DEFAULT_BIN_COUNT = 3;

  private static final int BIN_BITS = 40;
  private static final long DIGIT_MASK = (1L << BIN_BITS) - 1;
  private static final int FRACTION_BITS = 52;
  private static final int SPECIAL_EXPONENT = 0x7FF;

  /** The exponent of the lowest bit of bin 0. */
  private static final int GRID_EXPONENT = -1074;

  private static final int CARRY_SHIFT = 60;
  private static final long MAX_TOTAL = 1L << 62;
  private static final int MAX_CACHED_WORD_COUNT = 1 << 15;
  private static final int MIN_BATCH_ROW_COUNT = 64;

  /** Bounds the passes over a batch, and keeps every digit that counts from underflowing. */
  private static final int MAX_BATCH_BIN_SPAN = 3;

  // A header is the highest bin, which is 0 only for a group without rows, and these flags.
  private static final int BIN_MASK = 0xFF;
  private static final int POSITIVE_INFINITY = 1 << 8;
  private static final int NEGATIVE_INFINITY = 1 << 9;
  private static final int NAN = POSITIVE_INFINITY | NEGATIVE_INFINITY;

  private final int binCount;
  private final int stride;
  private final DoubleDouble totalScratch = new DoubleDouble();

  /** For each group, its header and then its totals. */
  private long[] words = new long[0];

  /** The multiples of 2^60 that were removed from the totals, in the same layout. */
  private long @Nullable [] carries;

  /** Keeps the compiler from removing the loads of {@link #prefetchGroups}. */
  @SuppressWarnings("unused")
  private long prefetchedBits;

  public BinnedSumAccumulator(int binCount) {
    this.binCount = binCount;
    stride = binCount + 1;
  }

  public static List<DataType> getStateTypes(int binCount) {
    List<DataType> types = new ArrayList<>(List.of(DataType.INTEGER));
    types.addAll(Collections.nCopies(binCount, DataType.ofNumeric(DataType.MAX_PRECISION, 0)));
    return types;
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    NonNullRows rows = argumentRows.load(groupIds, arguments, rowCount);
    addValues(
        rows.getGroupIds(), ((DoubleVector) rows.getColumn(0)).getValues(), rows.getRowCount());
  }

  /** Has exactly the effect of {@link #addValue} for each of the first {@code count} values. */
  void addValues(int[] groupIds, double[] values, int count) {
    if (count >= MIN_BATCH_ROW_COUNT
        && count <= RowBatch.MAX_ROW_COUNT
        && tryAddBatch(groupIds, values, count)) {
      return;
    }
    prefetchGroups(groupIds, count);
    for (int row = 0; row < count; row++) {
      addValue(groupIds[row], values[row]);
    }
  }

  /** Returns false, and adds no digit, if a value is not finite or the magnitudes are extreme. */
  private boolean tryAddBatch(int[] groupIds, double[] values, int count) {
    double maxMagnitude = 0;
    for (int row = 0; row < count; row++) {
      maxMagnitude = Math.max(maxMagnitude, Math.abs(values[row]));
    }
    int highestBin = findHighestBin(maxMagnitude);
    if (!Double.isFinite(maxMagnitude) || (highestBin == 1 && maxMagnitude > 0)) {
      return false;
    }
    if (getGroupCount() > count / 4) {
      return highestBin > 1 && tryScatterDigits(groupIds, values, count, highestBin);
    }
    int lowestTopBin = raiseTopBins(groupIds, values, count, highestBin);
    if (maxMagnitude == 0 || highestBin - lowestTopBin > MAX_BATCH_BIN_SPAN) {
      return maxMagnitude == 0;
    }
    DigitSplitter splitter = loadSplitter(values, count, highestBin);
    for (int bin = highestBin;
        bin > lowestTopBin - binCount && splitter.hasRemainder(count);
        bin -= DigitSplitter.BINS_PER_PASS) {
      addBinTotals(splitter.sumNextBins(groupIds, count, getGroupCount()), bin);
    }
    return true;
  }

  private static DigitSplitter loadSplitter(double[] values, int count, int highestBin) {
    DigitSplitter splitter = DigitSplitter.getThreadInstance();
    splitter.loadValues(values, count, Math.scalb(1.0, -GRID_EXPONENT - highestBin * BIN_BITS));
    return splitter;
  }

  /**
   * Adds the digits of three bins directly to the groups whose top bin is {@code highestBin}, and
   * the values of other groups one by one. Returns false, and adds nothing, if further bins count.
   */
  private boolean tryScatterDigits(int[] groupIds, double[] values, int count, int highestBin) {
    DigitSplitter splitter = loadSplitter(values, count, highestBin);
    double[][] digits = splitter.cutNextBins(count);

    if (binCount > DigitSplitter.BINS_PER_PASS && splitter.hasRemainder(count)) {
      return false;
    }
    prefetchGroups(groupIds, count);
    double[] high = digits[0];
    double[] middle = digits[1];
    double[] low = digits[2];
    long[] totals = words;
    for (int row = 0; row < count; row++) {
      int base = groupIds[row] * stride;
      long first = totals[base + 1] + convertDigit(high[row]);
      long second = totals[base + 2] + convertDigit(middle[row]);
      long third = totals[base + 3] + convertDigit(low[row]);
      if (totals[base] == highestBin
          && ((first + MAX_TOTAL) | (second + MAX_TOTAL) | (third + MAX_TOTAL)) >= 0) {
        totals[base + 1] = first;
        totals[base + 2] = second;
        totals[base + 3] = third;
      } else {
        addValue(groupIds[row], values[row]);
      }
    }
    return true;
  }

  /** Converts an integer of at most 51 bits, without the tests for NaN and overflow of a cast. */
  private static long convertDigit(double digit) {
    return Double.doubleToRawLongBits(digit + 0x1.8p52) - Double.doubleToRawLongBits(0x1.8p52);
  }

  private static int findHighestBin(double value) {
    int exponent = (int) (Double.doubleToRawLongBits(value) >>> FRACTION_BITS) & SPECIAL_EXPONENT;
    return (exponent - 1 + FRACTION_BITS) / BIN_BITS;
  }

  /** Raises each group's top bin to that of its values, and returns a lower bound of those bins. */
  private int raiseTopBins(int[] groupIds, double[] values, int count, int highestBin) {
    int lowestTopBin = BIN_MASK;
    for (int groupId = 0; groupId < getGroupCount(); groupId++) {
      lowestTopBin = Math.min(lowestTopBin, (int) words[groupId * stride] & BIN_MASK);
    }
    if (lowestTopBin >= highestBin) {
      return lowestTopBin;
    }
    for (int row = 0; row < count; row++) {
      if (((int) words[groupIds[row] * stride] & BIN_MASK) < highestBin) {
        raiseTopBin(groupIds[row] * stride, findHighestBin(values[row]));
      }
    }
    if (highestBin - lowestTopBin <= MAX_BATCH_BIN_SPAN) {
      return lowestTopBin;
    }
    // Groups without rows, or with only zeros, get no digits.
    lowestTopBin = highestBin;
    for (int row = 0; row < count; row++) {
      int topBin = (int) words[groupIds[row] * stride] & BIN_MASK;
      lowestTopBin = topBin < lowestTopBin && values[row] != 0 ? topBin : lowestTopBin;
    }
    return lowestTopBin;
  }

  private void addBinTotals(double[] totals, int firstBin) {
    for (int groupId = 0; groupId < getGroupCount(); groupId++) {
      int firstPosition = 1 + ((int) words[groupId * stride] & BIN_MASK) - firstBin;
      for (int i = 0; i < DigitSplitter.BINS_PER_PASS && firstPosition + i <= binCount; i++) {
        long total = (long) totals[groupId * DigitSplitter.BINS_PER_PASS + i];
        if (total != 0) {
          addTotal(groupId * stride + firstPosition + i, total >> 63, total);
        }
      }
    }
  }

  /** Overlaps the cache misses, for which the loop of {@link #addValue} is too long. */
  private void prefetchGroups(int[] groupIds, int count) {
    if (words.length <= MAX_CACHED_WORD_COUNT) {
      return;
    }
    long[] totals = words;
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= totals[groupIds[i] * stride] | totals[groupIds[i] * stride + binCount];
    }
    prefetchedBits = bits;
  }

  public void addValue(int groupId, double value) {
    long[] totals = words;
    int base = groupId * stride;
    long bits = Double.doubleToRawLongBits(value);
    int exponent = (int) (bits >>> FRACTION_BITS) & SPECIAL_EXPONENT;
    if (exponent == SPECIAL_EXPONENT) {
      raiseTopBin(base, 1);
      totals[base] |= Double.isNaN(value) ? NAN : value > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY;
      return;
    }
    int normalBit = Math.min(exponent, 1);
    long significand = (bits & ((1L << FRACTION_BITS) - 1)) | ((long) normalBit << FRACTION_BITS);
    int lowestBit = exponent - normalBit;
    int topBin = (int) totals[base] & BIN_MASK;
    if (lowestBit + FRACTION_BITS >= (topBin + 1) * BIN_BITS) {
      topBin = (lowestBit + FRACTION_BITS) / BIN_BITS;
      raiseTopBin(base, topBin);
    }
    long sign = bits >> 63;
    // The significand has digits in three bins. If the third is above the top bin, its digit is
    // zero.
    int lowestBin = lowestBit / BIN_BITS;
    int shift = lowestBit - lowestBin * BIN_BITS;
    int position = 1 + topBin - lowestBin;
    long upperDigits = significand >>> (BIN_BITS - shift);
    long overflow =
        addDigit(base, position, (significand << shift) & DIGIT_MASK, sign)
            | addDigit(base, position - 1, upperDigits & DIGIT_MASK, sign)
            | addDigit(base, position - 2, upperDigits >>> BIN_BITS, sign);
    if (overflow < 0) {
      for (int index = base + 1; index < base + stride; index++) {
        addTotal(index, 0, 0);
      }
    }
  }

  /**
   * Ignores a {@code position} after the last bin. Returns a negative number if the total has
   * reached 2^62 in magnitude.
   */
  private long addDigit(int base, int position, long digit, long sign) {
    if (position > binCount) {
      return 0;
    }
    long total = words[base + position] + ((digit ^ sign) - sign);
    words[base + position] = total;
    return total + MAX_TOTAL;
  }

  /** Adds a 128-bit number to a total, and carries if the result is large. */
  private void addTotal(int index, long high, long low) {
    long total = words[index] + low;
    if (high == low >> 63 && low >> CARRY_SHIFT == high && total >> CARRY_SHIFT == total >> 63) {
      words[index] = total;
      return;
    }
    if (carries == null) {
      carries = new long[words.length];
    }
    long mask = (1L << CARRY_SHIFT) - 1;
    carries[index] +=
        (words[index] >> CARRY_SHIFT)
            + ((high << (Long.SIZE - CARRY_SHIFT)) | (low >>> CARRY_SHIFT));
    words[index] = (words[index] & mask) + (low & mask);
  }

  private void raiseTopBin(int base, int topBin) {
    int distance = topBin - ((int) words[base] & BIN_MASK);
    if (distance > 0) {
      words[base] += distance;
      shiftBins(words, base, distance);
      if (carries != null) {
        shiftBins(carries, base, distance);
      }
    }
  }

  private void shiftBins(long[] array, int base, int distance) {
    for (int bin = binCount; bin >= 1; bin--) {
      array[base + bin] = bin > distance ? array[base + bin - distance] : 0;
    }
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    NonNullRows rows = stateRows.load(groupIds, states, rowCount);
    int[] groups = rows.getGroupIds();
    int[] headers = ((IntVector) rows.getColumn(0)).getValues();
    for (int row = 0; row < rows.getRowCount(); row++) {
      raiseTopBin(groups[row] * stride, headers[row] & BIN_MASK);
      words[groups[row] * stride] |= headers[row] & NAN;
    }
    for (int bin = 1; bin <= binCount; bin++) {
      Int128Vector totals = (Int128Vector) rows.getColumn(bin);
      for (int row = 0; row < rows.getRowCount(); row++) {
        int base = groups[row] * stride;
        int targetBin = bin + ((int) words[base] & BIN_MASK) - (headers[row] & BIN_MASK);
        if (targetBin <= binCount) {
          addTotal(base + targetBin, totals.getHighs()[row], totals.getLows()[row]);
        }
      }
    }
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    IntVector headers = (IntVector) states.getFirst();
    headers.reset(count);
    for (int i = 0; i < count; i++) {
      headers.getValues()[i] = (int) words[groupIds[i] * stride];
      if (headers.getValues()[i] == 0) {
        headers.setNull(i);
      }
    }
    for (int bin = 1; bin <= binCount; bin++) {
      Int128Vector totals = (Int128Vector) states.get(bin);
      totals.reset(count);
      for (int i = 0; i < count; i++) {
        int index = groupIds[i] * stride + bin;
        totals.getLows()[i] = words[index];
        totals.getHighs()[i] = words[index] >> 63;
        if (carries != null && carries[index] != 0) {
          ExactValues.setUnscaled(totals, i, getBinTotal(index));
        }
      }
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      if (words[groupIds[i] * stride] == 0) {
        results.appendNull();
      } else {
        appendAverage(groupIds[i], 1, results);
      }
    }
  }

  @Override
  public void appendAverage(int groupId, long rowCount, FlatVector results) {
    DoubleVector output = (DoubleVector) results;
    int flags = (int) words[groupId * stride] & NAN;
    if (flags != 0) {
      output.appendDouble(
          flags == NAN
              ? Double.NaN
              : flags == POSITIVE_INFINITY ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
    } else {
      double total = estimateTotal(groupId, totalScratch).roundToDouble(DoubleDouble.MAX_ERROR);
      if (!Double.isFinite(total)) {
        total = Math.scalb(getUnscaledTotal(groupId, binCount).doubleValue(), getExponent(groupId));
      }
      ExactValues.appendFinite(output, total / (double) rowCount);
    }
  }

  boolean isFinite(int groupId) {
    return (words[groupId * stride] & NAN) == 0;
  }

  /**
   * Sets {@code total} and returns it. It is NaN if the group is not finite or may have carries.
   */
  DoubleDouble estimateTotal(int groupId, DoubleDouble total) {
    total.setSum(carries == null && isFinite(groupId) ? 0 : Double.NaN, 0);
    int exponent = getExponent(groupId);
    double unit = exponent < Double.MIN_EXPONENT ? Double.NaN : Math.scalb(1.0, exponent);
    // Balanced digits are exact as doubles, and their sum has no cancellation.
    long carry = 0;
    for (int bin = binCount; bin >= 1; bin--) {
      long word = words[groupId * stride + bin] + carry;
      carry = (word + (1L << (BIN_BITS - 1))) >> BIN_BITS;
      if (word != 0) {
        total.add((double) (word - (carry << BIN_BITS)) * unit, 0);
      }
      unit *= 0x1p40;
    }
    return carry == 0 ? total : total.add((double) carry * unit, 0);
  }

  /** Returns the exact total of a finite group. */
  public BigDecimal getTotal(int groupId) {
    // The low bins of a sum of integers are zero.
    int lastBin = binCount;
    while (lastBin > 1 && carries == null && words[groupId * stride + lastBin] == 0) {
      lastBin--;
    }
    BigInteger unscaled = getUnscaledTotal(groupId, lastBin);
    if (unscaled.signum() == 0) {
      return BigDecimal.ZERO;
    }
    int exponent =
        getExponent(groupId) + (binCount - lastBin) * BIN_BITS + unscaled.getLowestSetBit();
    BigInteger odd = unscaled.shiftRight(unscaled.getLowestSetBit());
    return exponent >= 0
        ? new BigDecimal(odd.shiftLeft(exponent))
        : new BigDecimal(odd.multiply(BigInteger.valueOf(5).pow(-exponent)), -exponent);
  }

  private BigInteger getUnscaledTotal(int groupId, int lastBin) {
    BigInteger total = BigInteger.ZERO;
    for (int bin = 1; bin <= lastBin; bin++) {
      total = total.shiftLeft(BIN_BITS).add(getBinTotal(groupId * stride + bin));
    }
    return total;
  }

  private int getExponent(int groupId) {
    return GRID_EXPONENT + (((int) words[groupId * stride] & BIN_MASK) - binCount + 1) * BIN_BITS;
  }

  private BigInteger getBinTotal(int index) {
    BigInteger total = BigInteger.valueOf(words[index]);
    return carries == null
        ? total
        : BigInteger.valueOf(carries[index]).shiftLeft(CARRY_SHIFT).add(total);
  }

  @Override
  public void clear() {
    super.clear();
    carries = null;
  }

  @Override
  public long getRetainedBytes() {
    return (long) words.length * Long.BYTES * (carries == null ? 1 : 2);
  }

  @Override
  protected void growArrays(int groupCapacity) {
    words = Arrays.copyOf(words, Math.multiplyExact(groupCapacity, stride));
    if (carries != null) {
      carries = Arrays.copyOf(carries, words.length);
    }
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(words, start * stride, end * stride, 0);
  }
}
