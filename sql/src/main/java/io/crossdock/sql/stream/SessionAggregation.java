package io.crossdock.sql.stream;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an aggregation by session over rows that are only appended, with one stored row for each
 * session. An event becomes a session of its own, and a recomputation merges those that overlap.
 */
final class SessionAggregation {
  /**
   * A sum of up to 10^15 such values cannot overflow, which would discard the stored sessions of
   * its key.
   */
  private static final int MAX_SUMMED_PRECISION = DataType.MAX_PRECISION - 15;

  private final PlanNode.Aggregate aggregate;
  private final SessionPattern pattern;
  private final IdAllocator ids;
  private final List<Column> keys;
  private final List<PlanNode.Assignment> storedValues = new ArrayList<>();
  private final Map<Column, AggregateCall> mergesByColumn = new LinkedHashMap<>();

  private SessionAggregation(
      PlanNode.Aggregate aggregate, SessionPattern pattern, IdAllocator ids) {
    this.aggregate = aggregate;
    this.pattern = pattern;
    this.ids = ids;
    keys = pattern.bounds().partitionKeys();
  }

  /** Returns null unless each group of {@code aggregate} is a session, and its calls can merge. */
  static @Nullable SessionAggregation findAggregation(
      PlanNode.Aggregate aggregate, IdAllocator ids) {
    SessionPattern pattern =
        SessionPattern.findPattern(
            aggregate.input() instanceof PlanNode.Project project
                ? project.input()
                : aggregate.input());
    SessionAggregation sessions =
        pattern == null ? null : new SessionAggregation(aggregate, pattern, ids);
    return sessions != null
            && sessions.groupsBySession()
            && aggregate.calls().stream().allMatch(sessions::canMerge)
        ? sessions
        : null;
  }

  List<Column> getKeys() {
    return keys;
  }

  PlanNode getInput() {
    return pattern.neighbors().input();
  }

  /** Returns the aggregation's rows, given those of {@link #getInput}. */
  Flow planSessions(Flow input, StageGraph graph) {
    Column start = addStoredValue(pattern.getTime());
    Expression gap =
        new Expression.Literal(
            DataType.INTERVAL, new ScalarValue.Int128Value(0, pattern.gapMicros()));
    Column end =
        addMergedValue("max", FunctionRegistry.createCall("+", List.of(pattern.getTime(), gap)));
    List<PlanNode.Assignment> results = new ArrayList<>();
    for (Column key : aggregate.groupKeys()) {
      results.add(
          new PlanNode.Assignment(
              key,
              findBound(key)
                  .<Expression>map(call -> call.name().equals("last_value") ? start : end)
                  .orElseGet(() -> resolveValue(key))));
    }
    for (AggregateCall call : aggregate.calls()) {
      results.add(
          new PlanNode.Assignment(
              call.output(), SignedSums.castTo(rewriteCall(call), call.output().type())));
    }
    Flow events =
        input
            .addColumns(storedValues)
            .selectColumns(
                Plans.concatenate(
                    keys, storedValues.stream().map(PlanNode.Assignment::column).toList()));
    Flow sessions =
        RecomputationPlanner.createFlow(
            graph.partitionFlow(events, keys),
            createMergePlan(events.createLeaf(), start, end),
            KeyedFunction.StoredRows.RESULT,
            new KeyedFunction.Sessions(start, SortKey.ofAscending(end), 0));
    return sessions.addNode(new PlanNode.Project(sessions.createLeaf(), results));
  }

  private boolean groupsBySession() {
    List<Expression> otherKeys =
        aggregate.groupKeys().stream()
            .filter(key -> findBound(key).isEmpty())
            .map(this::resolveValue)
            .toList();
    return otherKeys.size() < aggregate.groupKeys().size()
        && Set.copyOf(otherKeys).equals(Set.<Expression>copyOf(keys));
  }

