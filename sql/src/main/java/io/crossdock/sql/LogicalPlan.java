package io.crossdock.sql;

import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;

/**
 * A query's plan before optimization.
 *
 * @param fields the names and types of the root's outputs, which are distinct columns. Names can
 *     repeat, and no type is UNKNOWN
 * @param parameterTypes the declared or inferred type of each {@code $n}
 * @param modifiers by field index, the length or precision that a table column or cast declares
 */
public record LogicalPlan(
    PlanNode root,
    List<DataType.Field> fields,
    List<DataType> parameterTypes,
    Map<Integer, TypeModifier> modifiers) {
  public LogicalPlan(PlanNode root, List<DataType.Field> fields, List<DataType> parameterTypes) {
    this(root, fields, parameterTypes, Map.of());
  }

  /** Returns whether an output column is a column of a scan that no expression has changed. */
  public boolean isScannedColumn(int fieldIndex) {
    return isScannedColumn(root, root.getOutputColumns().get(fieldIndex));
  }

  private static boolean isScannedColumn(PlanNode node, Column column) {
    return switch (node) {
      case PlanNode.TableScan scan -> scan.outputs().contains(column);
      case PlanNode.Project project ->
          project.assignments().stream()
              .anyMatch(assignment ->
                  assignment.column().equals(column)
                      && assignment.expression() instanceof Column source
                      && isScannedColumn(project.input(), source));
      default -> node.getInputs().stream().anyMatch(input -> isScannedColumn(input, column));
    };
  }
}
