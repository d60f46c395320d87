package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.RowLineage;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the input of the write of a row change as the branches of a union. A branch outputs the
 * table's columns, those of {@link RowLineage}, and the {@link PlanNode.ChangeColumns}.
 */
abstract sealed class ChangeWriter permits CopyOnWriteWriter, MergeOnReadWriter {
  static final Literal ONE_ROW = Literal.ofLong(DataType.BIGINT, 1);
  static final Literal NO_ROWS = Literal.ofLong(DataType.BIGINT, 0);
  static final Literal NO_FILE = Literal.ofNull(DataType.TEXT);
  static final Literal INHERITED = Literal.ofNull(DataType.BIGINT);
  static final List<Expression> NEW_LINEAGE = List.of(INHERITED, INHERITED);

  /** The columns of {@link #createChanges}: those of {@link RowAddress}, this one, the values. */
  static final int IS_DELETED_INDEX = 3;

  /** {@code file} and {@code position} identify a row of the target. */
  record RowAddress(Column file, Column position, Column rowId) {
    static RowAddress of(List<Column> columns) {
      return new RowAddress(columns.get(0), columns.get(1), columns.get(2));
    }

    List<Column> listColumns() {
      return List.of(file, position, rowId);
    }

    List<Column> getKey() {
      return List.of(file, position);
    }
  }

  /** A scan of the table's {@code values}, with the address and the lineage of each row. */
  record TargetScan(
      PlanNode node, List<Column> values, RowAddress address, Expression lastUpdate) {}

  final QueryContext context;
  final ScanSource.IcebergTable table;
  final List<TableColumn> columns;
  private final TableColumn fileColumn;

  ChangeWriter(
      QueryContext context,
      ScanSource.IcebergTable table,
      List<TableColumn> columns,
      TableColumn fileColumn) {
    this.context = context;
    this.table = table;
    this.columns = columns;
    this.fileColumn = fileColumn;
  }

  /**
   * Returns the branches that apply {@link #createChanges changes}, at most one to each row.
   *
   * @param updatedNames the columns that any change assigns
   * @param isCounted whether the command tag counts the changes
   */
  abstract List<PlanNode> applyByPosition(
      PlanNode changes, Set<String> updatedNames, boolean isCounted);

  /**
   * Like {@link #applyByPosition} for a deterministic filter of {@code searchScan}, whose second
   * evaluation costs less than an exchange of the changes.
   *
   * @param updatedRows the {@link #createUpdatedRows new versions}; null to delete the rows
   */
  abstract List<PlanNode> applyByPredicate(
      TargetScan searchScan,
      PlanNode.Filter matches,
      @Nullable PlanNode updatedRows,
      boolean isCounted);

  /** Returns the values of the change columns in a row to write. */
  abstract List<Expression> createChangeValues(Expression changedRowCount);

  /** Returns a scan that searches for the rows to change. */
  TargetScan createSearchScan() {
    return createScan(table);
  }

  /** Returns rows for {@link #applyByPosition}. {@code values} has one value per table column. */
  PlanNode createChanges(
      PlanNode input, RowAddress address, boolean isDeleted, List<Expression> values) {
    List<Expression> outputs = new ArrayList<>(address.listColumns());
    outputs.add(Literal.ofBoolean(isDeleted));
    outputs.addAll(isDeleted ? createNulls() : values);
    return context.projectValues(input, outputs);
  }

  /** An updated row inherits the sequence number of the new file. */
  PlanNode createUpdatedRows(
      PlanNode input, RowAddress address, List<? extends Expression> values) {
    return createBranch(
        input, values, List.of(address.rowId(), INHERITED), createChangeValues(NO_ROWS));
  }

  PlanNode createInsertedRows(
      PlanNode input, List<? extends Expression> values, Expression changedRowCount) {
    return createBranch(input, values, NEW_LINEAGE, createChangeValues(changedRowCount));
  }

  PlanNode createEmptyRows() {
    return createInsertedRows(new PlanNode.Values(List.of(), List.of()), createNulls(), NO_ROWS);
  }

  TargetScan createScan(ScanSource source) {
    PlanNode.TableScan scan =
        RowLineage.createScan(
            source, Stream.concat(columns.stream(), Stream.of(fileColumn)).toList(), context.ids);
    List<Expression> lineage = RowLineage.createValues(scan);
    Column rowId = context.createColumn("row_id", DataType.BIGINT);
    return new TargetScan(
        LogicalNodes.appendColumn(scan, rowId, lineage.getFirst()),
        scan.outputs().subList(0, columns.size()),
        new RowAddress(scan.getColumn(fileColumn), scan.getColumn(TableColumn.ROW_POSITION), rowId),
        lineage.getLast());
  }

  /** Returns a branch whose rows only name files. */
  PlanNode createFileRows(PlanNode input, List<Expression> changeValues) {
    return createBranch(input, createNulls(), NEW_LINEAGE, changeValues);
  }

  PlanNode createBranch(
      PlanNode input,
      List<? extends Expression> values,
      List<Expression> lineage,
      List<Expression> changeValues) {
    List<Expression> outputs = new ArrayList<>(values);
    outputs.addAll(lineage);
    outputs.addAll(changeValues);
    return context.projectValues(input, outputs);
  }

  private List<Literal> createNulls() {
    return columns.stream().map(column -> Literal.ofNull(column.type())).toList();
  }
}
