package io.crossdock.scheduler.derived;

import io.crossdock.plan.table.CopyPart;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the bucket count and the owners, which all copies share so that any two can be joined.
 */
final class BucketPlacement {
  /** With fewer buckets, those of a lost worker could not be spread evenly. */
  private static final int MIN_BUCKET_COUNT = 12;

  /** Stored parts keep their count within this factor of the best one. */
  private static final double MAX_COUNT_RATIO = 2;

  private record Holding(int bucket, int workerIndex) {}

  private BucketPlacement() {}

  static int chooseBucketCount(List<HeldPart> parts, List<LiveWorker> workers) {
    int coreCount = Math.max(1, countCores(workers));
    int bestCount = coreCount * Math.ceilDiv(MIN_BUCKET_COUNT, coreCount);
    return parts.stream()
        .map(HeldPart::part)
        .filter(part ->
            part.bucketCount() >= Math.max(workers.size(), bestCount / MAX_COUNT_RATIO)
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
    Map<Holding, Long> rowCounts = new LinkedHashMap<>();
    for (int index = 0; index < workers.size(); index++) {
      for (HeldPart held : parts) {
        if (held.part().bucketCount() == bucketCount) {
          for (Map.Entry<Integer, Long> bucket : held.getBuckets(workers.get(index)).entrySet()) {
            rowCounts.merge(new Holding(bucket.getKey(), index), bucket.getValue(), Long::sum);
          }
        }
      }
    }
    LiveWorker[] owners = new LiveWorker[bucketCount];
    // A bucket has the size coreCount, so that each worker's share is an integer.
    int coreCount = countCores(workers);
    long[] freeShares =
        workers.stream().mapToLong(worker -> (long) bucketCount * worker.coreCount()).toArray();
    rowCounts.entrySet().stream()
        .sorted(Map.Entry.<Holding, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .forEachOrdered(holding -> {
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
}
