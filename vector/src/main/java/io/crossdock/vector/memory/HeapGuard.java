package io.crossdock.vector.memory;

import io.crossdock.vector.ScalarValue;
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

  private static final int OBJECTS_PER_CHECK = 1 << 16;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A few allocations of this size can fill the young generation, so it is counted for them. */
  private static final long LARGE_ALLOCATION_BYTES = HEAP_BYTES / 32;

  /** Eden and survivor spaces support no usage threshold. */
  private static final MemoryPoolMXBean OLD_GENERATION =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList()
          .getLast();

  private static final List<MemoryPoolMXBean> YOUNG_SPACES =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool ->
              pool.getType() == MemoryType.HEAP && !pool.getName().equals(OLD_GENERATION.getName()))
          .toList();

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
    if (byteCount > ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL_BYTES)) {
      checkFreeBytes(
          byteCount, byteCount < LARGE_ALLOCATION_BYTES ? getSurvivingBytes() : getUsedBytes());
    }
  }

  /**
   * Checks an activity that allocates many objects, of which it does not know the size.
   *
   * @throws HeapLimitException if fewer than {@code byteCount} bytes are free, and a full
   *     collection does not free twice as many
   */
  public static void checkHeadroom(long byteCount) {
    if (!hasHeadroom(byteCount)) {
      throw new HeapLimitException(
          "out of memory: the statement cannot continue, because %d of the heap's %d usable bytes are in use"
              .formatted(getUsedBytes(), LIMIT_BYTES));
    }
  }

  /** Returns whether {@link #checkHeadroom} passes. */
  public static boolean hasHeadroom(long byteCount) {
    if (getSurvivingBytes() + byteCount <= LIMIT_BYTES) {
      return true;
    }
    // Concurrent callers share one collection.
    synchronized (HeapGuard.class) {
      return getSurvivingBytes() + byteCount <= LIMIT_BYTES
          || measureLiveBytes() + 2 * byteCount <= LIMIT_BYTES;
    }
  }

  private static void checkFreeBytes(long byteCount, long usedBytes) {
    if (usedBytes + 2 * byteCount > LIMIT_BYTES) {
      reclaimMemory(byteCount);
    }
  }

  /**
   * Precedes the addition of an object to a collection of {@code size} of them. Millions of small
   * objects make every collection slow, so they must leave free about as much as they take.
   */
  public static void checkCollectionSize(int size) {
    if (size > 0 && size % OBJECTS_PER_CHECK == 0) {
      checkFreeBytes((long) size * ScalarValue.OBJECT_BYTES / 2, getSurvivingBytes());
    }
  }

  /** A large array that the old generation cannot take stays in a young space. */
  private static long getSurvivingBytes() {
    long byteCount = OLD_GENERATION.getUsage().getUsed();
    for (MemoryPoolMXBean space : YOUNG_SPACES) {
      byteCount += space.getCollectionUsage().getUsed();
    }
    return byteCount;
  }

  private static void reclaimMemory(long byteCount) {
    long maxUsedBytes = LIMIT_BYTES - 2 * byteCount;
    if (maxUsedBytes <= 0) {
      throw new HeapLimitException(
          "out of memory: an allocation of %d bytes exceeds half of the heap's %d usable bytes"
              .formatted(byteCount, LIMIT_BYTES));
    }
    if (measureLiveBytes() <= maxUsedBytes) {
      return;
    }
    POOLS.forEach(MemoryPool::evictCaches);
    long liveBytes = measureLiveBytes();
    if (liveBytes > maxUsedBytes) {
      throw new HeapLimitException(
          "out of memory: an allocation of %d bytes is refused, because %d of the heap's %d usable bytes are in use"
              .formatted(byteCount, liveBytes, LIMIT_BYTES));
    }
  }

  private static long measureLiveBytes() {
    System.gc();
    return getUsedBytes();
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
