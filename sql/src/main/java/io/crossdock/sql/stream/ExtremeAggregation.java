package io.crossdock.sql.stream;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans an aggregation of revised rows that has {@code min} or {@code max} beside other calls, so
 * that no stage needs all rows of a group. One stage for each extreme keeps its values in order,
 * one has the {@link SignedSums}, and the last combines their rows. See journal/large-keys.md.
 */
final class ExtremeAggregation {
  private final PlanNode.Aggregate aggregate;
  private final List<Column> keys;
  private final StageGraph graph;
  private final IdAllocator ids;
  private final Map<Expression, Column> argumentColumns = new LinkedHashMap<>();

  /** A call on a column, whose rows {@code order} sorts with the result first. */
  private record Extreme(AggregateCall call, List<SortKey> order) {}

  ExtremeAggregation(PlanNode.Aggregate aggregate, StageGraph graph, IdAllocator ids) {
    this.aggregate = aggregate;
    this.graph = graph;
    this.ids = ids;
    keys = aggregate.groupKeys();
  }

  static boolean canSplit(PlanNode.Aggregate aggregate) {
    return aggregate.groupKeys().stream().allMatch(Column::hasExactEquality)
        && aggregate.calls().stream().anyMatch(ExtremeAggregation::isExtreme)
        && aggregate.calls().stream()
            .allMatch(call -> isExtreme(call) || SignedSums.canSubtract(call))
        && RecomputationPlanner.findLocality(
                aggregate.mapInputs(
                    input -> new PlanNode.Values(input.getOutputColumns(), List.of())))
            == null;
  }

