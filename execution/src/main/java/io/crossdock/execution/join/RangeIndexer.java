package io.crossdock.execution.join;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.hash.ColumnStore;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.sort.BatchSorter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sorts a build side by equality key and range key, in steps of bounded size. */
final class RangeIndexer {
  /** Both keys by row and by position, the running maxima, and the sorter's words. */
  static final int BYTES_PER_ROW = 6 * Long.BYTES;

  /** Below this many rows per equality key, testing every pair is faster than searching. */
  private static final int MIN_ROWS_PER_KEY = 16;

  private static final List<Column> SORT_COLUMNS =
      List.of(
          new Column(0, "key_id", DataType.INTEGER), new Column(1, "sort_key", DataType.BIGINT));

  private final RangeCondition condition;
  private final ColumnStore[] columns;
  private final List<FlatVector> slices;
  private final int[] keyIds;
  private final int[] rows;
  private final RangeKeyEncoder sortEncoder;
  private final @Nullable RangeKeyEncoder secondaryEncoder;
  private final LongVector sortKeysByRow = new LongVector(DataType.BIGINT);
  private final long[] secondaryKeysByRow;
  private final long[] sortKeys;
  private final long[] secondaryKeys;
  private final long[] runningMaxima;
  private final BatchSorter sorter = new BatchSorter(SORT_COLUMNS, List.of());
  private int encodedCount;
  private int gatheredCount;

  /** Fills {@code rows} with the build rows in order. {@code keyIds} has the key id of each row. */
  RangeIndexer(
      PlanNode.Join join,
      RangeCondition condition,
      ColumnStore[] buildColumns,
      int[] keyIds,
      int[] rows,
      EvaluationContext context) {
    this.condition = condition;
    this.keyIds = keyIds;
    this.rows = rows;
    RangeCondition.Bound end = condition.end();
    RangeCondition.Bound secondary = condition.secondary();
    Set<Column> operandColumns = Expressions.findColumns(end.buildOperand());
    Expressions.collectColumns(secondary == null ? null : secondary.buildOperand(), operandColumns);
    List<Column> layout = List.copyOf(operandColumns);
    columns =
        layout.stream()
            .map(column ->
                buildColumns[ColumnLayout.getIndex(join.right().getOutputColumns(), column)])
            .toArray(ColumnStore[]::new);
    slices = layout.stream().map(column -> FlatVector.create(column.type())).toList();
    ExpressionCompiler compiler = new ExpressionCompiler(layout, context);
    sortEncoder = new RangeKeyEncoder(compiler, end.buildOperand(), end.isUpper(), true, false);
    secondaryEncoder =
        secondary == null
            ? null
            : new RangeKeyEncoder(
                compiler, secondary.buildOperand(), !secondary.isUpper(), false, false);
    sortKeysByRow.reset(rows.length);
    sortKeys = new long[rows.length];
    secondaryKeys = new long[secondary == null ? 0 : rows.length];
    secondaryKeysByRow = new long[secondaryKeys.length];
    runningMaxima = new long[secondaryKeys.length];
  }

  /** Weights each key by its rows, because a frequent build key is often a frequent probe key. */
  static boolean hasLargeGroups(int[] rowCountsByKey, int rowCount) {
    return Arrays.stream(rowCountsByKey).mapToLong(count -> (long) count * count).sum()
        >= (long) MIN_ROWS_PER_KEY * rowCount;
  }

  /** Does one step, and returns the index after the last. */
  @Nullable RangeIndex runStep() {
    if (encodedCount < rows.length) {
      encodeKeys();
    } else if (!sorter.isFinished()) {
      sorter.runStep();
    } else if (gatheredCount < rows.length) {
      gatherKeys();
    } else {
      return new RangeIndex(condition, sortKeys, secondaryKeys, runningMaxima);
    }
    return null;
  }

  private void encodeKeys() {
    int count = Math.min(RowBatch.MAX_ROW_COUNT, rows.length - encodedCount);
    for (int i = 0; i < columns.length; i++) {
      columns[i].readRange(encodedCount, count, slices.get(i));
    }
    RowBatch batch = new RowBatch(slices, count);
    sortEncoder.encodeRows(batch, sortKeysByRow.getValues(), encodedCount);
    if (secondaryEncoder != null) {
      secondaryEncoder.encodeRows(batch, secondaryKeysByRow, encodedCount);
    }
    encodedCount += count;
    if (encodedCount == rows.length) {
      IntVector ids = new IntVector(DataType.INTEGER);
      ids.reset(rows.length);
      System.arraycopy(keyIds, 0, ids.getValues(), 0, rows.length);
      Arrays.setAll(rows, row -> row);
      sorter.startSort(RowBatch.of(rows.length, ids, sortKeysByRow), rows, rows.length);
    }
  }

  private void gatherKeys() {
    int end = Math.min(rows.length, gatheredCount + RowBatch.MAX_ROW_COUNT);
    for (int position = gatheredCount; position < end; position++) {
      int row = rows[position];
      sortKeys[position] = sortKeysByRow.getValues()[row];
      if (secondaryEncoder != null) {
        long key = secondaryKeysByRow[row];
        boolean startsGroup = position == 0 || keyIds[rows[position - 1]] != keyIds[row];
        secondaryKeys[position] = key;
        runningMaxima[position] = startsGroup ? key : Math.max(key, runningMaxima[position - 1]);
      }
    }
    gatheredCount = end;
  }
}
