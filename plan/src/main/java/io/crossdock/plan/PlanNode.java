package io.crossdock.plan;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator of a logical or physical plan. A plan is a tree in which each column id is
 * defined once, so a subquery that is used twice appears twice with different ids.
 */
public sealed interface PlanNode {
  /** A column of a scan and the source column that it reads. */
  record ScanColumn(Column column, TableColumn source) {}

  /**
   * Reads splits, and returns exactly the rows that pass the filter.
   *
   * @param columns the columns that the filter or the outputs use
   * @param isReplicated true if each task, or each shared join build, reads all splits
   */
  record TableScan(
      int scanId,
      ScanSource source,
      List<ScanColumn> columns,
      @Nullable Expression filter,
      List<Column> outputs,
      boolean isReplicated)
      implements PlanNode {
    /** Returns the column that reads {@code sourceColumn}, which the scan must have. */
    public Column getColumn(TableColumn sourceColumn) {
      return columns.stream()
          .filter(column -> column.source().equals(sourceColumn))
          .findFirst()
          .orElseThrow()
          .column();
    }

    /** Returns whether the scan reads only stored columns of a table, as derived data has them. */
    public boolean readsOnlyStoredColumns() {
      return source instanceof ScanSource.IcebergTable table
          && !table.readsRewrittenFiles()
          && table.sampleInterval() == 0
          && columns.stream().noneMatch(column -> column.source().isMetadata());
    }

    /** Returns a logical scan of all of {@code columns}. */
    public static TableScan of(int scanId, ScanSource source, List<ScanColumn> columns) {
      return new TableScan(
          scanId, source, columns, null, columns.stream().map(ScanColumn::column).toList(), false);
    }
  }

  /**
   * Reads another stage's output, in no particular order.
   *
   * @param isReplicated true if each task, or each shared join build, reads all partitions
   */
  record ExchangeRead(int stageId, List<Column> outputs, boolean isReplicated)
      implements PlanNode {}

  /**
   * One reference to rows that are computed once, in a logical plan only. The nodes with the same
   * id have copies of one input, whose columns correspond by position.
   *
   * @param outputs any of the input's columns
   */
  record Materialize(int id, PlanNode input, List<Column> outputs) implements PlanNode {}

  /** Constant rows. */
  record Values(List<Column> outputs, List<List<ScalarValue>> rows) implements PlanNode {}

  /** Keeps the rows for which the predicate is true, in order. */
  record Filter(PlanNode input, Expression predicate) implements PlanNode {}

  /**
   * The rows of a view, in a logical plan only. No expression above it may raise an error for a row
   * that its input does not return.
   */
  record Barrier(PlanNode input) implements PlanNode {}

  /** An output column and its value. A column that is passed on is its own expression. */
  record Assignment(Column column, Expression expression) {}

  /** Computes its outputs for each row, in order. */
  record Project(PlanNode input, List<Assignment> assignments) implements PlanNode {
    /** Returns a projection that passes on {@code columns}, which are distinct. */
    public static Project ofColumns(PlanNode input, List<Column> columns) {
      return new Project(
          input, columns.stream().map(column -> new Assignment(column, column)).toList());
    }

    /** Returns a projection whose outputs have {@code replacement} instead of {@code value}. */
    public Project replaceValue(Expression value, Expression replacement) {
      return new Project(
          input,
          assignments.stream()
              .map(assignment ->
                  assignment.expression().equals(value)
                      ? new Assignment(assignment.column(), replacement)
                      : assignment)
              .toList());
    }
  }

  /** The part of an aggregation that a node performs. */
  enum AggregateStep {
    /** Rows to results. */
    SINGLE,
    /** Rows to states. It can return a group any number of times, and never spills. */
    PARTIAL,
    /** States to states, in the same columns; otherwise like PARTIAL. */
    INTERMEDIATE,
    /** States to results. */
    FINAL;

    public boolean readsStates() {
      return this == INTERMEDIATE || this == FINAL;
    }

    public boolean outputsStates() {
      return this == PARTIAL || this == INTERMEDIATE;
    }
  }

