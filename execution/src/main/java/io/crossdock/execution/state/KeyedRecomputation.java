package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.pipeline.OperatorChain;
import io.crossdock.execution.stream.IsolatingPipeline;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch plan on the rows of the changed keys, before and after their changes, and emits the
 * difference. One run covers many keys. The rows of a key must fit in memory. Not thread-safe.
 */
final class KeyedRecomputation extends BufferedOperator {
  private final KeyedFunction.Recomputation function;
  private final OperatorContext operatorContext;
  private final List<Column> inputColumns;
  private final RowStore store;
  private final WeightExpander expander;

  /** Whether the stored rows are exactly the result, which then needs no second run. */
  private final boolean storesResult;

  private Buffers buffers;
  private @Nullable Operator runningPlan;

  /**
   * The rows of one interval of keys.
   *
   * @param storedChanges the changes of the store, if it has only the rows of the result
   */
  private record Buffers(WeightedRows input, WeightedRows difference, WeightedRows storedChanges) {}

  KeyedRecomputation(
      StateContext context,
      KeyedFunction.Recomputation function,
      OperatorContext operatorContext,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros) {
    super(context, checkpointId, nowMicros);
    this.function = function;
    this.operatorContext = operatorContext;
    inputColumns = StreamPlan.findLeaf(function.plan()).getOutputColumns();
    store = addStore(new RowStore(shared, createLayout(inputColumns, -1), manifests));
    expander = new WeightExpander(store.layout.getWeightedTypes(), inputColumns.size());
    storesResult = !storesAllRows() && function.plan().getOutputColumns().equals(inputColumns);
    buffers = createBuffers();
    if (manifests.isEmpty() && store.layout.keyIndexes().isEmpty()) {
      addInitialResultSteps();
    }
  }

