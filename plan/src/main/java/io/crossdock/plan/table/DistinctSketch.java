package io.crossdock.plan.table;

/**
 * A HyperLogLog sketch of 64-bit hashes, with a standard error of 4.6%. Writers fill one for each
 * column of each file, and the catalog merges them into the table's distinct counts.
 */
public final class DistinctSketch {
  private static final int INDEX_BITS = 9;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;

  private final byte[] registers = new byte[REGISTER_COUNT];

  public void addHashes(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      int index = (int) hash & (REGISTER_COUNT - 1);
      int rank = Long.numberOfLeadingZeros(hash | (REGISTER_COUNT - 1)) + 1;
      if (rank > registers[index]) {
        registers[index] = (byte) rank;
      }
    }
  }

  /** Adds the values of the sketch whose {@link #getRegisters} returned {@code otherRegisters}. */
  public void mergeRegisters(byte[] otherRegisters) {
    for (int i = 0; i < Math.min(REGISTER_COUNT, otherRegisters.length); i++) {
      registers[i] = (byte) Math.max(registers[i], otherRegisters[i]);
    }
  }

  public byte[] getRegisters() {
    return registers.clone();
  }

  public long estimateDistinctCount() {
    double inverseSum = 0;
    int emptyCount = 0;
    for (byte rank : registers) {
      inverseSum += Math.scalb(1.0, -rank);
      emptyCount += rank == 0 ? 1 : 0;
    }
    double estimate =
        0.7213 / (1 + 1.079 / REGISTER_COUNT) * REGISTER_COUNT * REGISTER_COUNT / inverseSum;
    // Linear counting is more accurate while many registers are empty.
    if (estimate <= 2.5 * REGISTER_COUNT && emptyCount > 0) {
      estimate = REGISTER_COUNT * Math.log((double) REGISTER_COUNT / emptyCount);
    }
    return Math.round(estimate);
  }
}
