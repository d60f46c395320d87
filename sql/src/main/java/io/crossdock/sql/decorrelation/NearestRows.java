package io.crossdock.sql.decorrelation;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the row of a key that is nearest to an outer time, without visiting the key's other rows. A
 * window function gives each row the next time of its key, and the row matches the outer times
 * between the two, which a range join can search.
 */
public final class NearestRows {
  private final IdAllocator ids;

  NearestRows(IdAllocator ids) {
    this.ids = ids;
  }

  /**
   * Returns an equivalent of {@code subquery} in which {@code ORDER BY ... LIMIT 1}, {@code max}
   * and {@code min} over the rows before or after an outer time read only the nearest row.
   */
  PlanNode rewritePlan(PlanNode subquery) {
    PlanNode result = null;
    if (subquery instanceof PlanNode.Limit limit && limit.offset() == 0 && limit.count() == 1) {
      result = selectFirstRow(limit.input(), LogicalNodes.findOrder(limit.input()));
    } else if (subquery instanceof PlanNode.Aggregate aggregate
        && aggregate.groupKeys().isEmpty()
        && aggregate.calls().size() == 1) {
      AggregateCall call = aggregate.calls().getFirst();
      PlanNode input =
          (call.name().equals("max") || call.name().equals("min"))
                  && call.filter() == null
                  && call.arguments().getFirst() instanceof Column time
              ? selectFirstRow(
                  aggregate.input(), List.of(new SortKey(time, call.name().equals("min"), false)))
              : null;
      result = input == null ? null : aggregate.mapInputs(_ -> input);
    } else if (subquery instanceof PlanNode.Project || subquery instanceof PlanNode.Aggregate) {
      return rewriteInput(subquery);
    }
    return result == null || Repeatability.containsVolatileCall(subquery) ? subquery : result;
  }

  private PlanNode rewriteInput(PlanNode node) {
    PlanNode input = rewritePlan(node.getInputs().getFirst());
    return input == node.getInputs().getFirst() || Repeatability.containsVolatileCall(node)
        ? node
        : node.mapInputs(_ -> input);
  }

  /** Returns {@code node} with only its first row in {@code order}, or null. */
  private @Nullable PlanNode selectFirstRow(PlanNode node, List<SortKey> order) {
    if (order.isEmpty()) {
      return null;
    } else if (node instanceof PlanNode.Filter filter) {
      return restrictFilter(filter, order);
    } else if (node instanceof PlanNode.Sort sort) {
      return selectFirstRow(sort.input(), order);
    }
    if (!(node instanceof PlanNode.Project project)) {
      return null;
    }
    List<SortKey> inputOrder = new ArrayList<>();
    for (SortKey key : order) {
      int index = project.getOutputColumns().indexOf(key.column());
      if (index < 0 || !(project.assignments().get(index).expression() instanceof Column source)) {
        return null;
      }
      inputOrder.add(new SortKey(source, key.isAscending(), key.nullsFirst()));
    }
    PlanNode input = selectFirstRow(project.input(), inputOrder);
    return input == null ? null : project.mapInputs(_ -> input);
  }

