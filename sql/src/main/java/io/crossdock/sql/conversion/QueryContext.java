package io.crossdock.sql.conversion;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.decorrelation.Decorrelator;
import io.crossdock.sql.decorrelation.Materializer;
import io.crossdock.sql.decorrelation.PlanSize;
import io.crossdock.sql.decorrelation.VolatileCalls;
import io.crossdock.sql.stream.StreamPlanner;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.sql.validation.AlgebraNodes.RecursiveUnion;
import io.crossdock.sql.validation.AlgebraNodes.WithQuery;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.jspecify.annotations.Nullable;

/** The state of one query's conversion. */
final class QueryContext {
  private static final class WorkTable {
    final EvaluatedRows rows;
    int readCount;

    WorkTable(EvaluatedRows rows) {
      this.rows = rows;
    }
  }

  final RelationResolver resolver;
  final EvaluationContext evaluationContext;
  final IdAllocator ids;
  final Coercions coercions;
  final Decorrelator decorrelator;
  final Materializer materializer;
  final WithQueries withQueries;
  final VolatileCalls volatileCalls = new VolatileCalls();

  /** Distinguishes the plans of one statement's recursive iterations. */
  final int iterationId;

  /** The columns of the latest conversion of each FROM item, which its subqueries follow. */
  private final IdentityHashMap<SqlValidatorNamespace, List<Column>> fromItemColumns =
      new IdentityHashMap<>();

  /** The columns that replace the keys of an aggregation with grouping sets. */
  private final Map<Column, Column> groupedColumns = new HashMap<>();

  private Map<Construct, Expression> boundValues = Map.of();

  /** The work tables of the enclosing recursive queries. */
  private final Map<WithQuery, WorkTable> workTables = new HashMap<>();

  private final Map<WithQuery, EvaluatedRows> recursionResults = new HashMap<>();

  /** The recursive queries that read no enclosing work table. All iterations share them. */
  private final Map<WithQuery, EvaluatedRows> invariantRecursionResults;

  /** The construct that is converted apart from its enclosing query; null for a whole query. */
  private final @Nullable String detachedFeature;

  /** False if only the types of the plan are used. */
  final boolean evaluatesRows;

  QueryContext(
      RelationResolver resolver,
      EvaluationContext evaluationContext,
      IdAllocator ids,
      List<Expression.Literal> parameters) {
    this.resolver = resolver;
    this.evaluationContext = evaluationContext;
    this.ids = ids;
    coercions = new Coercions(evaluationContext, parameters);
    materializer = new Materializer();
    withQueries = new WithQueries(materializer);
    iterationId = 0;
    decorrelator = new Decorrelator(ids, materializer, volatileCalls, resolver.isStreaming());
    invariantRecursionResults = new HashMap<>();
    detachedFeature = null;
    evaluatesRows = true;
  }

  private QueryContext(QueryContext parent, String detachedFeature, boolean evaluatesRows) {
    resolver = parent.resolver;
    evaluationContext = parent.evaluationContext;
    ids = new IdAllocator();
    coercions = parent.coercions;
    materializer = parent.materializer;
    withQueries = parent.withQueries;
    iterationId = withQueries.createIterationId();
    decorrelator = new Decorrelator(ids, materializer, volatileCalls, resolver.isStreaming());
    invariantRecursionResults = parent.invariantRecursionResults;
    workTables.putAll(parent.workTables);
    this.detachedFeature = detachedFeature;
    this.evaluatesRows = evaluatesRows;
  }

  /** Returns the state of one iteration of a recursive term, which is a plan of its own. */
  QueryContext startIteration(WithQuery workTable, EvaluatedRows rows) {
    QueryContext iteration = new QueryContext(this, RecursionEvaluator.FEATURE, evaluatesRows);
    iteration.workTables.put(workTable, new WorkTable(rows));
    return iteration;
  }

  QueryContext startTypeDerivation() {
    return new QueryContext(this, "a query that has (row).*", false);
  }

  /** Returns the rows of a recursive query, which all its references share. */
  EvaluatedRows evaluateRecursion(RecursiveUnion union) {
    EvaluatedRows rows = recursionResults.get(union.getWorkTable());
    if (rows != null) {
      // The reader of these rows depends on the work tables too.
      workTables.values().forEach(table -> table.readCount++);
      return rows;
    }
    rows = invariantRecursionResults.get(union.getWorkTable());
    if (rows == null) {
      int readCount = getWorkTableReadCount();
      rows = new RecursionEvaluator(this, union).evaluateUnion();
      boolean isInvariant = evaluatesRows && readCount == getWorkTableReadCount();
      (isInvariant ? invariantRecursionResults : recursionResults).put(union.getWorkTable(), rows);
    }
    return rows;
  }

