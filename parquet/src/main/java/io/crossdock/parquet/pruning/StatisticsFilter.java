package io.crossdock.parquet.pruning;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.ValueOrder;
import java.math.BigInteger;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds which of TRUE, FALSE and NULL a predicate can give for rows within known bounds. */
public final class StatisticsFilter {
  /** The rows for which a predicate is TRUE. */
  public enum Match {
    NONE,
    SOME,
    ALL
  }

  /**
   * A predicate that is TRUE only if {@code column} equals one of {@code values}.
   *
   * @param values not NULL
   */
  public record EqualityConstraint(Column column, List<ScalarValue> values) {}

  private static final int CAN_BE_TRUE = 1;
  private static final int CAN_BE_FALSE = 2;
  private static final int CAN_BE_NULL = 4;
  private static final int CAN_BE_ANYTHING = CAN_BE_TRUE | CAN_BE_FALSE | CAN_BE_NULL;
  private static final long MAX_TIMESTAMP_DAYS = Long.MAX_VALUE / Intervals.MICROS_PER_DAY;

  /** Their extreme results are at the bounds of their operands. */
  private static final Map<String, BinaryOperator<BigInteger>> INTEGER_OPERATORS =
      Map.of("+", BigInteger::add, "-", BigInteger::subtract, "*", BigInteger::multiply);

  private final Function<Column, ColumnBounds> columnBounds;

  private StatisticsFilter(Function<Column, ColumnBounds> columnBounds) {
    this.columnBounds = columnBounds;
  }

  public static Match evaluatePredicate(
      Expression predicate, Function<Column, ColumnBounds> columnBounds) {
    int outcomes = new StatisticsFilter(columnBounds).findOutcomes(predicate);
    if ((outcomes & CAN_BE_TRUE) == 0) {
      return Match.NONE;
    }
    return outcomes == CAN_BE_TRUE ? Match.ALL : Match.SOME;
  }

  /**
   * Returns the constraint of {@code column = literal} or {@code column IN (...)}, otherwise null.
   */
  public static @Nullable EqualityConstraint findEqualityConstraint(Expression predicate) {
    return switch (predicate) {
      case Expression.InList(Column column, List<ScalarValue> values) ->
          createConstraint(column, values);
      case Expression.Comparison(
              ComparisonOperator operator,
              Column column,
              Expression.Literal literal)
          when operator == ComparisonOperator.EQUAL ->
          createConstraint(column, List.of(literal.value()));
      case Expression.Comparison(
              ComparisonOperator operator,
              Expression.Literal literal,
              Column column)
          when operator == ComparisonOperator.EQUAL ->
          createConstraint(column, List.of(literal.value()));
      default -> null;
    };
  }

  private static @Nullable EqualityConstraint createConstraint(
      Column column, List<ScalarValue> values) {
    if (!isComparedAsStored(column.type()) || column.type().isUnconstrainedNumeric()) {
      return null;
    }
    return new EqualityConstraint(
        column, values.stream().filter(value -> !value.isNull()).toList());
  }

  /**
   * JSON and BPCHAR are compared in a normal form, about which the statistics of the text say
   * nothing.
   */
  private static boolean isComparedAsStored(DataType type) {
    return !type.hasCustomStringOrder();
  }

  private int findOutcomes(Expression predicate) {
    return switch (predicate) {
      case Expression.And and -> combineTerms(and.terms(), CAN_BE_FALSE, CAN_BE_TRUE);
      case Expression.Or or -> combineTerms(or.terms(), CAN_BE_TRUE, CAN_BE_FALSE);
      case Expression.Not not -> {
        int outcomes = findOutcomes(not.operand());
        yield (outcomes & CAN_BE_NULL)
            | includeIf((outcomes & CAN_BE_TRUE) != 0, CAN_BE_FALSE)
            | includeIf((outcomes & CAN_BE_FALSE) != 0, CAN_BE_TRUE);
      }
      case Expression.IsNull isNull -> {
        ColumnBounds bounds = findBounds(isNull.operand());
        yield includeIf(bounds.mayHaveNulls(), CAN_BE_TRUE)
            | includeIf(bounds.mayHaveValues(), CAN_BE_FALSE);
      }
      case Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
          when operator != ComparisonOperator.NOT_DISTINCT && left.type().equals(right.type()) ->
          compareBounds(operator, left.type(), findBounds(left), findBounds(right));
      case Expression.InList inList -> findListOutcomes(inList);
      case Column _, Expression.Literal _ when predicate.type().kind() == TypeKind.BOOLEAN ->
          compareBounds(
              ComparisonOperator.EQUAL,
              DataType.BOOLEAN,
              findBounds(predicate),
              getValueBounds(new ScalarValue.BooleanValue(true)));
      default -> CAN_BE_ANYTHING;
    };
  }

  /**
   * One term with the {@code dominant} outcome decides; the {@code neutral} outcome needs all
   * terms.
   */
  private int combineTerms(List<Expression> terms, int dominant, int neutral) {
    int anyOutcomes = 0;
    boolean canBeNeutral = true;
    for (Expression term : terms) {
      int outcomes = findOutcomes(term);
      if (outcomes == dominant) {
        return dominant;
      }
      anyOutcomes |= outcomes;
      canBeNeutral &= (outcomes & neutral) != 0;
    }
    return (anyOutcomes & (dominant | CAN_BE_NULL)) | includeIf(canBeNeutral, neutral);
  }

