package io.crossdock.master.statement;

import io.crossdock.master.catalog.Relation;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows of consecutive parameterized INSERT ... VALUES statements of one transaction and table.
 * Drivers send a batch as one statement per row, and one job writes all of them.
 */
final class InsertBuffer {
  /** The rows become part of a plan, which the master sends in one message. */
  private static final int MAX_BYTES = 2 << 20;

  private static final int MAX_VALUE_COUNT = 200_000;

  private final ParsedStatement firstStatement;
  private final PlannedQuery firstQuery;
  private final String tableId;
  private final List<TableColumn> columns;
  private final RowBuffer rows;

  InsertBuffer(ParsedStatement firstStatement, PlannedQuery firstQuery, StatementScope scope) {
    this.firstStatement = firstStatement;
    this.firstQuery = firstQuery;
    Relation table = getTarget(firstStatement, scope);
    tableId = table.id();
    columns = scope.loadTable(table).getColumns();
    rows = new RowBuffer(getRowTypes(firstQuery));
  }

  ParsedStatement getFirstStatement() {
    return firstStatement;
  }

  /**
   * Adds {@code newRows}, the result of {@code query}, unless they have another target or a NULL in
   * a NOT NULL column, which the write of their own statement must report.
   */
  boolean tryAddRows(
      ParsedStatement insert,
      PlannedQuery query,
      List<List<ScalarValue>> newRows,
      StatementScope scope) {
    if (!hasSameTarget(insert, scope)
        || !getRowTypes(query).equals(getRowTypes(firstQuery))
        || newRows.stream().anyMatch(this::violatesNotNull)) {
      return false;
    }
    newRows.forEach(rows::appendValues);
    return true;
  }

  boolean isFull() {
    return rows.getRetainedBytes() >= MAX_BYTES
        || rows.getRowCount() >= MAX_VALUE_COUNT / columns.size();
  }

  WritePlan planWrite(String writeId, StatementScope scope) {
    StatementAuthorizer.authorizeStatement(firstStatement.statement(), scope);
    Relation table = getTarget(firstStatement, scope);
    if (!hasSameTarget(firstStatement, scope)) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: another transaction replaced or altered table \"%s\""
              .formatted(table.name()));
    }
    LogicalPlan first = firstQuery.logical();
    PlanNode values =
        new PlanNode.Values(
            first.root().getOutputColumns(), LocalEvaluator.readRows(rows.getBatch()));
    PlannedQuery query =
        new PlannedQuery(
            new LogicalPlan(values, first.fields(), List.of()), firstQuery.ids(), false);
    return WritePlan.buildPlan(writeId, WritePlan.Mode.APPEND, table, query, null, scope);
  }

  private boolean violatesNotNull(List<ScalarValue> row) {
    return IntStream.range(0, columns.size())
        .anyMatch(i -> !columns.get(i).nullable() && row.get(i).equals(ScalarValue.ofNull()));
  }

  private boolean hasSameTarget(ParsedStatement insert, StatementScope scope) {
    Relation table = getTarget(insert, scope);
    return table.id().equals(tableId) && scope.loadTable(table).getColumns().equals(columns);
  }

  private static List<DataType> getRowTypes(PlannedQuery query) {
    return query.logical().root().getOutputTypes();
  }

  private static Relation getTarget(ParsedStatement insert, StatementScope scope) {
    return scope.getWritableTable(((Statement.Insert) insert.statement()).table());
  }
}
