package io.crossdock.worker.stream;

import com.google.common.collect.Sets;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.RowBatch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The event times of one output in this worker's partitions of a source. Not thread-safe. */
final class WatermarkTracker {
  private final SourceDefinition source;
  private final Map<Integer, Long> eventTimes = new HashMap<>();
  private final Set<Integer> activePartitionIds = new HashSet<>();

  WatermarkTracker(SourceDefinition source) {
    this.source = source;
  }

  /**
   * Requires a row that is new to the output. The last event stands for the maximum, which can only
   * delay the watermark.
   */
  void addEvents(SharedReader.Events events) {
    if (source.eventTimeColumn() != null) {
      RowBatch rows = events.rows();
      activePartitionIds.add(events.chunk().getPartitionId());
      eventTimes.merge(
          events.chunk().getPartitionId(),
          rows.getColumn(events.columnNames().indexOf(source.eventTimeColumn()))
              .getLong(rows.rowCount() - 1),
          Math::max);
    }
  }

  /**
   * Returns the lowest watermark of {@code unreadPartitionIds} and of the partitions that had
   * events since the previous call, or {@link Long#MAX_VALUE}.
   */
  long takeWatermarkMicros(Set<Integer> unreadPartitionIds) {
    if (source.eventTimeColumn() == null) {
      return Long.MAX_VALUE;
    }
    long watermarkMicros = Long.MAX_VALUE;
    for (int partitionId : Sets.union(activePartitionIds, unreadPartitionIds)) {
      Long micros = eventTimes.get(partitionId);
      watermarkMicros =
          micros == null
              ? Long.MIN_VALUE
              : Math.min(
                  watermarkMicros,
                  Math.max(micros, Long.MIN_VALUE / 2) - source.watermarkDelayMicros());
    }
    activePartitionIds.clear();
    return watermarkMicros;
  }
}
