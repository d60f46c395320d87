package io.crossdock.sql.conversion;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.conversion.ChangeWriter.RowAddress;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files that have a changed row again. Its branches are the remaining rows of those
 * files, one row for each file, and the new rows.
 */
final class CopyOnWriteWriter extends ChangeWriter {
  CopyOnWriteWriter(
      QueryContext context, ScanSource.IcebergTable table, List<TableColumn> columns) {
    super(context, table, columns, TableColumn.FILE_PATH);
  }

  @Override
  List<PlanNode> applyByPosition(PlanNode changes, Set<String> updatedNames, boolean isCounted) {
    PlanNode shared = context.materializer.materializeRows(changes);
    List<Column> outputs = shared.getOutputColumns();
    RowAddress changed = RowAddress.of(outputs);
    PlanNode files = countChangesByFile(shared, changed.file());
    TargetScan scan = createScan(table.selectRewrittenFiles());
    PlanNode join =
        LogicalNodes.createJoin(
            JoinType.LEFT,
            restrictToFiles(scan, files),
            shared,
            List.of(
                createEquality(scan.address().file(), changed.file()),
                createEquality(scan.address().position(), changed.position())),
            null);
    Column isDeleted = outputs.get(IS_DELETED_INDEX);
    Expression isUnchanged = new Expression.IsNull(isDeleted);
    List<Expression> values = new ArrayList<>(scan.values());
    for (int index = 0; index < columns.size(); index++) {
      if (updatedNames.contains(columns.get(index).name())) {
        values.set(
            index,
            new Expression.Case(
                List.of(new Expression.When(isUnchanged, values.get(index))),
                outputs.get(IS_DELETED_INDEX + 1 + index)));
      }
    }
    // An updated row inherits the sequence number of the new file.
    List<Expression> lineage =
        List.of(
            scan.address().rowId(),
            new Expression.Case(
                List.of(new Expression.When(isUnchanged, scan.lastUpdate())), INHERITED));
    return List.of(
        createBranch(removeRows(join, isDeleted), values, lineage, createChangeValues(NO_ROWS)),
        reportFiles(files, isCounted));
  }

  @Override
  List<PlanNode> applyByPredicate(
      TargetScan searchScan,
      PlanNode.Filter matches,
      @Nullable PlanNode updatedRows,
      boolean isCounted) {
    PlanNode files = countChangesByFile(matches, searchScan.address().file());
    TargetScan scan = createScan(table.selectRewrittenFiles());
    Expression predicate =
        Expressions.replaceColumns(
            matches.predicate(),
            IntStream.range(0, columns.size())
                .boxed()
                .collect(Collectors.toMap(searchScan.values()::get, scan.values()::get)));
    PlanNode keptRows =
        createBranch(
            removeRows(restrictToFiles(scan, files), predicate),
            scan.values(),
            List.of(scan.address().rowId(), scan.lastUpdate()),
            createChangeValues(NO_ROWS));
    PlanNode report = reportFiles(files, isCounted);
    return updatedRows == null ? List.of(keptRows, report) : List.of(keptRows, updatedRows, report);
  }

  @Override
  List<Expression> createChangeValues(Expression changedRowCount) {
    return List.of(NO_FILE, changedRowCount);
  }

  /** Returns the shared rows of the affected files: the path, then the number of changed rows. */
  private PlanNode countChangesByFile(PlanNode changes, Column file) {
    AggregateCall count =
        AggregateCall.of(context.createColumn("changed_rows", DataType.BIGINT), "count", List.of());
    return context.materializer.materializeRows(
        new PlanCopier(context.ids)
            .copyPlan(LogicalNodes.createAggregate(changes, List.of(file), List.of(count))));
  }

  /** The join's runtime filter makes the scan skip the other files. */
  private PlanNode restrictToFiles(TargetScan scan, PlanNode files) {
    PlanNode copy = new PlanCopier(context.ids).copyPlan(files);
    return PlanNode.Join.of(
        JoinType.SEMI,
        scan.node(),
        copy,
        createEquality(scan.address().file(), copy.getOutputColumns().getFirst()),
        null);
  }

  private PlanNode reportFiles(PlanNode files, boolean isCounted) {
    List<Column> outputs = files.getOutputColumns();
    return createFileRows(
        files, List.of(outputs.getFirst(), isCounted ? outputs.getLast() : NO_ROWS));
  }

  private static PlanNode removeRows(PlanNode input, Expression predicate) {
    return new PlanNode.Filter(input, new Expression.Not(Predicates.testTrue(predicate)));
  }

  private static Expression createEquality(Column left, Column right) {
    return new Expression.Comparison(ComparisonOperator.EQUAL, left, right);
  }
}
