package io.crossdock.worker.stream;

import io.crossdock.vector.memory.MemoryReservation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Defers the errors of derived rows to the end of a checkpoint interval. An operator that flushes
 * earlier has seen only a part of the interval's changes, so it emits rows that no prefix of the
 * input has, and retracts them before the barrier. Not thread-safe.
 */
final class PendingRowErrors {
  /**
   * Beyond this size or that of the free memory, the errors are written although their rows may
   * still be retracted.
   */
  private static final long MAX_BYTES = 16 << 20;

  private static final long RESERVATION_STEP_BYTES = 1 << 20;
  private static final long ENTRY_OVERHEAD_BYTES = 160;

  private record RowError(String payload, String reason) {
    long estimateBytes() {
      return ENTRY_OVERHEAD_BYTES + payload.length() + reason.length();
    }
  }

  /** The sum of the weights of an error, and the number of its rows in the error table. */
  private record Counts(long weight, long rowCount) {}

  private final BiConsumer<String, String> writer;
  private final Map<RowError, Counts> countsByError = new LinkedHashMap<>();
  private final MemoryReservation memory;
  private long byteCount;

  /** {@code writer} receives the payload and the reason of each error. */
  PendingRowErrors(MemoryReservation memory, BiConsumer<String, String> writer) {
    this.memory = memory;
    this.writer = writer;
  }

  /** A negative {@code weight} cancels pending errors. It never cancels a later one. */
  void addError(String payload, String reason, long weight) {
    RowError error = new RowError(payload, reason);
    Counts previous = countsByError.remove(error);
    if (previous == null) {
      previous = new Counts(0, 0);
    } else {
      byteCount -= error.estimateBytes();
    }
    long totalWeight = previous.weight() + weight;
    if (totalWeight > 0) {
      long rowCount = previous.rowCount() + (weight > 0 ? 1 : 0);
      countsByError.put(error, new Counts(totalWeight, Math.min(totalWeight, rowCount)));
      byteCount += error.estimateBytes();
    }
    if (byteCount > MAX_BYTES
        || (byteCount > memory.getSizeBytes() + RESERVATION_STEP_BYTES
            && !memory.tryResize(byteCount))) {
      flushErrors();
    }
  }

  void flushErrors() {
    countsByError.forEach((error, counts) -> {
      for (long i = 0; i < counts.rowCount(); i++) {
        writer.accept(error.payload(), error.reason());
      }
    });
    countsByError.clear();
    byteCount = 0;
    memory.forceResize(0);
  }
}
