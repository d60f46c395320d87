package io.crossdock.sql.conversion;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.conversion.ChangeWriter.RowAddress;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Marks the changed rows in deletion vectors. Its branches are the new versions of the rows, and
 * one row with the positions of each file. See journal/merge-on-read.md.
 */
final class MergeOnReadWriter extends ChangeWriter {
  private static final DataType POSITIONS_TYPE = DataType.ofArray(DataType.BIGINT);

  MergeOnReadWriter(
      QueryContext context, ScanSource.IcebergTable table, List<TableColumn> columns) {
    super(context, table, columns, TableColumn.FILE_VERSION);
  }

  @Override
  List<PlanNode> applyByPosition(PlanNode changes, Set<String> updatedNames, boolean isCounted) {
    if (updatedNames.isEmpty()) {
      return List.of(
          collectPositions(changes, RowAddress.of(changes.getOutputColumns()), isCounted));
    }
    PlanNode shared = context.materializer.materializeRows(changes);
    List<Column> outputs = shared.getOutputColumns();
    RowAddress address = RowAddress.of(outputs);
    return List.of(
        createUpdatedRows(
            new PlanNode.Filter(shared, new Expression.Not(outputs.get(IS_DELETED_INDEX))),
            address,
            outputs.subList(IS_DELETED_INDEX + 1, IS_DELETED_INDEX + 1 + columns.size())),
        new PlanCopier(context.ids).copyPlan(collectPositions(shared, address, isCounted)));
  }

  @Override
  List<PlanNode> applyByPredicate(
      TargetScan searchScan,
      PlanNode.Filter matches,
      @Nullable PlanNode updatedRows,
      boolean isCounted) {
    PlanNode positions = collectPositions(matches, searchScan.address(), isCounted);
    return updatedRows == null
        ? List.of(positions)
        : List.of(updatedRows, new PlanCopier(context.ids).copyPlan(positions));
  }

  @Override
  List<Expression> createChangeValues(Expression changedRowCount) {
    return List.of(NO_FILE, changedRowCount, Literal.ofNull(POSITIONS_TYPE));
  }

  /**
   * Returns the {@link PlanNode.ChangeColumns#deletedPositions} of each file. They are aggregated
   * into bitmap words first, so that a dense change exchanges two bits per row.
   */
  private PlanNode collectPositions(PlanNode rows, RowAddress address, boolean isCounted) {
    PlanBuilder positions = new PlanBuilder(context, rows);
    Literal wordBits = Literal.ofLong(DataType.BIGINT, Integer.SIZE);
    Column wordIndex = positions.computeColumn(createCall("/", address.position(), wordBits));
    Column bit =
        positions.computeColumn(
            createCall(
                "<<",
                ONE_ROW,
                new Expression.Cast(
                    createCall("%", address.position(), wordBits), DataType.INTEGER)));
    Column bits = context.createColumn("position_bits", DataType.BIGINT);
    PlanBuilder words =
        new PlanBuilder(
            context,
            LogicalNodes.createAggregate(
                positions.getNode(),
                List.of(address.file(), wordIndex),
                List.of(AggregateCall.of(bits, "bit_or", List.of(bit)))));
    Column word =
        words.computeColumn(
            createCall(
                "|",
                createCall("<<", wordIndex, Literal.ofLong(DataType.INTEGER, Integer.SIZE)),
                bits));
    Column bitmap = context.createColumn("deleted_positions", POSITIONS_TYPE);
    return createFileRows(
        LogicalNodes.createAggregate(
            words.getNode(),
            List.of(address.file()),
            List.of(AggregateCall.of(bitmap, "array_agg", List.of(word)))),
        List.of(address.file(), isCounted ? ONE_ROW : NO_ROWS, bitmap));
  }

  private Expression createCall(String operator, Expression left, Expression right) {
    return context.coercions.createCall(operator, List.of(left, right));
  }
}
