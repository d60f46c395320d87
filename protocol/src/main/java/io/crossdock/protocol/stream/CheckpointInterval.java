package io.crossdock.protocol.stream;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import java.util.List;

/**
 * The values that are fixed from one barrier to the next.
 *
 * @param checkpointId the checkpoint that ends the interval
 * @param nowMicros the clock that retention uses; it never goes back within an epoch
 * @param watermarkMicros windows that end before it may leave memory
 * @param changedTables the tables of each output that has a joined table with a new snapshot
 */
public record CheckpointInterval(
    long checkpointId, long nowMicros, long watermarkMicros, List<JoinedTable> changedTables) {

  /** A scan of an output's plan, bound to the current snapshot of its table. */
  public record JoinedTable(String outputId, PlanNode.TableScan scan, List<Split> splits) {}
}
