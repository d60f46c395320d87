package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.sql.decorrelation.PartialFunctions;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Computes a subquery's column that can fail, such as a cast of text, only for the rows that need
 * it, as PostgreSQL does. The column moves above the filters and joins that do not read it, and
 * into the conditional expressions that do.
 */
public final class PartialFunctionPullUp {
  private static final Set<String> DIVISIONS = Set.of("/", "%");
  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/", "%");

  private PartialFunctionPullUp() {}

  public static PlanNode rewritePlan(PlanNode plan) {
    if (plan instanceof Join join) {
      List<Expression> conjuncts = new ArrayList<>();
      collectConjuncts(join, conjuncts);
      Map<Column, Expression> deferred = new HashMap<>();
      PlanNode reduced = rewriteJoin(join, isUnusedIn(new Expression.And(conjuncts)), deferred);
      return deferred.isEmpty() ? reduced : computeAbove(join, reduced, deferred);
    }
    PlanNode node = Plans.mapChangedInputs(plan, PartialFunctionPullUp::rewritePlan);
    if (node.getInputs().size() != 1 || !(node.getInputs().getFirst() instanceof Project input)) {
      return node;
    }
    return switch (node) {
      case Filter filter -> {
        Map<Column, Expression> deferred = findDeferrable(input, isUnusedIn(filter.predicate()));
        yield deferred.isEmpty()
            ? node
            : computeAbove(
                node, new Filter(removeColumns(input, deferred), filter.predicate()), deferred);
      }
      case Project project -> inlineColumns(project, input);
      default -> node;
    };
  }

  /** A projection between inner joins would keep the join planner from reordering them. */
  private static boolean continuesJoinTree(Join join, PlanNode input) {
    return join.type() == JoinType.INNER
        && input instanceof Join inner
        && inner.type() == JoinType.INNER;
  }

  private static void collectConjuncts(Join join, List<Expression> conjuncts) {
    conjuncts.addAll(Plans.getConjuncts(join));
    for (PlanNode input : join.getInputs()) {
      if (continuesJoinTree(join, input)) {
        collectConjuncts((Join) input, conjuncts);
      }
    }
  }

  /** Returns the join without the columns that it adds to {@code deferred}. */
  private static PlanNode rewriteJoin(
      Join join, Predicate<Column> isUnused, Map<Column, Expression> deferred) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : join.getInputs()) {
      boolean isLeft = inputs.isEmpty();
      if (continuesJoinTree(join, input)) {
        inputs.add(rewriteJoin((Join) input, isUnused, deferred));
        continue;
      }
      PlanNode rewritten = rewritePlan(input);
      if (rewritten instanceof Project project) {
        Map<Column, Expression> columns = findDeferrable(project, isUnused);
        columns.values().removeIf(value -> !canMoveAbove(join.type(), isLeft, value));
        deferred.putAll(columns);
        rewritten = columns.isEmpty() ? project : removeColumns(project, columns);
      }
      inputs.add(rewritten);
    }
    return inputs.getFirst() == join.left() && inputs.getLast() == join.right()
        ? join
        : Plans.createJoin(
            join.type(),
            inputs.getFirst(),
            inputs.getLast(),
            Plans.getConjuncts(join),
            join.markColumn());
  }

  /**
   * An input whose rows a join repeats is often far smaller than the result, so only its casts and
   * divisions move, and not a regular expression, for example.
   */
  private static boolean canMoveAbove(JoinType type, boolean isLeft, Expression value) {
    return switch (type) {
      case INNER -> Expressions.containsMatch(value, PartialFunctionPullUp::isCastOrDivision);
      case LEFT -> isLeft || propagatesNull(value);
      case RIGHT -> !isLeft || propagatesNull(value);
      case FULL -> propagatesNull(value);
      case SEMI, ANTI, MARK -> isLeft;
      default -> false;
    };
  }

  private static boolean isCastOrDivision(Expression expression) {
    return (expression instanceof Expression.Cast
            || (expression instanceof Expression.Call call && DIVISIONS.contains(call.name())))
        && PartialFunctions.isPartial(expression);
  }

  /** Returns true for casts and arithmetic that are NULL, without an error, if all columns are. */
  private static boolean propagatesNull(Expression expression) {
    boolean isStrict =
        expression instanceof Expression.Cast
            || (expression instanceof Expression.Call call && ARITHMETIC.contains(call.name()));
    return expression instanceof Column
        || (isStrict
            && !Expressions.findColumns(expression).isEmpty()
            && expression.getChildren().stream()
                .allMatch(
                    operand -> operand instanceof Expression.Literal || propagatesNull(operand)));
  }

  /** A column that is only passed on moves too, because a later node can drop its rows. */
  private static PlanNode inlineColumns(Project project, Project input) {
    Map<Column, Expression> deferred =
        findDeferrable(
            input,
            column ->
                project.assignments().stream()
                    .map(Assignment::expression)
                    .filter(value -> Expressions.findColumns(value).contains(column))
                    .allMatch(reader ->
                        reader instanceof Column
                            || (ExpressionProperties.isSmall(reader)
                                && Expressions.containsMatch(
                                    reader, PartialFunctionPullUp::isConditional))));
    return deferred.isEmpty()
        ? project
        : new Project(
            removeColumns(input, deferred),
            project.assignments().stream()
                .map(assignment ->
                    new Assignment(
                        assignment.column(),
                        Expressions.replaceColumns(assignment.expression(), deferred)))
                .toList());
  }

  private static boolean isConditional(Expression expression) {
    return expression instanceof Expression.Case
        || expression instanceof Expression.Coalesce
        || expression instanceof Expression.And
        || expression instanceof Expression.Or;
  }

  private static Predicate<Column> isUnusedIn(Expression expression) {
    return Predicate.not(Expressions.findColumns(expression)::contains);
  }

  private static Map<Column, Expression> findDeferrable(Project project, Predicate<Column> test) {
    Map<Column, Expression> definitions = new HashMap<>();
    for (Assignment assignment : project.assignments()) {
      Expression value = assignment.expression();
      if (!(value instanceof Column)
          && ExpressionProperties.isSmall(value)
          && Expressions.containsMatch(value, PartialFunctions::isPartial)
          && FunctionRegistry.isDeterministic(value)
          && test.test(assignment.column())) {
        definitions.put(assignment.column(), value);
      }
    }
    return definitions;
  }

  /** Returns {@code project} with the operands of {@code deferred} instead of its columns. */
  private static PlanNode removeColumns(Project project, Map<Column, Expression> deferred) {
    List<Assignment> assignments = new ArrayList<>();
    Set<Column> operands = new LinkedHashSet<>();
    for (Assignment assignment : project.assignments()) {
      if (deferred.containsKey(assignment.column())) {
        Expressions.collectColumns(assignment.expression(), operands);
      } else {
        assignments.add(assignment);
      }
    }
    project.getOutputColumns().forEach(operands::remove);
    operands.forEach(column -> assignments.add(new Assignment(column, column)));
    return new Project(project.input(), assignments);
  }

  private static PlanNode computeAbove(
      PlanNode original, PlanNode input, Map<Column, Expression> deferred) {
    return new Project(
        input,
        original.getOutputColumns().stream()
            .map(column -> new Assignment(column, deferred.getOrDefault(column, column)))
            .toList());
  }
}
