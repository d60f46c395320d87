package io.crossdock.master.statement;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Derives the columns of CREATE TABLE AS from its query. */
final class DerivedColumns {
  private DerivedColumns() {}

  static List<TableColumn> deriveColumns(LogicalPlan plan) {
    List<TableColumn> columns = new ArrayList<>();
    for (DataType.Field field : plan.fields()) {
      TableColumn column = TableColumn.of(field.name(), field.type());
      boolean hasInferredScale =
          field.type().kind() == TypeKind.NUMERIC
              && !field.type().isUnconstrainedNumeric()
              && !hasDeclaredScale(plan.root(), plan.root().getOutputColumns().get(columns.size()));
      columns.add(
          hasInferredScale
              ? column.withModifier(TypeModifier.ofInferredScale(field.type().scale()))
              : column);
    }
    return columns;
  }

  /**
   * Returns whether {@code column} is a table's column or a cast, whose scale PostgreSQL copies.
   */
  private static boolean hasDeclaredScale(PlanNode node, Column column) {
    int index = node.getOutputColumns().indexOf(column);
    return index >= 0
        && switch (node) {
          case PlanNode.TableScan scan ->
              scan.columns().stream()
                  .anyMatch(source ->
                      source.column().equals(column) && source.source().modifier() == null);
          case PlanNode.Project project ->
              switch (project.assignments().get(index).expression()) {
                case Column source -> hasDeclaredScale(project.input(), source);
                case Expression.Cast _ -> true;
                default -> false;
              };
          case PlanNode.UnionAll union ->
              union.inputs().stream()
                  .allMatch(input -> hasDeclaredScale(input, input.getOutputColumns().get(index)));
          default -> node.getInputs().stream().anyMatch(input -> hasDeclaredScale(input, column));
        };
  }
}
