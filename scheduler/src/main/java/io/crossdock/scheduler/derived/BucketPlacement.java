package io.crossdock.scheduler.derived;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the bucket count and the owners, which all copies share so that any two can be joined.
 */
final class BucketPlacement {
  /** With fewer buckets, those of a lost worker could not be spread evenly. */
  private static final int MIN_BUCKET_COUNT = 12;

  /** Stored parts keep their count within this factor of the best one. */
  private static final double MAX_COUNT_RATIO = 2;

  /**
   * The replicas of one worker's buckets are on this many others, which share its load if it is
   * lost.
   */
  private static final int PEER_COUNT = 4;

  private record Holding(int bucket, int workerIndex, boolean isReplica) {}

  private BucketPlacement() {}

  static int chooseBucketCount(List<HeldPart> parts, List<LiveWorker> workers) {
    int coreCount = Math.max(1, countCores(workers));
    int bestCount = coreCount * Math.ceilDiv(MIN_BUCKET_COUNT, coreCount);
    return parts.stream()
        .map(HeldPart::part)
        .filter(part ->
            part.bucketCount() >= bestCount / MAX_COUNT_RATIO
                && part.bucketCount() <= MAX_COUNT_RATIO * bestCount)
        .max(Comparator.comparingLong(CopyPart::createdMillis))
        .map(CopyPart::bucketCount)
        .orElse(bestCount);
  }

  static int countCores(List<LiveWorker> workers) {
    return workers.stream().mapToInt(LiveWorker::coreCount).sum();
  }

  /**
   * Returns the owner of each bucket: the worker with the most of its rows, unless that worker
   * would exceed its cores' share. The other buckets go to workers in runs of adjacent ones.
   */
  static List<LiveWorker> assignOwners(
      int bucketCount, List<HeldPart> parts, List<LiveWorker> workers) {
    LiveWorker[] owners = new LiveWorker[bucketCount];
    // A bucket has the size coreCount, so that each worker's share is an integer.
    int coreCount = countCores(workers);
    long[] freeShares =
        workers.stream().mapToLong(worker -> (long) bucketCount * worker.coreCount()).toArray();
    listHoldings(bucketCount, parts, workers)
        .forEach(holding -> {
          if (owners[holding.bucket()] == null && freeShares[holding.workerIndex()] > 0) {
            owners[holding.bucket()] = workers.get(holding.workerIndex());
            freeShares[holding.workerIndex()] -= coreCount;
          }
        });
    int bucket = 0;
    for (int minFreeShare : List.of(coreCount, 1)) {
      for (int index = 0; index < workers.size(); index++) {
        for (; bucket < bucketCount && freeShares[index] >= minFreeShare; bucket++) {
          if (owners[bucket] == null) {
            owners[bucket] = workers.get(index);
            freeShares[index] -= coreCount;
          }
        }
      }
    }
    return List.of(owners);
  }

  /**
   * Returns the holder of each bucket's replica, or its owner if no other failure domain exists.
   */
  static List<LiveWorker> assignReplicas(
      List<LiveWorker> owners, List<HeldPart> parts, List<LiveWorker> workers) {
    LiveWorker[] holders = new LiveWorker[owners.size()];
    // A worker holds as many replicas as it owns buckets, if the failure domains allow it.
    Multiset<LiveWorker> freeSlots = HashMultiset.create(owners);
    for (Holding holding : listHoldings(owners.size(), parts, workers)) {
      LiveWorker worker = workers.get(holding.workerIndex());
      if (holders[holding.bucket()] == null && !worker.equals(owners.get(holding.bucket()))) {
        holders[holding.bucket()] = worker;
        freeSlots.remove(worker);
      }
    }
    IntStream.range(0, owners.size())
        .boxed()
        .collect(Collectors.groupingBy(owners::get, LinkedHashMap::new, Collectors.toList()))
        .forEach((owner, buckets) -> {
          int ownerIndex = workers.indexOf(owner);
          List<LiveWorker> peers =
              IntStream.range(1, workers.size())
                  .mapToObj(distance -> workers.get((ownerIndex + distance) % workers.size()))
                  .filter(peer -> !peer.failureDomain().equals(owner.failureDomain()))
                  .toList();
          for (int i = 0; i < buckets.size(); i++) {
            if (holders[buckets.get(i)] == null) {
              int firstPeer = i * Math.min(PEER_COUNT, peers.size()) / buckets.size();
              LiveWorker holder =
                  IntStream.range(firstPeer, firstPeer + peers.size())
                      .mapToObj(index -> peers.get(index % peers.size()))
                      .filter(freeSlots::contains)
                      .findFirst()
                      .orElse(peers.isEmpty() ? owner : peers.get(firstPeer));
              holders[buckets.get(i)] = holder;
              freeSlots.remove(holder);
            }
          }
        });
    return List.of(holders);
  }

  /** Returns those that are no replicas first, and among each kind those with the most rows. */
  private static List<Holding> listHoldings(
      int bucketCount, List<HeldPart> parts, List<LiveWorker> workers) {
    Map<Holding, Long> rowCounts = new LinkedHashMap<>();
    for (int index = 0; index < workers.size(); index++) {
      for (HeldPart held : parts) {
        if (held.part().bucketCount() == bucketCount) {
          for (Map.Entry<Integer, Long> bucket : held.getBuckets(workers.get(index)).entrySet()) {
            boolean isReplica = held.isReplica(workers.get(index), bucket.getKey());
            rowCounts.merge(
                new Holding(bucket.getKey(), index, isReplica), bucket.getValue(), Long::sum);
          }
        }
      }
    }
    return rowCounts.keySet().stream()
        .sorted(
            Comparator.comparing(Holding::isReplica)
                .thenComparingLong(holding -> -rowCounts.getOrDefault(holding, 0L)))
        .toList();
  }
}
