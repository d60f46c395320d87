package io.crossdock.execution.window;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.vector.FlatVector;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The values of the pages that one {@link SpilledValues} read last. It grows into free memory only
 * when an evicted page is read again, so its size follows the range of the offsets.
 */
final class PageValueCache implements AutoCloseable {
  private final SequencedMap<Integer, FlatVector> valuesByPage = new LinkedHashMap<>();
  private final BitSet evictedPages = new BitSet();
  private final OperatorMemory memory;
  private final long minLimitBytes;
  private long limitBytes;
  private long usedBytes;

  /** The {@code cacheCount} caches of a partition share at least two working sets. */
  PageValueCache(OperatorContext context, int cacheCount) {
    memory = new OperatorMemory(context);
    minLimitBytes = 2 * context.getWorkingSetBytes() / cacheCount;
    limitBytes = minLimitBytes;
  }

  @Nullable FlatVector findValues(int page) {
    // A revocation must also take effect while every lookup is a hit.
    shrinkUnlessReserved();
    return valuesByPage.get(page);
  }

  /** Requires that {@code page} is not cached. */
  void addValues(int page, FlatVector values) {
    valuesByPage.put(page, values);
    usedBytes += values.getRetainedBytes();
    setLimit(limitBytes + (evictedPages.get(page) ? values.getRetainedBytes() : 0));
    shrinkUnlessReserved();
  }

  private void shrinkUnlessReserved() {
    while (usedBytes > minLimitBytes && !memory.tryReserve(usedBytes)) {
      setLimit(Math.max(minLimitBytes, usedBytes - 1));
    }
  }

  private void setLimit(long byteCount) {
    limitBytes = byteCount;
    while (usedBytes > limitBytes) {
      Map.Entry<Integer, FlatVector> oldest = valuesByPage.pollFirstEntry();
      evictedPages.set(oldest.getKey());
      usedBytes -= oldest.getValue().getRetainedBytes();
    }
    memory.setRevocable(usedBytes > minLimitBytes);
    if (usedBytes <= minLimitBytes) {
      // The sort of this task can hold all free memory.
      memory.forceReserve(usedBytes);
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
