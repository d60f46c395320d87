package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import io.crossdock.plan.scan.PlacementMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unclaimed shards of a stage, and the choice of those that a worker gets next. A worker's
 * speed is only what its claims in this stage show. See journal/claims.md.
 *
 * <p>A shard's owner is its first available replica. The other replica takes it if the owner would
 * finish much later, or once it has no shard of its own. Any worker takes a shard without an owner,
 * unless it awaits a replica.
 */
final class ShardPool {
  /** These divide a worker's share of the stage. */
  private static final int FIRST_GRANT_DIVISOR = 12;

  private static final int MAX_GRANT_DIVISOR = 4;
  private static final int MIN_GRANT_DIVISOR = 32;

  /** A grant is this part of the work that the worker is still expected to do. */
  private static final double REMAINING_WORK_FRACTION = 1.0 / 3;

  /** A second replica has colder caches, so it tolerates this ratio between the two backlogs. */
  private static final double MAX_BACKLOG_RATIO = 1.3;

  /** The times of all backlogs are computed again when this part of the workers has claimed. */
  private static final int WORKERS_PER_RANGE_UPDATE = 8;

  /** One worker's part in the stage. */
  private static final class Claimant {
    final int[] firstShards;
    final int[] secondShards;
    int coreCount = 1;

    /** Null while the worker gets no tasks. */
    @Nullable WorkerSlots worker;

    /** Whether its shards wait for it while they have no available replica. */
    boolean isAwaited;

    /** The first shards before this index are claimed. */
    int cursor;

    /** The weight of the unclaimed shards that it owns. */
    long backlog;

    /** Whether it has declined its remaining shards, which their other replicas must then take. */
    boolean isRetired;

    long lastGrantWeight;

    /** The start and the grants of its current attempt. The weight is 0 if it has none. */
    long startNanos;

    long attemptWeight;

    /** Weight per nanosecond, or 0 until it has claimed. */
    double rate;

    Claimant(int[] firstShards, int[] secondShards) {
      this.firstShards = firstShards;
      this.secondShards = secondShards;
    }
  }

  private final PlacementMap map;
  private final long[] weights;
  private final long minWeightPerCore;
  private final long minGrantWeight;
  private final long maxGrantWeight;
  private final BitSet unclaimed;

  /** In the order of the map's workers. */
  private final Claimant[] replicas;

  private final Map<String, Claimant> claimantsByName = new HashMap<>();
  private final Deque<Integer> unownedShards = new ArrayDeque<>();
  private final long totalWeight;
  private long remainingWeight;
  private long coreCount = 1;

  /** The sums over the claimants that have a rate. */
  private double totalRate;

  private long ratedCoreCount;
  private long nowNanos;

  /** The recent range of the replicas' backlog times. It spares most claims a test per shard. */
  private double minBacklogNanos;

  private double maxBacklogNanos;
  private int claimsUntilRangeUpdate;

  /** Whether a shard has had no owner, so that a worker may have claimed one that it lacks. */
  private boolean hasHadUnownedShards;

  /**
   * Call {@link #updateWorkers} before the first claim.
   *
   * @param weights by shard, its estimated work; 0 for a shard without input
   * @param minWeightPerCore the work that is worth a round trip
   * @param minGrantWeight the work that is worth a grant's shuffle requests
   */
  ShardPool(
      PlacementMap map,
      long[] weights,
      long minWeightPerCore,
      long minGrantWeight,
      long maxGrantWeight) {
    this.minGrantWeight = minGrantWeight;
    this.map = map;
    this.weights = weights;
    this.minWeightPerCore = minWeightPerCore;
    this.maxGrantWeight = maxGrantWeight;
    ReplicaIndex index = ReplicaIndex.getIndex(map);
    replicas = new Claimant[map.workerNames().size()];
    for (int i = 0; i < replicas.length; i++) {
      replicas[i] = new Claimant(index.firstShards[i], index.secondShards[i]);
      claimantsByName.put(map.workerNames().get(i), replicas[i]);
    }
    long[] words = new long[Math.ceilDiv(weights.length, Long.SIZE)];
    for (int shard = 0; shard < weights.length; shard++) {
      words[shard / Long.SIZE] |= weights[shard] > 0 ? 1L << shard : 0;
      remainingWeight += weights[shard];
    }
    unclaimed = BitSet.valueOf(words);
    totalWeight = remainingWeight;
  }

  boolean isEmpty() {
    return remainingWeight == 0;
  }

