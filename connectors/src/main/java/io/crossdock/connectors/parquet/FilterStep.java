package io.crossdock.connectors.parquet;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.join.KeySummary;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.TopNBound;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One conjunct of a scan's filter, or one runtime filter, with its measured cost and selectivity.
 */
final class FilterStep {
  /** A runtime filter that passes more than this share of a sample is skipped for the row group. */
  private static final double MAX_USEFUL_PASS_RATIO = 0.75;

  private static final int SAMPLE_ROW_COUNT = 2 * RowBatch.MAX_ROW_COUNT;

  /** After this many row groups without a pruned page, one of this many reads its page index. */
  private static final int PRUNING_RETRY_INTERVAL = 8;

  private interface RowTest {
    int selectRows(RowBatch batch, int[] output);
  }

  /** The condition itself, or for a runtime filter a weaker one. */
  private volatile Expression predicate;

  /** The scan columns that the step reads, in the order of its batches. */
  final int[] columnIndexes;

  /** False if the step can fail, so that it must follow the conjuncts that may guard it. */
  final boolean isReorderable;

  private final List<Column> scanColumns;
  private final @Nullable RuntimeFilter runtimeFilter;
  private final List<Column> inputs;
  private final EvaluationContext context;
  private @Nullable ScalarValue boundValue;
  private @Nullable RowTest test;
  private long inputRowCount;
  private long outputRowCount;
  private long elapsedNanos;

  /** The row groups since the last one in which the step pruned a page. */
  private final AtomicInteger unprunedRowGroupCount = new AtomicInteger();

  private FilterStep(
      Expression predicate,
      @Nullable RuntimeFilter runtimeFilter,
      List<Column> scanColumns,
      EvaluationContext context) {
    this.predicate = predicate;
    this.inputs =
        runtimeFilter == null
            ? List.copyOf(Expressions.findColumns(predicate))
            : List.of(runtimeFilter.column());
    this.columnIndexes = inputs.stream().mapToInt(scanColumns::indexOf).toArray();
    this.isReorderable = runtimeFilter != null || !FunctionRegistry.canFail(predicate);
    this.scanColumns = scanColumns;
    this.runtimeFilter = runtimeFilter;
    this.context = context;
  }

  static FilterStep ofConjunct(
      Expression conjunct, List<Column> scanColumns, EvaluationContext context) {
    return new FilterStep(conjunct, null, scanColumns, context);
  }

  static FilterStep ofRuntimeFilter(
      RuntimeFilter filter, List<Column> scanColumns, EvaluationContext context) {
    return new FilterStep(filter.getPruningPredicate(), filter, scanColumns, context);
  }

  Expression getPredicate() {
    return predicate;
  }

  @Nullable TopNBound findBound() {
    return runtimeFilter != null && runtimeFilter.keys() instanceof TopNBound bound ? bound : null;
  }

  boolean hasBoundValue() {
    return boundValue != null;
  }

  /** Adopts the current value of the step's top-N bound, if it has one. */
  void updateBound() {
    TopNBound bound = findBound();
    if (bound != null && !Objects.equals(bound.getLastValue(), boundValue)) {
      boundValue = bound.getLastValue();
      predicate = bound.createPredicate(inputs.getFirst());
      test = null;
    }
  }

  /** Evaluates the step against the bounds of each scan column. Thread-safe. */
  StatisticsFilter.Match evaluateBounds(IntFunction<ColumnBounds> columnBounds) {
    StatisticsFilter.Match match =
        StatisticsFilter.evaluatePredicate(
            predicate, column -> columnBounds.apply(scanColumns.indexOf(column)));
    return runtimeFilter != null && match == StatisticsFilter.Match.ALL
        ? StatisticsFilter.Match.SOME
        : match;
  }

  /** Writes the indexes of the rows that pass to {@code output} and returns their count. */
  int selectRows(RowBatch batch, int[] output) {
    if (test == null) {
      test =
          runtimeFilter != null && runtimeFilter.keys() instanceof KeySummary keys
              ? (rows, selectedRows) ->
                  keys.selectRows(rows.getColumn(0), null, rows.rowCount(), selectedRows)
              : new ExpressionCompiler(inputs, context).compileFilter(predicate)::selectRows;
    }
    return test.selectRows(batch, output);
  }

  void recordRun(int inputCount, int outputCount, long nanos) {
    inputRowCount += inputCount;
    outputRowCount += outputCount;
    elapsedNanos += nanos;
  }

  /**
   * Halves the weight of earlier measurements, which lets a skipped runtime filter be tried again.
   */
  void decayMeasurements() {
    inputRowCount /= 2;
    outputRowCount /= 2;
    elapsedNanos /= 2;
  }

  /**
   * Returns true if the next row group should test the bounds of its pages. Those of an unsorted
   * column prune nothing, and cost a read and a parser. Thread-safe.
   */
  boolean requestPagePruning() {
    int count = unprunedRowGroupCount.getAndIncrement();
    return count < PRUNING_RETRY_INTERVAL
        || count % PRUNING_RETRY_INTERVAL == 0
        || findBound() != null;
  }

  /** Thread-safe. */
  void recordPrunedPage() {
    unprunedRowGroupCount.set(0);
  }

  boolean isWorthRunning() {
    return runtimeFilter == null
        || inputRowCount < SAMPLE_ROW_COUNT
        || outputRowCount <= inputRowCount * MAX_USEFUL_PASS_RATIO;
  }

  /**
   * Returns the time spent per removed row, which is the optimal sort key for independent steps.
   */
  double getRank() {
    return isReorderable && inputRowCount > outputRowCount
        ? (double) elapsedNanos / (inputRowCount - outputRowCount)
        : isReorderable ? Double.MAX_VALUE : Double.POSITIVE_INFINITY;
  }
}
