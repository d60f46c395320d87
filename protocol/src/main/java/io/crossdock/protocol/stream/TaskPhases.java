package io.crossdock.protocol.stream;

import java.util.List;

/**
 * The consecutive phases of one task in one checkpoint.
 *
 * @param waitNanos from the trigger's arrival until the task starts its checkpoint. A source task
 *     first finishes its current events, and a keyed task receives all barriers
 * @param computeNanos from then until the task has produced all its output
 * @param writeNanos from then until its files are durable
 */
public record TaskPhases(long waitNanos, long computeNanos, long writeNanos) {
  public static final TaskPhases NONE = new TaskPhases(0, 0, 0);

  /** Returns the maximum of each phase. */
  public static TaskPhases findLongest(List<? extends StreamReport.Acknowledgement> reports) {
    return reports.stream()
        .map(StreamReport.Acknowledgement::phases)
        .reduce(
            NONE,
            (first, second) ->
                new TaskPhases(
                    Math.max(first.waitNanos, second.waitNanos),
                    Math.max(first.computeNanos, second.computeNanos),
                    Math.max(first.writeNanos, second.writeNanos)));
  }
}
