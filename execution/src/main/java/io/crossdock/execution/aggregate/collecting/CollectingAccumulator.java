package io.crossdock.execution.aggregate.collecting;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.sort.BatchSorter;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps all input rows, for the functions that need a group's values in order. Not mergeable. */
public final class CollectingAccumulator extends AbstractAccumulator {
  /** Computes the result of one group. */
  public interface Finisher {
    /**
     * Appends the result for {@code rows} of {@code arguments}. There is at least one row, and they
     * are in the call's order.
     */
    void appendResult(List<ColumnVector> arguments, int[] rows, FlatVector results);
  }

  private static final int ROWS_PER_STEP = 1 << 16;

  private final Finisher finisher;
  private final int requiredArgument;

  /** The positions of the distinct input columns, which are the ones that are stored. */
  private final int[] storedInputs;

  private final RowBuffer storedRows;

  /** The stored rows of the groups of the next read, in order except for an unfinished sort. */
  private final List<int[]> preparedGroups = new ArrayList<>();

  /** The arguments, as columns of {@link #storedRows} or constants. */
  private final List<ColumnVector> groupArguments = new ArrayList<>();

  /** Breaks ties by the arguments, so that a sorted call does not depend on the input order. */
  private final @Nullable BatchSorter sorter;

  private int[] keptRows = new int[0];
  private final IntVector rowGroupIds = new IntVector(DataType.INTEGER);
  private int[] groupRowCounts = new int[0];
  private int maxGroupRowCount;

  /** The first {@link #placedCount} stored rows, by group. Adding rows discards them. */
  private int[] groupedRows = new int[0];

  /** For each group, the index in {@link #groupedRows} after its placed rows. */
  private int[] groupEnds = new int[0];

  private int placedCount;

  /**
   * Rows in which the argument at {@code requiredArgument} is NULL are ignored; -1 keeps all rows.
   */
  public CollectingAccumulator(AggregateOptions options, int requiredArgument, Finisher finisher) {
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

    for (Expression argument : options.arguments()) {
      groupArguments.add(
          argument instanceof Expression.Literal literal
              ? ConstantVector.of(literal.type(), literal.value(), 0)
              : storedRows.getColumn(columns.indexOf((Column) argument)));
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
        rowGroupIds.appendInt(groupIds[row]);
        maxGroupRowCount = Math.max(maxGroupRowCount, ++groupRowCounts[groupIds[row]]);
      }
    }
    storedRows.appendRows(
        new RowBatch(arguments, rowCount).selectColumns(storedInputs), keptRows, 0, count);
    placedCount = 0;
  }

  /** Does one step of a stable counting sort of the stored rows by group. */
  private void placeRows() {
    int rowCount = storedRows.getRowCount();
    if (placedCount == 0) {
      groupedRows = groupedRows.length < rowCount ? new int[rowCount] : groupedRows;
      for (int groupId = 0, start = 0; groupId < getGroupCount(); groupId++) {
        groupEnds[groupId] = start;
        start += groupRowCounts[groupId];
      }
    }
    int[] ids = rowGroupIds.getValues();
    int end = Math.min(rowCount, placedCount + ROWS_PER_STEP);
    for (int row = placedCount; row < end; row++) {
      groupedRows[groupEnds[ids[row]]++] = row;
    }
    placedCount = end;
  }

  private int[] listRows(int groupId) {
    int count = groupRowCounts[groupId];
    return count == 0
        ? new int[0]
        : Arrays.copyOfRange(groupedRows, groupEnds[groupId] - count, groupEnds[groupId]);
  }

  @Override
  public boolean prepareResults(int[] groupIds, int count) {
    if (placedCount < storedRows.getRowCount()) {
      placeRows();
      return false;
    }
    if (sorter != null && !sorter.isFinished()) {
      sorter.runStep();
      return false;
    }
    RowBatch batch = storedRows.getBatch();
    long rowCount = 0;
    while (preparedGroups.size() < count) {
      int[] rows = listRows(groupIds[preparedGroups.size()]);
      preparedGroups.add(rows);
      if (sorter != null) {
        sorter.startSort(batch, rows, rows.length);
      }
      rowCount += rows.length;
      if (rowCount > ROWS_PER_STEP || (sorter != null && !sorter.isFinished())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    while (!prepareResults(groupIds, count)) {
      // Each iteration has done one step.
    }
    results.clear();
    for (int[] rows : preparedGroups) {
      if (rows.length == 0) {
        results.appendNull();
      } else {
        finisher.appendResult(groupArguments, rows, results);
      }
    }
    preparedGroups.clear();
  }

  @Override
  public void clear() {
    super.clear();
    storedRows.clear();
    rowGroupIds.clear();
    maxGroupRowCount = 0;
    placedCount = 0;
  }

  /** Includes the scratch memory for reading the largest group, beyond what growth needs. */
  @Override
  public long getRetainedBytes() {
    return storedRows.getRetainedBytes()
        + rowGroupIds.getRetainedBytes()
        + 2L * groupEnds.length * Integer.BYTES
        + (long) maxGroupRowCount * Long.BYTES;
  }

  @Override
  protected void growArrays(int groupCapacity) {
    groupRowCounts = Arrays.copyOf(groupRowCounts, groupCapacity);
    groupEnds = Arrays.copyOf(groupEnds, groupCapacity);
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(groupRowCounts, start, end, 0);
  }
}