  private @Nullable PlanNode restrictFilter(PlanNode.Filter filter, List<SortKey> order) {
    PlanNode rows = filter.input();
    Set<Column> innerColumns = Set.copyOf(rows.getOutputColumns());
    // The window reads the rows of all keys, on which nothing may fail.
    if (!order.stream().allMatch(key -> innerColumns.contains(key.column()))
        || order.getFirst().column().type().isNested()
        || !OuterColumns.findOuterColumns(rows).isEmpty()
        || PartialFunctions.occurInPlan(rows)) {
      return null;
    }
    List<Expression> innerConjuncts = new ArrayList<>();
    List<Expression> correlations = new ArrayList<>();
    List<PlanNode.Assignment> keys = new ArrayList<>();
    List<Comparison> inequalities = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      if (innerColumns.containsAll(Expressions.findColumns(conjunct))
          && !FunctionRegistry.canFail(conjunct)) {
        innerConjuncts.add(conjunct);
        continue;
      }
      Comparison comparison = orientComparison(conjunct, innerColumns);
      if (comparison == null) {
        return null;
      }
      if (comparison.operator().matchesOrder(-1) || comparison.operator().matchesOrder(1)) {
        inequalities.add(comparison);
      } else {
        Column key = ids.createColumn("key", comparison.right().type());
        keys.add(new PlanNode.Assignment(key, comparison.right()));
        correlations.add(new Comparison(comparison.operator(), comparison.left(), key));
      }
    }
    SortKey time = order.getFirst();
    // Without a key, one task would sort all rows, which costs more than a scan for few outer rows.
    if (keys.isEmpty()
        || inequalities.size() != 1
        || !inequalities.getFirst().right().equals(time.column())
        || inequalities.getFirst().operator().matchesOrder(time.isAscending() ? 1 : -1)) {
      return null;
    }
    // Only the first row of a tie gets a range that is not empty.
    Column nextTime = ids.createColumn("next_time", time.column().type());
    PlanNode window =
        new PlanNode.Window(
            LogicalNodes.appendColumns(LogicalNodes.addFilter(rows, innerConjuncts), keys),
            keys.stream().map(PlanNode.Assignment::column).toList(),
            order,
            List.of(
                new WindowCall(
                    nextTime,
                    "lag",
                    List.of(time.column()),
                    null,
                    false,
                    LogicalNodes.DEFAULT_FRAME)));
    PlanNode ranges = addRange(window, inequalities.getFirst(), nextTime, correlations, ids);
    return LogicalNodes.addFilter(ranges, correlations);
  }

  /** Returns a comparison of an outer value with an inner one that cannot fail, or null. */
  private static @Nullable Comparison orientComparison(
      Expression conjunct, Set<Column> innerColumns) {
    if (!(conjunct instanceof Comparison written)) {
      return null;
    }
    Comparison comparison =
        OuterColumns.readsAny(written.left(), innerColumns)
            ? new Comparison(written.operator().swapOperands(), written.right(), written.left())
            : written;
    Set<Column> rightColumns = Expressions.findColumns(comparison.right());
    return !OuterColumns.readsAny(comparison.left(), innerColumns)
            && !rightColumns.isEmpty()
            && innerColumns.containsAll(rightColumns)
            && !FunctionRegistry.canFail(comparison.right())
        ? comparison
        : null;
  }

  /**
   * Adds to {@code conjuncts} the conditions that select the nearest of {@code rows}, and returns
   * the rows with the columns that those read.
   *
   * @param inequality compares the outer time, on its left, with the time of a row
   * @param nextTime the time of the next nearer row; NULL if there is none
   */
  public static PlanNode addRange(
      PlanNode rows,
      Comparison inequality,
      Column nextTime,
      List<Expression> conjuncts,
      IdAllocator ids) {
    boolean isAscending = inequality.operator().matchesOrder(1);
    PlanNode ranges = rows;
    conjuncts.add(inequality);
    Literal extreme = findExtreme(nextTime.type(), isAscending);
    if (extreme != null) {
      // The next condition implies this one, but a join indexes no inequality under OR.
      Column end = ids.createColumn(nextTime.name(), nextTime.type());
      ranges =
          LogicalNodes.appendColumn(rows, end, new Expression.Coalesce(List.of(nextTime, extreme)));
      conjuncts.add(
          new Comparison(
              isAscending ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.GREATER_OR_EQUAL,
              inequality.left(),
              end));
    }
    conjuncts.add(
        new Expression.Or(
            List.of(
                new Expression.IsNull(nextTime),
                new Expression.Not(
                    new Comparison(inequality.operator(), inequality.left(), nextTime)))));
    return ranges;
  }

  /** Returns a bound of all values of {@code type}, or null if there is none. */
  private static @Nullable Literal findExtreme(DataType type, boolean isMaximum) {
    return switch (type.kind()) {
      case SMALLINT -> Literal.ofLong(type, isMaximum ? Short.MAX_VALUE : Short.MIN_VALUE);
      case INTEGER, DATE -> Literal.ofLong(type, isMaximum ? Integer.MAX_VALUE : Integer.MIN_VALUE);
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ ->
          Literal.ofLong(type, isMaximum ? Long.MAX_VALUE : Long.MIN_VALUE);
      case REAL, DOUBLE ->
          new Literal(
              type, new ScalarValue.DoubleValue(isMaximum ? Double.NaN : Double.NEGATIVE_INFINITY));
      case NUMERIC -> {
        if (type.isUnconstrainedNumeric()) {
          yield null;
        }
        BigDecimal maximum =
            BigDecimal.TEN
                .pow(type.precision())
                .subtract(BigDecimal.ONE)
                .movePointLeft(type.scale());
        yield new Literal(
            type, ScalarValue.ofNumeric(type, isMaximum ? maximum : maximum.negate()));
      }
      default -> null;
    };
  }
}
