package io.crossdock.plan.scan;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  public PlacementMap withVersion(long newVersion) {
    return new PlacementMap(
        newVersion, workerNames, firstReplicas, secondReplicas, fillingReplicas);
  }

  /**
   * Returns a copy with new arrays, in which only {@code newWorkerNames} keep their replicas.
   * {@code newShardCount} is a power of two, and at least the current count.
   */
  public PlacementMap reindex(List<String> newWorkerNames, int newShardCount) {
    int[] newIndexes = workerNames.stream().mapToInt(newWorkerNames::indexOf).toArray();
    UnaryOperator<int[]> copier =
        replicas ->
            IntStream.range(0, newShardCount)
                .map(shard -> replicas[findShard(shard)])
                .map(index -> index == NONE ? NONE : newIndexes[index])
                .toArray();
    return new PlacementMap(
        version,
        newWorkerNames,
        copier.apply(firstReplicas),
        copier.apply(secondReplicas),
        copier.apply(fillingReplicas));
  }

  /** Returns the names of up to two workers, the first replica first. */
  public List<String> listReplicas(int shard) {
    return IntStream.of(firstReplicas[shard], secondReplicas[shard])
        .filter(index -> index != NONE)
        .mapToObj(workerNames::get)
        .toList();
  }

  /** Returns the first replica that {@code isAvailable} accepts, or null. */
  public @Nullable String findReplica(long placementHash, Predicate<String> isAvailable) {
    int shard = findShard(placementHash);
    int first = firstReplicas[shard];
    if (first != NONE && isAvailable.test(workerNames.get(first))) {
      return workerNames.get(first);
    }
    int second = secondReplicas[shard];
    return second != NONE && isAvailable.test(workerNames.get(second))
        ? workerNames.get(second)
        : null;
  }

  /** Returns the shards that the worker is copying. */
  public ShardSet findFillingShards(String workerName) {
    int index = workerNames.indexOf(workerName);
    return ShardSet.of(
        getShardCount(),
        IntStream.range(0, index < 0 ? 0 : getShardCount())
            .filter(shard -> fillingReplicas[shard] == index));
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
