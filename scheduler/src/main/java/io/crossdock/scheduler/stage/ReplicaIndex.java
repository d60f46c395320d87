package io.crossdock.scheduler.stage;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.crossdock.plan.scan.PlacementMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The shards of each worker of a placement map, which all stages on that map share. Immutable. */
final class ReplicaIndex {
  private static final LoadingCache<PlacementMap, ReplicaIndex> INDEXES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(ReplicaIndex::new);

  /** By the worker's index in the map, in ascending order. */
  final int[][] firstShards;

  final int[][] secondShards;

  private ReplicaIndex(PlacementMap map) {
    firstShards = groupShards(map.firstReplicas(), map.workerNames().size());
    secondShards = groupShards(map.secondReplicas(), map.workerNames().size());
  }

  static ReplicaIndex getIndex(PlacementMap map) {
    return INDEXES.get(map);
  }

  private static int[][] groupShards(int[] replicas, int workerCount) {
    List<IntStream.Builder> groups =
        Stream.generate(IntStream::builder).limit(workerCount).toList();
    for (int shard = 0; shard < replicas.length; shard++) {
      if (replicas[shard] != PlacementMap.NONE) {
        groups.get(replicas[shard]).add(shard);
      }
    }
    return groups.stream().map(group -> group.build().toArray()).toArray(int[][]::new);
  }
}
