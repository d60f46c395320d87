package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.FlatVector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the time of rows with a threshold that follows the clock or the watermark. It stores the
 * rows that the threshold has not passed, in the order of their times, and inserts or retracts them
 * when it does. Before a fall of the threshold, it also stores the passed rows that will return.
 * Not thread-safe.
 */
final class KeyedTimeFilter extends BufferedOperator {
  // A threshold in local time or in months can fall back for a few days.
  private static final Duration MAX_FALLBACK = Duration.ofDays(4);

  private final KeyedFunction.TimeFilter function;
  private final @Nullable ClockThreshold threshold;
  private final RowStore store;

  /** The passed rows from {@link #firstReturningMicros} on. */
  private final RowStore passedStore;

  /** The threshold has passed the times before it. */
  private long endMicros = Long.MIN_VALUE;

  /** The least value that {@link #endMicros} can still have. It never decreases. */
  private long firstReturningMicros = Long.MIN_VALUE;

  /** The clock of a restore can follow a fall that the last checkpoint has not applied. */
  private boolean isRestored = true;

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
            : new ClockThreshold(function.threshold(), operatorContext.getEvaluationContext());
    RowLayout layout =
        createLayout(function.columns(), function.columns().indexOf(function.time()));
    store = addStore(new RowStore(shared, layout, manifests));
    passedStore = addStore(new RowStore(shared, layout.withStoreIndex(1), manifests));
    if (threshold != null && !function.followsFalls()) {
      for (ClockThreshold.Fall fall :
          threshold.listFalls(
              nowMicros - TimeUnit.MICROSECONDS.convert(MAX_FALLBACK), MAX_FALLBACK)) {
        firstReturningMicros = Math.max(firstReturningMicros, getEndMicros(fall.highMicros()));
      }
    }
    advanceThreshold(nowMicros, Long.MIN_VALUE);
  }

  @Override
  void addTimeSteps(long nowMicros, long watermarkMicros) {
    long previousEndMicros = endMicros;
    advanceThreshold(nowMicros, watermarkMicros);
    if (function.followsFalls() && (isRestored || endMicros < previousEndMicros)) {
      // Those that are still past then pass again.
      passedStore.addDrainSteps(
          Long.MAX_VALUE,
          returning -> {
            store.addAppendStep(returning, returning.getSortedRows());
            addEmitSteps(returning, function.keepsPastRows());
          });
      store.addFinishRunStep();
    }
    isRestored = false;
    store.addDrainSteps(
        endMicros,
        passed -> {
          addRetainStep(passed);
          addEmitSteps(passed, !function.keepsPastRows());
        });
    passedStore.addFinishRunStep();
    passedStore.addDrainSteps(firstReturningMicros, _ -> {});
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
    addRetainStep(changes);
    passedStore.addFinishRunStep();
    steps.addAction(changes::clear);
  }

  /** Adds the step that stores those of {@code rows} that are past, but can return. */
  private void addRetainStep(WeightedRows rows) {
    if (firstReturningMicros < endMicros) {
      FlatVector times = rows.getColumn(store.layout.timeIndex());
      passedStore.addAppendStep(
          rows,
          rows.selectSortedRows(
              row -> times.getLong(row) >= firstReturningMicros && times.getLong(row) < endMicros));
    }
  }

  private void addEmitSteps(WeightedRows rows, boolean isRetraction) {
    if (isRetraction) {
      steps.addAction(rows::negateWeights);
    }
    steps.addStep(rows.createReadStep(rows.getSortedRows(), this::addOutputStep));
  }

  private void advanceThreshold(long nowMicros, long watermarkMicros) {
    if (threshold == null) {
      endMicros =
          requireNonNull(context.stage().getInputs().getFirst().bound())
              .getFirstAcceptedMicros(nowMicros, watermarkMicros);
      firstReturningMicros = endMicros;
      return;
    }
    endMicros = Math.max(firstReturningMicros, getEndMicros(threshold.computeMicros(nowMicros)));
    long fallMicros = endMicros;
    if (function.followsFalls()) {
      for (ClockThreshold.Fall fall : threshold.listFalls(nowMicros, MAX_FALLBACK)) {
        fallMicros = Math.min(fallMicros, fall.lowMicros());
      }
    }
    firstReturningMicros = Math.max(fallMicros, firstReturningMicros);
  }

  /** Returns the first time that the threshold {@code micros} has not passed. */
  private long getEndMicros(long micros) {
    boolean isEqualPast = function.operator().matchesOrder(0) == function.keepsPastRows();
    return isEqualPast ? micros + 1 : micros;
  }
}