  private boolean canMerge(AggregateCall call) {
    boolean readsOnlyEvents =
        Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter()))
            .allMatch(value -> Plans.readsOnly(resolveValue(value), getInput().getOutputColumns()));
    return readsOnlyEvents
        && switch (call.name()) {
          case "min", "max", "bool_and", "bool_or" ->
              call.arguments().size() == 1 && !call.output().type().containsType(DataType::isJson);
          case "count" -> !call.isDistinct();
          default ->
              SignedSums.canSubtract(call)
                  && (call.arguments().getFirst().type().isInteger()
                      || call.arguments().getFirst().type().precision() <= MAX_SUMMED_PRECISION);
        };
  }

  private Optional<WindowCall> findBound(Column key) {
    return pattern.bounds().calls().stream()
        .filter(call -> call.output().equals(resolveValue(key)))
        .findFirst();
  }

  /** Expresses an input of the aggregation by the columns of the events and the bounds. */
  private Expression resolveValue(Expression value) {
    return inlineProjection(
        aggregate.input() instanceof PlanNode.Project project
            ? inlineProjection(value, project)
            : value,
        pattern.gaps());
  }

  private static Expression inlineProjection(Expression value, PlanNode.Project project) {
    return Expressions.replaceColumns(value, Plans.getDefinitions(project));
  }

  private Expression rewriteCall(AggregateCall call) {
    if (call.name().equals("count")) {
      return addCount(call);
    }
    Expression argument = resolveValue(call.arguments().getFirst());
    Expression value =
        call.filter() == null
            ? argument
            : Expressions.selectIf(resolveValue(call.filter()), argument);
    if (!SignedSums.canSubtract(call)) {
      return addMergedValue(call.name(), value);
    }
    Column sum =
        addMergedValue(
            "sum",
            SignedSums.castTo(
                value,
                DataType.ofNumeric(
                    DataType.MAX_PRECISION, value.type().isInteger() ? 0 : value.type().scale())));
    // The sum is NULL if the count is 0.
    return call.name().equals("sum") ? sum : SignedSums.divideByCount(sum, addCount(call));
  }

  private Column addCount(AggregateCall call) {
    Expression condition =
        Expressions.combineConjuncts(
            Stream.<Expression>concat(
                    call.arguments().stream()
                        .map(value -> new Expression.Not(new Expression.IsNull(value))),
                    Stream.ofNullable(call.filter()))
                .toList());
    Expression one = Expression.Literal.ofLong(DataType.BIGINT, 1);
    return addMergedValue(
        "sum",
        condition == null
            ? one
            : new Expression.Case(
                List.of(new Expression.When(resolveValue(condition), one)),
                Expression.Literal.ofLong(DataType.BIGINT, 0)));
  }

  private Column addStoredValue(Expression value) {
    Column column = ids.createColumn("session_value", value.type());
    storedValues.add(new PlanNode.Assignment(column, value));
    return column;
  }

  private Column addMergedValue(String functionName, Expression value) {
    Column column = addStoredValue(value);
    DataType type = AggregateRegistry.resolve(functionName, List.of(value.type())).resultType();
    mergesByColumn.put(
        column,
        AggregateCall.of(ids.createColumn(functionName, type), functionName, List.of(column)));
    return column;
  }

  /** Returns a plan whose output has the columns of {@code leaf}. */
  private PlanNode createMergePlan(PlanNode leaf, Column start, Column end) {
    PlanNode plan =
        addRunningCall(
            leaf,
            start,
            "max",
            end,
            new WindowCall.Bound(
                WindowCall.BoundKind.PRECEDING, Expression.Literal.ofLong(DataType.BIGINT, 1)));
    Expression overlaps =
        new Expression.Comparison(
            ComparisonOperator.LESS, start, plan.getOutputColumns().getLast());
    Column newStart = ids.createColumn("new_start", start.type());
    plan =
        Plans.addColumns(
            plan,
            List.of(
                new PlanNode.Assignment(
                    newStart,
                    new Expression.Case(
                        List.of(
                            new Expression.When(overlaps, Expression.Literal.ofNull(start.type()))),
                        start))));
    plan =
        addRunningCall(
            plan,
            start,
            "last_value",
            newStart,
            new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, null));
    Column mergedStart = plan.getOutputColumns().getLast();
    Map<Column, Expression> merged = new HashMap<>(Map.of(start, mergedStart));
    mergesByColumn.forEach(
        (column, call) -> merged.put(column, SignedSums.castTo(call.output(), column.type())));
    return new PlanNode.Project(
        new PlanNode.Aggregate(
            plan,
            Plans.concatenate(keys, List.of(mergedStart)),
            List.copyOf(mergesByColumn.values()),
            PlanNode.AggregateStep.SINGLE),
        leaf.getOutputColumns().stream()
            .map(column -> new PlanNode.Assignment(column, merged.getOrDefault(column, column)))
            .toList());
  }

  /** A frame that ends with the current row includes its peers. */
  private PlanNode addRunningCall(
      PlanNode input, Column order, String name, Column argument, WindowCall.Bound frameEnd) {
    WindowCall.Frame frame =
        new WindowCall.Frame(
            frameEnd.offset() == null ? WindowCall.FrameMode.RANGE : WindowCall.FrameMode.ROWS,
            new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
            frameEnd,
            WindowCall.Exclusion.NO_OTHERS);
    WindowCall call =
        new WindowCall(
            ids.createColumn(name, argument.type()),
            name,
            List.of(argument),
            null,
            name.equals("last_value"),
            frame);
    return new PlanNode.Window(input, keys, List.of(SortKey.ofAscending(order)), List.of(call));
  }
}
