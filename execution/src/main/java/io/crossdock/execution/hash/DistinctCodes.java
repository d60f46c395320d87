package io.crossdock.execution.hash;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * A set of non-zero words that is filled and then drained. Adding a word only appends it to one of
 * a few partitions. A partition removes its duplicates when it is full or drained, in a table that
 * fits the CPU cache, so no word costs a random access to memory. Not thread-safe.
 */
public final class DistinctCodes {
  private static final int PARTITION_BITS = 6;
  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int MIN_CAPACITY = 64;

  /**
   * A word is rehashed once per growth, so a partition grows fast while that takes little memory.
   */
  private static final int MAX_SMALL_CAPACITY = 1 << 14;

  private static final int SMALL_GROWTH_FACTOR = 16;
  private static final int LARGE_GROWTH_FACTOR = 4;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long INVERSE_MULTIPLIER =
      BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.TWO.pow(Long.SIZE)).longValue();
  private static final long[] EMPTY = {};

  /** The hashes of the words. The hash function is a permutation that keeps 0. */
  private final long[][] partitions = new long[PARTITION_COUNT][];

  private final int[] sizes = new int[PARTITION_COUNT];
  private final long maxCapacity;
  private long[] slots = EMPTY;
  private long totalCapacity;
  private boolean isFull;

  // The position of drainCodes. A partition has no duplicates once the offset is positive.
  private int drainedPartition;
  private int drainedOffset;

  public DistinctCodes(long maxBytes) {
    maxCapacity = Math.max(MIN_CAPACITY, maxBytes / Long.BYTES / PARTITION_COUNT);
    Arrays.fill(partitions, EMPTY);
  }

  /** Adds the first {@code count} of {@code codes}, and overwrites them. */
  public void addCodes(long[] codes, int count) {
    mixWords(codes, count, MULTIPLIER);
    for (int row = 0; (row = appendHashes(codes, row, count)) < count; ) {
      compactPartition((int) (codes[row] >>> -PARTITION_BITS));
    }
  }

  private static void mixWords(long[] words, int count, long multiplier) {
    for (int i = 0; i < count; i++) {
      long product = words[i] * multiplier;
      words[i] = (product ^ (product >>> Integer.SIZE)) * multiplier;
    }
  }

  /** Returns the first row whose partition is full, or {@code end}. */
  private int appendHashes(long[] hashes, int start, int end) {
    long[][] outputs = partitions;
    int[] outputSizes = sizes;
    for (int row = start; row < end; row++) {
      int partition = (int) (hashes[row] >>> -PARTITION_BITS);
      long[] output = outputs[partition];
      int size = outputSizes[partition];
      if (size >= output.length) {
        return row;
      }
      output[size] = hashes[row];
      outputSizes[partition] = size + 1;
    }
    return end;
  }

  /** Leaves at least a fifth of the partition free. */
  private void compactPartition(int partition) {
    long size = removeDuplicates(partition);
    long minCapacity = size + size / 4 + 1;
    long preferredCapacity =
        Math.max(
            Math.clamp(size * SMALL_GROWTH_FACTOR, MIN_CAPACITY, MAX_SMALL_CAPACITY),
            size * LARGE_GROWTH_FACTOR);
    int capacity = (int) Math.max(minCapacity, Math.min(preferredCapacity, maxCapacity));
    int oldCapacity = partitions[partition].length;
    isFull |= 2 * size > maxCapacity;
    if (oldCapacity < minCapacity || oldCapacity <= capacity / 2) {
      totalCapacity += capacity - oldCapacity;
      partitions[partition] = Arrays.copyOf(partitions[partition], capacity);
    }
  }

  /** Returns the new size of the partition. */
  private int removeDuplicates(int partition) {
    int size = sizes[partition];
    int slotCount = Integer.highestOneBit(size | 1) * 4;
    if (slots.length < slotCount) {
      slots = new long[slotCount];
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
    sizes[partition] = keepFirstHashes(partitions[partition], size, slots, slotCount - 1);
    return sizes[partition];
  }

  private static int keepFirstHashes(long[] hashes, int count, long[] slots, int mask) {
    int shift = Long.SIZE - PARTITION_BITS - Integer.bitCount(mask);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      int position = (int) (hash >>> shift) & mask;
      long slot = slots[position];
      // Whether a hash is new is unpredictable, so the only branch is on a collision.
      while (((slot | -slot) & -(slot ^ hash)) < 0) {
        position = (position + 1) & mask;
        slot = slots[position];
      }
      slots[position] = hash;
      hashes[keptCount] = hash;
      keptCount += (int) (~(slot | -slot) >>> 63);
    }
    return keptCount;
  }

  /** Returns true if further words would soon exceed {@code maxBytes}. */
  public boolean isFull() {
    return isFull;
  }

  /**
   * Removes words, writes them to {@code codes} and returns their count. No word may be added until
   * it has returned 0.
   */
  public int drainCodes(long[] codes) {
    int count = 0;
    while (count < codes.length && drainedPartition < PARTITION_COUNT) {
      int size = drainedOffset == 0 ? removeDuplicates(drainedPartition) : sizes[drainedPartition];
      int length = Math.min(size - drainedOffset, codes.length - count);
      System.arraycopy(partitions[drainedPartition], drainedOffset, codes, count, length);
      count += length;
      drainedOffset += length;
      if (drainedOffset == size) {
        totalCapacity -= partitions[drainedPartition].length;
        partitions[drainedPartition] = EMPTY;
        sizes[drainedPartition++] = 0;
        drainedOffset = 0;
      }
    }
    if (count == 0) {
      drainedPartition = 0;
      slots = EMPTY;
      isFull = false;
    }
    mixWords(codes, count, INVERSE_MULTIPLIER);
    return count;
  }

  public long getRetainedBytes() {
    return (totalCapacity + slots.length) * Long.BYTES;
  }
}
