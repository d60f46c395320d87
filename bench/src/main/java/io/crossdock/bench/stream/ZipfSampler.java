package io.crossdock.bench.stream;

import java.util.SplittableRandom;

/** Samples 1..size with a probability proportional to 1 / value, by Walker's alias method. */
final class ZipfSampler {
  /** Upper 32 bits: the threshold below which index + 1 is returned. Lower 32 bits: the alias. */
  private final long[] entries;

  /** Values are sampled in batches, so that the cache misses on {@code entries} overlap. */
  private final int[] batch = new int[1024];

  private int batchIndex = batch.length;

  ZipfSampler(int size) {
    double harmonicSum = 0;
    for (int value = 1; value <= size; value++) {
      harmonicSum += 1.0 / value;
    }
    double[] weights = new double[size];
    int[] underfullIndexes = new int[size];
    int[] overfullIndexes = new int[size];
    int underfullCount = 0;
    int overfullCount = 0;
    entries = new long[size];
    for (int index = 0; index < size; index++) {
      entries[index] = index;
      weights[index] = size / harmonicSum / (index + 1);
      if (weights[index] < 1) {
        underfullIndexes[underfullCount++] = index;
      } else {
        overfullIndexes[overfullCount++] = index;
      }
    }
    while (underfullCount > 0 && overfullCount > 0) {
      int index = underfullIndexes[--underfullCount];
      int aliasIndex = overfullIndexes[overfullCount - 1];
      entries[index] = ((long) (weights[index] * 0x1p32) << 32) | aliasIndex;
      weights[aliasIndex] -= 1 - weights[index];
      if (weights[aliasIndex] < 1) {
        overfullCount--;
        underfullIndexes[underfullCount++] = aliasIndex;
      }
    }
  }

  int sampleValue(SplittableRandom random) {
    if (batchIndex == batch.length) {
      for (int position = 0; position < batch.length; position++) {
        long randomBits = random.nextLong();
        int index = (int) (((randomBits >>> 32) * entries.length) >>> 32);
        long entry = entries[index];
        // All bits are set if the lower 32 random bits are below the threshold; this avoids a
        // branch.
        int mask = (int) (((randomBits & 0xFFFFFFFFL) - (entry >>> 32)) >> 63);
        batch[position] = 1 + ((index & mask) | ((int) entry & ~mask));
      }
      batchIndex = 0;
    }
    return batch[batchIndex++];
  }
}
