package io.crossdock.scheduler.placement;

import static io.crossdock.plan.scan.PlacementMap.NONE;

import com.google.common.math.IntMath;
import io.crossdock.plan.scan.PlacementMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes a balanced map from an earlier one, and moves only the replicas that balance requires.
 * Deterministic.
 */
public final class ShardAssigner {
  private static final int MIN_SHARDS_PER_CORE = 16;

  /** Keeps a map at about 1 MB, and still gives each of 1,000 workers 131 shards. */
  private static final int MAX_SHARD_COUNT = 1 << 17;

  /** The workers that are compared for one replica. */
  private static final int CANDIDATE_COUNT = 24;

  private static final int INVALID_COST = Integer.MAX_VALUE;
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final List<ShardHolder> holders;
  private final int shardCount;
  private final long coreCount;
  private final int[] domains;

  private ShardAssigner(List<ShardHolder> holders, int minShardCount) {
    this.holders = holders;
    coreCount = holders.stream().mapToLong(ShardHolder::coreCount).sum();
    shardCount =
        IntMath.ceilingPowerOfTwo(
            Math.clamp(coreCount * MIN_SHARDS_PER_CORE, minShardCount, MAX_SHARD_COUNT));
    List<String> names = holders.stream().map(ShardHolder::failureDomain).distinct().toList();
    domains =
        IntStream.range(0, holders.size())
            .map(i -> names.size() == 1 ? i : names.indexOf(holders.get(i).failureDomain()))
            .toArray();
  }

  /**
   * Returns the next version of {@code previous}, without filling replicas. Its workers are {@code
   * holders}, of which there is at least one, in that order.
   */
  public static PlacementMap assignShards(PlacementMap previous, List<ShardHolder> holders) {
    ShardAssigner assigner = new ShardAssigner(holders, previous.getShardCount());
    PlacementMap map =
        previous.reindex(holders.stream().map(ShardHolder::name).toList(), assigner.shardCount);
    assigner.assignFirstReplicas(map.firstReplicas(), map.secondReplicas());
    assigner.assignSecondReplicas(map.firstReplicas(), map.secondReplicas());
    Arrays.fill(map.fillingReplicas(), NONE);
    return map.withVersion(previous.version() + 1);
  }

  /** Keeps a worker's shards far apart, because the row groups of a file take consecutive ones. */
  private void assignFirstReplicas(int[] firsts, int[] seconds) {
    int[] deficits = releaseSurplus(firsts);
    List<BitSet> shardsByWorker = Stream.generate(BitSet::new).limit(holders.size()).toList();
    IntStream.range(0, shardCount)
        .filter(shard -> firsts[shard] != NONE)
        .forEach(shard -> shardsByWorker.get(firsts[shard]).set(shard));
    WorkerQueue queue = new WorkerQueue(deficits, false);
    for (int shard = 0; shard < shardCount; shard++) {
      if (firsts[shard] == NONE) {
        firsts[shard] =
            queue.selectWorker(
                shard,
                (index, worker) -> {
                  int minDistance = (int) (coreCount / holders.get(worker).coreCount() / 2);
                  boolean displacesSecond =
                      seconds[index] != NONE && domains[seconds[index]] == domains[worker];
                  return Math.max(0, minDistance - findDistance(shardsByWorker.get(worker), index))
                      + (displacesSecond ? shardCount : 0);
                });
        shardsByWorker.get(firsts[shard]).set(shard);
      }
    }
  }

  private int findDistance(BitSet shards, int shard) {
    int previous = shards.previousSetBit(shard);
    int next = shards.nextSetBit(shard);
    return Math.min(
        previous < 0 ? shardCount : shard - previous, next < 0 ? shardCount : next - shard);
  }

  /** Pairs a worker with many peers, so that each takes little of its work when it is lost. */
  private void assignSecondReplicas(int[] firsts, int[] seconds) {
    Arrays.setAll(
        seconds,
        shard ->
            seconds[shard] == NONE || domains[seconds[shard]] == domains[firsts[shard]]
                ? NONE
                : seconds[shard]);
    WorkerQueue queue = new WorkerQueue(releaseSurplus(seconds), true);
    int[][] pairCounts = new int[holders.size()][holders.size()];
    IntStream.range(0, shardCount)
        .filter(shard -> seconds[shard] != NONE)
        .forEach(shard -> pairCounts[firsts[shard]][seconds[shard]]++);
    for (int shard = 0; shard < shardCount && holders.size() > 1; shard++) {
      if (seconds[shard] == NONE) {
        seconds[shard] =
            queue.selectWorker(
                shard,
                (index, worker) ->
                    domains[worker] == domains[firsts[index]]
                        ? INVALID_COST
                        : (int)
                            (pairCounts[firsts[index]][worker]
                                * coreCount
                                / holders.get(worker).coreCount()));
        pairCounts[firsts[shard]][seconds[shard]]++;
      }
    }
  }

