package io.crossdock.sql.optimizer.join;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds a physical join: each equality between the inputs becomes a hash key. */
final class JoinKeyExtractor {
  private final IdAllocator idAllocator;

  JoinKeyExtractor(IdAllocator idAllocator) {
    this.idAllocator = idAllocator;
  }

  /**
   * Returns true if {@code conjunct} is a deterministic equality whose operands both read columns.
   */
  static boolean isEquality(Expression conjunct) {
    return conjunct
            instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
        && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT)
        && !Expressions.findColumns(left).isEmpty()
        && !Expressions.findColumns(right).isEmpty()
        && FunctionRegistry.isDeterministic(conjunct);
  }

  Join createJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<Expression> conjuncts,
      @Nullable Column markColumn) {
    Set<Column> leftColumns = Plans.getOutputSet(left);
    Set<Column> rightColumns = Plans.getOutputSet(right);
    List<Assignment> leftKeys = new ArrayList<>();
    List<Assignment> rightKeys = new ArrayList<>();
    Set<JoinKey> keys = new LinkedHashSet<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (isEquality(conjunct) && conjunct instanceof Comparison comparison) {
        boolean isSwapped = !Plans.readsOnly(comparison.left(), leftColumns);
        Expression leftOperand = isSwapped ? comparison.right() : comparison.left();
        Expression rightOperand = isSwapped ? comparison.left() : comparison.right();
        if (Plans.readsOnly(leftOperand, leftColumns)
            && Plans.readsOnly(rightOperand, rightColumns)) {
          keys.add(
              new JoinKey(
                  toColumn(leftOperand, leftKeys),
                  toColumn(rightOperand, rightKeys),
                  comparison.operator() == ComparisonOperator.NOT_DISTINCT));
          continue;
        }
      }
      residual.add(conjunct);
    }
    return new Join(
        type,
        Plans.addColumns(left, leftKeys),
        Plans.addColumns(right, rightKeys),
        List.copyOf(keys),
        Expressions.combineConjuncts(residual),
        markColumn,
        Join.of(type, left, right, null, markColumn).outputs(),
        false);
  }

  /** Moves the comparison operands of the filter that read only the build side into that side. */
  Join precomputeBuildOperands(Join join) {
    Set<Column> buildColumns = Plans.getOutputSet(join.right());
    List<Assignment> operands = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.filter())) {
      conjuncts.add(
          conjunct instanceof Comparison
              ? conjunct.mapChildren(operand ->
                  canPrecompute(operand, buildColumns) ? toColumn(operand, operands) : operand)
              : conjunct);
    }
    return new Join(
        join.type(),
        join.left(),
        Plans.addColumns(join.right(), operands),
        join.keys(),
        Expressions.combineConjuncts(conjuncts),
        join.markColumn(),
        join.outputs(),
        join.isBroadcast());
  }

  /**
   * An operand must not fail for a build row that has no pair. The exception is the overflow of
   * unconstrained NUMERIC at 38 integer digits.
   */
  private static boolean canPrecompute(Expression operand, Set<Column> buildColumns) {
    return !Expressions.findColumns(operand).isEmpty()
        && Plans.readsOnly(operand, buildColumns)
        && FunctionRegistry.isDeterministic(operand)
        && isSafeArithmetic(operand);
  }

  private static boolean isSafeArithmetic(Expression expression) {
    return (expression instanceof Expression.Call call
            && call.type().isUnconstrainedNumeric()
            && Set.of("+", "-", "*").contains(call.name()))
        ? call.arguments().stream().allMatch(JoinKeyExtractor::isSafeArithmetic)
        : !FunctionRegistry.canFail(expression);
  }

  private Column toColumn(Expression operand, List<Assignment> assignments) {
    if (operand instanceof Column column) {
      return column;
    }
    Column column = idAllocator.createColumn("key", operand.type());
    assignments.add(new Assignment(column, operand));
    return column;
  }
}
