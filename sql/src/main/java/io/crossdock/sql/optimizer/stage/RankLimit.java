package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.RankBound;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.rule.LimitPushdown;
import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The partial step of a {@link RankBound}. The bound keeps a prefix of each partition, and a row's
 * rank among some of the rows is at most its rank among all. So each task can drop the rows beyond
 * its own prefixes before they are shuffled, and the ranks of the rows that pass the filter stay
 * the same.
 */
record RankLimit(Window window, WindowCall call, long maxRank) {
  /** A task sorts its rows once more, which must remove most of them. */
  private static final double MIN_REDUCTION = 10;

  static @Nullable RankLimit findLimit(Filter filter) {
    RankBound bound = RankBound.findBound(filter);
    return bound == null ? null : new RankLimit(bound.window(), bound.call(), bound.maxRank());
  }

  boolean isSelective(CardinalityEstimator estimator, CostModel costModel) {
    Estimate input = estimator.getEstimate(window.input());
    double prefixRowCount = input.getGroupCount(window.partitionKeys()) * (double) maxRank;
    return MIN_REDUCTION * costModel.estimatePartialRowCount(input.rowCount(), prefixRowCount)
        < input.rowCount();
  }

  /** Returns the prefixes of the rows of {@code input}, which computes the window's input. */
  PlanNode createPartialStep(PlanNode input, IdAllocator idAllocator) {
    if (window.partitionKeys().isEmpty()
        && call.name().equals("row_number")
        && maxRank <= LimitPushdown.MAX_TOP_ROW_COUNT) {
      return new TopN(input, window.sortKeys(), maxRank);
    }
    Column rank = idAllocator.createColumn(call.output().name(), DataType.BIGINT);
    WindowCall partialCall =
        new WindowCall(rank, call.name(), List.of(), null, false, call.frame());
    return Project.ofColumns(
        new Filter(
            new Window(input, window.partitionKeys(), window.sortKeys(), List.of(partialCall)),
            new Comparison(
                ComparisonOperator.LESS_OR_EQUAL, rank, Literal.ofLong(DataType.BIGINT, maxRank))),
        input.getOutputColumns());
  }
}
