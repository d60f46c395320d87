package io.crossdock.sql.optimizer.analysis;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.And;
import io.crossdock.plan.Expression.Call;
import io.crossdock.plan.Expression.Cast;
import io.crossdock.plan.Expression.Coalesce;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.FieldAccess;
import io.crossdock.plan.Expression.InList;
import io.crossdock.plan.Expression.IsNull;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expression.Not;
import io.crossdock.plan.Expression.Or;
import java.util.List;
import java.util.Set;

/** Facts about expressions that decide whether a rewrite is valid. */
public final class ExpressionProperties {
  private ExpressionProperties() {}

  /**
   * Returns true if {@code predicate} cannot be true for a row in which all of {@code columns} are
   * NULL.
   */
  public static boolean rejectsNulls(Expression predicate, Set<Column> columns) {
    return switch (predicate) {
      case And and -> and.terms().stream().anyMatch(term -> rejectsNulls(term, columns));
      case Or or -> or.terms().stream().allMatch(term -> rejectsNulls(term, columns));
      case Not(IsNull(Expression operand)) -> propagatesNulls(operand, columns);
      default -> propagatesNulls(predicate, columns);
    };
  }

  /** Returns true if {@code expression} is NULL whenever all of {@code columns} are. */
  private static boolean propagatesNulls(Expression expression, Set<Column> columns) {
    boolean isStrict =
        switch (expression) {
          case Call call -> FunctionRegistry.isStrict(call.name());
          case Comparison comparison -> comparison.operator() != ComparisonOperator.NOT_DISTINCT;
          case InList inList -> !inList.values().isEmpty();
          case Cast _, Not _, FieldAccess _ -> true;
          default -> false;
        };
    return expression instanceof Column column
        ? columns.contains(column)
        : isStrict
            && expression.getChildren().stream().anyMatch(child -> propagatesNulls(child, columns));
  }

  /** Returns true if {@code expression} is never NULL. */
  public static boolean isNeverNull(Expression expression) {
    return switch (expression) {
      case Literal literal -> !literal.value().isNull();
      case IsNull _ -> true;
      case Comparison comparison -> comparison.operator() == ComparisonOperator.NOT_DISTINCT;
      case Coalesce coalesce ->
          coalesce.operands().stream().anyMatch(ExpressionProperties::isNeverNull);
      case Expression.Case(List<Expression.When> branches, Expression defaultResult) ->
          isNeverNull(defaultResult)
              && branches.stream().allMatch(branch -> isNeverNull(branch.result()));
      case And _, Or _, Not _ ->
          expression.getChildren().stream().allMatch(ExpressionProperties::isNeverNull);
      default -> false;
    };
  }

  /** Limits substitution, which can double an expression at each of several nested projections. */
  public static boolean isSmall(Expression expression) {
    return countNodes(expression) < 200;
  }

  private static int countNodes(Expression expression) {
    return 1 + expression.getChildren().stream().mapToInt(ExpressionProperties::countNodes).sum();
  }
}
