package io.crossdock.plan.table;

import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The row lineage of Iceberg format version 3. A row without stored values inherits them from its
 * file, so a write that moves the row to another file must store them.
 */
public final class RowLineage {
  private static final TableColumn ROW_ID = createColumn(107, "_row_id");
  private static final TableColumn LAST_UPDATE = createColumn(108, "_last_updated_sequence_number");

  /** A scan can produce this column: {@link FileSplit#firstRowId}. No file stores it. */
  public static final TableColumn FILE_FIRST_ROW_ID = createColumn(198, "_file_first_row_id");

  /** A scan can produce this column: {@link FileSplit#sequenceNumber}. No file stores it. */
  public static final TableColumn FILE_SEQUENCE_NUMBER = createColumn(199, "_file_sequence_number");

  private RowLineage() {}

  /** Returns the columns of a file with moved rows. Readers find the last two by field id. */
  static List<TableColumn> appendColumns(List<TableColumn> tableColumns) {
    List<String> names = tableColumns.stream().map(TableColumn::name).toList();
    List<TableColumn> columns = new ArrayList<>(tableColumns);
    for (TableColumn column : List.of(ROW_ID, LAST_UPDATE)) {
      String name = column.name();
      while (names.contains(name)) {
        name = "_" + name;
      }
      columns.add(new TableColumn(column.fieldId(), name, column.type(), true, List.of()));
    }
    return columns;
  }

  /** Returns a scan of {@code columns}, then of the inputs of {@link #createValues}. */
  public static PlanNode.TableScan createScan(
      ScanSource source, List<TableColumn> columns, IdAllocator ids) {
    return PlanNode.TableScan.of(
        ids.createScanId(),
        source,
        Stream.concat(
                columns.stream(),
                Stream.of(
                    ROW_ID,
                    LAST_UPDATE,
                    FILE_FIRST_ROW_ID,
                    FILE_SEQUENCE_NUMBER,
                    TableColumn.ROW_POSITION))
            .map(column ->
                new PlanNode.ScanColumn(ids.createColumn(column.name(), column.type()), column))
            .toList());
  }

  /** Returns the values of the stored columns for an unchanged row of {@code scan}. */
  public static List<Expression> createValues(PlanNode.TableScan scan) {
    Expression inheritedId =
        new Expression.Call(
            "+",
            List.of(scan.getColumn(FILE_FIRST_ROW_ID), scan.getColumn(TableColumn.ROW_POSITION)),
            DataType.BIGINT);
    return List.of(
        new Expression.Coalesce(List.of(scan.getColumn(ROW_ID), inheritedId)),
        new Expression.Coalesce(
            List.of(scan.getColumn(LAST_UPDATE), scan.getColumn(FILE_SEQUENCE_NUMBER))));
  }

  private static TableColumn createColumn(int reservedIndex, String name) {
    return new TableColumn(
        Integer.MAX_VALUE - reservedIndex, name, DataType.BIGINT, true, List.of());
  }
}
