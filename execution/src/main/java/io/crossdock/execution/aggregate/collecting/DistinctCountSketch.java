package io.crossdock.execution.aggregate.collecting;

import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.VectorHasher;

/**
 * {@code approx_count_distinct}: HyperLogLog with 16,384 registers, for a standard error of 0.8%.
 */
public final class DistinctCountSketch extends SketchAccumulator {
  private static final int REGISTER_BITS = 14;
  private static final int REGISTER_COUNT = 1 << REGISTER_BITS;

  @Override
  void addValue(int groupId, FlatVector values, int row) {
    // A second round, because the rows of an exchange partition can share the high bits of the
    // first.
    long hash = VectorHasher.hashLong(VectorHasher.hashLong(VectorHasher.computeWord(values, row)));
    updateCell(
        groupId,
        (int) (hash >>> -REGISTER_BITS),
        Long.numberOfLeadingZeros((hash << REGISTER_BITS) | (REGISTER_COUNT >>> 1)) + 1L);
  }

  @Override
  long combineNumbers(long number, long update) {
    return Math.max(number, update);
  }

  /**
   * Ertl's estimator: a series replaces the term of the empty registers, which removes the bias at
   * small counts.
   */
  @Override
  void appendResult(long[] cells, FlatVector results) {
    double emptyFraction = 1 - (double) cells.length / REGISTER_COUNT;
    double series = emptyFraction;
    for (double power = emptyFraction * emptyFraction, weight = 1;
        cells.length > 0 && power > 0;
        power *= power, weight *= 2) {
      series += power * weight;
    }
    double harmonicSum = REGISTER_COUNT * series;
    for (long cell : cells) {
      harmonicSum += Math.scalb(1.0, (int) -getNumber(cell));
    }
    ((LongVector) results)
        .appendLong(
            cells.length == 0
                ? 0
                : Math.round(
                    REGISTER_COUNT / (2 * StrictMath.log(2)) * REGISTER_COUNT / harmonicSum));
  }
}
