package io.crossdock.sql.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.decorrelation.StreamDomains;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.QueryException;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns a logical plan into stages that maintain its result, and refuses with 0A000 what they
 * cannot.
 */
public final class StreamPlanner {
  private StreamPlanner() {}

  /**
   * Plans a stream.
   *
   * @param optimizer folds, pushes down and prunes a logical plan, and extracts its join keys
   * @param views returns the view that a scan reads, or null for a table
   */
  public static StreamPlan planStream(
      PlanNode query,
      UnaryOperator<PlanNode> optimizer,
      EvaluationContext context,
      IdAllocator ids,
      StreamTarget target,
      Function<PlanNode.TableScan, @Nullable ViewInput> views) {
    if (query.findNodes(PlanNode.TableScan.class).stream()
        .noneMatch(scan ->
            scan.source() instanceof ScanSource.Kafka
                || (scan.source() instanceof ScanSource.IcebergTable
                    && (target.kind() != StreamTarget.Kind.APPEND || views.apply(scan) != null)))) {
      throw QueryException.createUnsupported(
          target.kind() == StreamTarget.Kind.APPEND
              ? "a sink that only appends and reads no source or materialized view"
              : "a materialized view or sink that reads no source or table");
    }
    PlanNode written = ClockConditions.insertPlaceholders(inlineWithQueries(query));
    if (TableReads.looksUpTables(written)) {
      written = ClockConditions.deferConditions(written);
    }
    StreamPlan plan = planStages(written, optimizer, context, ids, target, views, Set.of());
    if (target.retentionMicros() > 0 && !expiresByWindow(plan)) {
      RetentionFilters retention =
          new RetentionFilters(
              new TableReads(
                  written, target, views, FallingThresholds.keepAppending(target, context)),
              target.retentionMicros(),
              ids);
      PlanNode retained = retention.addFilters(written);
      plan =
          planStages(retained, optimizer, context, ids, target, views, retention.getTimeColumns());
    }
    if (target.allowedLatenessMicros() != null
        && plan.stages().stream()
            .flatMap(stage -> stage.getInputs().stream())
            .allMatch(input -> input.bound() == null || input.bound().followsClock())) {
      throw QueryException.createUnsupported(
          "allowed_lateness in a query that does not group, partition or join by the time of a source's WATERMARK, or whose retention retracts events");
    }
    return plan;
  }

  private static StreamPlan planStages(
      PlanNode query,
      UnaryOperator<PlanNode> optimizer,
      EvaluationContext context,
      IdAllocator ids,
      StreamTarget target,
      Function<PlanNode.TableScan, @Nullable ViewInput> views,
      Set<Column> retentionTimes) {
    return FallingThresholds.selectPlan(
        target,
        context,
        thresholds ->
            planStages(query, optimizer, context, ids, target, views, retentionTimes, thresholds));
  }

  private static StreamPlan planStages(
      PlanNode query,
      UnaryOperator<PlanNode> optimizer,
      EvaluationContext context,
      IdAllocator ids,
      StreamTarget target,
      Function<PlanNode.TableScan, @Nullable ViewInput> views,
      Set<Column> retentionTimes,
      FallingThresholds thresholds) {
    TableReads reads = new TableReads(query, target, views, thresholds);
    PlanNode root =
        OptimizerMarkers.removeMarkers(
            optimizer.apply(inlineDomainSources(reads.protectLookups(query))));
    StageGraph graph = new StageGraph();
    FlowPlanner planner =
        new FlowPlanner(graph, ids, target, views, reads, retentionTimes, thresholds);
    if (!reads.isStream(root)) {
      throw QueryException.createUnsupported(
          "a streaming query whose result does not depend on its source");
    }
    graph.addStages(planner.planOutput(root));
    graph.getStages().forEach(stage -> ClockConditions.checkNoClock(stage.transform()));
    return new StreamPlan(graph.getStages(), context);
  }

  /** All scans of a source read the same offsets in a stream, so they need not share their rows. */
  private static PlanNode inlineWithQueries(PlanNode node) {
    if (!(node instanceof PlanNode.Materialize shared)) {
      return node.mapInputs(StreamPlanner::inlineWithQueries);
    }
    if (!Repeatability.isRepeatable(
        shared.input(),
        input -> input instanceof PlanNode.TableScan || KeyedSources.isExpansion(input))) {
      throw refuse("a second read of rows that depend on LIMIT or on the order of ties");
    }
    return StreamDomains.isSource(shared)
        ? shared.mapInputs(StreamPlanner::inlineWithQueries)
        : Plans.selectColumns(inlineWithQueries(shared.input()), shared.outputs());
  }

  private static PlanNode inlineDomainSources(PlanNode node) {
    PlanNode result = node.mapInputs(StreamPlanner::inlineDomainSources);
    return result instanceof PlanNode.Materialize source
        ? Plans.selectColumns(source.input(), source.outputs())
        : result;
  }

  /** Returns true if the only state of {@code plan} is that of windows, which can expire whole. */
  private static boolean expiresByWindow(StreamPlan plan) {
    AggregationPlan aggregation = plan.findFinalAggregation();
    return aggregation != null
        && aggregation.window() != null
        && plan.listStages(StageHead.Keyed.class).size() == 1
        && plan.stages().stream()
            .flatMap(stage -> StreamPlan.listSteps(stage.transform()).stream())
            .noneMatch(step ->
                step instanceof PlanNode.TimeWindow window
                    && window.slideMicros() < window.sizeMicros());
  }

  /**
   * Must precede each evaluation of constants, which would hide a function that a stream cannot
   * have.
   */
  public static void checkFunctions(Expression expression) {
    ClockConditions.checkFunctions(expression);
  }

  static PlanNode replaceNode(PlanNode root, PlanNode target, PlanNode replacement) {
    return root.equals(target)
        ? replacement
        : root.mapInputs(input -> replaceNode(input, target, replacement));
  }

  static QueryException refuse(String featureName) {
    return QueryException.createUnsupported(featureName + " in a streaming query");
  }
}
