package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.And;
import io.crossdock.plan.Expression.Cast;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expression.Not;
import io.crossdock.plan.Expression.Or;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Folds constants and normalizes predicates: a constant operand of a comparison is on the right,
 * and {@code AND} and {@code OR} are flat. Every rewrite preserves NULL results.
 */
public final class ExpressionSimplifier {
  private final EvaluationContext context;
  private final ComparisonInverter inverter;

  public ExpressionSimplifier(EvaluationContext context) {
    this.context = context;
    inverter = new ComparisonInverter(context);
  }

  public PlanNode simplifyPlan(PlanNode plan) {
    return switch (plan.mapInputs(this::simplifyPlan)) {
      case Filter filter ->
          new Filter(filter.input(), simplifyCondition(filter.predicate(), filter));
      case Project project ->
          new Project(
              project.input(),
              project.assignments().stream()
                  .map(assignment ->
                      new Assignment(
                          assignment.column(), simplifyExpression(assignment.expression())))
                  .toList());
      case Join join ->
          new Join(
              join.type(),
              join.left(),
              join.right(),
              join.keys(),
              join.filter() == null ? null : simplifyCondition(join.filter(), join),
              join.markColumn(),
              join.outputs(),
              false);
      case PlanNode other -> other;
    };
  }

  /** Also extracts the keys of the joins in {@code node} that are behind a possible guard. */
  private Expression simplifyCondition(Expression condition, PlanNode node) {
    return simplifyConnective(
        Expressions.splitConjuncts(simplifyExpression(condition)).stream()
            .map(term ->
                extractCommonConjuncts(term, equality -> readsBothJoinInputs(equality, node)))
            .toList(),
        true);
  }

  private static boolean readsBothJoinInputs(Expression expression, PlanNode node) {
    Set<Column> columns = Expressions.findColumns(expression);
    return node.findNodes(Join.class).stream()
        .anyMatch(join ->
            join.getInputs().stream()
                .noneMatch(input -> Collections.disjoint(columns, input.getOutputColumns())));
  }

  Expression simplifyExpression(Expression original) {
    PlanningGuard.checkLimits();
    if (original instanceof Column
        || original instanceof Literal
        || original instanceof Expression.Lambda) {
      return original;
    }
    Expression expression = original.mapChildren(this::simplifyExpression);
    if (expression.getChildren().stream().allMatch(Literal.class::isInstance)
        && FunctionRegistry.isDeterministic(expression)) {
      try {
        return new Literal(expression.type(), ConstantFolder.evaluateConstant(expression, context));
      } catch (QueryException e) {
        // The error is raised at run time, and only if a row reaches the expression.
        return expression;
      }
    }
    return switch (expression) {
      case And and -> simplifyConnective(and.terms(), true);
      case Or or -> extractCommonConjuncts(simplifyConnective(or.terms(), false), _ -> false);
      case Not(Not(Expression operand)) -> operand;
      case Expression.Call call
          when call.name().equals(ExpressionCompiler.REDACT_ERRORS)
              && !FunctionRegistry.canFail(call) ->
          call.arguments().getFirst();
      case Cast(Expression operand, DataType type) when operand.type().equals(type) -> operand;
      case Comparison(ComparisonOperator operator, Literal constant, Expression value)
          when !(value instanceof Literal) ->
          inverter.invertComparison(new Comparison(operator.swapOperands(), value, constant));
      case Comparison comparison -> inverter.invertComparison(comparison);
      case Expression.InList list -> inverter.invertList(list);
      default -> expression;
    };
  }

  /**
   * Flattens an {@code AND} ({@code isAnd}) or {@code OR}, and removes constant and repeated terms.
   */
  private static Expression simplifyConnective(List<Expression> terms, boolean isAnd) {
    List<Expression> result = new ArrayList<>();
    Set<Expression> seenTerms = new HashSet<>();
    for (Expression term : terms) {
      boolean isNested = isAnd ? term instanceof And : term instanceof Or;
      for (Expression operand : isNested ? term.getChildren() : List.of(term)) {
        if (operand.equals(Literal.ofBoolean(!isAnd))) {
          return operand;
        }
        if (!operand.equals(Literal.ofBoolean(isAnd))
            && (seenTerms.add(operand) || !FunctionRegistry.isDeterministic(operand))) {
          result.add(operand);
        }
      }
    }
    return switch (result.size()) {
      case 0 -> Literal.ofBoolean(isAnd);
      case 1 -> result.getFirst();
      default -> isAnd ? new And(List.copyOf(result)) : new Or(List.copyOf(result));
    };
  }

  /** Rewrites {@code (a AND b) OR (a AND c)} to {@code a AND (b OR c)}, which exposes join keys. */
  private static Expression extractCommonConjuncts(
      Expression expression, Predicate<Expression> isJoinCondition) {
    if (!(expression instanceof Or(List<Expression> terms))) {
      return expression;
    }
    Set<Expression> common =
        Expressions.findCommonConjuncts(
            terms, FunctionRegistry::isDeterministic, FunctionRegistry::canFail, isJoinCondition);
    if (common.isEmpty()) {
      return expression;
    }
    List<Expression> remainders =
        terms.stream()
            .map(term ->
                simplifyConnective(
                    Expressions.splitConjuncts(term).stream()
                        .filter(conjunct -> !common.contains(conjunct))
                        .toList(),
                    true))
            .toList();
    return simplifyConnective(
        Plans.concatenate(common, List.of(simplifyConnective(remainders, false))), true);
  }
}
