package io.crossdock.execution.pipeline;

import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.TopNBound;
import io.crossdock.plan.Column;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which runtime filters on the output of a node also hold for one of its inputs. */
final class RuntimeFilterPushdown {
  private RuntimeFilterPushdown() {}

  /**
   * Returns the filters that can remove rows of input {@code inputIndex}, on that input's columns.
   */
  static List<RuntimeFilter> pushFilters(
      PlanNode node, int inputIndex, List<RuntimeFilter> filters) {
    List<RuntimeFilter> pushed = new ArrayList<>();
    for (RuntimeFilter filter : filters) {
      if (filter.keys() instanceof TopNBound && !passesBound(node, inputIndex)) {
        continue;
      }
      Column column = findInputColumn(node, inputIndex, filter.column());
      if (column != null && node.getInputs().get(inputIndex).getOutputColumns().contains(column)) {
        pushed.add(new RuntimeFilter(column, filter.keys()));
      }
    }
    return pushed;
  }

  /**
   * A bound helps only an input that streams to the top-N. It can accept NULL, so it must not
   * remove rows from the NULL-extended side of a join.
   */
  private static boolean passesBound(PlanNode node, int inputIndex) {
    return switch (node) {
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.UnionAll _, PlanNode.Unnest _ -> true;
      case PlanNode.Join join -> inputIndex == 0 && !join.type().tracksBuildMatches();
      default -> false;
    };
  }

  private static @Nullable Column findInputColumn(PlanNode node, int inputIndex, Column column) {
    return switch (node) {
      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Unnest _, PlanNode.TimeWindow _ -> column;
      case PlanNode.Aggregate aggregate -> aggregate.groupKeys().contains(column) ? column : null;
      case PlanNode.Window window -> window.partitionKeys().contains(column) ? column : null;
      case PlanNode.Project project ->
          project
                      .assignments()
                      .get(ColumnLayout.getIndex(project.getOutputColumns(), column))
                      .expression()
                  instanceof Column source
              ? source
              : null;
      case PlanNode.UnionAll union ->
          union
              .inputs()
              .get(inputIndex)
              .getOutputColumns()
              .get(ColumnLayout.getIndex(union.outputs(), column));
      case PlanNode.Join join -> findJoinInputColumn(join, inputIndex == 0, column);
      default -> null;
    };
  }

  private static @Nullable Column findJoinInputColumn(
      PlanNode.Join join, boolean isLeft, Column column) {
    // A shared build must not depend on the filters of the task that happens to build it.
    if (!isLeft && join.isBroadcast()) {
      return null;
    }
    if (join.type() == JoinType.INNER
        || join.type() == JoinType.SEMI
        || join.type() == JoinType.RIGHT_SEMI) {
      for (JoinKey key : join.keys()) {
        if (key.left().equals(column) || key.right().equals(column)) {
          return isLeft ? key.left() : key.right();
        }
      }
    }
    // Removing a row from the NULL-extended side of an outer join adds rows in which the column is
    // NULL, which the filter's join also rejects.
    return column;
  }
}
