package io.crossdock.sql.stream;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.stream.TimeBound;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the aggregations that keep one state for each group, instead of their input rows. */
final class AggregationPlanner {
  private final StageGraph graph;
  private final IdAllocator ids;
  private final StreamTarget target;
  private final boolean keepsWholeWindows;

  AggregationPlanner(
      StageGraph graph, IdAllocator ids, StreamTarget target, boolean keepsWholeWindows) {
    this.keepsWholeWindows = keepsWholeWindows;
    this.graph = graph;
    this.ids = ids;
    this.target = target;
  }

  /**
   * Returns the aggregation below the filters and projections at {@code root}, if they do not read
   * the clock or the checkpoint id.
   */
  static PlanNode.@Nullable Aggregate findAggregate(PlanNode root) {
    return switch (root) {
      case PlanNode.Aggregate aggregate -> aggregate;
      case PlanNode.Project project when !StreamStage.assignsCheckpointId(project) ->
          findAggregate(project.input());
      case PlanNode.Filter filter when !ClockConditions.readsClock(filter.predicate()) ->
          findAggregate(filter.input());
      default -> null;
    };
  }

  static boolean canKeepStates(PlanNode.Aggregate aggregate, Flow input) {
    // A group has the least form of its key, such as -0 or 1.0, which a state cannot retract.
    if (input.isWeighted() && !aggregate.groupKeys().stream().allMatch(Column::hasExactEquality)) {
      return false;
    }
    return aggregate.calls().stream()
        .allMatch(call -> input.isWeighted() ? SignedSums.canSubtract(call) : canMerge(call));
  }

  /**
   * Returns true if {@code aggregate} has calls with DISTINCT, and can be two aggregations of
   * revised rows that do not need all rows of a group.
   */
  static boolean canGroupByDistinctArguments(PlanNode.Aggregate aggregate) {
    List<AggregateCall> distinctCalls =
        aggregate.calls().stream().filter(AggregateCall::isDistinct).toList();
    return !distinctCalls.isEmpty()
        && Stream.<Expression>concat(
                aggregate.groupKeys().stream(),
                distinctCalls.stream().flatMap(call -> call.arguments().stream()))
            .allMatch(key -> key.type().hasExactEquality())
        && aggregate.calls().stream()
            .allMatch(call ->
                call.sortKeys().isEmpty()
                    && (SignedSums.isCountOrExactSum(call) || ExtremeAggregation.isExtreme(call)));
  }

  /**
   * Plans {@code aggregate} and the operators up to {@code root}.
   *
   * @param maintainsTable whether the result is that of a view
   */
  Flow planAggregation(
      PlanNode root, PlanNode.Aggregate aggregate, Flow input, boolean maintainsTable) {
    if (!input.isWeighted()) {
      return createStage(root, aggregate, input, maintainsTable);
    }
    SignedSums.Result sums = SignedSums.rewriteAggregate(input, aggregate, ids);
    return createStage(
        StreamPlanner.replaceNode(root, aggregate, sums.output()),
        sums.aggregate(),
        sums.input(),
        maintainsTable);
  }

  /** Returns a stage that ignores the rows of {@code input}, and appends one row at its start. */
  Flow planSingleRow(Flow input) {
    Column count = ids.createColumn("count", DataType.BIGINT);
    AggregationPlan plan =
        new AggregationPlan(
            null,
            List.of(),
            List.of(AggregateCall.of(count, "count", List.of())),
            new PlanNode.Values(List.of(count), List.of()));
    KeyedInput noRows =
        graph.partitionFlow(
            input.addFilter(List.of(Expression.Literal.ofBoolean(false))), List.of());
    return Flow.ofFunction(
        List.of(noRows), new KeyedFunction.Aggregation(plan, false), List.of(count), false);
  }

  private Flow createStage(
      PlanNode root, PlanNode.Aggregate aggregate, Flow input, boolean maintainsTable) {
    List<WindowSlicer.Result> results =
        input.branches().stream()
            .map(branch -> WindowSlicer.sliceWindows(branch.transform(), aggregate))
            .toList();

    boolean hasOneLayout =
        !keepsWholeWindows
            && results.stream().map(WindowSlicer.Result::window).distinct().count() == 1;
    Flow sliced =
        hasOneLayout
            ? input.mapBranches(
                input.columns(),
                input.isWeighted(),
                transform -> WindowSlicer.sliceWindows(transform, aggregate).input())
            : input;
    AggregationPlan plan =
        new AggregationPlan(
            hasOneLayout ? results.getFirst().window() : null,
            hasOneLayout ? results.getFirst().groupKeys() : aggregate.groupKeys(),
            aggregate.calls(),
            StreamPlanner.replaceNode(
                root, aggregate, new PlanNode.Values(aggregate.getOutputColumns(), List.of())));
    boolean onlyAddsGroups =
        keepsFirstRows(aggregate, input)
            && !maintainsTable
            && (plan.window() == null || target.retentionMicros() == 0);
    TimeDelays delays = input.selectFirstDelay(aggregate.groupKeys());
    TimeBound bound = input.createBound(delays, List.of());
    AggregationPlan.WindowKey window = plan.window();
    if (bound != null
        && window != null
        && window.layout().slicesPerWindow() > 1
        && window.startColumns().contains(input.columns().get(bound.timeIndex()))) {
      // The input has the start of a slice, which must not add to a final window.
      bound =
          new TimeBound(
              bound.timeIndex(),
              false,
              bound.maxDelayMicros()
                  - window.layout().sizeMicros()
                  + window.layout().getSliceMicros(),
              null);
    }
    for (PlanNode step : StreamPlan.listSteps(plan.output())) {
      delays = delays.applyNode(step);
    }
    return Flow.ofFunction(
            List.of(graph.partitionFlow(sliced, plan.groupKeys()).withBound(bound)),
            new KeyedFunction.Aggregation(plan, input.isWeighted()),
            root.getOutputColumns(),
            !onlyAddsGroups)
        .withDelays(delays);
  }

  /**
   * Returns true if {@code aggregate} may return the first row of each group. A view must replace a
   * key by a lesser form of it, such as 0 by -0.
   */
  boolean keepsFirstRows(PlanNode.Aggregate aggregate, Flow input) {
    return !input.isWeighted()
        && aggregate.calls().isEmpty()
        && (target.kind() == StreamTarget.Kind.APPEND
            || aggregate.groupKeys().stream().allMatch(Column::hasExactEquality));
  }

  private static boolean canMerge(AggregateCall call) {
    DataType type = call.output().type();
    // A query aggregates the least form of equal values, such as 1.0 and 1.00, but a state cannot
    // retract the first one.
    boolean dependsOnForm =
        call.isDistinct()
            && (type.isUnconstrainedNumeric() || type.equals(DataType.INTERVAL))
            && call.arguments().getFirst().type().equals(type);
    return call.sortKeys().isEmpty()
        && AggregateRegistry.resolve(call).isMergeable()
        && !dependsOnForm;
  }
}
