package io.crossdock.worker.stream;

import com.google.common.math.LongMath;
import io.crossdock.connectors.kafka.CompactedRange;
import io.crossdock.connectors.kafka.ConfirmedEnds;
import io.crossdock.plan.stream.SourceOffsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Detects that compaction can have removed a tombstone that one output of a source with a primary
 * key has not read. Kafka keeps a tombstone for {@code delete.retention.ms} after it has removed
 * the key's earlier records. The <em>sync time</em> of a partition is the time at which the output
 * began to read it, or a later one up to which it has read all records. Its <em>deadline</em>
 * follows that by the least retention since then, because a longer one restores no tombstone. Not
 * thread-safe.
 */
final class TombstoneTracker {
  /** A sync time that is further in the future is from a wrong clock, so its age is unknown. */
  private static final long MAX_CLOCK_SKEW_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** The partition ended at {@code offset} at the time {@code epochMillis}. */
  private record End(long offset, long epochMillis, long retentionMillis) {}

  private final String topic;
  private final IntToLongFunction nextOffsets;
  private final Map<Integer, Long> syncTimes = new HashMap<>();
  private final Map<Integer, Long> deadlines = new HashMap<>();

  /** The earliest confirmed end of each partition that the output has not reached. */
  private final Map<Integer, End> pendingEnds = new HashMap<>();

  /**
   * Starts at the last completed checkpoint.
   *
   * @param restoredSyncMillis null if the output is new, or has skipped its missing offsets
   * @param restoredDeadlineMillis also null before cluster version 5
   * @param nextOffsets returns the output's position in a partition
   */
  TombstoneTracker(
      String topic,
      Set<Integer> partitionIds,
      @Nullable Long restoredSyncMillis,
      @Nullable Long restoredDeadlineMillis,
      IntToLongFunction nextOffsets) {
    this.topic = topic;
    this.nextOffsets = nextOffsets;
    if (restoredSyncMillis != null) {
      partitionIds.forEach(partitionId -> syncTimes.put(partitionId, restoredSyncMillis));
    }
    if (restoredDeadlineMillis != null) {
      partitionIds.forEach(partitionId -> deadlines.put(partitionId, restoredDeadlineMillis));
    }
  }

  /** Must precede the advance of the output's position past the chunk. */
  void checkChunk(int partitionId, boolean hasRecords, @Nullable CompactedRange compacted) {
    Long syncMillis = syncTimes.get(partitionId);
    if (syncMillis != null
        && compacted != null
        && compacted.endOffset() > nextOffsets.applyAsLong(partitionId)) {
      long nowMillis = System.currentTimeMillis();
      boolean isExpired =
          nowMillis > deadlines.getOrDefault(partitionId, Long.MAX_VALUE)
              || syncMillis > nowMillis + MAX_CLOCK_SKEW_MILLIS;
      compacted.checkTombstones(
          topic, partitionId, isExpired ? SourceOffsets.EXPIRED_SYNC_MILLIS : syncMillis);
    }
    if (hasRecords) {
      syncTimes.putIfAbsent(partitionId, System.currentTimeMillis());
    }
  }

  /** {@code retentionMillis} is the topic's current {@code delete.retention.ms}. */
  void advanceSyncTimes(ConfirmedEnds ends, long retentionMillis) {
    long requestMillis =
        System.currentTimeMillis()
            - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ends.requestNanos());
    pendingEnds.entrySet().removeIf(entry -> tryAdvance(entry.getKey(), entry.getValue()));
    ends.offsets()
        .forEach((partitionId, offset) -> {
          End end = new End(offset, requestMillis, retentionMillis);
          if (!tryAdvance(partitionId, end)) {
            pendingEnds.putIfAbsent(partitionId, end);
          }
        });
    syncTimes.forEach((partitionId, millis) ->
        deadlines.merge(partitionId, LongMath.saturatedAdd(millis, retentionMillis), Math::min));
  }

  /** Returns the earliest sync time, or null if there is none. */
  @Nullable Long getSyncMillis() {
    return syncTimes.values().stream().min(Long::compare).orElse(null);
  }

  /** Returns the earliest deadline, or null if there is none. */
  @Nullable Long getDeadlineMillis() {
    return deadlines.values().stream().min(Long::compare).orElse(null);
  }

  private boolean tryAdvance(int partitionId, End end) {
    if (nextOffsets.applyAsLong(partitionId) < end.offset()) {
      return false;
    }
    // The ends arrive in order, so a lower time corrects one from a clock that was ahead.
    syncTimes.put(partitionId, end.epochMillis());
    deadlines.put(partitionId, LongMath.saturatedAdd(end.epochMillis(), end.retentionMillis()));
    return true;
  }
}
