package io.crossdock.execution.sort;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the range of a sort order in which each row is. Equal rows are in the same range, and a
 * later row is never in an earlier range.
 */
public final class SortRangeOperator extends TransformOperator {
  private final int boundariesIndex;
  private final int[] keyIndexes;
  private final int[] outputIndexes;
  private final BoundarySearch search;
  private final IntVector ranges = new IntVector(DataType.INTEGER);
  private boolean hasBoundaries;

  /** The last output of {@code project} is {@code call}, and the others are input columns. */
  public SortRangeOperator(PlanNode.Project project, Expression.Call call) {
    List<Expression> arguments = call.arguments();
    List<Column> layout = project.input().getOutputColumns();
    List<Column> outputs = project.getOutputColumns();
    search =
        new BoundarySearch(parseOrder(requireNonNull(CallSite.findConstantText(arguments.get(1)))));
    boundariesIndex = ColumnLayout.getIndex(layout, (Column) arguments.get(2));
    keyIndexes =
        ColumnLayout.getIndexes(
            layout, arguments.stream().skip(3).map(Column.class::cast).toList());
    outputIndexes = ColumnLayout.getIndexes(layout, outputs.subList(0, outputs.size() - 1));
  }

  /** Returns the indexes of the rows of {@code keys} in the order of {@link #formatOrder}. */
  public static int[] sortKeys(RowBatch keys, String orderText) {
    return new BatchSorter(parseOrder(orderText)).sortRows(keys, Long.MAX_VALUE);
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    List<ColumnVector> columns = new ArrayList<>(batch.selectColumns(outputIndexes).columns());
    columns.add(findRanges(batch.getColumn(boundariesIndex), batch.selectColumns(keyIndexes)));
    return new RowBatch(columns, batch.rowCount());
  }

  /** Returns the directions of {@code keys} as the literal argument of a call. */
  public static String formatOrder(List<SortKey> keys) {
    return keys.stream()
        .map(key -> (key.isAscending() ? "asc" : "desc") + (key.nullsFirst() ? " nulls first" : ""))
        .collect(Collectors.joining(", "));
  }

  private static RowOrder parseOrder(String orderText) {
    String[] terms = orderText.split(", ", -1);
    return new RowOrder(
        IntStream.range(0, terms.length)
            .mapToObj(
                i -> new SortTerm(i, terms[i].startsWith("asc"), terms[i].endsWith("first"), false))
            .toArray(SortTerm[]::new));
  }

  /**
   * Returns the number of boundaries that do not follow each row of {@code keys}.
   *
   * @param boundaryArray the result of the aggregate {@code sort_boundaries}, equal in all rows and
   *     calls
   */
  private IntVector findRanges(ColumnVector boundaryArray, RowBatch keys) {
    ranges.reset(keys.rowCount());
    if (keys.rowCount() == 0) {
      return ranges;
    }
    if (!hasBoundaries) {
      hasBoundaries = true;
      ArrayVector copy = new ArrayVector(boundaryArray.getType());
      copy.appendRow(boundaryArray, 0);
      int count = copy.getLengths()[0];
      search.setBoundaries(
          new RowBatch(((RowVector) copy.getElements()).getFields(), count), 0, count);
    }
    System.arraycopy(search.countBoundaries(keys), 0, ranges.getValues(), 0, keys.rowCount());
    return ranges;
  }
}