  /**
   * Outputs the group keys, then each call's result or states. Without keys, the result is one row.
   */
  record Aggregate(
      PlanNode input, List<Column> groupKeys, List<AggregateCall> calls, AggregateStep step)
      implements PlanNode {}

  /** Returns each input row once per projection, for grouping sets. Its outputs are new columns. */
  record Expand(PlanNode input, List<Column> outputs, List<List<Expression>> projections)
      implements PlanNode {}

  /**
   * A hash join on the keys, if any, which also indexes the inequalities of its filter. A logical
   * plan can have the whole condition in the filter.
   *
   * @param markColumn the mark of a {@link JoinType#MARK} join
   * @param outputs any of the columns that the type makes available, in any order
   * @param isBroadcast true if the right input is the same for all tasks, so that a worker builds
   *     it once
   */
  record Join(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      @Nullable Expression filter,
      @Nullable Column markColumn,
      List<Column> outputs,
      boolean isBroadcast)
      implements PlanNode {
    /**
     * Returns a logical join that outputs the available left columns, the right columns and the
     * mark.
     */
    public static Join of(
        JoinType type,
        PlanNode left,
        PlanNode right,
        @Nullable Expression condition,
        @Nullable Column markColumn) {
      List<Column> outputs = new ArrayList<>();
      if (type.outputsLeftColumns()) {
        outputs.addAll(left.getOutputColumns());
      }
      if (type.outputsRightColumns()) {
        outputs.addAll(right.getOutputColumns());
      }
      if (markColumn != null) {
        outputs.add(markColumn);
      }
      return new Join(
          type, left, right, List.of(), condition, markColumn, List.copyOf(outputs), false);
    }
  }

  /** Orders its input. */
  record Sort(PlanNode input, List<SortKey> keys) implements PlanNode {}

  /** Returns the first {@code count} rows of the order, in order. */
  record TopN(PlanNode input, List<SortKey> keys, long count) implements PlanNode {}

  /**
   * Skips {@code offset} rows and returns the next {@code count}, which is {@link Long#MAX_VALUE}
   * for all.
   */
  record Limit(PlanNode input, long offset, long count) implements PlanNode {}

  /** Outputs the input columns, then each call's result. It sorts its own input. */
  record Window(
      PlanNode input, List<Column> partitionKeys, List<SortKey> sortKeys, List<WindowCall> calls)
      implements PlanNode {}

  /**
   * Concatenates its inputs, whose columns correspond by position to the outputs, which are new
   * columns.
   */
  record UnionAll(List<PlanNode> inputs, List<Column> outputs) implements PlanNode {}

  /**
   * Returns each input row once per element of its longest array; shorter arrays are padded with
   * NULL. Outputs the input columns, one element column per array, and the BIGINT ordinality from
   * 1.
   *
   * @param arrays ARRAY or MAP expressions over the input
   * @param isOuter true if a row without elements is returned once, with NULLs
   */
  record Unnest(
      PlanNode input,
      List<Expression> arrays,
      List<Column> elementColumns,
      @Nullable Column ordinalityColumn,
      boolean isOuter)
      implements PlanNode {}

  /**
   * {@code TUMBLE} or {@code HOP}: returns each input row once per window that contains its time,
   * with the window's start and end appended. Windows start at multiples of the slide from the Unix
   * epoch. A row whose time is NULL is in no window.
   */
  record TimeWindow(
      PlanNode input,
      Column timeColumn,
      long slideMicros,
      long sizeMicros,
      Column startColumn,
      Column endColumn)
      implements PlanNode {}

  /**
   * Writes data files and has no output. In a physical plan, the rows of each table partition
   * arrive together and in the table's sort order.
   *
   * @param columns the input columns that correspond by position to the target's columns
   */
  record TableWrite(
      PlanNode input, WriteTarget target, List<Column> columns, @Nullable ChangeColumns changes)
      implements PlanNode {
    public TableWrite(PlanNode input, WriteTarget target, List<Column> columns) {
      this(input, target, columns, null);
    }

    /** Returns the input columns that the write reads. */
    public List<Column> listUsedColumns() {
      return changes == null ? columns : concatenate(columns, changes.listColumns());
    }
  }

