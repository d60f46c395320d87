package io.crossdock.worker;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The plans of a long warm-up: combinations of key types, join types, aggregates, windows and
 * functions over the columns of {@link WarmUpPlans}.
 */
final class VariedWarmUpPlans {
  private static final List<String> KEY_LISTS =
      List.of(
          "category label",
          "wide_key id",
          "label wide_key",
          "ratio",
          "nullable_key category",
          "sparse_key",
          "day category",
          "long_label",
          "amount");

  private final IdAllocator ids;
  private final PlanNode input;
  private final Map<String, Column> columnsByName = new HashMap<>();

  /** {@code read} returns the output of {@link WarmUpPlans#createProducer}. */
  VariedWarmUpPlans(IdAllocator ids, PlanNode read) {
    this.ids = ids;
    read.getOutputColumns().forEach(column -> columnsByName.put(column.name(), column));
    Expression time =
        new Expression.Cast(
            createCall("to_timestamp", createCall("*", getColumn("ratio"), createLong(97))),
            DataType.TIMESTAMP);
    Expression isLarge =
        new Expression.Comparison(
            ComparisonOperator.GREATER, getColumn("wide_key"), createLong(200_000));
    Map<String, Expression> additions = new LinkedHashMap<>();
    read.getOutputColumns().forEach(column -> additions.put(column.name(), column));
    additions.put("sparse_key", createCall("*", getColumn("wide_key"), createLong(7_919_000_003L)));
    additions.put(
        "nullable_key",
        new Expression.Case(
            List.of(new Expression.When(isLarge, getColumn("wide_key"))),
            Expression.Literal.ofNull(DataType.BIGINT)));
    additions.put(
        "long_label",
        createCall("||", Expression.Literal.ofText("https://host/path/"), getColumn("label")));
    additions.put("time", time);
    additions.put("day", new Expression.Cast(time, DataType.DATE));
    additions.put("is_large", isLarge);
    input = createProjection(read, additions);
    input.getOutputColumns().forEach(column -> columnsByName.put(column.name(), column));
  }

  List<PlanNode> createPlans() {
    List<PlanNode> plans = new ArrayList<>(List.of(createFunctions()));
    for (String names : List.of("", "category", "narrow_key")) {
      plans.add(
          createAggregation(
              getColumns(names),
              "sum ratio, avg amount, stddev id, max label, count nullable_key, min time"));
    }
    List<JoinType> joinTypes =
        List.of(JoinType.INNER, JoinType.LEFT, JoinType.SEMI, JoinType.ANTI, JoinType.RIGHT);
    for (String names : KEY_LISTS) {
      List<Column> keys = getColumns(names);
      List<SortKey> order = keys.stream().map(SortKey::ofAscending).toList();
      plans.add(createAggregation(keys, "count id, sum amount, sum narrow_key, max narrow_key"));
      plans.add(createJoin(keys, joinTypes.get(KEY_LISTS.indexOf(names) % joinTypes.size())));
      plans.add(
          plans.size() % 2 == 0
              ? new PlanNode.Sort(input, order)
              : new PlanNode.TopN(input, order, 50));
    }
    plans.add(createWindow("narrow_key", "time"));
    plans.add(createWindow("category", "amount label"));
    return plans;
  }

  private PlanNode createFunctions() {
    Column text = getColumn("long_label");
    Column amount = getColumn("amount");
    Column time = getColumn("time");
    return createProjection(
        input,
        Map.of(
            "part",
                createCall(
                    "split_part",
                    text,
                    Expression.Literal.ofText("/"),
                    Expression.Literal.ofLong(DataType.INTEGER, 4)),
            "length", createCall("length", createCall("lower", text)),
            "product", createCall("+", createCall("*", amount, amount), amount),
            "quotient", createCall("/", amount, createLong(7)),
            "floor",
                new Expression.Cast(
                    createCall("floor", createCall("/", getColumn("ratio"), createLong(3))),
                    DataType.INTEGER),
            "month", createCall("date_trunc", Expression.Literal.ofText("month"), time),
            "hour", createCall("extract", Expression.Literal.ofText("hour"), time),
            "matches", createCall("~", text, Expression.Literal.ofText("[a-z]-[0-4]+$"))));
  }

  /** {@code callTexts} is a list such as {@code sum amount, max label}. */
  private PlanNode createAggregation(List<Column> keys, String callTexts) {
    List<AggregateCall> calls =
        Stream.of(callTexts.split(", ", -1))
            .map(text -> text.split(" ", -1))
            .map(words -> WarmUpPlans.createAggregate(ids, words[0], getColumn(words[1])))
            .toList();
    return new PlanNode.Aggregate(
        new PlanNode.Aggregate(input, keys, calls, PlanNode.AggregateStep.PARTIAL),
        keys,
        calls,
        PlanNode.AggregateStep.FINAL);
  }

  /** Joins the input to its own distinct keys. */
  private PlanNode createJoin(List<Column> keys, JoinType type) {
    Map<String, Expression> copies = new LinkedHashMap<>();
    keys.forEach(key -> copies.put(key.name(), key));
    PlanNode selected = new PlanNode.Filter(input, getColumn("is_large"));
    PlanNode build =
        createProjection(
            new PlanNode.Aggregate(selected, keys, List.of(), PlanNode.AggregateStep.SINGLE),
            copies);
    List<JoinKey> pairs =
        IntStream.range(0, keys.size())
            .mapToObj(i -> new JoinKey(keys.get(i), build.getOutputColumns().get(i), false))
            .toList();
    List<Column> outputs = PlanNode.Join.of(type, input, build, null, null).outputs();
    return new PlanNode.Join(type, input, build, pairs, null, null, outputs, false);
  }

  private PlanNode createWindow(String keyNames, String orderNames) {
    WindowCall.Frame frame =
        new WindowCall.Frame(
            WindowCall.FrameMode.RANGE,
            new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
            new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, null),
            WindowCall.Exclusion.NO_OTHERS);
    List<WindowCall> calls = new ArrayList<>();
    Map.<String, List<Expression>>of(
            "rank",
            List.of(),
            "row_number",
            List.of(),
            "lag",
            List.of(getColumn("id")),
            "sum",
            List.of(getColumn("narrow_key")))
        .forEach((name, arguments) ->
            calls.add(
                new WindowCall(
                    ids.createColumn(name, DataType.BIGINT), name, arguments, null, false, frame)));
    return new PlanNode.Window(
        input,
        getColumns(keyNames),
        getColumns(orderNames).stream().map(SortKey::ofAscending).toList(),
        calls);
  }

  private PlanNode createProjection(PlanNode source, Map<String, Expression> expressionsByName) {
    List<PlanNode.Assignment> assignments = new ArrayList<>();
    expressionsByName.forEach((name, expression) ->
        assignments.add(
            new PlanNode.Assignment(ids.createColumn(name, expression.type()), expression)));
    return new PlanNode.Project(source, assignments);
  }

  private Column getColumn(String name) {
    return requireNonNull(columnsByName.get(name), name);
  }

  private List<Column> getColumns(String names) {
    return Stream.of(names.split(" ", -1))
        .filter(name -> !name.isEmpty())
        .map(this::getColumn)
        .toList();
  }

  private static Expression createCall(String name, Expression... arguments) {
    return FunctionRegistry.createCall(name, List.of(arguments));
  }

  private static Expression createLong(long value) {
    return Expression.Literal.ofLong(DataType.BIGINT, value);
  }
}
