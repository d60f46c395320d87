package io.crossdock.worker;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.AggregateSignature;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans over synthetic rows that use the common types, filters, joins and aggregates. */
final class WarmUpPlans {
  static final int SCAN_ID = 0;
  static final int DIMENSION_SCAN_ID = 1;
  static final int DIMENSION_ROW_COUNT = 1_000;

  private final IdAllocator ids = new IdAllocator();
  private final Column id = ids.createColumn("id", DataType.BIGINT);
  private final Column wideKey = ids.createColumn("wide_key", DataType.BIGINT);
  private final Column narrowKey = ids.createColumn("narrow_key", DataType.INTEGER);
  private final Column amount = ids.createColumn("amount", DataType.ofNumeric(12, 2));
  private final Column ratio = ids.createColumn("ratio", DataType.DOUBLE);
  private final Column category = ids.createColumn("category", DataType.TEXT);
  private final Column label = ids.createColumn("label", DataType.TEXT);
  private final List<Column> columns =
      List.of(id, wideKey, narrowKey, amount, ratio, category, label);
  private final List<TableColumn> tableColumns =
      IntStream.range(0, columns.size())
          .mapToObj(index ->
              new TableColumn(
                  index + 1, columns.get(index).name(), columns.get(index).type(), true, List.of()))
          .toList();

  /** Returns a plan that writes one row for each value of the series scan {@link #SCAN_ID}. */
  PlanNode createWrite(String directory) {
    Expression key =
        createRemainder(
            FunctionRegistry.createCall("*", List.of(id, createLong(2_654_435_761L))), 1_000_003);
    Expression nullableKey =
        FunctionRegistry.createCall(
            "nullif", List.of(createRemainder(key, DIMENSION_ROW_COUNT), createLong(7)));
    Expression text =
        FunctionRegistry.createCall(
            "||", List.of(Literal.ofText("label-"), new Expression.Cast(key, DataType.TEXT)));
    List<Expression> values =
        List.of(id, key, nullableKey, key, key, createRemainder(key, 7), text);
    List<PlanNode.Assignment> assignments =
        IntStream.range(0, columns.size())
            .mapToObj(index -> createAssignment(columns.get(index), values.get(index)))
            .toList();
    return new PlanNode.TableWrite(
        new PlanNode.Project(createSeries(SCAN_ID, id), assignments),
        WriteTarget.of(directory, tableColumns),
        columns);
  }

  /** Returns scans of the written rows: unfiltered, and with filters of several selectivities. */
  List<PlanNode> createScans() {
    Expression range =
        new Expression.Comparison(
            ComparisonOperator.GREATER_OR_EQUAL, wideKey, createLong(300_000));
    Expression categories =
        new Expression.InList(category, List.of(ScalarValue.ofText("1"), ScalarValue.ofText("2")));
    Expression pattern =
        FunctionRegistry.createCall("like", List.of(label, Literal.ofText("%12%")));
    Expression narrowRange =
        new Expression.Comparison(
            ComparisonOperator.LESS, narrowKey, Literal.ofLong(DataType.INTEGER, 500));
    Expression lookup =
        new Expression.Comparison(ComparisonOperator.EQUAL, label, Literal.ofText("label-0"));
    return List.of(
        createScan(null),
        createScan(range),
        createScan(new Expression.And(List.of(range, categories))),
        createScan(new Expression.And(List.of(narrowRange, pattern))),
        createScan(lookup));
  }

  private PlanNode createScan(@Nullable Expression filter) {
    List<PlanNode.ScanColumn> scanColumns =
        IntStream.range(0, columns.size())
            .mapToObj(index -> new PlanNode.ScanColumn(columns.get(index), tableColumns.get(index)))
            .toList();
    return new PlanNode.TableScan(
        SCAN_ID, new ScanSource.ParquetFiles(""), scanColumns, filter, columns, false);
  }

  /**
   * Returns a stage that joins {@code scan} to the series {@link #DIMENSION_SCAN_ID} and shuffles
   * it.
   */
  Stage createProducer(PlanNode scan) {
    Column dimensionKey = ids.createColumn("dimension_key", DataType.INTEGER);
    List<Column> outputs = Stream.concat(columns.stream(), Stream.of(dimensionKey)).toList();
    PlanNode join =
        new PlanNode.Join(
            JoinType.INNER,
            scan,
            createSeries(DIMENSION_SCAN_ID, dimensionKey),
            List.of(new JoinKey(narrowKey, dimensionKey, false)),
            null,
            null,
            outputs,
            true);
    return new Stage(0, join, List.of(wideKey), 16, false);
  }

