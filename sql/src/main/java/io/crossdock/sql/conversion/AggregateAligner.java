package io.crossdock.sql.conversion;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * In PostgreSQL all aggregates of a group read its rows in one order, and queries rely on that
 * although SQL leaves the order open. This rewrite makes the calls of one aggregation agree.
 */
final class AggregateAligner {
  static final Set<String> CONCATENATING_AGGREGATES = Set.of("string_agg", "array_agg");

  private AggregateAligner() {}

  /**
   * Sorts the values of a {@code DISTINCT} call, and makes the other ordered calls break ties by
   * the same columns.
   */
  static List<AggregateCall> completeSortKeys(List<AggregateCall> calls) {
    List<Expression> sharedArguments =
        calls.stream()
            .filter(call -> isSorted(call) && !call.isDistinct())
            .flatMap(call -> call.arguments().stream())
            .toList();
    return calls.stream()
        .map(call ->
            isSorted(call)
                ? appendSortKeys(call, call.isDistinct() ? call.arguments() : sharedArguments)
                : call)
        .toList();
  }

  /**
   * Makes several {@code any_value} calls select one row, as far as it has no NULL. Adds the
   * definitions of the replaced outputs to {@code results}.
   */
  static List<AggregateCall> alignAnyValues(
      QueryContext context,
      PlanBuilder builder,
      List<AggregateCall> calls,
      List<Assignment> results) {
    List<Expression> values =
        calls.stream()
            .filter(AggregateAligner::isAnyValue)
            .map(call -> call.arguments().getFirst())
            .distinct()
            .toList();
    if (values.size() < 2) {
      return calls;
    }
    Column row = builder.computeColumn(context.coercions.createCall("row", values));
    List<AggregateCall> aligned = new ArrayList<>();
    for (AggregateCall call : calls) {
      if (!isAnyValue(call)) {
        aligned.add(call);
        continue;
      }
      Expression value = call.arguments().getFirst();
      Expression hasValue = new Expression.Not(new Expression.IsNull(value));
      Column filter =
          builder.computeColumn(
              call.filter() == null
                  ? hasValue
                  : new Expression.And(List.of(call.filter(), hasValue)));
      Column selected = context.copyColumn(row);
      aligned.add(
          new AggregateCall(
              selected, call.name(), List.of(row), false, filter, List.of(), List.of()));
      results.add(
          new Assignment(
              call.output(), new Expression.FieldAccess(selected, values.indexOf(value))));
    }
    return aligned;
  }

  private static boolean isAnyValue(AggregateCall call) {
    return call.name().equals("any_value");
  }

  private static boolean isSorted(AggregateCall call) {
    return CONCATENATING_AGGREGATES.contains(call.name())
        && (call.isDistinct() || !call.sortKeys().isEmpty());
  }

  private static AggregateCall appendSortKeys(AggregateCall call, List<Expression> values) {
    List<SortKey> keys = new ArrayList<>(call.sortKeys());
    for (Expression value : values) {
      if (value instanceof Column column
          && keys.stream().noneMatch(key -> key.column().equals(column))) {
        keys.add(new SortKey(column, true, false));
      }
    }
    return new AggregateCall(
        call.output(),
        call.name(),
        call.arguments(),
        call.isDistinct(),
        call.filter(),
        keys,
        List.of());
  }
}