  /**
   * The further input columns of a write that changes existing rows.
   *
   * @param replacedFile NULL in a row to write. Any other row only names a file: the path of one to
   *     remove, or with {@code deletedPositions} its {@link TableColumn#FILE_VERSION}
   * @param changedRowCount never NULL; its sum is the count of the command tag. A row with {@code
   *     deletedPositions} counts once for each position
   * @param deletedPositions null for a copy-on-write change. Otherwise the positions to add to the
   *     file's deletion vector, as an array of bitmap words in any order: the high 32 bits of an
   *     element are {@code position / 32}, and bit {@code position % 32} is set
   */
  record ChangeColumns(
      Column replacedFile, Column changedRowCount, @Nullable Column deletedPositions) {
    /** The inverse of {@link #listColumns}. */
    public static ChangeColumns of(List<Column> columns) {
      return new ChangeColumns(
          columns.get(0), columns.get(1), columns.size() > 2 ? columns.get(2) : null);
    }

    public List<Column> listColumns() {
      return deletedPositions == null
          ? List.of(replacedFile, changedRowCount)
          : List.of(replacedFile, changedRowCount, deletedPositions);
    }
  }

  default List<Column> getOutputColumns() {
    return switch (this) {
      case TableScan scan -> scan.outputs();
      case ExchangeRead read -> read.outputs();
      case Values values -> values.outputs();
      case Materialize materialize -> materialize.outputs();
      case Expand expand -> expand.outputs();
      case Join join -> join.outputs();
      case UnionAll union -> union.outputs();
      case TableWrite _ -> List.of();
      case Filter _, Barrier _, Sort _, TopN _, Limit _ ->
          getInputs().getFirst().getOutputColumns();
      case Project project -> project.assignments().stream().map(Assignment::column).toList();
      case Window window ->
          concatenate(
              window.input().getOutputColumns(),
              window.calls().stream().map(WindowCall::output).toList());
      case TimeWindow window ->
          concatenate(
              window.input().getOutputColumns(), List.of(window.startColumn(), window.endColumn()));
      case Unnest unnest -> {
        List<Column> columns =
            concatenate(unnest.input().getOutputColumns(), unnest.elementColumns());
        yield unnest.ordinalityColumn() == null
            ? columns
            : concatenate(columns, List.of(unnest.ordinalityColumn()));
      }
      case Aggregate aggregate -> {
        List<Column> columns = new ArrayList<>(aggregate.groupKeys());
        for (AggregateCall call : aggregate.calls()) {
          columns.addAll(
              aggregate.step().outputsStates() ? call.stateColumns() : List.of(call.output()));
        }
        yield columns;
      }
    };
  }

  default List<DataType> getOutputTypes() {
    return getOutputColumns().stream().map(Column::type).toList();
  }

  default List<PlanNode> getInputs() {
    return switch (this) {
      case TableScan _, ExchangeRead _, Values _ -> List.of();
      case Join join -> List.of(join.left(), join.right());
      case UnionAll union -> union.inputs();
      case Materialize materialize -> List.of(materialize.input());
      case Filter filter -> List.of(filter.input());
      case Barrier barrier -> List.of(barrier.input());
      case Project project -> List.of(project.input());
      case Aggregate aggregate -> List.of(aggregate.input());
      case Expand expand -> List.of(expand.input());
      case Sort sort -> List.of(sort.input());
      case TopN topN -> List.of(topN.input());
      case Limit limit -> List.of(limit.input());
      case Window window -> List.of(window.input());
      case Unnest unnest -> List.of(unnest.input());
      case TimeWindow window -> List.of(window.input());
      case TableWrite write -> List.of(write.input());
    };
  }

