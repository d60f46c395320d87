package io.crossdock.plan.scan;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Some of {@code shardCount} shards. Immutable.
 *
 * <p>A shard is the set of placement hashes that have its index as their low bits. Doubling the
 * count therefore divides shard {@code s} into {@code s} and {@code s + shardCount}, and
 * consecutive hashes are in consecutive shards at any count.
 *
 * @param shardCount a power of two
 * @param words a bit for each shard, as in {@link BitSet#toLongArray}
 */
public record ShardSet(int shardCount, long[] words) {
  /** Contains every placement hash. */
  public static final ShardSet ALL = of(1, IntStream.of(0));

  public ShardSet {
    checkArgument(
        Integer.bitCount(shardCount) == 1, "shardCount %s is not a power of two", shardCount);
  }

  public static ShardSet of(int shardCount, IntStream shards) {
    BitSet bits = new BitSet();
    shards.forEach(bits::set);
    checkArgument(
        bits.length() <= shardCount,
        "shard %s exceeds shardCount %s",
        bits.length() - 1,
        shardCount);
    return new ShardSet(shardCount, bits.toLongArray());
  }

  /** Requires that {@code shardCount} is a power of two. */
  public static int findShard(long placementHash, int shardCount) {
    return (int) placementHash & (shardCount - 1);
  }

  public boolean isEmpty() {
    return Arrays.stream(words).allMatch(word -> word == 0);
  }

  public boolean containsHash(long placementHash) {
    int shard = findShard(placementHash, shardCount);
    return shard >>> 6 < words.length && (words[shard >>> 6] & 1L << shard) != 0;
  }

  /** Returns the shards in ascending order. */
  public IntStream streamShards() {
    return BitSet.valueOf(words).stream();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShardSet set
        && shardCount == set.shardCount
        && Arrays.equals(words, set.words);
  }

  @Override
  public int hashCode() {
    return 31 * shardCount + Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return BitSet.valueOf(words) + " of " + shardCount;
  }
}
