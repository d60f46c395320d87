package io.crossdock.execution.aggregate.accumulator;

import java.util.Arrays;

/**
 * One row of {@code long} words per group, initially zero, shared by the counts and sums of an
 * aggregation. A row's update then misses the cache once instead of once per call. The accumulators
 * that share it must be cleared together.
 */
public final class StateWords {
  private long[] words = new long[0];
  private int stride;
  private int groupCount;

  /** Adds a word to each row and returns its offset. Requires that there are no groups yet. */
  int allocateWord() {
    return stride++;
  }

  /** Returns the backing array, which is replaced when it grows. */
  public long[] getWords() {
    return words;
  }

  public int getStride() {
    return stride;
  }

  public int getGroupCount() {
    return groupCount;
  }

  /** Sets in {@code bits[i]} the bits of all words of group {@code firstGroupId + i}. */
  public void collectBits(int firstGroupId, int count, long[] bits) {
    long[] input = words;
    int step = stride;
    for (int start = firstGroupId * step; start < (firstGroupId + 1) * step; start++) {
      for (int i = 0; i < count; i++) {
        bits[i] |= input[start + i * step];
      }
    }
  }

  void ensureGroupCount(int newGroupCount) {
    int length = Math.multiplyExact(newGroupCount, stride);
    if (length > words.length) {
      words = Arrays.copyOf(words, Math.max(length, 2 * words.length));
    }
    groupCount = Math.max(groupCount, newGroupCount);
  }

  void clear() {
    Arrays.fill(words, 0, groupCount * stride, 0);
    groupCount = 0;
  }

  /** Returns the bytes of one word of all rows. */
  long getBytesPerWord() {
    return (long) words.length * Long.BYTES / stride;
  }
}
