package io.crossdock.plan.scan;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The workers that hold each shard. Only the leader creates a version, and logs it before any node
 * uses it. Membership changes it; health and load do not. Immutable.
 *
 * <p>The arrays have an element per shard: an index into {@code workerNames}, or {@link #NONE}.
 *
 * @param secondReplicas in another failure domain than the first, if there is one
 * @param fillingReplicas a worker that is copying the shard, and becomes a replica in a later
 *     version. Until then it gets neither reads nor tasks for the shard
 */
public record PlacementMap(
    long version,
    List<String> workerNames,
    int[] firstReplicas,
    int[] secondReplicas,
    int[] fillingReplicas) {
  public static final int NONE = -1;

  /** The map of a cluster that has had no worker. */
  public static final PlacementMap EMPTY =
      new PlacementMap(0, List.of(), new int[] {NONE}, new int[] {NONE}, new int[] {NONE});

  public PlacementMap {
    checkArgument(
        Integer.bitCount(firstReplicas.length) == 1
            && secondReplicas.length == firstReplicas.length
            && fillingReplicas.length == firstReplicas.length,
        "the replica arrays have the lengths %s, %s and %s instead of one power of two",
        firstReplicas.length,
        secondReplicas.length,
        fillingReplicas.length);
  }

  public int getShardCount() {
    return firstReplicas.length;
  }

  public int findShard(long placementHash) {
    return ShardSet.findShard(placementHash, getShardCount());
  }

  /** Returns the names of up to two workers, the first replica first. */
  public List<String> listReplicas(int shard) {
    return IntStream.of(firstReplicas[shard], secondReplicas[shard])
        .filter(index -> index != NONE)
        .mapToObj(workerNames::get)
        .toList();
  }

  /** Returns the shards whose data the worker stores: as a replica, or while it fills one. */
  public ShardSet findStoredShards(String workerName) {
    int index = workerNames.indexOf(workerName);
    return ShardSet.of(
        getShardCount(),
        IntStream.range(0, index < 0 ? 0 : getShardCount())
            .filter(shard ->
                firstReplicas[shard] == index
                    || secondReplicas[shard] == index
                    || fillingReplicas[shard] == index));
  }
}
