package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.protocol.derived.BucketReport;
import io.crossdock.rpc.Connection;
import io.crossdock.scheduler.membership.LiveWorker;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The logged parts of projections, and their buckets that connected replicas have reported. The
 * buckets are only a prediction. Thread-safe.
 */
public final class ProjectionInventory {
  /**
   * A part, and the buckets that the first and the second replicas of their shards hold. Nobody
   * changes the sets.
   *
   * @param sizeBytes the sum over all workers
   */
  public record HeldPart(
      ProjectionPart part, BitSet firstBuckets, BitSet secondBuckets, long sizeBytes) {
    /** Returns a new set of the buckets that no replica holds. */
    public BitSet findMissingBuckets() {
      BitSet buckets = (BitSet) firstBuckets.clone();
      buckets.or(secondBuckets);
      buckets.flip(0, part.bucketCount());
      return buckets;
    }

    public double getHeldFraction() {
      return 1 - (double) findMissingBuckets().cardinality() / part.bucketCount();
    }
  }

  private record Holder(
      String workerName, Map<String, BucketReport.Holding> holdingsByPartId, long limitBytes) {}

  private final Supplier<PlacementMap> placement;
  private final Map<Connection, Holder> holders = new HashMap<>();

  /** Computed on demand, for {@link #heldPartsMap}. */
  private final Map<String, HeldPart> heldPartsById = new HashMap<>();

  private PlacementMap heldPartsMap = PlacementMap.EMPTY;
  private Map<String, ProjectionPart> partsById = Map.of();

  ProjectionInventory(Supplier<PlacementMap> placement) {
    this.placement = placement;
  }

  public synchronized void setParts(Map<String, ProjectionPart> loggedPartsById) {
    partsById = loggedPartsById;
    heldPartsById.keySet().retainAll(partsById.keySet());
    notifyAll();
  }

  public synchronized void applyReport(LiveWorker worker, BucketReport report) {
    Holder previous = holders.get(worker.connection());
    Map<String, BucketReport.Holding> holdings =
        previous == null ? new HashMap<>() : previous.holdingsByPartId();
    holdings.putAll(report.holdingsByPartId());
    holdings.values().removeIf(holding -> holding.buckets().isEmpty());
    heldPartsById.keySet().removeAll(report.holdingsByPartId().keySet());
    holders.put(worker.connection(), new Holder(worker.name(), holdings, report.limitBytes()));
    if (previous == null) {
      worker.connection().getCloseFuture().whenComplete((_, _) -> removeWorker(worker));
    }
    notifyAll();
  }

  synchronized void removeWorker(LiveWorker worker) {
    if (holders.remove(worker.connection()) != null) {
      heldPartsById.clear();
    }
  }

  public synchronized @Nullable HeldPart findPart(String partId) {
    PlacementMap map = placement.get();
    if (map != heldPartsMap) {
      heldPartsMap = map;
      heldPartsById.clear();
    }
    ProjectionPart part = partsById.get(partId);
    return part == null ? null : heldPartsById.computeIfAbsent(partId, _ -> locateBuckets(part));
  }

  private HeldPart locateBuckets(ProjectionPart part) {
    BitSet firstBuckets = new BitSet();
    BitSet secondBuckets = new BitSet();
    long sizeBytes = 0;
    for (Holder holder : holders.values()) {
      BucketReport.Holding holding =
          holder.holdingsByPartId().getOrDefault(part.id(), BucketReport.Holding.EMPTY);
      sizeBytes += holding.sizeBytes();
      int workerIndex = heldPartsMap.workerNames().indexOf(holder.workerName());
      for (int bucket : workerIndex < 0 ? List.<Integer>of() : holding.buckets()) {
        int shard =
            heldPartsMap.findShard(ProjectionPart.computePlacementHash(bucket, part.bucketCount()));
        if (heldPartsMap.firstReplicas()[shard] == workerIndex) {
          firstBuckets.set(bucket);
        } else if (heldPartsMap.secondReplicas()[shard] == workerIndex) {
          secondBuckets.set(bucket);
        }
      }
    }
    return new HeldPart(part, firstBuckets, secondBuckets, sizeBytes);
  }

  public synchronized List<HeldPart> listParts() {
    return partsById.keySet().stream().map(id -> requireNonNull(findPart(id))).toList();
  }

  /** Returns whether replicas hold all buckets of these parts before the timeout. */
  public synchronized boolean waitForParts(List<String> partIds, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!partIds.stream()
        .map(this::findPart)
        .allMatch(held -> held != null && held.findMissingBuckets().isEmpty())) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return false;
      }
    }
    return true;
  }

  /** Returns the sum of the sizes of the workers' stores. */
  public synchronized long getLimitBytes() {
    return holders.values().stream().mapToLong(Holder::limitBytes).sum();
  }
}
