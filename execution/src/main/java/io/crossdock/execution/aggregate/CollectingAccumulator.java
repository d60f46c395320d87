package io.crossdock.execution.aggregate;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.sort.BatchSorter;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps all input rows, for the functions that need a group's values in order. Not mergeable. */
final class CollectingAccumulator extends ListAccumulator {
  /** Computes the result of one group. */
  interface Finisher {
    /**
     * Appends the result for {@code rows} of {@code arguments}. There is at least one row, and they
     * are in the call's order.
     */
    void appendResult(List<ColumnVector> arguments, int[] rows, FlatVector results);
  }

  private final Finisher finisher;
  private final int requiredArgument;

  /** The positions of the distinct input columns, which are the ones that are stored. */
  private final int[] storedInputs;

  private final RowBuffer storedRows;

  /** The rows of the group that is being read. */
  private final RowBuffer groupRows;

  /** The arguments, as columns of {@link #groupRows} or constants. */
  private final List<ColumnVector> groupArguments = new ArrayList<>();

  /** Breaks ties by the arguments, so that a sorted call does not depend on the input order. */
  private final @Nullable BatchSorter sorter;

  private int[] keptRows = new int[0];

  /**
   * Rows in which the argument at {@code requiredArgument} is NULL are ignored; -1 keeps all rows.
   */
  CollectingAccumulator(
      AggregateRegistry.Options options, int requiredArgument, Finisher finisher) {
    this.finisher = finisher;
    this.requiredArgument = requiredArgument;
    List<Expression> inputs = new ArrayList<>(options.arguments());
    options.sortKeys().forEach(key -> inputs.add(key.column()));
    List<Column> columns =
        inputs.stream()
            .filter(Column.class::isInstance)
            .map(Column.class::cast)
            .distinct()
            .toList();
    storedInputs = columns.stream().mapToInt(inputs::indexOf).toArray();
    storedRows = new RowBuffer(ColumnLayout.getTypes(columns));
    groupRows = new RowBuffer(ColumnLayout.getTypes(columns));
    for (Expression argument : options.arguments()) {
      groupArguments.add(
          argument instanceof Expression.Literal literal
              ? ConstantVector.of(literal.type(), literal.value(), 0)
              : groupRows.getColumn(columns.indexOf((Column) argument)));
    }
    sorter =
        options.isDistinct() || !options.sortKeys().isEmpty()
            ? new BatchSorter(columns, options.sortKeys())
            : null;
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    if (keptRows.length < rowCount) {
      keptRows = new int[rowCount];
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (requiredArgument < 0 || !arguments.get(requiredArgument).isNull(row)) {
        keptRows[count++] = row;
        linkEntry(groupIds[row]);
      }
    }
    storedRows.appendRows(
        new RowBatch(arguments, rowCount).selectColumns(storedInputs), keptRows, 0, count);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      int[] rows = listEntries(groupIds[i]);
      if (rows.length == 0) {
        results.appendNull();
        continue;
      }
      groupRows.clear();
      groupRows.appendRows(storedRows.getBatch(), rows, 0, rows.length);
      Arrays.setAll(rows, row -> row);
      finisher.appendResult(
          groupArguments,
          sorter == null ? rows : sorter.sortRows(groupRows.getBatch(), rows.length),
          results);
    }
  }

  @Override
  public void clear() {
    super.clear();
    storedRows.clear();
  }

  /** Includes the scratch memory for reading the largest group, beyond what growth needs. */
  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes()
        + storedRows.getRetainedBytes()
        + (long) getMaxEntryCount() * Long.BYTES;
  }
}
