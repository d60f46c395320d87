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
  private int[] slots = new int[0];
  private long[] deferredHashes = EMPTY;
  private int keptCount;
  private int repeatFactor;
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
    repeatFactor = (int) (partitions[partition].length / Math.max(1, size));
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

  /**
   * Returns the new size of the partition. In each round the last hash of a slot wins it, and the
   * other hashes of that slot are either its duplicates or deferred. That needs no branch, and no
   * empty table.
   */
  private int removeDuplicates(int partition) {
    long[] hashes = partitions[partition];
    int end = sizes[partition];
    if (deferredHashes.length < end) {
      deferredHashes = new long[end + end / 4];
      slots = new int[getSlotCount(deferredHashes.length)];
    }
    keptCount = 0;
    for (long multiplier = MULTIPLIER; keptCount < end; multiplier *= MULTIPLIER) {
      int shift = Long.numberOfLeadingZeros(getSlotCount(end - keptCount) - 1L);
      claimSlots(hashes, keptCount, end, multiplier, shift, slots);
      int deferredCount = keepWinners(hashes, end, multiplier, shift);
      System.arraycopy(deferredHashes, 0, hashes, keptCount, deferredCount);
      end = keptCount + deferredCount;
    }
    sizes[partition] = end;
    return end;
  }

  private static int getSlotCount(int hashCount) {
    return Integer.highestOneBit(hashCount) * 4;
  }

  private static void claimSlots(
      long[] hashes, int start, int end, long multiplier, int shift, int[] slots) {
    for (int i = start; i < end; i++) {
      slots[(int) ((hashes[i] * multiplier) >>> shift)] = i;
    }
  }

  /** Advances {@link #keptCount}, and returns the number of deferred hashes. */
  private int keepWinners(long[] hashes, int end, long multiplier, int shift) {
    int[] winners = slots;
    long[] deferred = deferredHashes;
    int count = keptCount;
    int deferredCount = 0;
    for (int i = count; i < end; i++) {
      long hash = hashes[i];
      // A winner is never before i, so it has not been overwritten.
      int winner = winners[(int) ((hash * multiplier) >>> shift)];
      long difference = hashes[winner] ^ hash;
      hashes[count] = hash;
      count += (winner - i - 1) >>> 31;
      deferred[deferredCount] = hash;
      deferredCount += (int) ((difference | -difference) >>> 63);
    }
    keptCount = count;
    return deferredCount;
  }

  /** Returns the factor by which the last full partition has shrunk. */
  public int getRepeatFactor() {
    return repeatFactor;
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
      slots = new int[0];
      deferredHashes = EMPTY;
      isFull = false;
    }
    mixWords(codes, count, INVERSE_MULTIPLIER);
    return count;
  }

  public long getRetainedBytes() {
    return (totalCapacity + deferredHashes.length) * Long.BYTES
        + (long) slots.length * Integer.BYTES;
  }
}
