package io.crossdock.master.statement.dml;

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
      TypeModifier modifier = plan.modifiers().get(columns.size());
      if (field.type().kind() == TypeKind.NUMERIC) {
        // A declared precision is part of the type.
        modifier =
            modifier == null && !field.type().isUnconstrainedNumeric()
                ? TypeModifier.ofInferredScale(field.type().scale())
                : null;
      }
      columns.add(TableColumn.of(field.name(), field.type()).withModifier(modifier));
    }
    return columns;
  }
}
