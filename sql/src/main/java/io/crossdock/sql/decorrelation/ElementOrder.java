package io.crossdock.sql.decorrelation;

import com.google.common.collect.Lists;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.CatalogRows;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the columns that hold the order of the rows of VALUES and of set-returning functions. SQL
 * defines no such order, but PostgreSQL keeps it and queries rely on that.
 */
public final class ElementOrder {
  /** A sort reads all rows, so LIMIT takes any rows of a longer series that has a filter. */
  private static final long MAX_SORTED_SERIES_ROW_COUNT = 10_000_000;

  /** The name of the last column of a recursive query's rows, which numbers their iterations. */
  public static final String ITERATION_COLUMN_NAME = "$iteration";

  /** The columns that order the records of {@code read_csv} and the other file functions. */
  public static final List<TableColumn> RECORD_POSITION =
      List.of(TableColumn.FILE_PATH, TableColumn.ROW_POSITION);

  private ElementOrder() {}

  /** Returns the order for a window without ORDER BY, which would otherwise sort by value. */
  public static List<SortKey> findWindowOrder(PlanNode node) {
    List<SortKey> order = LogicalNodes.findOrder(node);
    return order.isEmpty() ? findOrderWithinArrays(node) : order;
  }

  /** Returns sort keys if {@code node} generates one sequence, and otherwise none. */
  static List<SortKey> findSequenceOrder(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan when scan.source() instanceof ScanSource.Series series ->
          List.of(new SortKey(scan.outputs().getFirst(), series.step() > 0, false));
      case PlanNode.Unnest(PlanNode input, _, _, Column ordinality, _) when ordinality != null -> {
        List<SortKey> inputOrder = findSequenceOrder(input);
        yield inputOrder.isEmpty() && !LogicalNodes.hasOneRow(input)
            ? List.of()
            : LogicalNodes.concatenate(inputOrder, List.of(SortKey.ofAscending(ordinality)));
      }
      case PlanNode.Project _, PlanNode.Filter _, PlanNode.Barrier _ ->
          retainIfAvailable(node, findSequenceOrder(node.getInputs().getFirst()));
      case PlanNode.Join join when followsLeftInput(join) -> findSequenceOrder(join.left());
      case PlanNode.Values _, PlanNode.UnionAll _ ->
          hasRowIndex(node)
              ? List.of(SortKey.ofAscending(node.getOutputColumns().getLast()))
              : List.of();
      default -> List.of();
    };
  }

  /**
   * Returns keys that order the elements within each array, if {@code node} unnests many arrays,
   * the iterations of a recursive query, or the records of files.
   */
  private static List<SortKey> findOrderWithinArrays(PlanNode node) {
    return switch (node) {
      case PlanNode.Unnest(PlanNode input, List<Expression> arrays, _, Column ordinality, _)
          when ordinality != null ->
          Stream.concat(
                  arrays.stream()
                      .flatMap(array -> Expressions.findColumns(array).stream())
                      .filter(input.getOutputColumns()::contains),
                  Stream.of(ordinality))
              .distinct()
              .map(SortKey::ofAscending)
              .toList();
      case PlanNode.Project _, PlanNode.Filter _, PlanNode.Barrier _ ->
          retainIfAvailable(node, findOrderWithinArrays(node.getInputs().getFirst()));
      case PlanNode.Join join when followsLeftInput(join) -> findOrderWithinArrays(join.left());
      case PlanNode.TableScan scan when !(scan.source() instanceof ScanSource.IcebergTable) ->
          scan.columns().stream()
              .filter(column -> RECORD_POSITION.contains(column.source()))
              .map(column -> SortKey.ofAscending(column.column()))
              .toList();
      case PlanNode.Values _ ->
          node.getOutputColumns().stream()
              .filter(column -> column.name().equals(ITERATION_COLUMN_NAME))
              .map(SortKey::ofAscending)
              .toList();
      default -> List.of();
    };
  }

  /** Returns a plan whose first {@code rowCount} rows are in sequence order, for a LIMIT. */
  public static PlanNode orderPrefix(PlanNode node, long rowCount) {
    if (node instanceof PlanNode.TableScan scan
        && scan.source() instanceof ScanSource.Series(long start, long step, long count)) {
      PlanNode prefix =
          PlanNode.TableScan.of(
              scan.scanId(),
              new ScanSource.Series(start, step, Math.min(count, rowCount)),
              scan.columns());
      return new PlanNode.Sort(prefix, findSequenceOrder(prefix));
    }
    List<SortKey> order =
        switch (node) {
          // A filter keeps the order of a sort, but a join does not.
          case PlanNode.Filter _, PlanNode.Join _ ->
              node.findNodes(PlanNode.Join.class).isEmpty()
                  ? findSequenceOrder(node)
                  : LogicalNodes.findOrder(node);
          default -> List.of();
        };
    if (!order.isEmpty()
        && node.findNodes(PlanNode.TableScan.class).stream()
            .noneMatch(scan ->
                scan.source() instanceof ScanSource.Series series
                    && series.count() > MAX_SORTED_SERIES_ROW_COUNT)) {
      return new PlanNode.Sort(node, order);
    }
    return node instanceof PlanNode.Project || node instanceof PlanNode.Barrier
        ? node.mapInputs(input -> orderPrefix(input, rowCount))
        : node;
  }

  /** Restores the order of VALUES or an array after the joins that subquery expressions become. */
  public static PlanNode orderResult(PlanNode node) {
    List<SortKey> order = findSequenceOrder(node);
    boolean needsSort =
        !order.isEmpty()
            && !node.findNodes(PlanNode.Join.class).isEmpty()
            && node.findNodes(PlanNode.TableScan.class).stream()
                .noneMatch(scan -> scan.source() instanceof ScanSource.Series);
    return needsSort ? new PlanNode.Sort(node, order) : node;
  }

  /** Returns true for the kinds of join that subquery expressions become. */
  static boolean followsLeftInput(PlanNode.Join join) {
    return join.type() == JoinType.INNER
        ? LogicalNodes.hasOneRow(join.right())
        : !join.type().tracksBuildMatches();
  }

  private static List<SortKey> retainIfAvailable(PlanNode node, List<SortKey> keys) {
    return keys.stream().allMatch(key -> node.getOutputColumns().contains(key.column()))
        ? keys
        : List.of();
  }

  /** Returns true if the last column of several constant rows counts them from 0. */
  private static boolean hasRowIndex(PlanNode node) {
    if (node.getOutputColumns().isEmpty()
        || !node.getOutputTypes().getLast().equals(DataType.BIGINT)) {
      return false;
    }
    long index = 0;
    for (PlanNode part : node instanceof PlanNode.UnionAll ? node.getInputs() : List.of(node)) {
      for (ScalarValue value : listLastValues(part)) {
        if (!value.equals(new ScalarValue.LongValue(index++))) {
          return false;
        }
      }
    }
    return index > 1;
  }

  /** Returns the values of the last column, or one NULL if they are not constants. */
  private static List<ScalarValue> listLastValues(PlanNode node) {
    return switch (node) {
      case PlanNode.Values values when !(values.rows() instanceof CatalogRows) ->
          Lists.transform(values.rows(), List::getLast);
      case PlanNode.Project project
          when project.assignments().getLast().expression() instanceof Expression.Literal literal ->
          List.of(literal.value());
      default -> List.of(ScalarValue.ofNull());
    };
  }
}
