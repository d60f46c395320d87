package io.crossdock.connectors.parquet;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One conjunct of a scan's filter, or one runtime filter, with its measured cost and selectivity.
 */
final class FilterStep {
  /** A runtime filter that passes more than this share of a sample is skipped for the row group. */
  private static final double MAX_USEFUL_PASS_RATIO = 0.75;

  private static final int SAMPLE_ROW_COUNT = 2 * RowBatch.MAX_ROW_COUNT;

  private interface RowTest {
    int selectRows(RowBatch batch, int[] output);
  }

  /** The condition itself, or for a runtime filter a weaker one. */
  final Expression predicate;

  /** The scan columns that the step reads, in the order of its batches. */
  final int[] columnIndexes;

  /** False if the step can fail, so that it must follow the conjuncts that may guard it. */
  final boolean isReorderable;

  private final List<Column> scanColumns;
  private final boolean isRuntimeFilter;
  private final Supplier<RowTest> compiler;
  private @Nullable RowTest test;
  private long inputRowCount;
  private long outputRowCount;
  private long elapsedNanos;

  private FilterStep(
      Expression predicate,
      List<Column> inputs,
      List<Column> scanColumns,
      boolean isRuntimeFilter,
      Supplier<RowTest> compiler) {
    this.predicate = predicate;
    this.columnIndexes = inputs.stream().mapToInt(scanColumns::indexOf).toArray();
    this.isReorderable = isRuntimeFilter || !FunctionRegistry.canFail(predicate);
    this.scanColumns = scanColumns;
    this.isRuntimeFilter = isRuntimeFilter;
    this.compiler = compiler;
  }

  static FilterStep ofConjunct(
      Expression conjunct, List<Column> scanColumns, EvaluationContext context) {
    List<Column> inputs = List.copyOf(Expressions.findColumns(conjunct));
    return new FilterStep(
        conjunct,
        inputs,
        scanColumns,
        false,
        () -> new ExpressionCompiler(inputs, context).compileFilter(conjunct)::selectRows);
  }

  static FilterStep ofRuntimeFilter(RuntimeFilter filter, List<Column> scanColumns) {
    return new FilterStep(
        filter.getPruningPredicate(),
        List.of(filter.column()),
        scanColumns,
        true,
        () ->
            (batch, output) ->
                filter.selectRows(batch.getColumn(0), null, batch.rowCount(), output));
  }

  /** Evaluates the step against the bounds of each scan column. Thread-safe. */
  StatisticsFilter.Match evaluateBounds(IntFunction<ColumnBounds> columnBounds) {
    StatisticsFilter.Match match =
        StatisticsFilter.evaluatePredicate(
            predicate, column -> columnBounds.apply(scanColumns.indexOf(column)));
    return isRuntimeFilter && match == StatisticsFilter.Match.ALL
        ? StatisticsFilter.Match.SOME
        : match;
  }

  /** Writes the indexes of the rows that pass to {@code output} and returns their count. */
  int selectRows(RowBatch batch, int[] output) {
    if (test == null) {
      test = compiler.get();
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

  boolean isWorthRunning() {
    return !isRuntimeFilter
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