  /**
   * Makes {@code available} the only workers that own shards.
   *
   * @param awaitedNames the unavailable replicas whose shards no worker without them may take
   */
  void updateWorkers(Collection<WorkerSlots> available, Set<String> awaitedNames) {
    Map<String, WorkerSlots> byName = new HashMap<>();
    for (WorkerSlots worker : available) {
      byName.put(worker.getWorker().name(), worker);
      claimantsByName.computeIfAbsent(
          worker.getWorker().name(), _ -> new Claimant(new int[0], new int[0]));
    }
    boolean hasChanged = false;
    long replicaCoreCount = 0;
    for (Map.Entry<String, Claimant> entry : claimantsByName.entrySet()) {
      Claimant claimant = entry.getValue();
      WorkerSlots worker = byName.get(entry.getKey());
      hasChanged |= claimant.isAwaited != awaitedNames.contains(entry.getKey());
      claimant.isAwaited = awaitedNames.contains(entry.getKey());
      if (worker != claimant.worker) {
        hasChanged = true;
        setRate(claimant, 0);
        claimant.worker = worker;
        claimant.coreCount = worker == null ? 1 : worker.getWorker().coreCount();
      }
      replicaCoreCount +=
          worker == null || claimant.firstShards.length == 0 ? 0 : claimant.coreCount;
    }
    // A new worker gets little until its shards are filled.
    coreCount =
        replicaCoreCount > 0
            ? replicaCoreCount
            : available.stream().mapToLong(worker -> worker.getWorker().coreCount()).sum();
    if (hasChanged) {
      assignOwners();
    }
  }

  private void assignOwners() {
    unownedShards.clear();
    claimsUntilRangeUpdate = 0;
    for (Claimant claimant : replicas) {
      claimant.backlog = 0;
      claimant.cursor = 0;
      claimant.isRetired = false;
    }
    for (int shard = unclaimed.nextSetBit(0); shard >= 0; shard = unclaimed.nextSetBit(shard + 1)) {
      Claimant owner = findOwner(shard);
      if (owner != null) {
        owner.backlog += weights[shard];
      } else if (!isAwaited(map.firstReplicas()[shard])
          && !isAwaited(map.secondReplicas()[shard])) {
        unownedShards.add(shard);
        hasHadUnownedShards = true;
      }
    }
  }

  private boolean isAwaited(int replicaIndex) {
    return replicaIndex != PlacementMap.NONE && replicas[replicaIndex].isAwaited;
  }

  /** Makes the shards of a lost task unclaimed again. */
  void returnShards(int[] shards) {
    for (int shard : shards) {
      unclaimed.set(shard);
      remainingWeight += weights[shard];
    }
    assignOwners();
  }

  private @Nullable Claimant findAvailable(int replicaIndex) {
    return replicaIndex == PlacementMap.NONE || replicas[replicaIndex].worker == null
        ? null
        : replicas[replicaIndex];
  }

  private @Nullable Claimant findOwner(int shard) {
    Claimant first = findAvailable(map.firstReplicas()[shard]);
    return first != null ? first : findAvailable(map.secondReplicas()[shard]);
  }

  /** Returns an available replica of {@code shard} other than {@code excluded}. */
  @Nullable WorkerSlots findOtherReplica(int shard, WorkerSlots excluded) {
    Claimant owner = findOwner(shard);
    Claimant other =
        owner != null && owner.worker == excluded
            ? findAvailable(map.secondReplicas()[shard])
            : owner;
    return other == null || other.worker == excluded ? null : other.worker;
  }

  private Claimant getClaimant(WorkerSlots worker) {
    return requireNonNull(claimantsByName.get(worker.getWorker().name()));
  }

  boolean isAvailable(WorkerSlots worker) {
    Claimant claimant = claimantsByName.get(worker.getWorker().name());
    return claimant != null && claimant.worker == worker;
  }

  long sumWeights(int[] shards) {
    long sum = 0;
    for (int shard : shards) {
      sum += weights[shard];
    }
    return sum;
  }

  boolean hasGrantedOnlyToReplicas() {
    return !hasHadUnownedShards;
  }

  /** Returns the weight of all grants to the claiming attempt on {@code worker}. */
  long getAttemptWeight(WorkerSlots worker) {
    return getClaimant(worker).attemptWeight;
  }

  long getTotalWeight() {
    return totalWeight;
  }

  /**
   * Returns the weight of the unclaimed shards that the available {@code worker} is expected to
   * run.
   */
  long estimateBacklog(WorkerSlots worker) {
    Claimant claimant = getClaimant(worker);
    return Math.max(claimant.backlog, remainingWeight * claimant.coreCount / coreCount);
  }