  /**
   * Removes each worker's replicas beyond its quota, at even intervals and with a phase of its own.
   * Returns the number of replicas that each worker then lacks.
   */
  private int[] releaseSurplus(int[] replicas) {
    int[] counts = new int[holders.size()];
    Arrays.stream(replicas).filter(worker -> worker != NONE).forEach(worker -> counts[worker]++);
    int[] quotas = computeQuotas(counts);
    int[] remainders = new int[holders.size()];
    int surplusWorkerCount = 0;
    for (int worker = 0; worker < counts.length; worker++) {
      if (counts[worker] > quotas[worker]) {
        remainders[worker] = (int) (computePhase(surplusWorkerCount++) * counts[worker]);
      }
    }
    for (int shard = 0; shard < shardCount; shard++) {
      int worker = replicas[shard];
      if (worker != NONE && counts[worker] > quotas[worker]) {
        remainders[worker] += counts[worker] - quotas[worker];
        if (remainders[worker] >= counts[worker]) {
          remainders[worker] -= counts[worker];
          replicas[shard] = NONE;
        }
      }
    }
    return IntStream.range(0, counts.length).map(i -> Math.max(0, quotas[i] - counts[i])).toArray();
  }

  /** Rounds up the quotas of those workers first that have the further replica already. */
  private int[] computeQuotas(int[] counts) {
    int[] quotas =
        holders.stream()
            .mapToInt(holder -> (int) ((long) shardCount * holder.coreCount() / coreCount))
            .toArray();
    IntStream.range(0, quotas.length)
        .boxed()
        .sorted(Comparator.comparing(worker -> counts[worker] <= quotas[worker]))
        .limit(shardCount - Arrays.stream(quotas).sum())
        .toList()
        .forEach(worker -> quotas[worker]++);
    return quotas;
  }

  /** Returns a value in [0, 1). Those of any consecutive indexes are evenly spread. */
  private static double computePhase(int index) {
    return index * GOLDEN_RATIO % 1;
  }

  /** Offers replicas to the workers in proportion to their deficits, by stride scheduling. */
  private static final class WorkerQueue {
    private final int[] deficits;
    private final boolean isShuffled;
    private final int[] takenCounts;
    private final PriorityQueue<Integer> workers;

    /** With {@code isShuffled}, the order of the workers differs in each round. */
    WorkerQueue(int[] deficits, boolean isShuffled) {
      this.isShuffled = isShuffled;
      this.deficits = deficits;
      takenCounts = new int[deficits.length];
      workers =
          new PriorityQueue<>(
              Comparator.<Integer>comparingDouble(this::computeProgress).thenComparingInt(i -> i));
      IntStream.range(0, deficits.length).forEach(workers::add);
    }

    /** Is below 1 exactly while the worker has a deficit. */
    private double computeProgress(int worker) {
      double phase = computePhase(isShuffled ? (worker + 1) * (takenCounts[worker] + 1) : worker);
      return takenCounts[worker] < deficits[worker]
          ? (takenCounts[worker] + phase) / deficits[worker]
          : 1.0 + takenCounts[worker] - deficits[worker];
    }

    /**
     * Returns the cheapest of the next workers. One exceeds its quota only if no other is valid.
     */
    int selectWorker(int shard, IntBinaryOperator costFunction) {
      List<Integer> candidates = new ArrayList<>();
      int selected = NONE;
      int minCost = INVALID_COST;
      while (minCost > 0
          && !workers.isEmpty()
          && (selected == NONE
              || (candidates.size() < CANDIDATE_COUNT && computeProgress(workers.element()) < 1))) {
        int worker = workers.remove();
        candidates.add(worker);
        int cost = costFunction.applyAsInt(shard, worker);
        if (cost < minCost) {
          minCost = cost;
          selected = worker;
        }
      }
      takenCounts[selected]++;
      workers.addAll(candidates);
      return selected;
    }
  }
}
