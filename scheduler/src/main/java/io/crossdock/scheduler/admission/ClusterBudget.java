package io.crossdock.scheduler.admission;

import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.scheduler.membership.WorkerRegistry.WorkerStatus;
import io.crossdock.storage.IoClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The resources that large jobs share, and the rules for whether one more fits.
 *
 * @param diskBytes the space of the exchange stores that jobs may fill
 * @param usedDiskBytes the part of it that they have filled, by the workers' last heartbeats
 */
public record ClusterBudget(
    long coreCount, long memoryBytes, long uncachedBytes, long diskBytes, long usedDiskBytes) {
  private static final int MEMORY_DIVISOR = 2;

  /** A core holds the state of one morsel of a query at a time, not that of its whole share. */
  private static final long MAX_MEMORY_BYTES_PER_CORE = 192 << 20;

  /** About a second of a worker's network bandwidth, which keeps the blob store busy. */
  private static final long UNCACHED_BYTES_PER_CORE = 32 << 20;

  private static final int MAX_LOADED_FACTOR = 64;

  /** A query does not wait for one that reads this many times as much from the blob store. */
  private static final int LONG_READ_FACTOR = 4;

  /** The estimates are rough, and a single query leaves resources idle between its stages. */
  private static final int MIN_RUNNING_COUNT = 2;

  /** A job below this fraction of the disk space fits in what the workers keep for queries. */
  private static final int SMALL_DISK_DIVISOR = 100;

  private static final double USABLE_DISK_FRACTION = 0.9;

  public static ClusterBudget ofWorkers(List<WorkerStatus> workers) {
    long memoryBytes = 0;
    long coreCount = 0;
    double diskBytes = 0;
    long usedDiskBytes = 0;
    List<ClassUsage> usages = new ArrayList<>();
    for (WorkerStatus status : workers.stream().filter(WorkerStatus::isLive).toList()) {
      memoryBytes += status.worker().memoryBytes();
      coreCount += status.worker().coreCount();
      Heartbeat heartbeat = status.heartbeat();
      if (heartbeat != null) {
        usages.add(heartbeat.usage());
        // Background replicas do not count, because a worker evicts them for a job's output.
        Map<IoClass, Long> usage = heartbeat.usage().diskBytes();
        diskBytes +=
            (double) (heartbeat.diskLimitBytes() - usage.getOrDefault(IoClass.CHECKPOINT, 0L));
        usedDiskBytes +=
            usage.getOrDefault(IoClass.QUERY, 0L) + usage.getOrDefault(IoClass.BATCH, 0L);
      }
    }
    return new ClusterBudget(
        coreCount,
        memoryBytes / MEMORY_DIVISOR,
        coreCount * UNCACHED_BYTES_PER_CORE * estimateLoadedFactor(usages),
        (long) (diskBytes * USABLE_DISK_FRACTION),
        usedDiskBytes);
  }

  /**
   * Returns by how much the estimates of uncached data are too high. They count every file that no
   * query has read, although a write leaves its files in the shard stores until those evict.
   */
  static long estimateLoadedFactor(List<ClassUsage> usages) {
    ToLongFunction<String> sumCounter =
        name -> usages.stream().mapToLong(usage -> usage.counters().getOrDefault(name, 0L)).sum();
    // A fetched byte is written to both replicas.
    long fetchedBytes = 2 * sumCounter.applyAsLong("disk_cache_fetched_bytes");
    return sumCounter.applyAsLong("disk_cache_evicted_bytes") > 0
        ? 1
        : Math.clamp(
            sumCounter.applyAsLong("disk_cache_written_bytes") / Math.max(1, fetchedBytes),
            1,
            MAX_LOADED_FACTOR);
  }

  /**
   * Where other resource groups have filled the budget, a group may still use an equal part of it.
   * The excess costs only time, and those groups start no job until it has ended.
   */
  boolean fitsMemoryAndBandwidth(JobDemand demand, List<JobDemand> running) {
    if (fitsLimits(demand, running)) {
      return true;
    }
    Map<String, List<JobDemand>> demandsByGroup =
        running.stream()
            .collect(
                Collectors.groupingBy(JobDemand::groupName, HashMap::new, Collectors.toList()));
    List<JobDemand> groupDemands =
        demandsByGroup.computeIfAbsent(demand.groupName(), _ -> List.of());
    return demandsByGroup.size() > 1
        && fitsLimits(
            demand,
            Collections.nCopies(demandsByGroup.size(), groupDemands).stream()
                .flatMap(List::stream)
                .toList());
  }

  private boolean fitsLimits(JobDemand demand, List<JobDemand> running) {
    return fitsLimit(
            demand,
            running,
            job -> Math.min(job.memoryBytes(), coreCount * MAX_MEMORY_BYTES_PER_CORE),
            memoryBytes)
        && fitsLimit(
            demand,
            running.stream()
                .filter(other -> other.uncachedBytes() / LONG_READ_FACTOR <= demand.uncachedBytes())
                .toList(),
            JobDemand::uncachedBytes,
            uncachedBytes);
  }

  /**
   * A running query counts with at most the waiting one's demand, so large queries never delay a
   * small one. A query also fits if no query of at least half its demand runs, so small queries
   * never starve a large one.
   */
  private static boolean fitsLimit(
      JobDemand demand,
      List<JobDemand> running,
      ToLongFunction<JobDemand> resource,
      long limitBytes) {
    long neededBytes = Math.min(resource.applyAsLong(demand), limitBytes / MIN_RUNNING_COUNT);
    long usedBytes = 0;
    long largestBytes = 0;
    for (JobDemand other : running) {
      long byteCount = Math.min(resource.applyAsLong(other), neededBytes);
      usedBytes += byteCount;
      largestBytes = Math.max(largestBytes, byteCount);
    }
    return usedBytes + neededBytes <= limitBytes || largestBytes < neededBytes / 2;
  }

  /** An estimate can be far too high, so no job counts with more than half of the space. */
  long countDiskBytes(JobDemand demand) {
    return demand.diskBytes() < diskBytes / SMALL_DISK_DIVISOR
        ? 0
        : Math.min(demand.diskBytes(), diskBytes / 2);
  }

  /**
   * Batch jobs together get half of the space. The largest query counts twice, because a worker
   * makes a query leave as much space as it holds. A job that is small or alone always fits.
   */
  boolean fitsDisk(JobDemand demand, List<JobDemand> running) {
    long neededBytes = countDiskBytes(demand);
    long reservedBytes = 0;
    long batchBytes = 0;
    long largestQueryBytes = demand.isBatch() ? 0 : neededBytes;
    for (JobDemand other : running) {
      long byteCount = countDiskBytes(other);
      reservedBytes += byteCount;
      if (other.isBatch()) {
        batchBytes += byteCount;
      } else {
        largestQueryBytes = Math.max(largestQueryBytes, byteCount);
      }
    }
    return neededBytes == 0
        || reservedBytes == 0
        || (neededBytes + largestQueryBytes <= diskBytes - Math.max(reservedBytes, usedDiskBytes)
            && (!demand.isBatch() || batchBytes + neededBytes <= diskBytes / 2));
  }

  /** Returns whether {@code demand} will fit on disk when the running queries have ended. */
  boolean fitsDiskAfterQueries(JobDemand demand, List<JobDemand> running) {
    return new ClusterBudget(coreCount, memoryBytes, uncachedBytes, diskBytes, 0)
        .fitsDisk(demand, running.stream().filter(JobDemand::isBatch).toList());
  }
}
