package io.crossdock.protocol.derived;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import java.util.List;

/**
 * Tells the masters that a statement gains from a bucketed copy of {@code scan}. One-way.
 *
 * @param sizeFactor divides the size of a part; above 1 only in tests
 */
public record CopyDemand(
    long statementId,
    PlanNode.TableScan scan,
    List<TableColumn> keys,
    EvaluationContext context,
    int sizeFactor) {}
