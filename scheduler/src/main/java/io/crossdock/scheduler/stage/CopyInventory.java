package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.protocol.derived.CopyReport;
import io.crossdock.rpc.Connection;
import io.crossdock.scheduler.membership.LiveWorker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The buckets that connected workers have reported. It is only a prediction. Thread-safe. */
public final class CopyInventory {
  /** A part, and the row count of each bucket on each worker. Immutable. */
  public record HeldPart(
      CopyPart part,
      Map<Connection, Map<Integer, Long>> bucketsByHolder,
      Map<Connection, Set<Integer>> replicaBucketsByHolder) {
    public boolean isReplica(LiveWorker worker, int bucket) {
      return replicaBucketsByHolder.getOrDefault(worker.connection(), Set.of()).contains(bucket);
    }

    public boolean hasBucket(LiveWorker worker, int bucket, boolean asReplica) {
      return getBuckets(worker).containsKey(bucket) && isReplica(worker, bucket) == asReplica;
    }

    public Map<Integer, Long> getBuckets(LiveWorker worker) {
      return bucketsByHolder.getOrDefault(worker.connection(), Map.of());
    }

    /** Returns the buckets that one of {@code workers} holds, with their row counts. */
    public Map<Integer, Long> listBuckets(List<LiveWorker> workers) {
      Map<Integer, Long> buckets = new HashMap<>();
      workers.forEach(worker -> buckets.putAll(getBuckets(worker)));
      return buckets;
    }
  }

  private final Map<String, CopyPart> partsById = new HashMap<>();
  private final Map<String, Map<Connection, Map<Integer, Long>>> holdersByPartId = new HashMap<>();
  private final Map<Connection, Long> limitsByHolder = new HashMap<>();

  /** Copied on write, because each HeldPart shares it. */
  private Map<Connection, Set<Integer>> replicaBucketsByHolder = Map.of();

  public synchronized void applyReport(Connection holder, CopyReport report) {
    replicaBucketsByHolder =
        new HashMap<>(Maps.filterKeys(replicaBucketsByHolder, limitsByHolder::containsKey));
    replicaBucketsByHolder.put(holder, report.replicaBuckets());
    report.parts().forEach(part -> partsById.putIfAbsent(part.id(), part));
    report.rowCountsByPartId().forEach((partId, buckets) -> setBuckets(partId, holder, buckets));
    if (limitsByHolder.put(holder, report.limitBytes()) == null) {
      holder.getCloseFuture().whenComplete((_, _) -> removeHolder(holder));
    }
  }

  private void setBuckets(String partId, Connection holder, Map<Integer, Long> buckets) {
    // Copied on write, because each HeldPart shares it.
    Map<Connection, Map<Integer, Long>> holders =
        new HashMap<>(holdersByPartId.getOrDefault(partId, Map.of()));
    holders.compute(holder, (_, _) -> buckets.isEmpty() ? null : buckets);
    if (holders.isEmpty()) {
      holdersByPartId.remove(partId);
      partsById.remove(partId);
    } else {
      holdersByPartId.put(partId, holders);
    }
  }

  private synchronized void removeHolder(Connection holder) {
    limitsByHolder.remove(holder);
    List.copyOf(holdersByPartId.keySet()).forEach(partId -> setBuckets(partId, holder, Map.of()));
  }

  public synchronized @Nullable HeldPart findPart(String partId) {
    CopyPart part = partsById.get(partId);
    return part == null
        ? null
        : new HeldPart(
            part, holdersByPartId.getOrDefault(partId, Map.of()), replicaBucketsByHolder);
  }

  public synchronized List<HeldPart> listParts() {
    return partsById.keySet().stream().map(id -> requireNonNull(findPart(id))).toList();
  }

  /** Returns the disk budget of {@code worker} for derived data, or 0 if it is not known yet. */
  public synchronized long getLimitBytes(LiveWorker worker) {
    return limitsByHolder.getOrDefault(worker.connection(), 0L);
  }
}
