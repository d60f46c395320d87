package io.crossdock.scheduler.placement;

import static io.crossdock.plan.scan.PlacementMap.NONE;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The logged state of the placement: the map in use, and the balanced one that it approaches as new
 * replicas are filled. Both have {@code holders} as their workers. Immutable.
 *
 * @param hasData whether any worker has ever scanned or stored a shard
 */
public record Placement(
    PlacementMap map, PlacementMap target, List<ShardHolder> holders, boolean hasData) {
  public static final Placement EMPTY =
      new Placement(PlacementMap.EMPTY, PlacementMap.EMPTY, List.of(), false);

  static final Keyspace<Placement> KEYSPACE = new Keyspace<>("placement", Placement.class);
  static final String KEY = "placement";

  static Placement read(MetadataView view) {
    return view.get(KEYSPACE, KEY).orElse(EMPTY);
  }

  Placement withData() {
    return hasData ? this : new Placement(map, target, holders, true);
  }

  /**
   * Returns the state for {@code newHolders}, which are not empty. Until the cluster has data, the
   * map is computed anew and needs no fills.
   */
  public Placement withHolders(List<ShardHolder> newHolders) {
    if (newHolders.equals(holders)) {
      return this;
    }
    if (!hasData) {
      PlacementMap initial =
          ShardAssigner.assignShards(PlacementMap.EMPTY.withVersion(map.version()), newHolders);
      return new Placement(initial, initial, newHolders, false);
    }
    PlacementMap newTarget = ShardAssigner.assignShards(target, newHolders);
    // A worker that has lost its store is filled like a new one.
    Set<String> emptyWorkers = new HashSet<>(newTarget.workerNames());
    for (ShardHolder holder : holders) {
      int index = newTarget.workerNames().indexOf(holder.name());
      if (index >= 0 && newHolders.get(index).storeId() == holder.storeId()) {
        emptyWorkers.remove(holder.name());
      }
    }
    List<String> filledWorkers =
        map.workerNames().stream().filter(name -> !emptyWorkers.contains(name)).toList();
    PlacementMap remaining =
        map.reindex(filledWorkers, map.getShardCount())
            .reindex(newTarget.workerNames(), newTarget.getShardCount());
    return new Placement(remaining, newTarget, newHolders, true).advance(WorkerStates.NONE);
  }

  /** Makes replicas of the filled shards of each worker, and starts the next fills. */
  public Placement withStates(WorkerStates states) {
    if (states.drainingNames().isEmpty()
        && Arrays.stream(map.fillingReplicas()).allMatch(worker -> worker == NONE)) {
      return this;
    }
    Placement next = advance(states);
    return Arrays.equals(next.map.fillingReplicas(), map.fillingReplicas()) ? this : next;
  }

  private Placement advance(WorkerStates states) {
    PlacementMap next = map.reindex(map.workerNames(), map.getShardCount());
    List<String> names = map.workerNames();
    IntPredicate isStaying = worker -> states.filledShardsByWorker().containsKey(names.get(worker));
    int[] stayingWorkers = IntStream.range(0, names.size()).filter(isStaying).toArray();
    int evacuatedCount = 0;
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      int filling = map.fillingReplicas()[shard];
      ShardSet filled =
          filling == NONE ? null : states.filledShardsByWorker().get(names.get(filling));
      List<Integer> sources =
          IntStream.of(
                  map.firstReplicas()[shard],
                  map.secondReplicas()[shard],
                  filled != null && filled.containsHash(shard) ? filling : NONE)
              .filter(worker -> worker != NONE)
              .boxed()
              .toList();
      advanceShard(next, shard, sources, isStaying);
      if (stayingWorkers.length > 0
          && sources.stream().noneMatch(isStaying::test)
          && sources.stream().map(names::get).anyMatch(states.drainingNames()::contains)) {
        // The last replica is leaving. The target stays, because the drain may be a restart.
        next.fillingReplicas()[shard] =
            filled != null ? filling : stayingWorkers[evacuatedCount % stayingWorkers.length];
        evacuatedCount++;
      }
    }
    return new Placement(next.withVersion(map.version() + 1), target, holders, hasData);
  }

  /** {@code sources} are the workers that have the data of the shard, the first replica first. */
  private void advanceShard(
      PlacementMap next, int shard, List<Integer> sources, IntPredicate isStaying) {
    int targetFirst = target.firstReplicas()[shard];
    int targetSecond = target.secondReplicas()[shard];
    int first =
        sources.isEmpty() || sources.contains(targetFirst) ? targetFirst : sources.getFirst();
    String firstDomain = holders.get(first).failureDomain();
    int second =
        sources.isEmpty()
            ? targetSecond
            : sources.stream()
                .filter(worker -> worker != first)
                .min(
                    Comparator.<Integer, Boolean>comparing(
                            worker -> !isStaying.test(first) && !isStaying.test(worker))
                        .thenComparing(worker -> worker != targetSecond)
                        .thenComparing(
                            worker -> holders.get(worker).failureDomain().equals(firstDomain)))
                .orElse(NONE);
    next.firstReplicas()[shard] = first;
    next.secondReplicas()[shard] = first == targetFirst && targetSecond == NONE ? NONE : second;
    next.fillingReplicas()[shard] =
        first != targetFirst ? targetFirst : second != targetSecond ? targetSecond : NONE;
  }
}