  EvaluatedRows getWorkTableRows(WithQuery workTable) {
    WorkTable table = workTables.get(workTable);
    if (table == null) {
      throw QueryException.createUnsupported("(row).* in a recursive term");
    }
    table.readCount++;
    return table.rows;
  }

  /** Returns the number of converted references to the work tables of the enclosing queries. */
  int getWorkTableReadCount() {
    return workTables.values().stream().mapToInt(table -> table.readCount).sum();
  }

  Column createColumn(String name, DataType type) {
    return PlanSize.validateColumn(ids.createColumn(name, type));
  }

  Column copyColumn(Column column) {
    return coercions.modifiers.copyModifier(column, createColumn(column.name(), column.type()));
  }

  /** Returns a projection with a new column for each of {@code values}. */
  PlanNode projectValues(PlanNode input, List<? extends Expression> values) {
    return new PlanNode.Project(
        input,
        values.stream()
            .map(value ->
                new PlanNode.Assignment(
                    coercions.modifiers.copyModifier(
                        value,
                        createColumn(
                            value instanceof Column column ? column.name() : "value",
                            value.type())),
                    value))
            .toList());
  }

  /** Returns the rows of all {@code inputs}, which have the same column types. */
  PlanNode concatenateRows(List<PlanNode> inputs) {
    return inputs.size() == 1
        ? inputs.getFirst()
        : new PlanNode.UnionAll(
            inputs, inputs.getFirst().getOutputColumns().stream().map(this::copyColumn).toList());
  }

  /** Makes later subqueries read the items of a FROM clause from the leading {@code fields}. */
  void registerFromItems(RelNode from, List<Column> fields) {
    if (from instanceof AlgebraNodes.FromItem item) {
      fromItemColumns.put(item.getNamespace(), fields);
      return;
    }
    int startIndex = 0;
    for (RelNode input : from.getInputs()) {
      int endIndex = startIndex + input.getRowType().getFieldCount();
      registerFromItems(input, fields.subList(startIndex, endIndex));
      startIndex = endIndex;
    }
  }

  void registerGroupedColumn(Column key, Column replacement) {
    groupedColumns.put(key, replacement);
  }

  /** Runs {@code conversion} with {@code result} as the value of the outer aggregate {@code id}. */
  Expression bindValue(Construct reference, Expression result, Supplier<Expression> conversion) {
    Map<Construct, Expression> enclosingValues = boundValues;
    boundValues = new HashMap<>(enclosingValues);
    boundValues.put(reference, result);
    Expression expression = conversion.get();
    boundValues = enclosingValues;
    return expression;
  }

  Expression getBoundValue(Construct reference) {
    Expression result = boundValues.get(reference);
    if (result != null) {
      return result;
    }
    throw detachedFeature != null
        ? QueryException.createUnsupported("aggregates of an enclosing query in " + detachedFeature)
        : new QueryException(
            SqlState.GROUPING_ERROR,
            "aggregate functions are not allowed in the FROM clause of their own query");
  }

  Column getOuterColumn(Construct.OuterColumn reference) {
    List<Column> columns = fromItemColumns.get(reference.fromItem());
    if (columns == null && detachedFeature != null) {
      throw QueryException.createUnsupported("columns of an enclosing query in " + detachedFeature);
    }
    if (reference.index() == Objects.requireNonNull(columns).size()) {
      throw QueryException.createUnsupported(
          "a whole-row reference to an input of a FULL JOIN that has a subquery in its condition");
    }
    Column column = columns.get(reference.index());
    return groupedColumns.getOrDefault(column, column);
  }

  /** Returns the value of {@code expression}, which must be the same for all rows. */
  Expression.Literal evaluateConstant(Expression expression, String description) {
    if (!Expressions.findColumns(expression).isEmpty()) {
      throw QueryException.createUnsupported("columns in " + description);
    }
    checkFoldable(expression);
    return new Expression.Literal(
        expression.type(), ConstantFolder.evaluateConstant(expression, evaluationContext));
  }

  Expression foldConstants(Expression expression) {
    checkFoldable(expression);
    return ConstantFolder.foldConstants(expression, evaluationContext);
  }

  private void checkFoldable(Expression expression) {
    if (resolver.isStreaming()) {
      StreamPlanner.checkFunctions(expression);
    }
  }
}