  /** Returns this node with {@code mapper} applied to each direct input, in order. */
  default PlanNode mapInputs(UnaryOperator<PlanNode> mapper) {
    return switch (this) {
      case TableScan _, ExchangeRead _, Values _ -> this;
      case Join node ->
          new Join(
              node.type(),
              mapper.apply(node.left()),
              mapper.apply(node.right()),
              node.keys(),
              node.filter(),
              node.markColumn(),
              node.outputs(),
              node.isBroadcast());
      case UnionAll node ->
          new UnionAll(node.inputs().stream().map(mapper).toList(), node.outputs());
      case Materialize node ->
          new Materialize(node.id(), mapper.apply(node.input()), node.outputs());
      case Filter node -> new Filter(mapper.apply(node.input()), node.predicate());
      case Barrier node -> new Barrier(mapper.apply(node.input()));
      case Project node -> new Project(mapper.apply(node.input()), node.assignments());
      case Aggregate node ->
          new Aggregate(mapper.apply(node.input()), node.groupKeys(), node.calls(), node.step());
      case Expand node ->
          new Expand(mapper.apply(node.input()), node.outputs(), node.projections());
      case Sort node -> new Sort(mapper.apply(node.input()), node.keys());
      case TopN node -> new TopN(mapper.apply(node.input()), node.keys(), node.count());
      case Limit node -> new Limit(mapper.apply(node.input()), node.offset(), node.count());
      case Window node ->
          new Window(
              mapper.apply(node.input()), node.partitionKeys(), node.sortKeys(), node.calls());
      case Unnest node ->
          new Unnest(
              mapper.apply(node.input()),
              node.arrays(),
              node.elementColumns(),
              node.ordinalityColumn(),
              node.isOuter());
      case TimeWindow node ->
          new TimeWindow(
              mapper.apply(node.input()),
              node.timeColumn(),
              node.slideMicros(),
              node.sizeMicros(),
              node.startColumn(),
              node.endColumn());
      case TableWrite node ->
          new TableWrite(mapper.apply(node.input()), node.target(), node.columns(), node.changes());
    };
  }

  /** Returns the expressions of this node that can be more than a column or a literal. */
  default List<Expression> getExpressions() {
    List<Expression> expressions = new ArrayList<>();
    var _ =
        mapExpressions(expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions;
  }

  /**
   * Returns this node with {@code mapper} applied to each of {@link #getExpressions}. The arguments
   * of aggregate and window calls are columns or literals, and stay.
   */
  default PlanNode mapExpressions(UnaryOperator<Expression> mapper) {
    return switch (this) {
      case TableScan node when node.filter() != null ->
          new TableScan(
              node.scanId(),
              node.source(),
              node.columns(),
              mapper.apply(node.filter()),
              node.outputs(),
              node.isReplicated());
      case Join node when node.filter() != null ->
          new Join(
              node.type(),
              node.left(),
              node.right(),
              node.keys(),
              mapper.apply(node.filter()),
              node.markColumn(),
              node.outputs(),
              node.isBroadcast());
      case Filter node -> new Filter(node.input(), mapper.apply(node.predicate()));
      case Project node ->
          new Project(
              node.input(),
              node.assignments().stream()
                  .map(assignment ->
                      new Assignment(assignment.column(), mapper.apply(assignment.expression())))
                  .toList());
      case Expand node ->
          new Expand(
              node.input(),
              node.outputs(),
              node.projections().stream()
                  .map(values -> values.stream().map(mapper).toList())
                  .toList());
      case Unnest node ->
          new Unnest(
              node.input(),
              node.arrays().stream().map(mapper).toList(),
              node.elementColumns(),
              node.ordinalityColumn(),
              node.isOuter());
      case TableScan _,
          Join _,
          ExchangeRead _,
          Values _,
          Materialize _,
          Barrier _,
          Aggregate _,
          Sort _,
          TopN _,
          Limit _,
          Window _,
          UnionAll _,
          TimeWindow _,
          TableWrite _ ->
          this;
    };
  }

  /** Returns the nodes of class {@code nodeClass} in this tree, in pre-order. */
  default <T extends PlanNode> List<T> findNodes(Class<T> nodeClass) {
    List<T> nodes = new ArrayList<>();
    if (nodeClass.isInstance(this)) {
      nodes.add(nodeClass.cast(this));
    }
    getInputs().forEach(input -> nodes.addAll(input.findNodes(nodeClass)));
    return nodes;
  }

  private static List<Column> concatenate(List<Column> first, List<Column> second) {
    List<Column> columns = new ArrayList<>(first);
    columns.addAll(second);
    return columns;
  }
}
