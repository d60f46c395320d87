package io.crossdock.vector.memory;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Refuses an allocation that could exhaust the heap of this process. Thread-safe.
 *
 * <p>Operators reserve memory in a {@link MemoryPool} between batches, after they have allocated
 * it. This check covers what one batch or one value allocates in between, and the masters, which
 * have no pool. See journal/memory-limits.md.
 */
public final class HeapGuard {
  /** A smaller allocation is checked with a probability that is proportional to its size. */
  private static final int SAMPLING_INTERVAL_BYTES = 1 << 20;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A few allocations of this size can fill the young generation, so it is counted for them. */
  private static final long LARGE_ALLOCATION_BYTES = HEAP_BYTES / 32;

  /** The only heap pool that supports a usage threshold is the one for long-lived objects. */
  private static final MemoryPoolMXBean OLD_GENERATION =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList()
          .getLast();

  private static final long LIMIT_BYTES =
      Math.min(HEAP_BYTES / 10 * 9, OLD_GENERATION.getUsage().getMax() / 20 * 19);

  private static final List<MemoryPool> POOLS = new CopyOnWriteArrayList<>();

  private HeapGuard() {}

  /** Makes the caches of {@code pool} yield their memory before an allocation is refused. */
  public static void addPool(MemoryPool pool) {
    POOLS.add(pool);
  }

  public static void removePool(MemoryPool pool) {
    POOLS.remove(pool);
  }

  /** Precedes the growth of a batch's buffer. Also charges the current {@link BatchBudget}. */
  public static void checkGrowth(long oldBytes, long newBytes) {
    BatchBudget.chargeGrowth(oldBytes, newBytes);
    checkAllocation(newBytes);
  }

  /**
   * Precedes the allocation of {@code byteCount} bytes, in one object or many. As many bytes must
   * remain free, for the allocations of other threads.
   *
   * @throws HeapLimitException if they would not, even after a full collection without caches
   */
  public static void checkAllocation(long byteCount) {
    if (byteCount <= ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL_BYTES)) {
      return;
    }
    long usedBytes =
        byteCount < LARGE_ALLOCATION_BYTES ? OLD_GENERATION.getUsage().getUsed() : getUsedBytes();
    if (usedBytes + 2 * byteCount > LIMIT_BYTES) {
      reclaimMemory(byteCount);
    }
  }

  private static void reclaimMemory(long byteCount) {
    long maxUsedBytes = LIMIT_BYTES - 2 * byteCount;
    if (maxUsedBytes > 0) {
      if (measureLiveBytes() <= maxUsedBytes) {
        return;
      }
      POOLS.forEach(MemoryPool::evictCaches);
      if (measureLiveBytes() <= maxUsedBytes) {
        return;
      }
    }
    throw new HeapLimitException(
        "out of memory: an allocation of %d bytes is refused, because %d of the heap's %d usable bytes are in use"
            .formatted(byteCount, getUsedBytes(), LIMIT_BYTES));
  }

  private static long measureLiveBytes() {
    System.gc();
    return getUsedBytes();
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
