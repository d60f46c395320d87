package io.crossdock.execution.aggregate.sum;

import io.crossdock.vector.RowBatch;
import java.util.Arrays;

/**
 * Cuts a batch of doubles into the digits of {@link BinnedSumAccumulator}, three bins at a time,
 * and sums them by group. All steps are exact floating-point operations: those that compute digits
 * compile to SIMD, and 4,096 digits of 40 bits sum to less than 2^53.
 */
final class DigitSplitter {
  static final int BINS_PER_PASS = 3;
  static final int MAX_GROUP_COUNT = RowBatch.MAX_ROW_COUNT / 4;
  private static final double BIN_FACTOR = 0x1p40;
  private static final double[] ZEROS = new double[RowBatch.MAX_ROW_COUNT];

  /** A query can have dozens of sums, whose scratch arrays would not fit the CPU cache together. */
  private static final ThreadLocal<DigitSplitter> INSTANCES =
      ThreadLocal.withInitial(DigitSplitter::new);

  private final double[] remainders = new double[RowBatch.MAX_ROW_COUNT];
  private final double[] signs = new double[RowBatch.MAX_ROW_COUNT];
  private final double[][] digits = new double[BINS_PER_PASS][RowBatch.MAX_ROW_COUNT];
  private final double[] totals = new double[MAX_GROUP_COUNT * BINS_PER_PASS];

  static DigitSplitter getThreadInstance() {
    return INSTANCES.get();
  }

  /** Starts a batch. {@code scale} is the reciprocal of the unit of the highest bin. */
  void loadValues(double[] values, int count, double scale) {
    for (int i = 0; i < count; i++) {
      remainders[i] = Math.abs(values[i]) * scale;
    }
    for (int i = 0; i < count; i++) {
      signs[i] = Math.signum(values[i]);
    }
  }

  boolean hasRemainder(int count) {
    return Arrays.mismatch(remainders, 0, count, ZEROS, 0, count) >= 0;
  }

  /** Returns the signed digits of the next {@link #BINS_PER_PASS} bins, highest first. */
  double[][] cutNextBins(int count) {
    for (double[] binDigits : digits) {
      cutDigits(remainders, signs, binDigits, count);
    }
    return digits;
  }

  /** Returns each group's totals of the next {@link #BINS_PER_PASS} bins, highest first. */
  double[] sumNextBins(int[] groupIds, int count, int groupCount) {
    cutNextBins(count);
    double[] high = digits[0];
    double[] middle = digits[1];
    double[] low = digits[2];
    Arrays.fill(totals, 0, groupCount * BINS_PER_PASS, 0);
    if (groupCount == 1) {
      for (int bin = 0; bin < BINS_PER_PASS; bin++) {
        totals[bin] = sumDigits(digits[bin], count);
      }
      return totals;
    }
    for (int i = 0; i < count; i++) {
      int base = groupIds[i] * BINS_PER_PASS;
      totals[base] += high[i];
      totals[base + 1] += middle[i];
      totals[base + 2] += low[i];
    }
    return totals;
  }

  private static void cutDigits(double[] remainders, double[] signs, double[] output, int count) {
    for (int i = 0; i < count; i++) {
      double digit = Math.floor(remainders[i]);
      remainders[i] = (remainders[i] - digit) * BIN_FACTOR;
      output[i] = digit * signs[i];
    }
  }

  private static double sumDigits(double[] values, int count) {
    double sum = 0;
    int i = 0;
    for (; i < count - 3; i += 4) {
      sum += (values[i] + values[i + 1]) + (values[i + 2] + values[i + 3]);
    }
    for (; i < count; i++) {
      sum += values[i];
    }
    return sum;
  }
}
