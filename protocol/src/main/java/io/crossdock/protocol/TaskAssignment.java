package io.crossdock.protocol;

import io.crossdock.plan.Split;
import java.util.List;
import java.util.Map;

/**
 * The share of a stage's input that one attempt reads.
 *
 * @param splits by scan id, for the scans that are not replicated; a scan without splits may be
 *     absent
 * @param firstPartition with {@code endPartition} (exclusive), the partitions that it reads from
 *     each input stage that is not replicated; in a stage with key ranges, the index of its range
 * @param producerRanges by input stage id, the part of the commit list to read; all of it if absent
 * @param isIsolated whether the worker runs no other attempt at the same time
 * @param driverCount the most threads that may run the attempt. With 1, it reads its input in order
 */
public record TaskAssignment(
    AttemptId attempt,
    Map<Integer, List<Split>> splits,
    int firstPartition,
    int endPartition,
    Map<Integer, ProducerRange> producerRanges,
    boolean isIsolated,
    int driverCount) {
  /** Creates the assignment of an attempt that has one driver and is not isolated. */
  public TaskAssignment(
      AttemptId attempt,
      Map<Integer, List<Split>> splits,
      int firstPartition,
      int endPartition,
      Map<Integer, ProducerRange> producerRanges) {
    this(attempt, splits, firstPartition, endPartition, producerRanges, false, 1);
  }

  /** The indexes of a commit list from {@code first} to before {@code end}. */
  public record ProducerRange(int first, int end) {}
}