  /** {@code sums} must not slice windows, because all stages receive the same rows. */
  Flow planGroups(Flow input, AggregationPlanner sums, RecomputationPlanner recomputations) {
    List<Extreme> extremes = new ArrayList<>();
    List<AggregateCall> sumCalls = new ArrayList<>();
    List<AggregateCall> combiningCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Column part = copyColumn(call.output());
      combiningCalls.add(AggregateCall.of(call.output(), "max", List.of(part)));
      if (isExtreme(call)) {
        extremes.add(createExtreme(call, part));
      } else {
        sumCalls.add(
            new AggregateCall(
                part, call.name(), call.arguments(), false, call.filter(), List.of(), List.of()));
      }
    }
    List<Expression> conditions = new ArrayList<>();
    if (!sumCalls.isEmpty()) {
      // A group whose sum fails has no count, and must have no row.
      Column rowCount = ids.createColumn("count", DataType.BIGINT);
      sumCalls.add(AggregateCall.of(copyColumn(rowCount), "count", List.of()));
      combiningCalls.add(AggregateCall.of(rowCount, "max", List.of(sumCalls.getLast().output())));
      conditions.add(new Expression.Not(new Expression.IsNull(rowCount)));
    }
    Flow parts = uniteParts(planParts(addArguments(input), extremes, sumCalls, sums));
    PlanNode leaf = parts.createLeaf();
    return recomputations
        .planRecomputation(
            new PlanNode.Aggregate(leaf, keys, combiningCalls, aggregate.step()), leaf, parts, keys)
        .addFilter(conditions)
        .selectColumns(aggregate.getOutputColumns());
  }

  static boolean isExtreme(AggregateCall call) {
    return Set.of("min", "max", "min_by", "max_by").contains(call.name())
        && call.arguments().stream()
            .noneMatch(argument -> argument.type().containsType(DataType::isJson));
  }

  private Extreme createExtreme(AggregateCall call, Column output) {
    boolean isAscending = call.name().startsWith("min");
    Expression argument = call.arguments().getLast();
    Column key =
        addArgumentColumn(
            call.filter() == null
                ? argument
                : new Expression.Case(
                    List.of(new Expression.When(call.filter(), argument)),
                    Expression.Literal.ofNull(argument.type())));
    SortKey keyOrder = new SortKey(key, isAscending, false);
    if (call.arguments().size() == 1) {
      return new Extreme(AggregateCall.of(output, call.name(), List.of(key)), List.of(keyOrder));
    }
    // The value decides between equal keys, with NULL as the largest.
    Column value = addArgumentColumn(call.arguments().getFirst());
    return new Extreme(
        AggregateCall.of(output, call.name(), List.of(value, key)),
        value.equals(key)
            ? List.of(keyOrder)
            : List.of(keyOrder, new SortKey(value, isAscending, !isAscending)));
  }

  private Column addArgumentColumn(Expression argument) {
    return argumentColumns.computeIfAbsent(
        argument, _ -> ids.createColumn("value", argument.type()));
  }

  /** The keys are first, so that their indexes also hold for a stage that stores fewer columns. */
  private Flow addArguments(Flow input) {
    Flow rows =
        input.addColumns(
            argumentColumns.entrySet().stream()
                .map(entry -> new PlanNode.Assignment(entry.getValue(), entry.getKey()))
                .toList());
    return rows.selectColumns(
        Stream.concat(keys.stream(), rows.columns().stream()).distinct().toList());
  }

  private List<Flow> planParts(
      Flow rows, List<Extreme> extremes, List<AggregateCall> sumCalls, AggregationPlanner sums) {
    List<Flow> parts = new ArrayList<>();
    KeyedInput sharedRows;
    if (sumCalls.isEmpty()) {
      sharedRows = graph.partitionFlow(rows, keys);
    } else {
      PlanNode.Aggregate node =
          new PlanNode.Aggregate(rows.createLeaf(), keys, sumCalls, aggregate.step());
      parts.add(sums.planAggregation(node, node, rows, false));
      sharedRows =
          ((StageHead.Keyed) parts.getFirst().branches().getFirst().head()).inputs().getFirst();
    }
    TimeDelays delays = rows.selectFirstDelay(keys);
    for (Extreme extreme : extremes) {
      parts.add(
          planExtreme(extreme, sharedRows.withBound(rows.createBound(delays, keys)))
              .withDelays(delays));
    }
    return parts;
  }

  private Flow planExtreme(Extreme extreme, KeyedInput rows) {
    PlanNode leaf =
        new PlanNode.Values(
            Plans.concatenate(keys, extreme.order().stream().map(SortKey::column).toList()),
            List.of());
    // The call chooses among the forms of the first value, such as 0 and -0, so it needs all ties.
    Column rank = ids.createColumn("rank", DataType.BIGINT);
    PlanNode selection =
        new PlanNode.Filter(
            new PlanNode.Window(
                leaf,
                List.of(),
                extreme.order(),
                List.of(
                    new WindowCall(
                        rank, "rank", List.of(), null, false, LogicalNodes.DEFAULT_FRAME))),
            new Expression.Comparison(
                ComparisonOperator.EQUAL, rank, Expression.Literal.ofLong(DataType.BIGINT, 1)));
    return RecomputationPlanner.createFlow(
        rows,
        new PlanNode.Aggregate(leaf, keys, List.of(extreme.call()), aggregate.step()),
        KeyedFunction.StoredRows.ALL,
        new KeyedFunction.FirstRows(selection, extreme.order().getFirst(), 1));
  }

  /** Returns the rows of all parts, each with NULL for the results of the others. */
  private static Flow uniteParts(List<Flow> parts) {
    List<Column> columns =
        parts.stream().flatMap(part -> part.columns().stream()).distinct().toList();
    List<Flow> paddedParts = new ArrayList<>();
    for (Flow part : parts) {
      paddedParts.add(
          part.addColumns(
                  columns.stream()
                      .filter(column -> !part.columns().contains(column))
                      .map(column ->
                          new PlanNode.Assignment(column, Expression.Literal.ofNull(column.type())))
                      .toList())
              .selectColumns(columns));
    }
    return Flow.ofUnion(paddedParts);
  }

  private Column copyColumn(Column column) {
    return ids.createColumn(column.name(), column.type());
  }
}
