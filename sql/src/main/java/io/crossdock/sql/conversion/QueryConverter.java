package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.sql.validation.AnalyzedQuery;
import io.crossdock.sql.validation.AnalyzedRowChange;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;

/** Converts one analyzed query, and gives its plan the columns that the statement requires. */
public final class QueryConverter {
  private final QueryContext context;

  public QueryConverter(
      RelationResolver resolver,
      EvaluationContext evaluationContext,
      IdAllocator ids,
      List<Expression.Literal> parameters) {
    context = new QueryContext(resolver, evaluationContext, ids, parameters);
  }

  public LogicalPlan convertQuery(AnalyzedQuery query) {
    ConvertedPlan plan = new RelationConverter(context).convertNode(query.root());
    return createPlan(
        plan.node(),
        query.columnNames(),
        plan.fields().stream().map(this::applyDeclaredLength).toList());
  }

  /**
   * As in PostgreSQL, the column for a result such as {@code max(char_column)} has no length, and
   * that for a UNION of one length has it. A view keeps BPCHAR, to match the views that it
   * replaces.
   */
  private Expression applyDeclaredLength(Column field) {
    TypeModifier modifier = context.coercions.modifiers.findModifier(field);
    if (modifier == null) {
      return CharPadding.padValue(field);
    } else if (!field.type().isBpchar()) {
      return field;
    }
    return context.resolver.isStreaming()
        ? DeclaredModifiers.copyLeaf(field)
        : context.coercions.castExplicitly(
            field, new TypeName("bpchar", DataType.ofChar(modifier.value()), modifier.value()));
  }

  public LogicalPlan convertClientQuery(AnalyzedQuery query) {
    ConvertedPlan plan = new RelationConverter(context).convertClientResult(query.root());
    return createPlan(plan.node(), query.columnNames(), plan.fields());
  }

  /** Returns the type of the only column of a query. */
  public DataType deriveType(RelNode query) {
    return new RelationConverter(context.startTypeDerivation())
        .convertNode(query)
        .fields()
        .getFirst()
        .type();
  }

  public LogicalPlan convertInsert(
      AnalyzedQuery query, List<TableColumn> tableColumns, List<String> columnNames) {
    PlanNode rows =
        new AssignmentConverter(context, tableColumns).convertRows(query.root(), columnNames);
    return createPlan(
        rows, tableColumns.stream().map(TableColumn::name).toList(), rows.getOutputColumns());
  }

  public LogicalPlan convertRowChange(AnalyzedRowChange change, boolean writesDeletionVectors) {
    PlanNode rows = new RowChangeConverter(context, change, writesDeletionVectors).convertChange();
    List<Column> columns = rows.getOutputColumns();
    return createPlan(rows, columns.stream().map(Column::name).toList(), columns);
  }

  private LogicalPlan createPlan(
      PlanNode input, List<String> names, List<? extends Expression> values) {
    // A subquery above an aggregation can name a column that the aggregation has dropped.
    Set<Column> unboundColumns = OuterColumns.findOuterColumns(input);
    if (!unboundColumns.isEmpty()) {
      throw new QueryException(
          SqlState.GROUPING_ERROR,
          "subquery uses ungrouped column \""
              + unboundColumns.iterator().next().name()
              + "\" from outer query");
    }
    List<Assignment> assignments =
        IntStream.range(0, names.size())
            .mapToObj(i ->
                new Assignment(
                    context.createColumn(names.get(i), values.get(i).type()), values.get(i)))
            .toList();
    Map<Integer, TypeModifier> modifiers = new HashMap<>();
    for (int i = 0; i < names.size(); i++) {
      TypeModifier modifier = context.coercions.modifiers.findModifier(values.get(i));
      if (modifier != null && !modifier.typeName().equals(TypeName.SINGLE_BYTE_CHAR)) {
        modifiers.put(i, modifier);
      }
    }
    return new LogicalPlan(
        new PlanNode.Project(context.withQueries.inlineEvaluatedRows(input), assignments),
        assignments.stream()
            .map(assignment ->
                new DataType.Field(assignment.column().name(), assignment.column().type()))
            .toList(),
        context.coercions.getParameterTypes(),
        modifiers);
  }
}
