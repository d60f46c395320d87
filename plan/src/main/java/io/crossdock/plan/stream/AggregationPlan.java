package io.crossdock.plan.stream;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The aggregation of a view and the operators after it.
 *
 * @param window null if no group key is a window bound
 * @param groupKeys the keys that are not window bounds; their hash selects the key group
 * @param output filters and projections over an empty {@link PlanNode.Values} node, whose columns
 *     are those of the aggregation
 */
public record AggregationPlan(
    @Nullable WindowKey window,
    List<Column> groupKeys,
    List<AggregateCall> calls,
    PlanNode output) {

  /**
   * The group keys that are bounds of a window.
   *
   * @param sliceColumn an input column whose value is the start of the row's slice plus {@code
   *     sliceOffsetMicros}
   */
  public record WindowKey(
      Column sliceColumn,
      long sliceOffsetMicros,
      WindowLayout layout,
      List<Column> startColumns,
      List<Column> endColumns) {}

  /** Returns true if the result has exactly one row, even without input. */
  public boolean isGlobal() {
    return window == null && groupKeys.isEmpty();
  }

  public WindowLayout getLayout() {
    return window == null ? WindowLayout.UNBOUNDED : window.layout();
  }
}
