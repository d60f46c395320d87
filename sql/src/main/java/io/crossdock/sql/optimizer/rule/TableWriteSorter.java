package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * Sorts the input of a write by the table's partition values and then by its sort order, so that a
 * task has one open file at a time. The sort is local to each task.
 */
public final class TableWriteSorter {
  private final IdAllocator idAllocator;

  public TableWriteSorter(IdAllocator idAllocator) {
    this.idAllocator = idAllocator;
  }

  public static boolean isSorted(WriteTarget target) {
    return !target.partitionFields().isEmpty() || !target.sortFields().isEmpty();
  }

  /** Returns the columns of the partition values in the sort that {@link #sortWrite} added. */
  public static List<Column> getPartitionKeys(WriteTarget target, Sort sort) {
    return sort.keys().stream()
        .limit(target.partitionFields().size())
        .map(SortKey::column)
        .toList();
  }

  public PlanNode sortWrite(PlanNode plan) {
    if (!(plan instanceof TableWrite write) || !isSorted(write.target())) {
      return plan;
    }
    List<Assignment> partitionValues = new ArrayList<>();
    List<SortKey> keys = new ArrayList<>();
    for (WriteTarget.PartitionField field : write.target().partitionFields()) {
      Expression value = createPartitionKey(write.columns().get(field.columnIndex()), field);
      Column column = idAllocator.createColumn("partition_value", value.type());
      partitionValues.add(new Assignment(column, value));
      keys.add(SortKey.ofAscending(column));
    }
    for (WriteTarget.SortField field : write.target().sortFields()) {
      keys.add(
          new SortKey(
              write.columns().get(field.columnIndex()), !field.descending(), field.nullsFirst()));
    }
    return new TableWrite(
        new Sort(Plans.addColumns(write.input(), partitionValues), keys),
        write.target(),
        write.columns(),
        write.changes());
  }

  private static Expression createPartitionKey(Column column, WriteTarget.PartitionField field) {
    return field.transform() == WriteTarget.Transform.IDENTITY
        ? column
        : FunctionRegistry.createCall(
            "iceberg_transform",
            List.of(
                column,
                Literal.ofText(field.transform().name()),
                Literal.ofLong(DataType.INTEGER, field.parameter())));
  }
}