  /** Returns whether a further claim of the available {@code worker} could get a shard. */
  boolean hasShardsFor(WorkerSlots worker) {
    Claimant claimant = getClaimant(worker);
    if (claimant.backlog > 0 || !unownedShards.isEmpty()) {
      return true;
    }
    for (int shard : claimant.secondShards) {
      if (unclaimed.get(shard)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the first shards of a new attempt on the available {@code worker}, or none.
   *
   * @param isOwnerOnly true while other workers are still to get their first shards
   */
  int[] startAttempt(WorkerSlots worker, boolean isOwnerOnly, long timeNanos) {
    nowNanos = timeNanos;
    Claimant claimant = getClaimant(worker);
    if (isOwnerOnly && claimant.backlog == 0) {
      return new int[0];
    }
    claimant.startNanos = timeNanos;
    claimant.attemptWeight = 0;
    return takeShards(claimant, isOwnerOnly);
  }

  /** Returns the next shards of the attempt on the available {@code worker}, or none. */
  int[] continueAttempt(WorkerSlots worker, long timeNanos) {
    nowNanos = timeNanos;
    Claimant claimant = getClaimant(worker);
    setRate(
        claimant, (double) claimant.attemptWeight / Math.max(1, timeNanos - claimant.startNanos));
    return takeShards(claimant, false);
  }

  /** The attempt on {@code worker} will claim no more. */
  void endAttempt(WorkerSlots worker) {
    getClaimant(worker).attemptWeight = 0;
  }

  private void setRate(Claimant claimant, double rate) {
    ratedCoreCount +=
        (long) claimant.coreCount * ((rate > 0 ? 1 : 0) - (claimant.rate > 0 ? 1 : 0));
    totalRate += rate - claimant.rate;
    claimant.rate = rate;
  }

  private double getMeanRate(Claimant claimant) {
    return claimant.coreCount * (ratedCoreCount == 0 ? 1 : totalRate / ratedCoreCount);
  }

  /** A worker whose claim is overdue has at most the rate at which it would claim now. */
  private double estimateRate(Claimant claimant) {
    double rate = claimant.rate > 0 ? claimant.rate : getMeanRate(claimant);
    return claimant.attemptWeight == 0 || ratedCoreCount == 0
        ? rate
        : Math.min(
            rate, (double) claimant.attemptWeight / Math.max(1, nowNanos - claimant.startNanos));
  }

  /** Returns the nanoseconds in which {@code claimant} would run its backlog and {@code weight}. */
  private double estimateNanos(Claimant claimant, long weight) {
    return claimant.isRetired
        ? Double.POSITIVE_INFINITY
        : (double) (claimant.backlog + weight) / estimateRate(claimant);
  }

  /** Returns whether the claimant's backlog would end long after a balanced stage. */
  private boolean isLate(Claimant claimant) {
    double meanBacklog = (double) remainingWeight * claimant.coreCount / (double) coreCount;
    return ratedCoreCount > 0
        && estimateNanos(claimant, 0) > MAX_BACKLOG_RATIO * meanBacklog / getMeanRate(claimant);
  }

  private long chooseGrantWeight(Claimant claimant) {
    double coreFraction = (double) claimant.coreCount / (double) coreCount;
    double share = (double) totalWeight * coreFraction;
    double speed = claimant.rate > 0 ? claimant.rate / getMeanRate(claimant) : 1;
    double weight =
        claimant.lastGrantWeight == 0
            ? share / FIRST_GRANT_DIVISOR
            : Math.min(
                (double) remainingWeight * coreFraction * speed * REMAINING_WORK_FRACTION,
                Math.min(2.0 * claimant.lastGrantWeight, share / MAX_GRANT_DIVISOR));
    double minWeight =
        Math.max(
            (double) minWeightPerCore * claimant.coreCount,
            Math.min(1, speed) * share / MIN_GRANT_DIVISOR);
    return Math.min(maxGrantWeight, Math.max(minGrantWeight, (long) Math.max(weight, minWeight)));
  }

  /** An unavailable replica counts as infinitely late. */
  private void updateBacklogRange() {
    minBacklogNanos = Double.POSITIVE_INFINITY;
    maxBacklogNanos = 0;
    for (Claimant replica : replicas) {
      double nanos =
          replica.worker == null
              ? Double.POSITIVE_INFINITY
              : ratedCoreCount == 0 ? 0 : estimateNanos(replica, 0);
      minBacklogNanos = Math.min(minBacklogNanos, nanos);
      maxBacklogNanos =
          replica.worker != null && replica.backlog == 0
              ? maxBacklogNanos
              : Math.max(maxBacklogNanos, nanos);
    }
    claimsUntilRangeUpdate = replicas.length / WORKERS_PER_RANGE_UPDATE;
  }

  private int[] takeShards(Claimant claimant, boolean isOwnerOnly) {
    claimant.isRetired = false;
    if (claimsUntilRangeUpdate-- <= 0) {
      updateBacklogRange();
    }
    Grant grant = new Grant(claimant, chooseGrantWeight(claimant));
    grant.addUrgentShards();
    if (isLate(claimant)) {
      // Its other shards will be taken by their second replicas.
      grant.addFirstShards(true);
    }
    grant.addFirstShards(false);
    if (!isOwnerOnly) {
      grant.addRemainingShards();
    }
    if (grant.weight == 0) {
      claimant.isRetired = true;
      maxBacklogNanos = claimant.backlog > 0 ? Double.POSITIVE_INFINITY : maxBacklogNanos;
    } else {
      claimant.lastGrantWeight = grant.weight;
      claimant.attemptWeight += grant.weight;
    }
    return grant.shards.build().toArray();
  }

  /** The shards that one claim collects. */
  private final class Grant {
    final ImmutableIntArray.Builder shards = ImmutableIntArray.builder();
    final Claimant claimant;
    final long targetWeight;
    final double rate;
    long weight;

    Grant(Claimant claimant, long targetWeight) {
      this.claimant = claimant;
      this.targetWeight = targetWeight;
      rate = estimateRate(claimant);
    }

    private boolean isFull(int nextShard) {
      return weight > 0 && weight + weights[nextShard] / 2 > targetWeight;
    }

    private void addShard(int shard, @Nullable Claimant owner) {
      if (owner != null) {
        owner.backlog -= weights[shard];
      }
      unclaimed.clear(shard);
      remainingWeight -= weights[shard];
      weight += weights[shard];
      shards.add(shard);
    }

    /** Adds the shards that no other worker will take in time. */
    void addUrgentShards() {
      double toleratedNanos = MAX_BACKLOG_RATIO * (double) (claimant.backlog + targetWeight) / rate;
      for (int index = 0;
          maxBacklogNanos > toleratedNanos && index < claimant.secondShards.length;
          index++) {
        int shard = claimant.secondShards[index];
        if (unclaimed.get(shard)) {
          Claimant owner = requireNonNull(findOwner(shard));
          if (isFull(shard)) {
            return;
          } else if (owner == claimant
              || (ratedCoreCount > 0
                  && estimateNanos(owner, 0) > toleratedNanos + (double) weights[shard] / rate)) {
            addShard(shard, owner);
          }
        }
      }
      long share = Math.ceilDiv(totalWeight * claimant.coreCount, coreCount);
      while (!unownedShards.isEmpty() && weight < share && !isFull(unownedShards.element())) {
        addShard(unownedShards.remove(), null);
      }
    }

    /**
     * Leaves a shard to its second replica if that would finish it sooner, after its own backlog.
     */
    void addFirstShards(boolean requiresLateSecond) {
      for (int index = claimant.cursor; index < claimant.firstShards.length; index++) {
        int shard = claimant.firstShards[index];
        if (unclaimed.get(shard)) {
          if (isFull(shard)) {
            return;
          }
          if ((!requiresLateSecond || hasLateSecond(shard)) && finishesBeforeSecond(shard)) {
            addShard(shard, claimant);
          }
        }
        claimant.cursor += index == claimant.cursor && !unclaimed.get(shard) ? 1 : 0;
      }
    }

    private boolean hasLateSecond(int shard) {
      Claimant second = findAvailable(map.secondReplicas()[shard]);
      return second == null || isLate(second);
    }

    private boolean finishesBeforeSecond(int shard) {
      double nanos = (double) (weight + weights[shard]) / rate;
      if (claimant.rate == 0 || nanos <= minBacklogNanos) {
        return true;
      }
      Claimant second = findAvailable(map.secondReplicas()[shard]);
      return second == null
          || nanos <= MAX_BACKLOG_RATIO * estimateNanos(second, weight + 2 * weights[shard]);
    }

    /** Takes from the owners that would finish last, once the claimant has no backlog. */
    void addRemainingShards() {
      if (claimant.backlog > 0 || weight >= targetWeight) {
        return;
      }
      record Candidate(int shard, Claimant owner, double nanos) {}
      List<Candidate> candidates = new ArrayList<>();
      for (int shard : claimant.secondShards) {
        if (unclaimed.get(shard)) {
          Claimant owner = requireNonNull(findOwner(shard));
          candidates.add(new Candidate(shard, owner, estimateNanos(owner, 0)));
        }
      }
      candidates.sort(Comparator.comparingDouble(Candidate::nanos).reversed());
      for (Candidate candidate : candidates) {
        if (isFull(candidate.shard())) {
          return;
        }
        // On average, the owner has half of its last grant still to do.
        if ((double) (weight + weights[candidate.shard()]) / rate
            < estimateNanos(candidate.owner(), candidate.owner().lastGrantWeight / 2)) {
          addShard(candidate.shard(), candidate.owner());
        }
      }
    }
  }
}
