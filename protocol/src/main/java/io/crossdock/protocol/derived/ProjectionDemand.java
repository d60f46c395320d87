package io.crossdock.protocol.derived;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.WorkloadClass;
import java.util.List;

/**
 * Tells the leader that a statement gains from a projection of {@code scan}. A request, answered by
 * a {@link Reply}: at once, or when the parts that are worth waiting for have been built.
 *
 * @param usedPartIds the parts that the statement can read, unless an earlier demand had them
 * @param savedBytes the work that those parts save, in the unit of {@code shuffledBytes}
 * @param shuffledBytes its work on the rows that those parts lack, as the size of an equally costly
 *     shuffle
 * @param minCoverage the statement reads no parts that have a smaller share of its rows
 * @param sizeFactor divides the size of a part; above 1 only in tests
 */
public record ProjectionDemand(
    long statementId,
    PlanNode.TableScan scan,
    List<TableColumn> keys,
    List<String> usedPartIds,
    double savedBytes,
    double shuffledBytes,
    double minCoverage,
    WorkloadClass workloadClass,
    EvaluationContext context,
    int sizeFactor) {
  /** {@code builtPartIds} are the parts for the scan that have just been built. */
  public record Reply(boolean isFromLeader, List<String> builtPartIds) {}
}
