package io.crossdock.sql.stream;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites counts, exact sums and their averages as sums of each value times its row's weight. A
 * retraction then subtracts, and the aggregation needs no input rows in its state.
 */
final class SignedSums {
  private static final DataType WIDE_INTEGER = DataType.ofNumeric(19, 0);

  /**
   * The new input, and the filters and projections over the new aggregation that give the
   * original's output.
   */
  record Result(Flow input, PlanNode.Aggregate aggregate, PlanNode output) {}

  private record Term(Expression value, @Nullable Column filter) {}

  private final IdAllocator ids;
  private final List<PlanNode.Assignment> arguments = new ArrayList<>();
  private final Map<Term, AggregateCall> sumsByTerm = new LinkedHashMap<>();

  private SignedSums(IdAllocator ids) {
    this.ids = ids;
  }

  static boolean canSubtract(AggregateCall call) {
    return !call.isDistinct() && isCountOrExactSum(call);
  }

  /** Ignores DISTINCT. */
  static boolean isCountOrExactSum(AggregateCall call) {
    return switch (call.name()) {
      case "count" -> true;
      case "sum", "avg" -> {
        DataType type = call.arguments().getFirst().type();
        yield type.isInteger()
            || (type.kind() == TypeKind.NUMERIC && !type.isUnconstrainedNumeric());
      }
      default -> false;
    };
  }

  static Result rewriteAggregate(Flow input, PlanNode.Aggregate aggregate, IdAllocator ids) {
    SignedSums sums = new SignedSums(ids);
    Expression rowCount = sums.countRows(List.of(), null);
    List<PlanNode.Assignment> results = new ArrayList<>();
    aggregate.groupKeys().forEach(key -> results.add(new PlanNode.Assignment(key, key)));
    aggregate
        .calls()
        .forEach(call ->
            results.add(
                new PlanNode.Assignment(
                    call.output(), castTo(sums.rewriteCall(call), call.output().type()))));
    Flow terms = input.addColumns(sums.arguments);
    PlanNode.Aggregate rewritten =
        new PlanNode.Aggregate(
            terms.createLeaf(),
            aggregate.groupKeys(),
            List.copyOf(sums.sumsByTerm.values()),
            aggregate.step());
    PlanNode groups =
        aggregate.groupKeys().isEmpty()
            ? rewritten
            : new PlanNode.Filter(rewritten, isPositive(rowCount));
    return new Result(terms, rewritten, new PlanNode.Project(groups, results));
  }

  private Expression rewriteCall(AggregateCall call) {
    Expression count = countRows(call.arguments(), call.filter());
    if (call.name().equals("count")) {
      return count;
    }
    Expression result = addSum(multiplyByWeight(call.arguments().getFirst()), call.filter());
    if (call.name().equals("avg")) {
      result = divideByCount(result, count);
    }
    return new Expression.Case(
        List.of(new Expression.When(isPositive(count), result)),
        Expression.Literal.ofNull(result.type()));
  }

  /** Returns the number of rows in which none of {@code values} is NULL. */
  private Expression countRows(List<Expression> values, @Nullable Column filter) {
    Expression zero = Expression.Literal.ofLong(DataType.BIGINT, 0);
    Expression term =
        values.isEmpty()
            ? Flow.WEIGHT
            : new Expression.Case(
                values.stream()
                    .map(value -> new Expression.When(new Expression.IsNull(value), zero))
                    .toList(),
                Flow.WEIGHT);
    return new Expression.Coalesce(List.of(castTo(addSum(term, filter), DataType.BIGINT), zero));
  }

  private Column addSum(Expression value, @Nullable Column filter) {
    return sumsByTerm
        .computeIfAbsent(
            new Term(value, filter),
            _ -> {
              Column argument = ids.createColumn("term", value.type());
              arguments.add(new PlanNode.Assignment(argument, value));
              Column sum =
                  ids.createColumn(
                      "sum", AggregateRegistry.resolve("sum", List.of(value.type())).resultType());
              return new AggregateCall(
                  sum, "sum", List.of(argument), false, filter, List.of(), List.of());
            })
        .output();
  }

  /**
   * The product has room for the weight, which can differ between a row's insertion and its
   * retraction.
   */
  private static Expression multiplyByWeight(Expression value) {
    if (value.type().getPhysicalType() == PhysicalType.INT && value.type().isInteger()) {
      return FunctionRegistry.createCall("*", List.of(castTo(value, DataType.BIGINT), Flow.WEIGHT));
    }
    Expression product =
        FunctionRegistry.createCall(
            "*",
            List.of(
                value.type().isInteger() ? castTo(value, WIDE_INTEGER) : value,
                castTo(Flow.WEIGHT, WIDE_INTEGER)));
    return castTo(product, DataType.ofNumeric(DataType.MAX_PRECISION, value.type().scale()));
  }

  static Expression isPositive(Expression count) {
    return new Expression.Comparison(
        ComparisonOperator.GREATER, count, Expression.Literal.ofLong(DataType.BIGINT, 0));
  }

  static Expression divideByCount(Expression sum, Expression count) {
    return FunctionRegistry.createCall("/", List.of(sum, castTo(count, WIDE_INTEGER)));
  }

  static Expression castTo(Expression value, DataType type) {
    return value.type().equals(type) ? value : new Expression.Cast(value, type);
  }
}
