package io.crossdock.protocol;

import io.crossdock.rpc.NodeAddress;
import java.util.Comparator;

/**
 * One worker process.
 *
 * @param incarnation greater than that of every earlier process with this name, except that the
 *     restart of a displaced process keeps its value
 * @param failureDomain replicas are placed on workers with a different value
 */
public record WorkerInfo(
    String name,
    long incarnation,
    NodeAddress address,
    String failureDomain,
    int coreCount,
    long memoryBytes) {
  /** The total order of the processes of one name. Every master prefers the greatest. */
  public static final Comparator<WorkerInfo> INCARNATION_ORDER =
      Comparator.comparingLong(WorkerInfo::incarnation)
          .thenComparing(worker -> worker.address().toString());

  /** The buffers that a running task cannot spill, and its share of the memory that it can. */
  private static final long MEMORY_BYTES_PER_TASK = 24 << 20;

  /**
   * Returns how many interactive tasks fit a pool of {@code memoryBytes}; half as many batch tasks
   * run beside them.
   */
  public static int countMemorySlots(long memoryBytes) {
    return (int) Math.max(2, memoryBytes / MEMORY_BYTES_PER_TASK);
  }

  /**
   * Returns the batch tasks that may run: half as many, but two if they fit, so that I/O overlaps.
   */
  public static int countBatchMemorySlots(long memoryBytes) {
    int minSlotCount = memoryBytes < 2 * MEMORY_BYTES_PER_TASK ? 1 : 2;
    return Math.max(minSlotCount, countMemorySlots(memoryBytes) / 2);
  }
}
