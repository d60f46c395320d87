package io.crossdock.sql.optimizer;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;

/** Runs the optimization passes on the plan of one statement. Not thread-safe. */
public final class Optimizer {
  private final ScanPlanner scanPlanner;
  private final IdAllocator idAllocator;
  private final EvaluationContext context;
  private final OptimizerSettings settings;

  public Optimizer(
      ScanPlanner scanPlanner,
      IdAllocator idAllocator,
      EvaluationContext context,
      OptimizerSettings settings) {
    this.scanPlanner = scanPlanner;
    this.idAllocator = idAllocator;
    this.context = context;
    this.settings = settings;
  }

  /**
   * Returns the stages of a bounded query or write. The root stage outputs the columns of {@code
   * plan}, in order.
   */
  public DistributedPlan optimize(PlanNode plan) {
    CardinalityEstimator estimator = new CardinalityEstimator(scanPlanner, false);
    PlanNode result =
        new ExpressionSimplifier(context)
            .simplifyPlan(new TableWriteSorter(idAllocator).sortWrite(plan));
    result = rewriteJoins(result, estimator);
    result = new DistinctAggregateRewriter(idAllocator).rewritePlan(result);
    result = ColumnPruner.prunePlan(result);
    return new DistributedPlan(
        new StagePlanner(estimator, new CostModel(settings), idAllocator).planStages(result),
        context);
  }

  /**
   * Returns the plan of a stream, without exchanges or partial aggregation. Its Kafka scan is on
   * the probe side of every inner join.
   */
  public PlanNode optimizeLogical(PlanNode plan) {
    PlanNode simplified = new ExpressionSimplifier(context).simplifyPlan(plan);
    return ColumnPruner.prunePlan(
        rewriteJoins(simplified, new CardinalityEstimator(scanPlanner, true)));
  }

  private PlanNode rewriteJoins(PlanNode plan, CardinalityEstimator estimator) {
    PlanNode result = new AliasRemover(idAllocator).removeAliases(plan);
    result = new PredicatePushdown(new ExpressionSimplifier(context)).pushPredicates(result);
    result = ColumnPruner.prunePlan(LimitPushdown.pushLimits(result));
    return new JoinPlanner(estimator, new CostModel(settings), idAllocator).planJoins(result);
  }
}
