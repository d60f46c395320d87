package io.crossdock.sql.optimizer.rule;

import static io.crossdock.plan.ComparisonOperator.GREATER_OR_EQUAL;
import static io.crossdock.plan.ComparisonOperator.LESS;
import static io.crossdock.vector.Intervals.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/**
 * Turns a comparison of a {@link MonotonicFunction} with a constant into a range of its operand, by
 * which scans prune: {@code date_trunc('day', t) = '2026-03-01'} becomes {@code t >= '2026-03-01'
 * AND t < '2026-03-02'}. A binary search with the function's own kernel finds the range, so no
 * function needs an inverse. Where the function may decrease, the range has a margin and the
 * comparison stays.
 */
final class ComparisonInverter {
  /** The search covers about 1,900 years on either side of 1970. */
  private static final long MAX_DAY = 700_000;

  private static final int MAX_LIST_LENGTH = 16;

  private final EvaluationContext context;

  ComparisonInverter(EvaluationContext context) {
    this.context = context;
  }

  /** Returns an equivalent predicate, also for NULL. A constant operand must be on the right. */
  Expression invertComparison(Comparison comparison) {
    Comparison unwrapped = CastUnwrapper.unwrapComparison(comparison);
    if (!unwrapped.equals(comparison)) {
      return invertComparison(unwrapped);
    }
    // This is year(time), whose cast is exact.
    if (comparison.left() instanceof Expression.Cast(Expression.Call call, DataType type)
        && type.isInteger()
        && call.name().equals("date_part")
        && "year".equals(CallSite.findConstantText(call.arguments().getFirst()))
        && comparison.right() instanceof Literal(_, ScalarValue.LongValue(long year))) {
      return invertComparison(
          new Comparison(
              comparison.operator(),
              call,
              new Literal(DataType.DOUBLE, new ScalarValue.DoubleValue((double) year))));
    }
    if (!(comparison.right() instanceof Literal(_, ScalarValue value))
        || value.isNull()
        || comparison.operator() == ComparisonOperator.NOT_EQUAL
        || comparison.operator() == ComparisonOperator.NOT_DISTINCT
        || !comparison.left().type().equals(comparison.right().type())) {
      return comparison;
    }
    try {
      MonotonicFunction function = MonotonicFunction.findFunction(comparison.left(), context);
      return function == null || !FunctionRegistry.isDeterministic(function.operand())
          ? comparison
          : buildRange(comparison, function, value);
    } catch (QueryException _) {
      // The function fails for a searched value. If it fails for a row too, the query reports that.
      return comparison;
    }
  }

  /** Returns the disjunction of the ranges of a short list's values, or {@code list}. */
  Expression invertList(Expression.InList list) {
    if (list.values().isEmpty() || list.values().size() > MAX_LIST_LENGTH) {
      return list;
    }
    List<Expression> ranges = new ArrayList<>();
    for (ScalarValue value : list.values()) {
      ranges.add(
          invertComparison(
              new Comparison(
                  ComparisonOperator.EQUAL,
                  list.operand(),
                  new Literal(list.operand().type(), value))));
      if (!(ranges.getLast() instanceof Expression.And)) {
        return list;
      }
    }
    return ranges.size() == 1 ? ranges.getFirst() : new Expression.Or(List.copyOf(ranges));
  }

  private Expression buildRange(
      Comparison comparison, MonotonicFunction function, ScalarValue value) {
    Expression operand = function.operand();
    ComparisonOperator operator =
        function.isDescending() ? comparison.operator().swapOperands() : comparison.operator();
    int sign = function.isDescending() ? -1 : 1;
    List<Expression> terms = new ArrayList<>();
    boolean isExact = true;
    // As the operand grows, the result first reaches the value and then passes it.
    for (int order : new int[] {0, 1}) {
      boolean isLowerBound = operator.matchesOrder(order);
      if (isLowerBound == operator.matchesOrder(order - 1)) {
        continue;
      }
      OptionalLong step =
          findStep(
              getSearchLimit(operand.type()),
              key ->
                  sign * compareResult(comparison.left(), createLiteral(operand.type(), key), value)
                      >= order);
      if (step.isEmpty()) {
        return comparison;
      }
      long margin = function.computeMargin(step.getAsLong());
      isExact &= margin == 0;
      Literal bound =
          createLiteral(operand.type(), step.getAsLong() + (isLowerBound ? -margin : margin));
      terms.addAll(
          Expressions.splitConjuncts(
              invertComparison(
                  new Comparison(isLowerBound ? GREATER_OR_EQUAL : LESS, operand, bound))));
    }
    if (!isExact) {
      terms.add(comparison);
    }
    return terms.size() == 1 ? terms.getFirst() : new Expression.And(List.copyOf(terms));
  }

  private int compareResult(Expression function, Literal operand, ScalarValue value) {
    Expression call = function.mapChildren(child -> child instanceof Literal ? child : operand);
    return ValueOrder.compareValues(
        function.type(), ConstantFolder.evaluateConstant(call, context), value);
  }

  /**
   * Returns a key within {@code -limit} and {@code limit} that is reached and follows one that is
   * not.
   */
  private static OptionalLong findStep(long limit, LongPredicate isReached) {
    long low = -limit;
    long high = limit;
    if (isReached.test(low) || !isReached.test(high)) {
      return OptionalLong.empty();
    }
    while (low + 1 < high) {
      long middle = LongMath.mean(low, high);
      if (isReached.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return OptionalLong.of(high);
  }

  private static long getSearchLimit(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case BIGINT -> Long.MAX_VALUE;
      case DATE -> MAX_DAY;
      case DOUBLE -> Double.doubleToLongBits(MAX_DAY * 86_400.0);
      default -> MAX_DAY * MICROS_PER_DAY;
    };
  }

  /** The key of a double has its sign and the bits of its magnitude, which preserves the order. */
  private static Literal createLiteral(DataType type, long key) {
    return type.kind() == TypeKind.DOUBLE
        ? new Literal(
            type,
            new ScalarValue.DoubleValue(Long.signum(key) * Double.longBitsToDouble(Math.abs(key))))
        : Literal.ofLong(type, key);
  }
}
