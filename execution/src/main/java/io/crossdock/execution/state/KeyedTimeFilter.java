package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the time of rows with a threshold that follows the clock or the watermark. It stores the
 * rows that the threshold has not passed, in the order of their times, and inserts or retracts them
 * when it does. Not thread-safe.
 */
final class KeyedTimeFilter extends BufferedOperator {
  // A threshold in local time or in months can fall back, at a quarter hour and for a few days.
  private static final long FALLBACK_ALIGNMENT_MICROS = TimeUnit.MINUTES.toMicros(15);
  private static final long MAX_FALLBACK_MICROS = TimeUnit.DAYS.toMicros(4);

  private final KeyedFunction.TimeFilter function;
  private final @Nullable Evaluator threshold;
  private final RowStore store;

  /** The threshold has passed the times before it. It never decreases. */
  private long endMicros = Long.MIN_VALUE;

  KeyedTimeFilter(
      StateContext context,
      KeyedFunction.TimeFilter function,
      OperatorContext operatorContext,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros) {
    super(context, checkpointId, nowMicros);
    this.function = function;
    threshold =
        function.threshold() == null
            ? null
            : new ExpressionCompiler(
                    List.of(KeyedFunction.TimeFilter.CLOCK), operatorContext.getEvaluationContext())
                .compile(function.threshold());
    store =
        addStore(
            new RowStore(
                shared,
                createLayout(function.columns(), function.columns().indexOf(function.time())),
                manifests));
    for (long micros = nowMicros - nowMicros % FALLBACK_ALIGNMENT_MICROS;
        micros > nowMicros - MAX_FALLBACK_MICROS;
        micros -= FALLBACK_ALIGNMENT_MICROS) {
      advanceThreshold(micros - 1, Long.MIN_VALUE);
    }
    advanceThreshold(nowMicros, Long.MIN_VALUE);
  }

  @Override
  void addTimeSteps(long nowMicros, long watermarkMicros) {
    advanceThreshold(nowMicros, watermarkMicros);
    store.addDrainSteps(
        endMicros,
        passed -> {
          if (!function.keepsPastRows()) {
            passed.negateWeights();
          }
          steps.addStep(passed.createReadStep(passed.getSortedRows(), this::addOutputStep));
        });
  }

  @Override
  void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep) {
    FlatVector times = changes.getColumn(store.layout.timeIndex());
    IntPredicate isPast = row -> times.getLong(row) < endMicros;
    int[] futureRows = changes.selectSortedRows(isPast.negate());
    steps.addStep(
        changes.createReadStep(
            function.keepsPastRows() ? changes.selectSortedRows(isPast) : futureRows,
            this::addOutputStep));
    store.addAppendStep(changes, futureRows);
    store.addFinishRunStep();
    steps.addAction(changes::clear);
  }

  private void advanceThreshold(long nowMicros, long watermarkMicros) {
    if (threshold == null) {
      endMicros =
          requireNonNull(context.stage().getInputs().getFirst().bound())
              .getFirstAcceptedMicros(nowMicros, watermarkMicros);
      return;
    }
    ColumnVector clock =
        ConstantVector.of(DataType.TIMESTAMPTZ, new ScalarValue.LongValue(nowMicros), 1);
    ColumnVector result = threshold.evaluate(RowBatch.of(1, clock), null, 1);
    long micros = result.getLong(0);
    boolean isEqualPast = function.operator().matchesOrder(0) == function.keepsPastRows();
    endMicros = Math.max(endMicros, isEqualPast ? micros + 1 : micros);
  }
}
