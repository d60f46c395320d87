package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.Column;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Determinism;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import java.util.List;

/**
 * Removes the duplicates from the build side of a mark join, as of {@code NOT IN}. Such a join
 * cannot swap its inputs, and usually gives every worker all build rows.
 */
public final class MarkBuildReducer {
  private static final int MIN_ROWS_PER_VALUE = 4;

  private MarkBuildReducer() {}

  /** Requires planned joins and pruned columns. */
  public static PlanNode rewritePlan(PlanNode plan, CardinalityEstimator estimator) {
    PlanNode node = Plans.mapChangedInputs(plan, input -> rewritePlan(input, estimator));
    if (!(node instanceof PlanNode.Join join) || join.type() != JoinType.MARK) {
      return node;
    }
    List<Column> columns = join.right().getOutputColumns();
    Estimate build = estimator.getEstimate(join.right());
    boolean isBeneficial =
        !columns.isEmpty()
            && columns.stream().allMatch(Column::hasExactEquality)
            && !Determinism.hasVolatileCall(join)
            && build.rowCount() > CostModel.SINGLE_TASK_ROW_COUNT
            && build.rowCount() >= MIN_ROWS_PER_VALUE * build.getGroupCount(columns);
    return isBeneficial
        ? Plans.replaceInputs(
            join,
            join.left(),
            LogicalNodes.createAggregate(join.right(), columns, List.of()),
            join.isBroadcast())
        : node;
  }
}
