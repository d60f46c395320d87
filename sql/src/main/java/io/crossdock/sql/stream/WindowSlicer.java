package io.crossdock.sql.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.TimeWindow;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.WindowLayout;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group keys that are window bounds. If the bounds have no other use, replaces {@code
 * HOP} by a {@code TUMBLE} of the greatest common divisor of slide and size, so that each event is
 * aggregated once.
 */
final class WindowSlicer {
  static final long MAX_WINDOWS_PER_EVENT = 10_000;

  /** The aggregation's new input, its window key and its other keys. */
  record Result(
      PlanNode input, AggregationPlan.@Nullable WindowKey window, List<Column> groupKeys) {}

  // The columns that are copies of the window's start and of its end.
  private final Set<Column> startColumns = new HashSet<>();
  private final Set<Column> endColumns = new HashSet<>();
  private boolean isBoundEvaluated;

  private WindowSlicer(TimeWindow window) {
    startColumns.add(window.startColumn());
    endColumns.add(window.endColumn());
  }

  static Result sliceWindows(PlanNode input, PlanNode.Aggregate aggregate) {
    List<PlanNode> steps = StreamPlan.listSteps(input);
    int windowIndex = steps.size() - 1;
    while (windowIndex >= 0 && !(steps.get(windowIndex) instanceof TimeWindow)) {
      windowIndex--;
    }
    if (windowIndex < 0) {
      return new Result(input, null, aggregate.groupKeys());
    }
    TimeWindow window = (TimeWindow) steps.get(windowIndex);
    if (Math.ceilDiv(window.sizeMicros(), window.slideMicros()) > MAX_WINDOWS_PER_EVENT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the size of a HOP window may be at most %d times its slide"
              .formatted(MAX_WINDOWS_PER_EVENT));
    }
    WindowSlicer slicer = new WindowSlicer(window);
    steps.subList(windowIndex + 1, steps.size()).forEach(slicer::traceBounds);
    aggregate.calls().forEach(call -> call.arguments().forEach(slicer::noteEvaluation));
    return slicer.buildResult(input, window, aggregate.groupKeys());
  }

  private Result buildResult(PlanNode input, TimeWindow window, List<Column> keys) {
    List<Column> startKeys = keys.stream().filter(startColumns::contains).toList();
    List<Column> endKeys = keys.stream().filter(endColumns::contains).toList();
    if (startKeys.isEmpty() && endKeys.isEmpty()) {
      return new Result(input, null, keys);
    }
    // Slices would pass the events between two windows to the later expressions, which can fail.
    boolean isSliced =
        window.slideMicros() == window.sizeMicros()
            || (!isBoundEvaluated && window.slideMicros() < window.sizeMicros());
    WindowLayout layout =
        isSliced
            ? WindowLayout.ofSlices(window.slideMicros(), window.sizeMicros())
            : WindowLayout.ofWholeWindows(window.slideMicros(), window.sizeMicros());
    long sliceMicros = isSliced ? layout.getSliceMicros() : window.sizeMicros();
    PlanNode slicedInput = input;
    if (isSliced) {
      slicedInput =
          StreamPlanner.replaceNode(
              input,
              window,
              new TimeWindow(
                  window.input(),
                  window.timeColumn(),
                  sliceMicros,
                  sliceMicros,
                  window.startColumn(),
                  window.endColumn()));
    }
    AggregationPlan.WindowKey windowKey =
        new AggregationPlan.WindowKey(
            startKeys.isEmpty() ? endKeys.getFirst() : startKeys.getFirst(),
            startKeys.isEmpty() ? sliceMicros : 0,
            layout,
            startKeys,
            endKeys);
    return new Result(slicedInput, windowKey, keys.stream().filter(key -> !isBound(key)).toList());
  }

  private void traceBounds(PlanNode step) {
    switch (step) {
      case PlanNode.Project project -> project.assignments().forEach(this::traceAssignment);
      case PlanNode.Filter filter -> noteEvaluation(filter.predicate());
      case PlanNode.Unnest unnest -> unnest.arrays().forEach(this::noteEvaluation);
      case PlanNode.Expand expand ->
          expand.projections().forEach(values -> values.forEach(this::noteEvaluation));
      case PlanNode.Join join -> {
        join.keys().forEach(key -> noteEvaluation(key.left()));
        noteEvaluation(join.filter());
      }
      default ->
          throw new IllegalArgumentException(
              "unexpected node %s above a time window".formatted(step.getClass().getSimpleName()));
    }
  }

  private void traceAssignment(PlanNode.Assignment assignment) {
    if (assignment.expression() instanceof Column column && isBound(column)) {
      (startColumns.contains(column) ? startColumns : endColumns).add(assignment.column());
    } else {
      noteEvaluation(assignment.expression());
    }
  }

  private void noteEvaluation(@Nullable Expression expression) {
    isBoundEvaluated |= Expressions.findColumns(expression).stream().anyMatch(this::isBound);
  }

  private boolean isBound(Column column) {
    return startColumns.contains(column) || endColumns.contains(column);
  }
}