  /** Returns stages that aggregate, join and sort the output of {@code producer}. */
  List<Stage> createConsumers(Stage producer) {
    PlanNode input =
        new PlanNode.ExchangeRead(producer.id(), producer.root().getOutputColumns(), false);
    List<PlanNode> roots = new ArrayList<>();
    for (List<Column> keys :
        List.of(
            List.of(category),
            List.of(narrowKey),
            List.of(category, narrowKey),
            List.of(wideKey),
            List.of(label))) {
      roots.add(createTopAggregate(input, keys));
    }
    List<Column> buildColumns =
        input.getOutputColumns().stream()
            .map(column -> ids.createColumn(column.name(), column.type()))
            .toList();
    PlanNode build = new PlanNode.ExchangeRead(producer.id(), buildColumns, false);
    roots.add(
        new PlanNode.Join(
            JoinType.INNER,
            input,
            build,
            List.of(new JoinKey(wideKey, buildColumns.get(1), false)),
            null,
            null,
            List.of(id, label, buildColumns.get(3), buildColumns.get(5)),
            false));
    roots.add(
        new PlanNode.Sort(input, List.of(SortKey.ofAscending(narrowKey), SortKey.ofAscending(id))));
    return createStages(roots);
  }

  /** Like {@link #createConsumers}, with the plans of {@link VariedWarmUpPlans}. */
  List<Stage> createVariedConsumers(Stage producer) {
    PlanNode input =
        new PlanNode.ExchangeRead(producer.id(), producer.root().getOutputColumns(), false);
    return createStages(new VariedWarmUpPlans(ids, input).createPlans());
  }

  private static List<Stage> createStages(List<PlanNode> roots) {
    return IntStream.range(0, roots.size())
        .mapToObj(index -> new Stage(index + 1, roots.get(index), List.of(), 1, false))
        .toList();
  }

  private PlanNode createTopAggregate(PlanNode input, List<Column> keys) {
    List<AggregateCall> calls =
        List.of(
            createAggregate(ids, "count"),
            createAggregate(ids, "sum", amount),
            createAggregate(ids, "avg", narrowKey),
            createAggregate(ids, "min", id),
            createAggregate(ids, "max", ratio));
    PlanNode result =
        new PlanNode.Aggregate(
            new PlanNode.Aggregate(input, keys, calls, AggregateStep.PARTIAL),
            keys,
            calls,
            AggregateStep.FINAL);
    return new PlanNode.TopN(
        result,
        List.of(
            new SortKey(calls.get(1).output(), false, true), SortKey.ofAscending(keys.getFirst())),
        100);
  }

  static AggregateCall createAggregate(IdAllocator ids, String name, Column... arguments) {
    AggregateSignature signature =
        AggregateRegistry.resolve(name, Stream.of(arguments).map(Column::type).toList());
    AggregateCall call =
        AggregateCall.of(ids.createColumn(name, signature.resultType()), name, List.of(arguments));
    return call.withStateColumns(
        AggregateRegistry.getStateTypes(call).stream()
            .map(type -> ids.createColumn("state", type))
            .toList());
  }

  private static PlanNode createSeries(int scanId, Column column) {
    return PlanNode.TableScan.of(
        scanId,
        new ScanSource.Series(0, 1, Integer.MAX_VALUE),
        List.of(new PlanNode.ScanColumn(column, TableColumn.of(column.name(), column.type()))));
  }

  private static PlanNode.Assignment createAssignment(Column column, Expression value) {
    return new PlanNode.Assignment(
        column,
        value.type().equals(column.type()) ? value : new Expression.Cast(value, column.type()));
  }

  private static Expression createRemainder(Expression dividend, long divisor) {
    return FunctionRegistry.createCall("%", List.of(dividend, createLong(divisor)));
  }

  private static Literal createLong(long value) {
    return Literal.ofLong(DataType.BIGINT, value);
  }
}
