package io.crossdock.sql.optimizer;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.FilterSampler;
import io.crossdock.sql.optimizer.cost.GroupAdvisor;
import io.crossdock.sql.optimizer.cost.SizeFeedback;
import io.crossdock.sql.optimizer.join.HiddenKeyRewriter;
import io.crossdock.sql.optimizer.join.JoinPlanner;
import io.crossdock.sql.optimizer.join.RangeJoinPartitioner;
import io.crossdock.sql.optimizer.rule.AggregationPushdown;
import io.crossdock.sql.optimizer.rule.AliasRemover;
import io.crossdock.sql.optimizer.rule.CatalogRowPruner;
import io.crossdock.sql.optimizer.rule.ColumnPruner;
import io.crossdock.sql.optimizer.rule.DistinctAggregateRewriter;
import io.crossdock.sql.optimizer.rule.DistinctAggregateSplitter;
import io.crossdock.sql.optimizer.rule.ExpressionSimplifier;
import io.crossdock.sql.optimizer.rule.JoinRangeInference;
import io.crossdock.sql.optimizer.rule.LimitPushdown;
import io.crossdock.sql.optimizer.rule.MarkBuildReducer;
import io.crossdock.sql.optimizer.rule.MetadataRewriter;
import io.crossdock.sql.optimizer.rule.PartialFunctionPullUp;
import io.crossdock.sql.optimizer.rule.PercentileRewriter;
import io.crossdock.sql.optimizer.rule.PredicatePushdown;
import io.crossdock.sql.optimizer.rule.TableWriteSorter;
import io.crossdock.sql.optimizer.rule.WindowAggregationRewriter;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.sql.optimizer.stage.FrequentGroupRewriter;
import io.crossdock.sql.optimizer.stage.HotWindowSplitter;
import io.crossdock.sql.optimizer.stage.KeyedScanSharing;
import io.crossdock.sql.optimizer.stage.MaterializationPlanner;
import io.crossdock.sql.optimizer.stage.NotInPartitioner;
import io.crossdock.sql.optimizer.stage.ProjectionAdvisor;
import io.crossdock.sql.optimizer.stage.StagePlanner;
import io.crossdock.sql.optimizer.stage.SubplanSharing;
import io.crossdock.sql.optimizer.stage.TopNAggregationRewriter;
import io.crossdock.vector.QueryException;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    return optimize(plan, null, new SizeFeedback());
  }

  /**
   * Like {@link #optimize(PlanNode)}, and reads the projections that {@code projectionAdvisor}
   * finds. It applies the observations of {@code feedback}, and adds the plan's checks to it.
   */
  public DistributedPlan optimize(
      PlanNode plan, @Nullable ProjectionAdvisor projectionAdvisor, SizeFeedback feedback) {
    return PlanningGuard.runPhase(0, () -> planStages(plan, projectionAdvisor, feedback));
  }

  private DistributedPlan planStages(
      PlanNode plan, @Nullable ProjectionAdvisor projectionAdvisor, SizeFeedback feedback) {
    feedback.clearChecks();
    FilterSampler sampler =
        settings.isEnabled(Rewrite.FILTER_SAMPLING) && dependsOnEstimates(plan)
            ? new FilterSampler(scanPlanner, context)
            : null;
    CardinalityEstimator estimator =
        new CardinalityEstimator(scanPlanner, false, sampler, feedback);
    StagePlanner stagePlanner =
        new StagePlanner(scanPlanner, estimator, settings, idAllocator, projectionAdvisor);
    PlanNode result =
        new MaterializationPlanner(
                input -> stagePlanner.planSharedStage(rewritePlan(input, estimator, stagePlanner)))
            .replaceReferences(
                KeyedScanSharing.shareScans(new TableWriteSorter(idAllocator).sortWrite(plan)));
    result =
        new MetadataRewriter(scanPlanner).rewritePlan(rewritePlan(result, estimator, stagePlanner));
    result =
        new HotWindowSplitter(estimator, new CostModel(settings), idAllocator).rewritePlan(result);
    GroupAdvisor groupAdvisor = feedback.getGroupAdvisor();
    PlanNode speculative =
        groupAdvisor != null
                && settings.isEnabled(Rewrite.FREQUENT_GROUPS)
                && settings.isEnabled(Rewrite.TOP_N_AGGREGATION)
            ? new FrequentGroupRewriter(estimator, idAllocator, groupAdvisor).rewritePlan(result)
            : result;
    if (speculative != result) {
      result = speculative;
    } else if (settings.isEnabled(Rewrite.TOP_N_AGGREGATION)) {
      result =
          new TopNAggregationRewriter(
                  estimator, idAllocator, stagePlanner, settings.isEnabled(Rewrite.TOP_N_SAMPLING))
              .rewritePlan(result);
    }
    return stagePlanner.planStages(result, context);
  }

  private PlanNode rewritePlan(
      PlanNode plan, CardinalityEstimator estimator, StagePlanner stagePlanner) {
    PlanNode result = CatalogRowPruner.prunePlan(pushPredicates(plan), context);
    result = PartialFunctionPullUp.rewritePlan(result);
    if (settings.isEnabled(Rewrite.HIDDEN_JOIN_KEYS)) {
      result = HiddenKeyRewriter.replaceNullSafeEqualities(result);
    }
    if (settings.isEnabled(Rewrite.WINDOW_AGGREGATION)) {
      result = new WindowAggregationRewriter(estimator, idAllocator).rewritePlan(result);
    }
    result = new PercentileRewriter(estimator, settings, idAllocator).repeatLargeInputs(result);
    if (settings.isEnabled(Rewrite.DISTINCT_SPLITTING)) {
      result = new DistinctAggregateSplitter(estimator, idAllocator).rewritePlan(result);
    }
    if (settings.isEnabled(Rewrite.SHARED_SUBPLANS)) {
      result =
          new SubplanSharing(
                  estimator,
                  subplan -> stagePlanner.planSharedStage(planOperators(subplan, estimator)))
              .shareSubplans(result);
    }
    result = planOperators(result, estimator);
    if (settings.isEnabled(Rewrite.HIDDEN_JOIN_KEYS)) {
      result = new HiddenKeyRewriter(estimator, idAllocator).rewritePlan(result);
    }
    CostModel costModel = new CostModel(settings);
    if (settings.isEnabled(Rewrite.PARTITIONED_RANGE_JOIN)) {
      result = new RangeJoinPartitioner(estimator, costModel, idAllocator).rewritePlan(result);
    }
    return settings.isEnabled(Rewrite.PARTITIONED_NOT_IN)
        ? new NotInPartitioner(estimator, costModel, idAllocator, stagePlanner).rewritePlan(result)
        : result;
  }

  /** Returns false if the plan only filters, limits or totals rows. */
  private static boolean dependsOnEstimates(PlanNode node) {
    return switch (node) {
      case PlanNode.Join _, PlanNode.Window _, PlanNode.Sort _ -> true;
      case PlanNode.Aggregate aggregate when !aggregate.groupKeys().isEmpty() -> true;
      case PlanNode.Limit(PlanNode.Sort sort, _, _) -> dependsOnEstimates(sort.input());
      default -> node.getInputs().stream().anyMatch(Optimizer::dependsOnEstimates);
    };
  }

  private PlanNode planOperators(PlanNode plan, CardinalityEstimator estimator) {
    PlanNode result =
        settings.isEnabled(Rewrite.JOIN_KEY_RANGES)
            ? new JoinRangeInference(scanPlanner, estimator).rewritePlan(plan)
            : plan;
    result =
        new PercentileRewriter(estimator, settings, idAllocator)
            .rewritePlan(planJoins(result, estimator));
    result = new DistinctAggregateRewriter(idAllocator).rewritePlan(result);
    result = ColumnPruner.prunePlan(Plans.selectColumns(result, plan.getOutputColumns()));
    result = MarkBuildReducer.rewritePlan(result, estimator);
    return settings.isEnabled(Rewrite.AGGREGATION_PUSHDOWN)
        ? new AggregationPushdown(estimator, new CostModel(settings), idAllocator)
            .rewritePlan(result)
        : result;
  }

  /**
   * Returns the plan of a stream, without exchanges or partial aggregation. Its Kafka scan is on
   * the probe side of every inner join.
   */
  public PlanNode optimizeLogical(PlanNode plan) {
    return PlanningGuard.runPhase(
        0,
        () ->
            ColumnPruner.prunePlan(
                planJoins(pushPredicates(plan), new CardinalityEstimator(scanPlanner, true))));
  }

  /** Returns the table columns on which the result of a logical plan depends, in plan order. */
  public static List<TableColumn> listReadColumns(PlanNode plan) {
    try {
      return ColumnPruner.prunePlan(plan).findNodes(PlanNode.TableScan.class).stream()
          .flatMap(scan -> scan.columns().stream())
          .map(PlanNode.ScanColumn::source)
          .toList();
    } catch (StackOverflowError e) {
      throw QueryException.from(e);
    }
  }

  private PlanNode pushPredicates(PlanNode plan) {
    ExpressionSimplifier simplifier = new ExpressionSimplifier(context);
    PlanNode result = new AliasRemover(idAllocator).removeAliases(simplifier.simplifyPlan(plan));
    return new PredicatePushdown(simplifier).pushPredicates(result);
  }

  private PlanNode planJoins(PlanNode plan, CardinalityEstimator estimator) {
    return new JoinPlanner(estimator, new CostModel(settings), idAllocator)
        .planJoins(ColumnPruner.prunePlan(LimitPushdown.pushLimits(plan)));
  }
}
