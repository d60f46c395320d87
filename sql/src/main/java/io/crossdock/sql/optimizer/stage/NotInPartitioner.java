package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.vector.DataType;
import java.util.List;

/**
 * Lets the mark join of {@code NOT IN} be partitioned. A NULL or an empty subquery affects every
 * row, so the join only tests for an equal key, and all tasks get the subquery's two counts.
 */
public record NotInPartitioner(
    CardinalityEstimator estimator,
    CostModel costModel,
    IdAllocator idAllocator,
    StagePlanner stagePlanner) {
  /** Requires planned joins and pruned columns. */
  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::rewritePlan);
    return node instanceof Join join
            && join.type() == JoinType.MARK
            && join.filter() == null
            && join.keys().size() == 1
            && !join.keys().getFirst().matchesNull()
            && !join.keys().getFirst().left().type().isNested()
            && costModel.requiresPartitioning(estimator.getSize(join.right()))
        ? partitionJoin(join, join.keys().getFirst())
        : node;
  }

  private PlanNode partitionJoin(Join join, JoinKey key) {
    SubplanSharing.SharedStage keys =
        stagePlanner.planSharedStage(Plans.selectColumns(join.right(), List.of(key.right())));
    Column hasEqualKey = idAllocator.createColumn("has_equal_key", DataType.BOOLEAN);
    PlanNode marked =
        new Join(
            JoinType.MARK,
            join.left(),
            keys.createRead(List.of(key.right())),
            List.of(new JoinKey(key.left(), key.right(), true)),
            null,
            hasEqualKey,
            Plans.concatenate(join.left().getOutputColumns(), List.of(hasEqualKey)),
            false);
    Column countedKey = idAllocator.createColumn(key.right().name(), key.right().type());
    Column rowCount = idAllocator.createColumn("row_count", DataType.BIGINT);
    Column valueCount = idAllocator.createColumn("value_count", DataType.BIGINT);
    PlanNode counts =
        LogicalNodes.createAggregate(
            keys.createRead(List.of(countedKey)),
            List.of(),
            List.of(
                AggregateCall.of(rowCount, "count", List.of()),
                AggregateCall.of(valueCount, "count", List.of(countedKey))));
    Expression unknown = Expression.Literal.ofNull(DataType.BOOLEAN);
    Expression isAbsent = Expression.Literal.ofBoolean(false);
    Expression mark =
        new Expression.Case(
            List.of(
                new Expression.When(
                    new Expression.Comparison(
                        ComparisonOperator.EQUAL,
                        rowCount,
                        Expression.Literal.ofLong(DataType.BIGINT, 0)),
                    isAbsent),
                new Expression.When(new Expression.IsNull(key.left()), unknown),
                new Expression.When(hasEqualKey, hasEqualKey),
                new Expression.When(
                    new Expression.Comparison(ComparisonOperator.LESS, valueCount, rowCount),
                    unknown)),
            isAbsent);
    return new PlanNode.Project(
        Join.of(JoinType.INNER, marked, counts, null, null),
        join.outputs().stream()
            .map(column ->
                new PlanNode.Assignment(column, column.equals(join.markColumn()) ? mark : column))
            .toList());
  }
}
