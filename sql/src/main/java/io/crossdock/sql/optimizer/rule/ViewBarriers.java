package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides what can cross a {@link PlanNode.Barrier}. An expression is leakproof if it cannot fail,
 * since an error discloses that a row exists, and often its value.
 */
final class ViewBarriers {
  private ViewBarriers() {}

  /**
   * Returns a test for the conjuncts that stay leakproof when their columns are replaced by the
   * definitions in {@code view}.
   */
  static Predicate<Expression> createLeakproofTest(PlanNode view) {
    Set<Column> fallibleColumns = new HashSet<>();
    Predicate<Expression> isLeakproof =
        expression ->
            !FunctionRegistry.canFail(expression)
                && Collections.disjoint(Expressions.findColumns(expression), fallibleColumns);
    for (PlanNode node : view.findNodes(PlanNode.class).reversed()) {
      for (Map<Column, ? extends Expression> definitions : listDefinitions(node)) {
        definitions.forEach((column, definition) -> {
          if (!isLeakproof.test(definition)) {
            fallibleColumns.add(column);
          }
        });
      }
    }
    return isLeakproof;
  }

  private static List<? extends Map<Column, ? extends Expression>> listDefinitions(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> List.of(Plans.getDefinitions(project));
      case PlanNode.UnionAll union ->
          union.inputs().stream()
              .map(input -> Plans.zipColumns(union.outputs(), input.getOutputColumns()))
              .toList();
      default -> List.of();
    };
  }

  /**
   * Returns true if a conjunct can move below a node of {@code view} that drops rows. None moves
   * below a limit, and below an aggregation it sees only keys that the aggregation returns.
   */
  static boolean dropsRowsAfterScans(PlanNode view) {
    return switch (view) {
      case PlanNode.Filter _, PlanNode.Join _, PlanNode.Unnest _, PlanNode.TimeWindow _ -> true;
      default -> view.getInputs().stream().anyMatch(ViewBarriers::dropsRowsAfterScans);
    };
  }

  /**
   * After predicate pushdown, only join ordering can move an expression that can fail. Keeps the
   * barriers below a join that has one.
   */
  static PlanNode removeUnneededBarriers(PlanNode node) {
    return switch (node) {
      case PlanNode.Barrier barrier -> removeUnneededBarriers(barrier.input());
      case PlanNode.Join join
          when Plans.getConjuncts(join).stream().anyMatch(FunctionRegistry::canFail) ->
          join;
      default -> node.mapInputs(ViewBarriers::removeUnneededBarriers);
    };
  }
}
