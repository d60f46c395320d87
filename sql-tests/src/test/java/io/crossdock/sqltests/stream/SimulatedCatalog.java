package io.crossdock.sqltests.stream;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.optimizer.Optimizer;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.rule.DistinctAggregateRewriter;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.stream.StreamPlanner;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sql.stream.ViewInput;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Plans queries over sources and views whose rows are in memory, and runs them as batch queries.
 */
final class SimulatedCatalog implements RelationResolver, ScanPlanner {
  private final Map<String, Relation> relations = new HashMap<>();
  private final Map<String, ViewInput> views = new HashMap<>();
  private boolean isStreaming;

  /** Adds a source whose event time is its first timestamp. */
  void addSource(String name, List<DataType.Field> fields) {
    String timeColumn =
        fields.stream()
            .filter(field -> field.type().equals(DataType.TIMESTAMP))
            .findFirst()
            .orElseThrow()
            .name();
    addRelation(
        name,
        new ScanSource.Kafka(new SourceDefinition(name, fields, timeColumn, 0, Map.of())),
        fields);
  }

  /** Adds a source with the primary key {@code k}, whose rows also have the columns of a change. */
  void addKeyedSource(String name, List<DataType.Field> fields, Map<String, String> options) {
    addRelation(
        name,
        new ScanSource.Kafka(
            new SourceDefinition(
                name, fields, null, 0, options, List.of(), Map.of(), List.of("k"))),
        fields);
  }

  void addTable(String name, List<DataType.Field> fields) {
    addRelation(name, new ScanSource.IcebergTable(name, ""), fields);
  }

  StreamPlan planOutput(String name, String sql, StreamTarget target) {
    IdAllocator ids = new IdAllocator();
    EvaluationContext context = createContext(0).toStreamContext();
    isStreaming = true;
    LogicalPlan logical =
        new SqlPlanner(this, context, ids).planQuery(SqlParser.parseQuery(sql), List.of());
    StreamPlan plan =
        StreamPlanner.planStream(
            logical.root(),
            createOptimizer(ids, context)::optimizeLogical,
            context,
            ids,
            target,
            scan -> views.get(getName(scan)));
    addTable(name, logical.fields());
    views.put(
        name,
        ViewInput.ofPlan(name, logical.fields().stream().map(DataType.Field::name).toList(), plan));
    return plan;
  }

  List<List<Object>> runQuery(
      String sql, long nowMicros, Function<String, List<List<Object>>> rowsByName) {
    IdAllocator ids = new IdAllocator();
    EvaluationContext context = createContext(nowMicros);
    isStreaming = false;
    PlanNode root =
        new SqlPlanner(this, context, ids).planQuery(SqlParser.parseQuery(sql), List.of()).root();
    return new PlanRunner(new TestContext(), 0)
        .runPlan(
            insertRows(
                Plans.selectColumns(
                    new DistinctAggregateRewriter(ids)
                        .rewritePlan(createOptimizer(ids, context).optimizeLogical(root)),
                    root.getOutputColumns()),
                rowsByName));
  }

  static List<ScalarValue> toScalars(List<Column> columns, List<Object> row) {
    return IntStream.range(0, row.size())
        .mapToObj(i -> TestRows.toScalar(columns.get(i).type(), row.get(i)))
        .toList();
  }

  static String getName(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.Kafka source
        ? source.definition().name()
        : ((ScanSource.IcebergTable) scan.source()).name();
  }

  /** Returns the values of the columns of {@code scan} in whole rows of its relation. */
  List<List<Object>> selectColumns(PlanNode.TableScan scan, List<List<Object>> rows) {
    List<String> names =
        scan.source() instanceof ScanSource.Kafka(SourceDefinition source, _)
            ? source.listScanColumns().stream().map(DataType.Field::name).toList()
            : ((Relation.Scan) relations.get(getName(scan)))
                .columns().stream().map(TableColumn::name).toList();
    return rows.stream()
        .map(row ->
            scan.columns().stream()
                .map(column -> row.get(names.indexOf(column.source().name())))
                .toList())
        .toList();
  }

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    return Optional.ofNullable(relations.get(name.name()));
  }

  @Override
  public boolean isStreaming() {
    return isStreaming;
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    return new TableStatistics(1000, Map.of());
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return List.of();
  }

  private void addRelation(String name, ScanSource source, List<DataType.Field> fields) {
    relations.put(
        name,
        new Relation.Scan(
            source,
            fields.stream().map(field -> TableColumn.of(field.name(), field.type())).toList()));
  }

  /** Replaces the scans of {@code node} by the rows of their relations. */
  PlanNode insertRows(PlanNode node, Function<String, List<List<Object>>> rowsByName) {
    if (node instanceof PlanNode.Materialize shared) {
      return Plans.selectColumns(insertRows(shared.input(), rowsByName), shared.outputs());
    }
    if (!(node instanceof PlanNode.TableScan scan)) {
      return node.mapInputs(input -> insertRows(input, rowsByName));
    }
    List<Column> columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
    List<List<ScalarValue>> rows =
        selectColumns(scan, rowsByName.apply(getName(scan))).stream()
            .map(row -> toScalars(columns, row))
            .toList();
    return Plans.selectColumns(
        Plans.addFilter(
            new PlanNode.Values(columns, rows), Expressions.splitConjuncts(scan.filter())),
        scan.outputs());
  }

  private Optimizer createOptimizer(IdAllocator ids, EvaluationContext context) {
    return new Optimizer(this, ids, context, new OptimizerSettings(1, 1, 1L << 30));
  }

  private static EvaluationContext createContext(long nowMicros) {
    return new EvaluationContext(nowMicros, 0, "UTC", "test");
  }
}
