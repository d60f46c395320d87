package io.crossdock.worker.stream;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.crossdock.connectors.kafka.ConfirmedEnds;
import io.crossdock.vector.ColumnVector;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The watermark of one output in this worker's partitions of a source: their lowest time, less the
 * source's delay. Every partition holds it. An idle one takes a time that another partition or
 * source has reached, once its leader confirms that no event arrived in a later {@link
 * #IDLE_TIMEOUT}. Not thread-safe. See journal/idle-partitions.md.
 */
final class WatermarkTracker {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  /** A confirmation that is older by more than this may advance no partition. */
  private static final Duration HISTORY_LENGTH = Duration.ofSeconds(30);

  private static final class Partition {
    final PartitionTime eventTime = new PartitionTime();
    long lastEventNanos;

    /** The time that the partition has taken from others since its last event. */
    long idleMicros = Long.MIN_VALUE;

    Partition(long nowNanos) {
      lastEventNanos = nowNanos;
    }

    long getMicros() {
      return Math.max(eventTime.getMicros(), idleMicros);
    }
  }

  private final long delayMicros;
  private final IntPredicate isLocalPartition;
  private final IntToLongFunction nextOffsets;
  private final Ticker ticker;
  private final Map<Integer, Partition> partitions = new HashMap<>();

  /** The output's highest event times, by the time of {@link #ticker} at which each was known. */
  private final NavigableMap<Long, Long> highestEventTimes =
      new TreeMap<>((first, second) -> Long.signum(first - second));

  private int partitionCount;
  private long barrierNanos;
  private Set<Integer> idleCandidateIds = Set.of();

  /** {@code nextOffsets} returns the output's position in a partition. */
  WatermarkTracker(
      long delayMicros,
      IntPredicate isLocalPartition,
      IntToLongFunction nextOffsets,
      Ticker ticker) {
    this.delayMicros = delayMicros;
    this.isLocalPartition = isLocalPartition;
    this.nextOffsets = nextOffsets;
    this.ticker = ticker;
    barrierNanos = ticker.read();
  }

  /** Adds the {@code times} from {@code firstRow} on, which can be none. */
  void addEvents(
      int partitionId, ColumnVector times, int firstRow, boolean hasBacklog, long nowMicros) {
    Partition partition = getPartition(partitionId);
    partition.eventTime.setBacklog(hasBacklog);
    long nowNanos = ticker.read();
    boolean hasEvent = false;
    for (int row = firstRow; row < times.getSize(); row++) {
      hasEvent |= partition.eventTime.addEvent(times.getLong(row), nowMicros, nowNanos);
    }
    if (hasEvent) {
      partition.lastEventNanos = nowNanos;
      partition.idleMicros = Long.MIN_VALUE;
    }
  }

  boolean hasBacklog(int partitionId) {
    return getPartition(partitionId).eventTime.hasBacklog();
  }

  /**
   * Is called at each barrier.
   *
   * @param topicPartitionCount 0 if it is unknown
   * @param highestEventMicros that of the output, over all workers and sources
   */
  void advanceIdlePartitions(int topicPartitionCount, long highestEventMicros, ConfirmedEnds ends) {
    IntStream.range(partitionCount, topicPartitionCount)
        .filter(isLocalPartition)
        .forEach(this::getPartition);
    partitionCount = Math.max(partitionCount, topicPartitionCount);

    long idleStartNanos = ends.requestNanos() - IDLE_TIMEOUT.toNanos();
    // After an outage, the producers first send the events that they have buffered.
    Map.Entry<Long, Long> reached =
        idleStartNanos - ends.availableSinceNanos() < 0
            ? null
            : highestEventTimes.floorEntry(idleStartNanos);
    partitions.forEach((partitionId, partition) -> {
      if (reached != null
          && idleStartNanos - partition.lastEventNanos >= 0
          && nextOffsets.applyAsLong(partitionId)
              >= ends.offsets().getOrDefault(partitionId, Long.MAX_VALUE)) {
        partition.idleMicros = Math.max(partition.idleMicros, reached.getValue());
      }
    });
    idleCandidateIds =
        Set.copyOf(
            Maps.filterValues(
                    partitions,
                    partition ->
                        barrierNanos - partition.lastEventNanos >= 0
                            && partition.getMicros() < highestEventMicros)
                .keySet());

    barrierNanos = ticker.read();
    highestEventTimes.put(barrierNanos, highestEventMicros);
    highestEventTimes.headMap(barrierNanos - HISTORY_LENGTH.toNanos()).clear();
  }

  /** Returns the partitions without an event in the last interval that are behind another. */
  Set<Integer> getIdleCandidateIds() {
    return idleCandidateIds;
  }

  /**
   * Returns {@link Long#MIN_VALUE} if a partition has no time or the partitions are unknown, and
   * {@link Long#MAX_VALUE} if this worker has none.
   */
  long getWatermarkMicros(long nowMicros) {
    if (partitionCount == 0) {
      return Long.MIN_VALUE;
    }
    return partitions.values().stream()
        .mapToLong(Partition::getMicros)
        .map(micros ->
            micros < Long.MIN_VALUE / 2
                ? Long.MIN_VALUE
                : Math.min(micros, nowMicros) - delayMicros)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns {@link Long#MIN_VALUE} if no partition has had an event. */
  long getHighestEventMicros() {
    return partitions.values().stream()
        .mapToLong(partition -> partition.eventTime.getMicros())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  private Partition getPartition(int partitionId) {
    return partitions.computeIfAbsent(partitionId, _ -> new Partition(ticker.read()));
  }
}
