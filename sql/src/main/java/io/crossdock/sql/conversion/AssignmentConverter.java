package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.jspecify.annotations.Nullable;

/** Converts the values of INSERT and UPDATE to the columns of a table. */
final class AssignmentConverter {
  private final QueryContext context;
  private final List<TableColumn> tableColumns;
  private final List<String> tableColumnNames;

  AssignmentConverter(QueryContext context, List<TableColumn> tableColumns) {
    this.context = context;
    this.tableColumns = tableColumns;
    tableColumnNames = tableColumns.stream().map(TableColumn::name).toList();
  }

  /** Returns the rows of an INSERT, with one column per table column. */
  PlanNode convertRows(RelNode query, List<String> columnNames) {
    int valueCount = query.getRowType().getFieldCount();
    List<TableColumn> targets = resolveTargets(columnNames, valueCount);
    ConvertedPlan plan =
        query instanceof LogicalProject project && ValuesConverter.isValues(project)
            ? new ValuesConverter(context)
                .convertValues(
                    project, targets.stream().map(AssignmentConverter::createValuesField).toList())
            : new RelationConverter(context).convertNode(query);
    return context.projectValues(
        plan.node(),
        assignValues(
            columnNames,
            IntStream.range(0, valueCount).mapToObj(plan::getUntypedField).toList(),
            null));
  }

  /**
   * Returns one value per table column.
   *
   * @param columnNames the column of each value; empty for the leading ones
   * @param oldValues the values of the other columns; null for their defaults
   */
  List<Expression> assignValues(
      List<String> columnNames, List<Expression> values, @Nullable List<Column> oldValues) {
    List<TableColumn> targets = resolveTargets(columnNames, values.size());
    List<Expression> row = new ArrayList<>();
    for (TableColumn column : tableColumns) {
      int index = targets.indexOf(column);
      if (index >= 0) {
        row.add(convertValue(values.get(index), column));
      } else {
        row.add(
            oldValues == null
                ? Expression.Literal.ofNull(column.type())
                : oldValues.get(row.size()));
      }
    }
    return row;
  }

  /** Leaves the digits of a VALUES item to the check of an inferred scale. */
  private static DataType.Field createValuesField(TableColumn column) {
    DataType.Field field = createField(column);
    return column.modifier() != null && column.modifier().hasInferredScale()
        ? new DataType.Field(field.name(), DataType.NUMERIC)
        : field;
  }

  private Expression convertValue(Expression value, TableColumn column) {
    Coercions coercions = context.coercions;
    Expression converted = coercions.convertForAssignment(value, createField(column));
    TypeModifier modifier = column.modifier();
    if (modifier != null && modifier.isPaddedLength()) {
      return converted;
    }
    if (modifier == null || !modifier.hasInferredScale()) {
      return coercions.applyModifier(converted, modifier);
    }
    if (value.type().equals(column.type())) {
      return converted;
    }
    return coercions.convertType(
        coercions.createCall(
            "check_scale",
            List.of(
                coercions.convertType(value, DataType.NUMERIC),
                Expression.Literal.ofLong(DataType.BIGINT, modifier.value()))),
        column.type());
  }

  private List<TableColumn> resolveTargets(List<String> columnNames, int valueCount) {
    List<String> targetNames = columnNames.isEmpty() ? tableColumnNames : columnNames;
    if (valueCount > targetNames.size()
        || (valueCount < targetNames.size() && !columnNames.isEmpty())) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "INSERT has %d expressions for %d target columns"
              .formatted(valueCount, targetNames.size()));
    }
    List<TableColumn> targets = new ArrayList<>();
    for (String name : targetNames.subList(0, valueCount)) {
      if (!tableColumnNames.contains(name)) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN,
            "column \"" + name + "\" of the target table does not exist");
      } else if (targetNames.indexOf(name) < targets.size()) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
      targets.add(tableColumns.get(tableColumnNames.indexOf(name)));
    }
    return targets;
  }

  private static DataType.Field createField(TableColumn column) {
    return new DataType.Field("column \"" + column.name() + "\"", column.type());
  }
}
