package io.crossdock.scheduler.admission;

import com.google.common.primitives.Longs;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.scheduler.membership.WorkerRegistry.WorkerStatus;
import io.crossdock.storage.IoClass;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The resources that large jobs share, and the rules for whether one more fits.
 *
 * @param diskBytes the space of the exchange stores that jobs may fill
 * @param usedDiskBytes the part of it that they have filled, by the workers' last heartbeats
 */
public record ClusterBudget(long coreCount, long memoryBytes, long diskBytes, long usedDiskBytes) {
  private static final int MEMORY_DIVISOR = 2;

  /** A core holds the state of one morsel of a query at a time, not that of its whole share. */
  private static final long MAX_MEMORY_BYTES_PER_CORE = 192 << 20;

  /**
   * A query does not wait for the memory of one that scans this many times as many rows. That one
   * gets little CPU time beside shorter queries, and would delay them until its end.
   */
  private static final int LONG_QUERY_FACTOR = 3;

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

    for (WorkerStatus status : workers.stream().filter(WorkerStatus::isLive).toList()) {
      memoryBytes += status.worker().memoryBytes();
      coreCount += status.worker().coreCount();
      Heartbeat heartbeat = status.heartbeat();
      if (heartbeat != null) {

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
        (long) (diskBytes * USABLE_DISK_FRACTION),
        usedDiskBytes);
  }

  /**
   * Where other resource groups have filled the budget, a group may still use an equal part of it.
   * The excess costs only time, and those groups start no job until it has ended.
   */
  boolean fitsMemory(JobDemand demand, List<JobDemand> running) {
    if (fitsMemoryLimit(demand, running)) {
      return true;
    }
    Map<String, List<JobDemand>> demandsByGroup =
        running.stream()
            .collect(
                Collectors.groupingBy(JobDemand::groupName, HashMap::new, Collectors.toList()));
    List<JobDemand> groupDemands =
        demandsByGroup.computeIfAbsent(demand.groupName(), _ -> List.of());
    return demandsByGroup.size() > 1
        && fitsMemoryLimit(
            demand,
            Collections.nCopies(demandsByGroup.size(), groupDemands).stream()
                .flatMap(List::stream)
                .toList());
  }

  /**
   * A running query counts with at most the waiting one's demand, so large queries never delay a
   * small one. A query also fits if no query of at least half its demand runs, so small queries
   * never starve a large one.
   */
  private boolean fitsMemoryLimit(JobDemand demand, List<JobDemand> running) {
    long neededBytes =
        Longs.min(
            demand.memoryBytes(),
            coreCount * MAX_MEMORY_BYTES_PER_CORE,
            memoryBytes / MIN_RUNNING_COUNT);
    long usedBytes = 0;
    long largestBytes = 0;
    for (JobDemand other : running) {
      if (other.scannedRowCount() / LONG_QUERY_FACTOR <= demand.scannedRowCount()) {
        long byteCount = Math.min(other.memoryBytes(), neededBytes);
        usedBytes += byteCount;
        largestBytes = Math.max(largestBytes, byteCount);
      }
    }
    return usedBytes + neededBytes <= memoryBytes || largestBytes < neededBytes / 2;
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
    return new ClusterBudget(coreCount, memoryBytes, diskBytes, 0)
        .fitsDisk(demand, running.stream().filter(JobDemand::isBatch).toList());
  }
}
