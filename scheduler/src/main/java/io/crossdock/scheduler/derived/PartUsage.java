package io.crossdock.scheduler.derived;

import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** What each part has saved since this master became the leader. Thread-safe. */
final class PartUsage {
  /** A daily job keeps a quarter of its last saving until its next run. */
  private static final Duration HALF_LIFE = Duration.ofHours(12);

  /**
   * The statements that have selected one part.
   *
   * @param savedBytes their saved work as the size of an equally costly shuffle, at {@code
   *     lastMillis}
   */
  record Usage(long count, double savedBytes, long lastMillis) {}

  private final LongSupplier clock;
  private final Map<String, Usage> usagesByPartId = new HashMap<>();

  /** {@code clock} returns epoch milliseconds. */
  PartUsage(LongSupplier clock) {
    this.clock = clock;
  }

  /** Divides the {@code savedBytes} of one statement among {@code parts} by their rows. */
  synchronized void recordUse(List<HeldPart> parts, double savedBytes) {
    double rowCount = Math.max(1, parts.stream().mapToLong(held -> held.part().rowCount()).sum());
    for (HeldPart held : parts) {
      String id = held.part().id();
      usagesByPartId.put(
          id,
          new Usage(
              getUsage(id).count() + 1,
              getSavedBytes(id) + savedBytes * held.part().rowCount() / rowCount,
              clock.getAsLong()));
    }
  }

  synchronized Usage getUsage(String partId) {
    return usagesByPartId.computeIfAbsent(partId, _ -> new Usage(0, 0, clock.getAsLong()));
  }

  /** Earlier uses count less. */
  double getSavedBytes(String partId) {
    Usage usage = getUsage(partId);
    return usage.savedBytes() * computeDecay(usage);
  }

  private double computeDecay(Usage usage) {
    return Math.pow(0.5, (double) (clock.getAsLong() - usage.lastMillis()) / HALF_LIFE.toMillis());
  }

  synchronized void retainParts(Set<String> partIds) {
    usagesByPartId.keySet().retainAll(partIds);
  }

  /**
   * Returns the parts without which the others fit in {@code limitBytes}: the superseded ones, and
   * then those that have saved the least per byte. A part starts as if it had saved its size, so a
   * new one outlasts those that are no longer read.
   */
  List<HeldPart> selectEvictedParts(
      List<HeldPart> parts, long limitBytes, Predicate<HeldPart> isSuperseded) {
    long sizeBytes = parts.stream().mapToLong(HeldPart::sizeBytes).sum();
    if (sizeBytes <= limitBytes) {
      return List.of();
    }
    record RankedPart(HeldPart held, double savingPerByte) {}

    List<HeldPart> evicted = new ArrayList<>();
    for (RankedPart ranked :
        parts.stream()
            .filter(held -> held.sizeBytes() > 0)
            .map(held ->
                new RankedPart(held, isSuperseded.test(held) ? 0 : computeSavingPerByte(held)))
            .sorted(Comparator.comparingDouble(RankedPart::savingPerByte))
            .toList()) {
      if (sizeBytes > limitBytes) {
        sizeBytes -= ranked.held().sizeBytes();
        evicted.add(ranked.held());
      }
    }
    return evicted;
  }

  private double computeSavingPerByte(HeldPart held) {
    Usage usage = getUsage(held.part().id());
    return (1 + usage.savedBytes() / held.sizeBytes()) * computeDecay(usage);
  }
}
