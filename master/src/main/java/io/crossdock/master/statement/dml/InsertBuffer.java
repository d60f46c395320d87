package io.crossdock.master.statement.dml;

import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.query.LocalEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.Replanner;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.PartitionTransforms;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The rows of consecutive parameterized INSERT ... VALUES statements of one transaction and table.
 * Drivers send a batch as one statement per row, and one job writes all of them.
 */
public final class InsertBuffer {
  /** The rows become part of a plan, which the master sends in one message. */
  private static final int MAX_BYTES = 2 << 20;

  private static final int MAX_VALUE_COUNT = 200_000;

  /** Buffers with equal targets can be merged. */
  public record Target(
      QualifiedName writtenName,
      String tableId,
      List<TableColumn> columns,
      List<DataType> rowTypes) {}

  private final ParsedStatement firstStatement;
  private final PlannedQuery firstQuery;
  private final String tableId;
  private final List<TableColumn> columns;
  private final RowBuffer rows;

  /** Only for validating partition values; the write has a target of its own. */
  private final WriteTarget validationTarget;

  public InsertBuffer(
      ParsedStatement firstStatement, PlannedQuery firstQuery, StatementScope scope) {
    this.firstStatement = firstStatement;
    this.firstQuery = firstQuery;
    Relation table = resolveTable(firstStatement, scope);
    tableId = table.id();
    columns = scope.loadTable(table).getColumns();
    rows = new RowBuffer(getRowTypes(firstQuery));
    validationTarget = scope.loadTable(table).createWriteTarget("");
  }

  private InsertBuffer(InsertBuffer template) {
    firstStatement = template.firstStatement;
    firstQuery = template.firstQuery;
    tableId = template.tableId;
    columns = template.columns;
    rows = new RowBuffer(getRowTypes(firstQuery));
    validationTarget = template.validationTarget;
  }

  /** Returns a new buffer with the rows of {@code buffers}, which have equal targets. */
  public static InsertBuffer mergeBuffers(List<InsertBuffer> buffers) {
    InsertBuffer merged = new InsertBuffer(buffers.getFirst());
    buffers.forEach(buffer -> merged.rows.appendBatch(buffer.rows.getBatch()));
    return merged;
  }

  public Target getTarget() {
    return new Target(
        ((Statement.Insert) firstStatement.statement()).table(),
        tableId,
        columns,
        getRowTypes(firstQuery));
  }

  public ParsedStatement getFirstStatement() {
    return firstStatement;
  }

  /**
   * Adds {@code newRows}, the result of {@code query}, unless they have another target or a NULL in
   * a NOT NULL column, which the write of their own statement must report.
   */
  public boolean tryAddRows(
      ParsedStatement insert,
      PlannedQuery query,
      List<List<ScalarValue>> newRows,
      StatementScope scope) {
    if (!hasSameTarget(insert, scope)
        || !getRowTypes(query).equals(getRowTypes(firstQuery))
        || newRows.stream().anyMatch(row -> violatesNotNull(columns, row))) {
      return false;
    }
    RowBuffer statementRows = new RowBuffer(getRowTypes(query));
    newRows.forEach(statementRows::appendValues);
    RowBatch batch = statementRows.getBatch();
    // A value that the table cannot store fails this statement, not the write of the whole buffer.
    StoredNumerics.convertBatch(batch);
    PartitionTransforms.applyTransforms(
        validationTarget, batch, PartitionTransforms.createPartitionColumns(validationTarget));
    rows.appendBatch(batch);
    return true;
  }

  /** Returns the used part of the limits of one write; 1 is full. */
  public double getFillRatio() {
    return Math.max(
        (double) rows.getRetainedBytes() / MAX_BYTES,
        (double) rows.getRowCount() * columns.size() / MAX_VALUE_COUNT);
  }

  public WritePlan planWrite(String writeId, StatementScope scope) {
    new StatementAuthorizer(scope).checkWrite(firstStatement.statement());
    Relation table = resolveTable(firstStatement, scope);
    if (!table.id().equals(tableId)) {
      throw createConflict("replaced table", table.name());
    }
    LogicalPlan first = firstQuery.logical();
    PlanNode.Values values =
        new PlanNode.Values(
            first.root().getOutputColumns(), LocalEvaluator.readRows(rows.getBatch()));
    List<TableColumn> currentColumns = scope.loadTable(table).getColumns();
    LogicalPlan plan =
        new LogicalPlan(
            currentColumns.equals(columns) ? values : convertRows(values, currentColumns),
            currentColumns.stream()
                .map(column -> new DataType.Field(column.name(), column.type()))
                .toList(),
            List.of());
    PlannedQuery query = new PlannedQuery(plan, firstQuery.ids(), false);
    return WritePlan.buildPlan(
        writeId, WritePlan.Mode.APPEND, table, query, null, new Replanner(), scope);
  }

  /** Applies the column changes of other transactions to {@code values}, by field id. */
  private PlanNode convertRows(PlanNode.Values values, List<TableColumn> currentColumns) {
    Map<Integer, Column> inputsByFieldId = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      int index = i;
      TableColumn column = columns.get(index);
      if (currentColumns.stream().noneMatch(current -> current.fieldId() == column.fieldId())
          && values.rows().stream().anyMatch(row -> !row.get(index).isNull())) {
        throw createConflict("dropped column", column.name());
      }
      inputsByFieldId.put(column.fieldId(), values.getOutputColumns().get(index));
    }
    List<PlanNode.Assignment> assignments = new ArrayList<>();
    for (TableColumn column : currentColumns) {
      Expression input =
          Objects.requireNonNullElse(
              inputsByFieldId.get(column.fieldId()), Expression.Literal.ofNull(column.type()));
      assignments.add(
          new PlanNode.Assignment(
              firstQuery.ids().createColumn(column.name(), column.type()),
              input.type().equals(column.type())
                  ? input
                  : new Expression.Cast(input, column.type())));
    }
    return new PlanNode.Project(values, assignments);
  }

  private static QueryException createConflict(String action, String name) {
    return new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: another transaction %s \"%s\"".formatted(action, name));
  }

  private static boolean violatesNotNull(List<TableColumn> fields, List<ScalarValue> row) {
    return IntStream.range(0, fields.size())
        .anyMatch(i -> violatesNotNull(fields.get(i), row.get(i)));
  }

  private static boolean violatesNotNull(TableColumn field, ScalarValue value) {
    if (!(value instanceof ScalarValue.ListValue(List<ScalarValue> values))) {
      return !field.nullable() && value.isNull();
    }
    List<TableColumn> children = field.children();
    return switch (field.type().kind()) {
      case ARRAY ->
          values.stream().anyMatch(element -> violatesNotNull(children.getFirst(), element));
      case MAP ->
          values.stream()
              .anyMatch(entry ->
                  entry instanceof ScalarValue.ListValue(List<ScalarValue> pair)
                      && violatesNotNull(children, pair));
      default -> violatesNotNull(children, values);
    };
  }

  private boolean hasSameTarget(ParsedStatement insert, StatementScope scope) {
    Relation table = resolveTable(insert, scope);
    return table.id().equals(tableId) && scope.loadTable(table).getColumns().equals(columns);
  }

  private static List<DataType> getRowTypes(PlannedQuery query) {
    return query.logical().root().getOutputTypes();
  }

  private static Relation resolveTable(ParsedStatement insert, StatementScope scope) {
    return scope.getWritableTable(((Statement.Insert) insert.statement()).table());
  }
}
