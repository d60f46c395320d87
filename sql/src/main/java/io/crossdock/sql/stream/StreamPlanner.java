package io.crossdock.sql.stream;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.QueryException;
import java.util.List;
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
    StreamPlan plan = planStages(query, optimizer, context, ids, target, views, false);
    if (target.retentionMicros() > 0 && !expiresByWindow(plan)) {
      if (plan.listSources().stream().noneMatch(source -> source.primaryKey().isEmpty())) {
        throw QueryException.createUnsupported(
            "retention on a view that reads no source of events and is not one aggregation by window_start or window_end");
      }
      plan =
          planStages(
              ClockConditions.addRetentionFilters(query, target.retentionMicros()),
              optimizer,
              context,
              ids,
              target,
              views,
              true);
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
      boolean expiresEvents) {
    PlanNode checked = ClockConditions.insertPlaceholders(inlineSharedRows(query));
    List<PlanNode.TableScan> scans = query.findNodes(PlanNode.TableScan.class);
    boolean readsSource =
        scans.stream().anyMatch(scan -> scan.source() instanceof ScanSource.Kafka);
    if (!readsSource
        && scans.stream()
            .noneMatch(scan ->
                scan.source() instanceof ScanSource.IcebergTable
                    && (target.kind() != StreamTarget.Kind.APPEND || views.apply(scan) != null))) {
      throw QueryException.createUnsupported(
          target.kind() == StreamTarget.Kind.APPEND
              ? "a sink that only appends and reads no source or materialized view"
              : "a materialized view or sink that reads no source or table");
    }

    PlanNode root = optimizer.apply(checked);
    StageGraph graph = new StageGraph();
    FlowPlanner planner = new FlowPlanner(graph, ids, target, views, expiresEvents);
    if (!readsSource || scans.stream().anyMatch(KeyedSources::isKeyed)) {
      planner.enableChanges(root);
    }
    if (!planner.isStream(root)) {
      throw QueryException.createUnsupported(
          "a streaming query whose result does not depend on its source");
    }
    graph.addStages(planner.planOutput(root));
    graph.getStages().forEach(stage -> ClockConditions.checkNoClock(stage.transform()));
    return new StreamPlan(graph.getStages(), context);
  }

  /** All scans of a source read the same offsets in a stream, so they need not share their rows. */
  private static PlanNode inlineSharedRows(PlanNode node) {
    if (!(node instanceof PlanNode.Materialize shared)) {
      return node.mapInputs(StreamPlanner::inlineSharedRows);
    }
    if (!Repeatability.isRepeatable(
        shared.input(),
        input -> input instanceof PlanNode.TableScan || KeyedSources.isExpansion(input))) {
      throw refuse("a second read of rows that depend on LIMIT or on the order of ties");
    }
    return Plans.selectColumns(inlineSharedRows(shared.input()), shared.outputs());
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
