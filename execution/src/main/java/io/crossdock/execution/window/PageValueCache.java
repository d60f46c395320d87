package io.crossdock.execution.window;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.vector.FlatVector;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The values of the pages that one {@link SpilledValues} read last. */
final class PageValueCache implements AutoCloseable {
  private final SequencedMap<Integer, FlatVector> valuesByPage = new LinkedHashMap<>();
  private final OperatorMemory memory;
  private final long limitBytes;
  private long usedBytes;

  /** The {@code cacheCount} caches of a partition share twice the working set of an operator. */
  PageValueCache(OperatorContext context, int cacheCount) {
    memory = new OperatorMemory(context);
    limitBytes = 2 * context.getWorkingSetBytes() / cacheCount;
  }

  @Nullable FlatVector findValues(int page) {
    return valuesByPage.get(page);
  }

  /** Requires that {@code page} is not cached. */
  void addValues(int page, FlatVector values) {
    valuesByPage.put(page, values);
    usedBytes += values.getRetainedBytes();
    while (usedBytes > limitBytes) {
      usedBytes -= valuesByPage.pollFirstEntry().getValue().getRetainedBytes();
    }
    // The sort of this task can hold all free memory.
    memory.forceReserve(usedBytes);
  }

  @Override
  public void close() {
    memory.close();
  }
}
