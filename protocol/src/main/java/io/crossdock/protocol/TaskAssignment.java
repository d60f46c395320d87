package io.crossdock.protocol;

import io.crossdock.exchange.RelayRoute;
import io.crossdock.plan.Split;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The share of a stage's input that one attempt reads.
 *
 * @param splits by scan id, for the scans that are not replicated; a scan without splits may be
 *     absent
 * @param firstPartition with {@code endPartition} (exclusive), the partitions that it reads from
 *     each input stage that is not replicated; in a stage with key ranges, its ranges
 * @param producerRanges by input stage id, the tasks whose outputs to read; all if absent
 * @param isIsolated whether the worker runs no other attempt at the same time
 * @param driverCount the most threads that may run the attempt. With 1, it reads its input in order
 * @param inputBytes an estimate of the size of its partitions, or 0
 * @param rangeSplits the splits of each of several key ranges, in place of {@code splits}; or empty
 * @param relayRoutes by input stage id; an input without one is read from its holders
 * @param firstGrant if not null, the attempt reads this and later grants, in place of {@code
 *     splits} and the partitions
 */
public record TaskAssignment(
    AttemptId attempt,
    Map<Integer, List<Split>> splits,
    int firstPartition,
    int endPartition,
    Map<Integer, ProducerRange> producerRanges,
    boolean isIsolated,
    int driverCount,
    long inputBytes,
    List<Map<Integer, List<Split>>> rangeSplits,
    Map<Integer, RelayRoute> relayRoutes,
    @Nullable ShardGrant firstGrant) {

  /** Creates the assignment of an attempt that has one driver and is not isolated. */
  public TaskAssignment(
      AttemptId attempt,
      Map<Integer, List<Split>> splits,
      int firstPartition,
      int endPartition,
      Map<Integer, ProducerRange> producerRanges) {
    this(attempt, splits, firstPartition, endPartition, producerRanges, false, 1);
  }

  /** Creates an assignment of at most one key range, whose input has an unknown size. */
  public TaskAssignment(
      AttemptId attempt,
      Map<Integer, List<Split>> splits,
      int firstPartition,
      int endPartition,
      Map<Integer, ProducerRange> producerRanges,
      boolean isIsolated,
      int driverCount) {
    this(
        attempt,
        splits,
        firstPartition,
        endPartition,
        producerRanges,
        isIsolated,
        driverCount,
        0,
        List.of(),
        Map.of(),
        null);
  }

  /** Returns the splits of one of the attempt's key ranges, by scan id. */
  public Map<Integer, List<Split>> getRangeSplits(int rangeIndex) {
    return rangeSplits.isEmpty() && endPartition == firstPartition + 1
        ? splits
        : rangeSplits.get(rangeIndex - firstPartition);
  }

  /** The task indexes of an input stage from {@code first} to before {@code end}. */
  public record ProducerRange(int first, int end) {
    public static final ProducerRange ALL = new ProducerRange(0, Integer.MAX_VALUE);
  }
}
