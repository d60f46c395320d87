package io.crossdock.sql.conversion;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.RowLineage;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the input of a copy-on-write change as the branches of a union: the remaining rows of the
 * files that have a changed row, one row for each such file, and the new rows. A branch outputs the
 * table's columns, those of {@link RowLineage}, and the {@link PlanNode.ChangeColumns}.
 */
final class FileRewriter {
  static final Literal ONE_ROW = Literal.ofLong(DataType.BIGINT, 1);
  private static final Literal NO_ROWS = Literal.ofLong(DataType.BIGINT, 0);
  private static final Literal NO_FILE = Literal.ofNull(DataType.TEXT);
  private static final Literal INHERITED = Literal.ofNull(DataType.BIGINT);
  private static final List<Expression> NEW_LINEAGE = List.of(INHERITED, INHERITED);

  /** The columns of {@link #createChanges}: the file, the position, this one, then the values. */
  private static final int IS_DELETED_INDEX = 2;

  /** A scan of the table's {@code values}, with the address and the lineage of each row. */
  record TargetScan(
      PlanNode node, List<Column> values, Column file, Column position, List<Expression> lineage) {}

  private final QueryContext context;
  private final ScanSource.IcebergTable table;
  private final List<TableColumn> columns;

  FileRewriter(QueryContext context, ScanSource.IcebergTable table, List<TableColumn> columns) {
    this.context = context;
    this.table = table;
    this.columns = columns;
  }

  /** Returns a scan that searches for the rows to change. */
  TargetScan createSearchScan() {
    return createScan(table);
  }

  /** Returns rows for {@link #rewriteByPosition}. {@code values} has one value per table column. */
  PlanNode createChanges(
      PlanNode input, Column file, Column position, boolean isDeleted, List<Expression> values) {
    return context.projectValues(
        input,
        Stream.concat(Stream.of(file, position, Literal.ofBoolean(isDeleted)), values.stream())
            .toList());
  }

  /** Returns the columns that identify the target row of {@link #createChanges changes}. */
  static List<Column> getRowKey(PlanNode changes) {
    return changes.getOutputColumns().subList(0, IS_DELETED_INDEX);
  }

  /**
   * Returns the branches that apply at most one change to each row.
   *
   * @param updatedNames the columns that any change assigns
   * @param isCounted whether the command tag counts the changes
   */
  List<PlanNode> rewriteByPosition(PlanNode changes, Set<String> updatedNames, boolean isCounted) {
    PlanNode shared = context.materializer.materializeRows(changes);
    List<Column> key = getRowKey(shared);
    List<Column> outputs = shared.getOutputColumns();
    PlanNode files = countChangesByFile(shared, key.getFirst());
    TargetScan scan = createScan(table.selectRewrittenFiles());
    PlanNode join =
        LogicalNodes.createJoin(
            JoinType.LEFT,
            restrictToFiles(scan, files),
            shared,
            List.of(
                createEquality(scan.file(), key.getFirst()),
                createEquality(scan.position(), key.getLast())),
            null);
    Column isDeleted = outputs.get(IS_DELETED_INDEX);
    List<Expression> values = new ArrayList<>(scan.values());
    for (int index = 0; index < columns.size(); index++) {
      if (updatedNames.contains(columns.get(index).name())) {
        values.set(
            index,
            new Expression.Case(
                List.of(new Expression.When(new Expression.IsNull(isDeleted), values.get(index))),
                outputs.get(IS_DELETED_INDEX + 1 + index)));
      }
    }
    // An updated row inherits the sequence number of the new file.
    List<Expression> lineage =
        List.of(
            scan.lineage().getFirst(),
            new Expression.Case(
                List.of(
                    new Expression.When(
                        new Expression.IsNull(isDeleted), scan.lineage().getLast())),
                INHERITED));
    return List.of(
        createBranch(removeRows(join, isDeleted), values, lineage, NO_FILE, NO_ROWS),
        reportFiles(files, isCounted));
  }

  /**
   * Like {@link #rewriteByPosition} for a deterministic filter of {@code searchScan}, whose second
   * evaluation costs less than a join.
   *
   * @param updatedRows the {@link #createUpdatedRows new versions}; null to delete the rows
   */
  List<PlanNode> rewriteByPredicate(
      TargetScan searchScan,
      PlanNode.Filter matches,
      @Nullable PlanNode updatedRows,
      boolean isCounted) {
    PlanNode files = countChangesByFile(matches, searchScan.file());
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
            scan.lineage(),
            NO_FILE,
            NO_ROWS);
    PlanNode report = reportFiles(files, isCounted);
    return updatedRows == null ? List.of(keptRows, report) : List.of(keptRows, updatedRows, report);
  }

  PlanNode createUpdatedRows(PlanNode input, TargetScan scan, List<Expression> values) {
    return createBranch(
        input, values, List.of(scan.lineage().getFirst(), INHERITED), NO_FILE, NO_ROWS);
  }

  PlanNode createInsertedRows(
      PlanNode input, List<? extends Expression> values, Expression changedRowCount) {
    return createBranch(input, values, NEW_LINEAGE, NO_FILE, changedRowCount);
  }

  PlanNode createEmptyRows() {
    return createInsertedRows(new PlanNode.Values(List.of(), List.of()), createNulls(), NO_ROWS);
  }

  private TargetScan createScan(ScanSource source) {
    PlanNode.TableScan scan =
        RowLineage.createScan(
            source,
            Stream.concat(columns.stream(), Stream.of(TableColumn.FILE_PATH)).toList(),
            context.ids);
    return new TargetScan(
        scan,
        scan.outputs().subList(0, columns.size()),
        scan.getColumn(TableColumn.FILE_PATH),
        scan.getColumn(TableColumn.ROW_POSITION),
        RowLineage.createValues(scan));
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
        createEquality(scan.file(), copy.getOutputColumns().getFirst()),
        null);
  }

  private PlanNode reportFiles(PlanNode files, boolean isCounted) {
    List<Column> outputs = files.getOutputColumns();
    return createBranch(
        files,
        createNulls(),
        NEW_LINEAGE,
        outputs.getFirst(),
        isCounted ? outputs.getLast() : NO_ROWS);
  }

  private List<Literal> createNulls() {
    return columns.stream().map(column -> Literal.ofNull(column.type())).toList();
  }

  private PlanNode createBranch(
      PlanNode input,
      List<? extends Expression> values,
      List<Expression> lineage,
      Expression replacedFile,
      Expression changedRowCount) {
    List<Expression> outputs = new ArrayList<>(values);
    outputs.addAll(lineage);
    outputs.addAll(List.of(replacedFile, changedRowCount));
    return context.projectValues(input, outputs);
  }

  private static PlanNode removeRows(PlanNode input, Expression predicate) {
    return new PlanNode.Filter(input, new Expression.Not(Predicates.testTrue(predicate)));
  }

  private static Expression createEquality(Column left, Column right) {
    return new Expression.Comparison(ComparisonOperator.EQUAL, left, right);
  }
}
