package io.crossdock.sql.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Coalesce;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Expand;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.SortKey;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code DISTINCT} aggregates as two aggregations, the first of which also groups by the
 * arguments. Both can then run in partial steps and spill, whatever the skew of the group keys.
 *
 * <p>If the calls differ in their arguments, each input row is first expanded to one row per
 * argument list, tagged with the list's index. Index 0 carries the arguments of the calls without
 * {@code DISTINCT}.
 */
public final class DistinctAggregateRewriter {
  private final IdAllocator idAllocator;
  private final String selectionFunctionName;

  public DistinctAggregateRewriter(IdAllocator idAllocator) {
    this(idAllocator, "single_value");
  }

  /** {@code selectionFunctionName} passes on the one result of a call without DISTINCT. */
  public DistinctAggregateRewriter(IdAllocator idAllocator, String selectionFunctionName) {
    this.idAllocator = idAllocator;
    this.selectionFunctionName = selectionFunctionName;
  }

  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = plan.mapInputs(this::rewritePlan);
    if (!(node instanceof Aggregate aggregate)
        || aggregate.calls().stream().noneMatch(AggregateCall::isDistinct)
        || aggregate.calls().stream()
            .anyMatch(call ->
                !call.sortKeys().stream()
                    .allMatch(
                        key -> call.isDistinct() && call.arguments().contains(key.column())))) {
      return node;
    }
    return rewriteAggregate(aggregate);
  }

  /** Requires a call with DISTINCT, and that only such a call is ordered, by its arguments. */
  public PlanNode rewriteAggregate(Aggregate aggregate) {
    Map<Set<Column>, List<AggregateCall>> distinctCalls =
        aggregate.calls().stream()
            .filter(AggregateCall::isDistinct)
            .collect(
                Collectors.groupingBy(
                    DistinctAggregateRewriter::findInputs,
                    LinkedHashMap::new,
                    Collectors.toList()));
    List<AggregateCall> plainCalls =
        aggregate.calls().stream().filter(call -> !call.isDistinct()).toList();
    // Constant arguments would leave the first aggregation without keys, and so with a row for
    // empty input.
    if (distinctCalls.size() > 1
        || distinctCalls.containsKey(Set.<Column>of())
        || !plainCalls.isEmpty()
        || aggregate.calls().stream().anyMatch(call -> call.filter() != null)) {
      return expandCalls(aggregate, plainCalls);
    }
    List<Column> innerKeys =
        Plans.concatenate(aggregate.groupKeys(), distinctCalls.keySet().iterator().next()).stream()
            .distinct()
            .toList();
    return new Aggregate(
        new Aggregate(aggregate.input(), innerKeys, List.of(), AggregateStep.SINGLE),
        aggregate.groupKeys(),
        aggregate.calls().stream()
            .map(call ->
                new AggregateCall(
                    call.output(),
                    call.name(),
                    call.arguments(),
                    false,
                    null,
                    call.sortKeys(),
                    List.of()))
            .toList(),
        AggregateStep.SINGLE);
  }

  /** What a distinct call deduplicates. */
  private record DistinctInput(Set<Column> arguments, @Nullable Column filter) {}

  private PlanNode expandCalls(Aggregate aggregate, List<AggregateCall> plainCalls) {
    Map<DistinctInput, List<AggregateCall>> distinctCalls =
        aggregate.calls().stream()
            .filter(AggregateCall::isDistinct)
            .collect(
                Collectors.groupingBy(
                    call -> new DistinctInput(findInputs(call), call.filter()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Expansion expansion = new Expansion(distinctCalls.size() + 1);
    List<Column> groupKeys =
        aggregate.groupKeys().stream().map(key -> expansion.addColumn(key, _ -> key)).toList();
    List<Column> innerKeys = new ArrayList<>(groupKeys);
    Column tag =
        expansion.addColumn(
            idAllocator.createColumn("tag", DataType.INTEGER),
            index -> Literal.ofLong(DataType.INTEGER, index));
    innerKeys.add(tag);
    List<Assignment> outerFilters = new ArrayList<>();
    List<AggregateCall> outerCalls = new ArrayList<>();
    List<Assignment> results = new ArrayList<>();
    for (int i = 0; i < groupKeys.size(); i++) {
      results.add(new Assignment(aggregate.groupKeys().get(i), groupKeys.get(i)));
    }

    int index = 0;
    for (Map.Entry<DistinctInput, List<AggregateCall>> entry : distinctCalls.entrySet()) {
      index++;
      Set<Column> arguments = entry.getKey().arguments();
      Map<Column, Column> copies =
          arguments.size() == 1
                  && entry.getValue().stream().allMatch(call -> call.name().equals("count"))
              ? expansion.addCountedValue(arguments.iterator().next(), index)
              : expansion.addCopies(arguments, index);
      copies.values().stream().filter(copy -> !innerKeys.contains(copy)).forEach(innerKeys::add);
      Expression isSelected = createTagTest(tag, index);
      if (entry.getKey().filter() != null) {
        Column filter = expansion.addCopy(entry.getKey().filter(), index);
        innerKeys.add(filter);
        isSelected = filter;
      }
      Column filter = addFilterColumn(isSelected, outerFilters);
      for (AggregateCall call : entry.getValue()) {
        outerCalls.add(copyCall(call, call.output(), copies, filter));
        results.add(new Assignment(call.output(), call.output()));
      }
    }

    List<AggregateCall> innerCalls = new ArrayList<>();
    Column isPlainRow = addFilterColumn(createTagTest(tag, 0), outerFilters);
    for (AggregateCall call : plainCalls) {
      Column innerFilter =
          expansion.addCopy(call.filter() != null ? call.filter() : Literal.ofBoolean(true), 0);
      Column innerResult = idAllocator.createColumn(call.output().name(), call.output().type());
      Column outerResult = idAllocator.createColumn(call.output().name(), call.output().type());
      innerCalls.add(
          copyCall(call, innerResult, expansion.addCopies(findInputs(call), 0), innerFilter));
      outerCalls.add(
          new AggregateCall(
              outerResult,
              selectionFunctionName,
              List.of(innerResult),
              false,
              isPlainRow,
              List.of(),
              List.of()));
      // Without group keys, empty input has no row with index 0.
      boolean isCount =
          call.name().equals("count")
              || call.name().equals("regr_count")
              || call.name().equals("approx_count_distinct");
      results.add(
          new Assignment(
              call.output(),
              isCount
                  ? new Coalesce(List.of(outerResult, Literal.ofLong(outerResult.type(), 0)))
                  : outerResult));
    }

    List<List<Expression>> projections =
        expansion.projections.stream()
            .skip(plainCalls.isEmpty() ? 1 : 0)
            .map(List::copyOf)
            .toList();
    PlanNode inner =
        new Aggregate(
            new Expand(aggregate.input(), expansion.outputs, projections),
            innerKeys,
            innerCalls,
            AggregateStep.SINGLE);
    return new Project(
        new Aggregate(
            Plans.addColumns(inner, outerFilters), groupKeys, outerCalls, AggregateStep.SINGLE),
        results);
  }

  private static Expression createTagTest(Column tag, int index) {
    return new Comparison(ComparisonOperator.EQUAL, tag, Literal.ofLong(DataType.INTEGER, index));
  }

  private Column addFilterColumn(Expression predicate, List<Assignment> assignments) {
    Column column = idAllocator.createColumn("is_selected", DataType.BOOLEAN);
    assignments.add(new Assignment(column, predicate));
    return column;
  }

  private static AggregateCall copyCall(
      AggregateCall call, Column output, Map<Column, Column> copies, Column filter) {
    return new AggregateCall(
        output,
        call.name(),
        call.arguments().stream()
            .map(argument -> Expressions.replaceColumns(argument, copies))
            .toList(),
        false,
        filter,
        call.sortKeys().stream()
            .map(key ->
                new SortKey(
                    requireNonNull(copies.get(key.column())), key.isAscending(), key.nullsFirst()))
            .toList(),
        List.of());
  }

  private static Set<Column> findInputs(AggregateCall call) {
    Set<Column> columns = new LinkedHashSet<>();
    call.arguments().forEach(argument -> Expressions.collectColumns(argument, columns));
    return columns;
  }

  /** The columns of an {@link Expand} node under construction. */
  private final class Expansion {
    final List<Column> outputs = new ArrayList<>();
    final List<List<Expression>> projections = new ArrayList<>();
    final Map<DataType, Column> countedValues = new HashMap<>();

    Expansion(int projectionCount) {
      for (int i = 0; i < projectionCount; i++) {
        projections.add(new ArrayList<>());
      }
    }

    Column addColumn(Column template, IntFunction<Expression> values) {
      outputs.add(idAllocator.createColumn(template.name(), template.type()));
      for (int i = 0; i < projections.size(); i++) {
        projections.get(i).add(values.apply(i));
      }
      return outputs.getLast();
    }

    /**
     * Adds a column that has {@code value} in projection {@code index} and is NULL in the others.
     */
    Column addCopy(Expression value, int index) {
      Column template =
          value instanceof Column column
              ? column
              : idAllocator.createColumn("is_selected", value.type());
      return addColumn(template, i -> i == index ? value : Literal.ofNull(value.type()));
    }

    /** Counted values share one column per type, which keeps the first aggregation's key narrow. */
    Map<Column, Column> addCountedValue(Column value, int index) {
      DataType type = value.type().isInteger() ? DataType.BIGINT : value.type();
      Column column =
          countedValues.computeIfAbsent(
              type,
              _ -> addColumn(idAllocator.createColumn("value", type), _ -> Literal.ofNull(type)));
      projections
          .get(index)
          .set(
              outputs.indexOf(column),
              type.equals(value.type()) ? value : new Expression.Cast(value, type));
      return Map.of(value, column);
    }

    Map<Column, Column> addCopies(Set<Column> columns, int index) {
      Map<Column, Column> copies = new LinkedHashMap<>();
      columns.forEach(column -> copies.put(column, addCopy(column, index)));
      return copies;
    }
  }
}
