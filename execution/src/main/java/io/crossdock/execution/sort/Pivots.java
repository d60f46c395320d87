package io.crossdock.execution.sort;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** The partitioning step of quicksort and quickselect, on a range of words. */
public final class Pivots {
  private static final int SAMPLE_SIZE = 31;

  private Pivots() {}

  /** Requires a range of at least 31 words. */
  public static long sampleMedian(long[] words, int from, int to) {
    long[] sample = new long[SAMPLE_SIZE];
    int stride = (to - from) / sample.length;
    Arrays.setAll(
        sample, i -> words[from + i * stride + ThreadLocalRandom.current().nextInt(stride)]);
    Arrays.sort(sample);
    return sample[sample.length / 2];
  }

  /** Moves the words below {@code pivot} to the front, and returns their end. */
  public static int partitionBelow(long[] words, int from, int to, long pivot) {
    int split = from;
    for (int i = from; i < to; i++) {
      long word = words[i];
      words[i] = words[split];
      words[split] = word;
      split -= computeLessMask(word, pivot);
    }
    return split;
  }

  /** Returns -1 if {@code left < right} and otherwise 0, without a branch. */
  public static int computeLessMask(long left, long right) {
    long difference = left - right;
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >> 63);
  }
}
