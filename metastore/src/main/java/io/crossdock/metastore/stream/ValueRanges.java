package io.crossdock.metastore.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values for which a conjunction of comparisons with constants is true. Variables are
 * independent, and one without an entry can have any value.
 */
record ValueRanges(Map<String, ImmutableRangeSet<Point>> rangesByVariable) {
  /** A condition with more conjunctions counts as true. */
  private static final int MAX_CONJUNCTION_COUNT = 256;

  private static final List<ValueRanges> ANY_VALUES = List.of(new ValueRanges(Map.of()));
  private static final Point FALSE = new Point(BigDecimal.ZERO, "");
  private static final Point TRUE = new Point(BigDecimal.ONE, "");

  /** A constant. Either component is the same for all values of a variable. */
  record Point(BigDecimal number, String bytes) implements Comparable<Point> {
    @Override
    public int compareTo(Point other) {
      return Comparator.comparing(Point::number).thenComparing(Point::bytes).compare(this, other);
    }
  }

  /** Returns false only if no values of the columns make {@code condition} true. */
  static boolean isSatisfiable(Expression condition) {
    return !listSolutions(condition, true).isEmpty();
  }

  /** Returns at least the values for which {@code condition} is {@code result}, and not NULL. */
  private static List<ValueRanges> listSolutions(Expression condition, boolean result) {
    return switch (condition) {
      case Expression.Literal literal ->
          literal.equals(Expression.Literal.ofBoolean(result)) ? ANY_VALUES : List.of();
      case Expression.Not not -> listSolutions(not.operand(), !result);
      case Expression.And and -> combineTerms(and.terms(), result, result);
      case Expression.Or or -> combineTerms(or.terms(), result, !result);
      case Expression.Coalesce(List<Expression> operands) when operands.size() == 2 -> {
        List<Expression> results =
            operands.stream()
                .map(operand -> result ? operand : new Expression.Not(operand))
                .toList();
        Expression fallback =
            new Expression.And(
                List.of(deriveNullCondition(operands.getFirst()), results.getLast()));
        yield combineTerms(List.of(results.getFirst(), fallback), true, false);
      }
      case Expression.IsNull(Column column) -> List.of(restrictNull(column, result));
      case Column column ->
          compareWith(column, ComparisonOperator.EQUAL, Expression.Literal.ofBoolean(true), result);
      case Expression.Comparison(
              ComparisonOperator operator,
              Column column,
              Expression.Literal literal) ->
          compareWith(column, operator, literal, result);
      case Expression.Comparison(ComparisonOperator operator, Column left, Column right) ->
          compareColumns(left, operator, right, result);
      case Expression.InList(Column column, List<ScalarValue> values) ->
          restrictValue(
              column,
              values.stream().filter(value -> !value.isNull()).toList(),
              ComparisonOperator.EQUAL,
              result);
      default -> ANY_VALUES;
    };
  }

  /** Returns a condition that is true at least if {@code condition} is NULL. */
  private static Expression deriveNullCondition(Expression condition) {
    return switch (condition) {
      case Column column -> new Expression.IsNull(column);
      case Expression.Literal literal -> Expression.Literal.ofBoolean(literal.value().isNull());
      case Expression.InList list when list.values().stream().anyMatch(ScalarValue::isNull) ->
          Expression.Literal.ofBoolean(true);
      default ->
          new Expression.Or(
              condition.getChildren().stream().map(ValueRanges::deriveNullCondition).toList());
    };
  }

  private static List<ValueRanges> combineTerms(
      List<Expression> terms, boolean result, boolean needsAllTerms) {
    List<ValueRanges> solutions = needsAllTerms ? ANY_VALUES : List.of();
    for (Expression term : terms) {
      List<ValueRanges> next = listSolutions(term, result);
      solutions =
          needsAllTerms
              ? solutions.stream()
                  .flatMap(left -> next.stream().map(left::intersectWith))
                  .filter(ValueRanges::hasValues)
                  .toList()
              : Stream.concat(solutions.stream(), next.stream()).toList();
      if (solutions.size() > MAX_CONJUNCTION_COUNT) {
        return ANY_VALUES;
      }
    }
    return solutions;
  }

