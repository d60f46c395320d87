package io.crossdock.sql.conversion;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.decorrelation.Decorrelator;
import io.crossdock.sql.decorrelation.PlanSize;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.validation.AlgebraNodes.RecursiveUnion;
import io.crossdock.sql.validation.AlgebraNodes.WithQuery;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.jspecify.annotations.Nullable;

/** The state of one query's conversion. */
final class QueryContext {
  final RelationResolver resolver;
  final EvaluationContext evaluationContext;
  final IdAllocator ids;
  final Coercions coercions;
  final Decorrelator decorrelator;

  /** The columns of the latest conversion of each FROM item, which its subqueries follow. */
  private final IdentityHashMap<SqlValidatorNamespace, List<Column>> fromItemColumns =
      new IdentityHashMap<>();

  /** The columns that replace the keys of an aggregation with grouping sets. */
  private final Map<Column, Column> groupedColumns = new HashMap<>();

  /** The rows of the work tables and of the evaluated WITH queries. */
  private final Map<WithQuery, EvaluatedRows> withQueryRows = new HashMap<>();

  private final Map<WithQuery, EvaluatedRows> recursionResults = new HashMap<>();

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
    decorrelator = new Decorrelator(ids);
    detachedFeature = null;
    evaluatesRows = true;
  }

  private QueryContext(QueryContext parent, String detachedFeature, boolean evaluatesRows) {
    resolver = parent.resolver;
    evaluationContext = parent.evaluationContext;
    ids = new IdAllocator();
    coercions = parent.coercions;
    decorrelator = new Decorrelator(ids);
    withQueryRows.putAll(parent.withQueryRows);
    this.detachedFeature = detachedFeature;
    this.evaluatesRows = evaluatesRows;
  }

  /** Returns the state of one iteration of a recursive term, which is a plan of its own. */
  QueryContext startIteration(WithQuery workTable, EvaluatedRows rows) {
    QueryContext iteration = new QueryContext(this, RecursionEvaluator.FEATURE, evaluatesRows);
    iteration.withQueryRows.put(workTable, rows);
    return iteration;
  }

  QueryContext startTypeDerivation() {
    return new QueryContext(this, "a query that has (row).*", false);
  }

  /** Returns the rows of a recursive query, which all its references share. */
  EvaluatedRows evaluateRecursion(RecursiveUnion union) {
    EvaluatedRows rows = recursionResults.get(union.getWorkTable());
    if (rows == null) {
      rows = new RecursionEvaluator(this, union).evaluateUnion();
      recursionResults.put(union.getWorkTable(), rows);
    }
    return rows;
  }

  EvaluatedRows getWorkTableRows(WithQuery workTable) {
    EvaluatedRows rows = withQueryRows.get(workTable);
    if (rows == null) {
      throw QueryException.createUnsupported("(row).* in a recursive term");
    }
    return rows;
  }

  /** Returns the rows of the first evaluation of a WITH query whose evaluations could differ. */
  EvaluatedRows evaluateOnce(WithQuery query, ConvertedPlan plan) {
    String feature =
        "several evaluations of a WITH query that has a volatile function or LIMIT without ORDER BY";
    if (detachedFeature != null && evaluatesRows) {
      throw QueryException.createUnsupported(feature + " in " + detachedFeature);
    }
    return withQueryRows.computeIfAbsent(
        query, _ -> EvaluatedRows.evaluatePlan(this, plan.node(), plan.fields(), feature));
  }

  Column createColumn(String name, DataType type) {
    return PlanSize.validateColumn(ids.createColumn(name, type));
  }

  Column copyColumn(Column column) {
    return createColumn(column.name(), column.type());
  }

  void registerFromItem(SqlValidatorNamespace fromItem, List<Column> columns) {
    fromItemColumns.put(fromItem, columns);
  }

  void registerGroupedColumn(Column key, Column replacement) {
    groupedColumns.put(key, replacement);
  }

  Column getOuterColumn(Construct.OuterColumn reference) {
    List<Column> columns = fromItemColumns.get(reference.fromItem());
    if (columns == null && detachedFeature != null) {
      throw QueryException.createUnsupported("columns of an enclosing query in " + detachedFeature);
    }
    Column column = Objects.requireNonNull(columns).get(reference.index());
    return groupedColumns.getOrDefault(column, column);
  }

  /** Returns the value of {@code expression}, which must be the same for all rows. */
  Expression.Literal evaluateConstant(Expression expression, String description) {
    if (!Expressions.findColumns(expression).isEmpty()) {
      throw QueryException.createUnsupported("columns in " + description);
    }
    return new Expression.Literal(
        expression.type(), ConstantFolder.evaluateConstant(expression, evaluationContext));
  }

  Expression foldConstants(Expression expression) {
    return ConstantFolder.foldConstants(expression, evaluationContext);
  }
}