  private int findListOutcomes(Expression.InList inList) {
    ColumnBounds bounds = findBounds(inList.operand());
    // A list can have thousands of values, and is evaluated for each file and row group.
    if (bounds.equals(ColumnBounds.UNKNOWN)) {
      return CAN_BE_ANYTHING;
    }
    int anyOutcomes = includeIf(bounds.mayHaveNulls(), CAN_BE_NULL);
    boolean canBeFalse = true;
    for (ScalarValue value : inList.values()) {
      int outcomes =
          compareBounds(
              ComparisonOperator.EQUAL, inList.operand().type(), bounds, getValueBounds(value));
      anyOutcomes |= outcomes;
      canBeFalse &= (outcomes & CAN_BE_FALSE) != 0;
    }
    return (anyOutcomes & ~CAN_BE_FALSE) | includeIf(canBeFalse, CAN_BE_FALSE);
  }

  private static int compareBounds(
      ComparisonOperator operator, DataType type, ColumnBounds left, ColumnBounds right) {
    if (!left.mayHaveValues() || !right.mayHaveValues()) {
      return CAN_BE_NULL;
    }
    if (!isComparedAsStored(type)) {
      return CAN_BE_ANYTHING;
    }
    int leastOrder =
        left.min().isNull() || right.max().isNull()
            ? -1
            : Integer.signum(ValueOrder.compareValues(type, left.min(), right.max()));
    int greatestOrder =
        left.max().isNull() || right.min().isNull()
            ? 1
            : Integer.signum(ValueOrder.compareValues(type, left.max(), right.min()));
    int outcomes = includeIf(left.mayHaveNulls() || right.mayHaveNulls(), CAN_BE_NULL);
    for (int order = leastOrder; order <= greatestOrder; order++) {
      outcomes |= operator.matchesOrder(order) ? CAN_BE_TRUE : CAN_BE_FALSE;
    }
    return outcomes;
  }

  private ColumnBounds findBounds(Expression expression) {
    return switch (expression) {
      case Column column -> columnBounds.apply(column);
      case Expression.Literal literal -> getValueBounds(literal.value());
      case Expression.Cast cast -> findCastBounds(cast.operand(), cast.type());
      case Expression.Call call
          when call.arguments().size() == 2
              && call.type().isInteger()
              && call.arguments().stream().allMatch(argument -> argument.type().isInteger()) ->
          findArithmeticBounds(call);
      default -> ColumnBounds.UNKNOWN;
    };
  }

  /** The bounds are unknown if a row can overflow, so that pruning hides no error. */
  private ColumnBounds findArithmeticBounds(Expression.Call call) {
    BinaryOperator<BigInteger> operator = INTEGER_OPERATORS.get(call.name());
    if (operator == null) {
      return ColumnBounds.UNKNOWN;
    }
    ColumnBounds left = findBounds(call.arguments().getFirst());
    ColumnBounds right = findBounds(call.arguments().getLast());
    int bitCount =
        switch (call.type().kind()) {
          case SMALLINT -> Short.SIZE;
          case INTEGER -> Integer.SIZE;
          default -> Long.SIZE;
        };
    LongSummaryStatistics results = new LongSummaryStatistics();
    for (ScalarValue leftBound : List.of(left.min(), left.max())) {
      for (ScalarValue rightBound : List.of(right.min(), right.max())) {
        if (!(leftBound instanceof LongValue(long first))
            || !(rightBound instanceof LongValue(long second))) {
          return ColumnBounds.UNKNOWN;
        }
        BigInteger result = operator.apply(BigInteger.valueOf(first), BigInteger.valueOf(second));
        if (result.bitLength() >= bitCount) {
          return ColumnBounds.UNKNOWN;
        }
        results.accept(result.longValue());
      }
    }
    return new ColumnBounds(
        new LongValue(results.getMin()),
        new LongValue(results.getMax()),
        left.mayHaveNulls() || right.mayHaveNulls(),
        left.mayHaveValues() && right.mayHaveValues());
  }

  /** Maps bounds through the casts that preserve order. */
  private ColumnBounds findCastBounds(Expression operand, DataType target) {
    DataType source = operand.type();
    boolean isWidening =
        (source.isInteger() && target.kind() == TypeKind.BIGINT)
            || (source.kind() == TypeKind.SMALLINT && target.kind() == TypeKind.INTEGER)
            || (source.kind() == TypeKind.REAL && target.kind() == TypeKind.DOUBLE)
            || (source.kind() == TypeKind.NUMERIC
                && target.kind() == TypeKind.NUMERIC
                && source.scale() == target.scale()
                && source.precision() <= target.precision()
                && source.getPhysicalType() == target.getPhysicalType());
    if (isWidening) {
      return findBounds(operand);
    }
    if (source.kind() == TypeKind.TIMESTAMP && target.kind() == TypeKind.DATE) {
      return mapBounds(
          findBounds(operand),
          Long.MAX_VALUE - 1,
          micros -> Math.floorDiv(micros, Intervals.MICROS_PER_DAY));
    }
    if (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP) {
      return mapBounds(
          findBounds(operand), MAX_TIMESTAMP_DAYS, days -> days * Intervals.MICROS_PER_DAY);
    }
    return ColumnBounds.UNKNOWN;
  }

  /** Applies an ascending function that is defined from {@code -limit} to {@code limit}. */
  private static ColumnBounds mapBounds(
      ColumnBounds bounds, long limit, LongUnaryOperator function) {
    if (bounds.min() instanceof LongValue(long min)
        && bounds.max() instanceof LongValue(long max)
        && min >= -limit
        && max <= limit) {
      return new ColumnBounds(
          new LongValue(function.applyAsLong(min)),
          new LongValue(function.applyAsLong(max)),
          bounds.mayHaveNulls(),
          bounds.mayHaveValues());
    }
    return ColumnBounds.UNKNOWN;
  }

  private static ColumnBounds getValueBounds(ScalarValue value) {
    return new ColumnBounds(value, value, value.isNull(), !value.isNull());
  }

  private static int includeIf(boolean condition, int outcome) {
    return condition ? outcome : 0;
  }
}
