package io.crossdock.execution.expression;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import org.jspecify.annotations.Nullable;

/** Compares a fixed-width operand with constants, straight into a selection vector. */
final class RangeFilter implements RowFilter {
  /** The values of {@code operand} that pass. */
  sealed interface Range {
    Expression operand();
  }

  /** The integers from {@code low} to {@code high}, which wrap around for {@code <>}. */
  record IntegerRange(Expression operand, long low, long high) implements Range {}

  /** The doubles up to {@code limit}, or if negated all others. */
  record DoubleRange(Expression operand, double limit, boolean isNegated) implements Range {}

  private final Range range;
  private final FlatOperand operand;
  private int[] positions = new int[0];

  RangeFilter(Range range, FlatOperand operand) {
    this.range = range;
    this.operand = operand;
  }

  /** Returns the range that is equivalent to {@code predicate}, if it has one that is not empty. */
  static @Nullable Range findRange(Expression predicate) {
    if (!(predicate
        instanceof
        Expression.Comparison(ComparisonOperator operator, Expression left, Expression right))) {
      return null;
    }
    if (right instanceof Expression.Literal literal) {
      return findRange(operator, left, literal.value());
    }
    return left instanceof Expression.Literal literal
        ? findRange(operator.swapOperands(), right, literal.value())
        : null;
  }

  /** Returns the intersection of two ranges of one operand, if it is a range that is not empty. */
  static @Nullable Range intersectRanges(@Nullable Range first, @Nullable Range second) {
    if (first instanceof IntegerRange left
        && second instanceof IntegerRange right
        && left.operand().equals(right.operand())
        && FunctionRegistry.isDeterministic(left.operand())) {
      long low = Math.max(left.low(), right.low());
      long high = Math.min(left.high(), right.high());
      return low <= high ? new IntegerRange(left.operand(), low, high) : null;
    }
    return null;
  }

  private static @Nullable Range findRange(
      ComparisonOperator operator, Expression operand, ScalarValue constant) {
    if (constant instanceof ScalarValue.DoubleValue(double value) && Double.isFinite(value)) {
      return switch (operator) {
        case LESS -> new DoubleRange(operand, Math.nextDown(value), false);
        case LESS_OR_EQUAL -> new DoubleRange(operand, value, false);
        case GREATER -> new DoubleRange(operand, value, true);
        case GREATER_OR_EQUAL -> new DoubleRange(operand, Math.nextDown(value), true);
        default -> null;
      };
    }
    boolean isInt = operand.type().getPhysicalType() == PhysicalType.INT;
    long min = isInt ? Integer.MIN_VALUE : Long.MIN_VALUE;
    long max = isInt ? Integer.MAX_VALUE : Long.MAX_VALUE;
    if (!(constant instanceof ScalarValue.LongValue(long value)) || value == min || value == max) {
      return null;
    }
    return switch (operator) {
      case EQUAL, NOT_DISTINCT -> new IntegerRange(operand, value, value);
      case NOT_EQUAL -> new IntegerRange(operand, value + 1, value - 1);
      case LESS -> new IntegerRange(operand, min, value - 1);
      case LESS_OR_EQUAL -> new IntegerRange(operand, min, value);
      case GREATER -> new IntegerRange(operand, value + 1, max);
      case GREATER_OR_EQUAL -> new IntegerRange(operand, value, max);
    };
  }

  @Override
  public int selectRows(RowBatch batch, int @Nullable [] rows, int count, int[] output) {
    if (count == 0) {
      return 0;
    }
    FlatVector values = operand.evaluate(batch, rows, count);
    int[] selection = Selections.getRowsOrIdentity(rows, count);
    boolean[] nulls = values.getNulls();
    if (nulls == null) {
      return selectInRange(values, selection, count, output);
    }
    positions = Selections.ensureLength(positions, count);
    int positionCount =
        selectInRange(values, Selections.getRowsOrIdentity(null, count), count, positions);
    int outputCount = 0;
    for (int i = 0; i < positionCount; i++) {
      output[outputCount] = selection[positions[i]];
      outputCount += nulls[positions[i]] ? 0 : 1;
    }
    return outputCount;
  }

  private int selectInRange(FlatVector values, int[] rows, int count, int[] output) {
    return switch (range) {
      case DoubleRange(_, double limit, boolean isNegated) ->
          RangeKernels.selectDoubles(
              ((DoubleVector) values).getValues(), limit, isNegated, rows, count, output);
      case IntegerRange(_, long low, long high) ->
          values instanceof IntVector ints
              ? RangeKernels.selectInts(
                  ints.getValues(), (int) low, (int) high, rows, count, output)
              : RangeKernels.selectLongs(
                  ((LongVector) values).getValues(), low, high, rows, count, output);
    };
  }
}