  /** The variable is the sign of the difference. */
  private static List<ValueRanges> compareColumns(
      Column left, ComparisonOperator operator, Column right, boolean result) {
    if (left.name().compareTo(right.name()) > 0) {
      return compareColumns(right, operator.swapOperands(), left, result);
    }
    Column sign = new Column(0, left.name() + "-" + right.name(), DataType.BIGINT);
    return compareWith(sign, operator, Expression.Literal.ofLong(DataType.BIGINT, 0), result)
        .stream()
        .map(ranges ->
            ranges
                .intersectWith(restrictNull(left, false))
                .intersectWith(restrictNull(right, false)))
        .toList();
  }

  private static List<ValueRanges> compareWith(
      Column column, ComparisonOperator operator, Expression.Literal literal, boolean result) {
    if (literal.value().isNull()) {
      return ANY_VALUES;
    }
    List<ValueRanges> solutions = restrictValue(column, List.of(literal.value()), operator, result);
    return operator == ComparisonOperator.NOT_DISTINCT && !result
        ? Stream.concat(solutions.stream(), Stream.of(restrictNull(column, true))).toList()
        : solutions;
  }

  /** Solves {@code column operator ANY (values)}. */
  private static List<ValueRanges> restrictValue(
      Column column, List<ScalarValue> values, ComparisonOperator operator, boolean result) {
    DataType type = column.type();
    List<Range<Point>> ranges = new ArrayList<>();
    for (ScalarValue value : values) {
      Point point = findPoint(type, value);
      if (point == null) {
        return ANY_VALUES;
      }
      // No integer lies between a constant and its successor.
      Range<Point> equal =
          type.isInteger()
              ? Range.closedOpen(point, new Point(point.number().add(BigDecimal.ONE), ""))
              : Range.singleton(point);
      if (operator.matchesOrder(-1)) {
        ranges.add(Range.lessThan(point));
      }
      if (operator.matchesOrder(0)) {
        ranges.add(equal);
      }
      if (operator.matchesOrder(1)) {
        ranges.add(
            type.isInteger() ? Range.atLeast(equal.upperEndpoint()) : Range.greaterThan(point));
      }
    }
    ImmutableRangeSet<Point> matches = ImmutableRangeSet.unionOf(ranges);
    String domain =
        type.isInteger()
            ? "integer"
            : type.isFloatingPoint() ? TypeKind.DOUBLE.name() : type.kind().name();
    return List.of(
        new ValueRanges(
                Map.of(column.name() + " " + domain, result ? matches : matches.complement()))
            .intersectWith(restrictNull(column, false)));
  }

  private static ValueRanges restrictNull(Column column, boolean isNull) {
    return new ValueRanges(
        Map.of(
            SinkFilters.getNullDigest(column.name()) + " is null",
            ImmutableRangeSet.of(Range.singleton(isNull ? TRUE : FALSE))));
  }

  /** Returns null if the order of the type is not that of a {@link Point}. */
  private static @Nullable Point findPoint(DataType type, ScalarValue value) {
    if (type.isInteger() || type.kind() == TypeKind.NUMERIC) {
      return new Point(value.toBigDecimal(type), "");
    }
    return switch (value) {
      case ScalarValue.BooleanValue(boolean isTrue) -> isTrue ? TRUE : FALSE;
      case ScalarValue.LongValue(long number) -> new Point(BigDecimal.valueOf(number), "");
      case ScalarValue.DoubleValue(double number) when Double.isFinite(number) ->
          new Point(new BigDecimal(number), "");
      case ScalarValue.BytesValue(byte[] bytes) when type.hasByteOrder() ->
          new Point(BigDecimal.ZERO, new String(bytes, ISO_8859_1));
      default ->
          type.kind() == TypeKind.UUID
              ? new Point(BigDecimal.ZERO, ValueText.format(type, value, ZoneOffset.UTC))
              : null;
    };
  }

  private ValueRanges intersectWith(ValueRanges other) {
    Map<String, ImmutableRangeSet<Point>> merged = new HashMap<>(rangesByVariable);
    other.rangesByVariable.forEach(
        (variable, ranges) -> merged.merge(variable, ranges, ImmutableRangeSet::intersection));
    return new ValueRanges(merged);
  }

  private boolean hasValues() {
    return rangesByVariable.values().stream().noneMatch(ImmutableRangeSet::isEmpty);
  }
}
