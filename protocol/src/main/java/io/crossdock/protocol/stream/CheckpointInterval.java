package io.crossdock.protocol.stream;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import java.util.List;
import java.util.Map;

/**
 * The values that are fixed from one barrier to the next.
 *
 * @param checkpointId the checkpoint that ends the interval. Each deployment has its own sequence
 * @param packId the id that the job's commit of this interval is expected to have
 * @param nowMicros the clock that retention uses; it never goes back within an epoch
 * @param highestClocks by output id, for the outputs whose {@code now()} can exceed {@code
 *     nowMicros}
 * @param watermarks by output id, those of the last completed checkpoint
 * @param highestEventTimes by output id, over all its sources up to the last completed checkpoint
 * @param changedTables the tables of each output that has a joined table with a new snapshot
 * @param tableChanges by output id, the scans that the workers divide in this interval
 */
public record CheckpointInterval(
    long checkpointId,
    long packId,
    long nowMicros,
    Map<String, Long> highestClocks,
    Map<String, Long> watermarks,
    Map<String, Long> highestEventTimes,
    List<JoinedTable> changedTables,
    Map<String, List<ViewScan>> tableChanges) {
  public static final CheckpointInterval EMPTY =
      new CheckpointInterval(0, 0, 0, Map.of(), Map.of(), Map.of(), List.of(), Map.of());

  public long getNowMicros(String outputId) {
    return Math.max(nowMicros, highestClocks.getOrDefault(outputId, nowMicros));
  }

  /** Returns {@link Long#MIN_VALUE} if the output has no watermark yet. */
  public long getWatermarkMicros(String outputId) {
    return watermarks.getOrDefault(outputId, Long.MIN_VALUE);
  }

  /** Returns {@link Long#MIN_VALUE} if the output has had no event. */
  public long getHighestEventMicros(String outputId) {
    return highestEventTimes.getOrDefault(outputId, Long.MIN_VALUE);
  }

  /** A scan of an output's plan, bound to the current snapshot of its table. */
  public record JoinedTable(String outputId, PlanNode.TableScan scan, List<Split> splits) {}
}