  @Override
  void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep) {
    int[] rows = changes.getSortedRows();
    int[] start = {0};
    store.addLoadSteps(
        changes.listKeyHashes(rows),
        true,
        buffers.input(),
        endHash -> {
          int end = changes.countRowsBefore(rows, endHash);
          if (start[0] < end) {
            addIntervalSteps(changes, Arrays.copyOfRange(rows, start[0], end));
          }
          start[0] = end;
        });
    if (storesAllRows()) {
      store.addAppendStep(changes, rows);
    }
    store.addFinishRunStep();
    steps.addAction(() -> {
      changes.clear();
      buffers = createBuffers();
    });
  }

  @Override
  long getWorkingBytes() {
    return buffers.input().getRetainedBytes()
        + buffers.difference().getRetainedBytes()
        + buffers.storedChanges().getRetainedBytes();
  }

  @Override
  public void close() {
    Resources.closeAll(runningPlan, super::close);
  }

  private boolean storesAllRows() {
    return function.storedRows() == KeyedFunction.StoredRows.ALL;
  }

  private Buffers createBuffers() {
    return new Buffers(
        new WeightedRows(store.layout),
        new WeightedRows(
            storesResult ? store.layout : RowLayout.ofWholeRows(function.plan().getOutputTypes())),
        new WeightedRows(store.layout));
  }

  /**
   * Emits the result for no input, which an aggregation without keys has. A row with a hash that no
   * lookup uses tells a restore that this is done.
   */
  private void addInitialResultSteps() {
    addRunSteps(new int[0], 1);
    addDifferenceSteps();
    WeightedRows marker = new WeightedRows(store.layout);
    marker.addRows(
        new RowBatch(
            inputColumns.stream()
                .map(column -> ConstantVector.of(column.type(), ScalarValue.ofNull(), 1))
                .toList(),
            1),
        1);
    marker.getHashes()[0] = RowLayout.ROW_HASH_MASK + 1;
    store.addAppendStep(marker, new int[] {0});
    store.addFinishRunStep();
  }

  /** Applies {@code changedRows}, whose keys are loaded. */
  private void addIntervalSteps(WeightedRows changes, int[] changedRows) {
    WeightedRows input = buffers.input();
    int[] storedRows = input.getSortedRows();
    boolean keepsFirstResult = function.storedRows() == KeyedFunction.StoredRows.FIRST_RESULT;
    int[] addedRows = keepsFirstResult ? selectNewKeys(changes, changedRows) : changedRows;
    if (keepsFirstResult) {
      input.clear();
    } else if (storesResult) {
      buffers.difference().addStoredRows(input.getBatch(), storedRows, 0, storedRows.length);
      buffers.difference().negateWeights();
    } else {
      addRunSteps(storedRows, -1);
    }
    steps.addAction(() -> input.addStoredRows(changes.getBatch(), addedRows, 0, addedRows.length));
    input.addConsolidationSteps(steps);
    steps.addAction(() -> addRunSteps(input.getSortedRows(), 1));
    addDifferenceSteps();
  }

  /** Returns those of the sorted {@code rows} whose key has no loaded row. */
  private int[] selectNewKeys(WeightedRows changes, int[] rows) {
    WeightedRows input = buffers.input();
    int[] keyIndexes = store.layout.keyIndexes().stream().mapToInt(Integer::intValue).toArray();
    if (input.getRowCount() == 0 || keyIndexes.length == 0) {
      return input.getRowCount() == 0 ? rows : new int[0];
    }
    List<DataType> keyTypes =
        Arrays.stream(keyIndexes).mapToObj(store.layout.types()::get).toList();
    AggregationTable storedKeys =
        new AggregationTable(keyTypes, List.of(), List.of(), shared.getMaxTableBytes());
    storedKeys.addGroupsWithoutMinimums(input.getBatch().selectColumns(keyIndexes));
    int[] ids =
        storedKeys.findGroups(
            new RowSelector(keyTypes)
                .selectRows(changes.getBatch().selectColumns(keyIndexes), rows, rows.length));
    return Arrays.stream(ids, 0, IdSelection.selectNegativeRows(ids, rows.length, ids))
        .map(index -> rows[index])
        .toArray();
  }

  private void addDifferenceSteps() {
    WeightedRows difference = buffers.difference();
    WeightedRows storedChanges = storesResult ? difference : buffers.storedChanges();
    boolean projectsDifference = !storesAllRows() && !storesResult;
    difference.addConsolidationSteps(steps);
    steps.addAction(() ->
        steps.addStep(
            difference.createReadStep(
                difference.getSortedRows(),
                batch -> {
                  if (projectsDifference) {
                    storedChanges.addChanges(batch);
                  }
                  addOutputStep(batch);
                })));
    if (projectsDifference) {
      storedChanges.addConsolidationSteps(steps);
    }
    steps.addAction(() -> store.addAppendStep(storedChanges, storedChanges.getSortedRows()));
    steps.addAction(() -> {
      difference.clear();
      storedChanges.clear();
    });
  }

  /**
   * Adds the result for the sorted input {@code rows} to the difference, with {@code weight}. A run
   * that fails is bisected, and a key that fails has no result.
   */
  private void addRunSteps(int[] rows, long weight) {
    steps.addAction(() -> {
      int firstResultRow = buffers.difference().getRowCount();
      Run run = new Run(weight);
      runningPlan = run.operator;
      steps.addStep(
          buffers
              .input()
              .createReadStep(
                  rows, batch -> steps.addStep(expander.createStep(batch, run::addInputStep))));
      steps.addAction(run::addFinishStep);
      steps.addAction(() -> {
        runningPlan = null;
        run.operator.close();
        if (run.failure != null) {
          Arrays.fill(
              buffers.difference().getWeights(),
              firstResultRow,
              buffers.difference().getRowCount(),
              0);
          addBisectionSteps(rows, weight, run.failure);
        }
      });
    });
  }

  private void addBisectionSteps(int[] rows, long weight, QueryException failure) {
    long[] keyHashes = buffers.input().listKeyHashes(rows);
    if (keyHashes.length > 1) {
      int middle = buffers.input().countRowsBefore(rows, keyHashes[keyHashes.length / 2]);
      addRunSteps(Arrays.copyOf(rows, middle), weight);
      addRunSteps(Arrays.copyOfRange(rows, middle, rows.length), weight);
    } else if (weight > 0) {
      List<Integer> keyIndexes = store.layout.keyIndexes();
      context
          .sink()
          .addRowError(
              StreamOperators.describeRow(
                  keyIndexes.stream().map(inputColumns::get).toList(),
                  keyIndexes.stream().map(buffers.input()::getColumn).toList(),
                  rows.length == 0 ? 0 : rows[0]),
              failure.getMessage());
    }
  }

  /** One execution of the plan. After a failure, it ignores its input. */
  private final class Run {
    private final Operator operator =
        new OperatorChain(StreamOperators.createOperators(function.plan(), operatorContext));
    private final long weight;
    private @Nullable QueryException failure;

    Run(long weight) {
      this.weight = weight;
    }

    void addInputStep(RowBatch rows) {
      callOperator(() -> operator.addInput(rows));
      addPollStep(operator::needsInput);
    }

    void addFinishStep() {
      callOperator(operator::finishInput);
      addPollStep(() -> false);
    }

    private void addPollStep(BooleanSupplier isIdle) {
      steps.addStep(
          Step.ofLoop(
              () -> {
                if (hasEnded() || isIdle.getAsBoolean()) {
                  return true;
                }
                callOperator(() -> {
                  RowBatch result = operator.pollOutput();
                  if (result != null) {
                    buffers.difference().addRows(result, weight);
                  }
                });
                return false;
              },
              () -> hasEnded() ? null : operator.getBlockingFuture()));
    }

    private boolean hasEnded() {
      return failure != null || operator.isFinished();
    }

    private void callOperator(Runnable call) {
      try {
        if (!hasEnded()) {
          call.run();
        }
      } catch (QueryException e) {
        IsolatingPipeline.checkCausedByRow(e);
        failure = e;
      }
    }
  }
}
