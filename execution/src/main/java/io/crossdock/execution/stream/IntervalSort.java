package io.crossdock.execution.stream;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.sort.SortOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sorts the rows of a checkpoint interval, and spills them if needed. Not thread-safe. */
public final class IntervalSort implements AutoCloseable {
  private final Queue<RowBatch> unsortedBatches = new ArrayDeque<>();
  private final SortOperator sort;

  /** The keys are the columns from {@code firstKeyIndex} on. */
  public IntervalSort(List<DataType> types, int firstKeyIndex, OperatorContext context) {
    List<Column> columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> new Column(index, "column" + index, types.get(index)))
            .toList();
    List<SortKey> keys = columns.stream().skip(firstKeyIndex).map(SortKey::ofAscending).toList();
    sort = new SortOperator(columns, keys, false, Long.MAX_VALUE, context);
  }

  /** {@link #addInputStep} must follow. */
  public void addRows(RowBatch rows) {
    unsortedBatches.add(rows.copy());
  }

  public void addInputStep(StepQueue steps) {
    if (!unsortedBatches.isEmpty()) {
      steps.addStep(Step.ofLoop(this::advanceInput, sort::getBlockingFuture));
    }
  }

  /** Adds the steps that pass all rows to {@code consumer} in order. */
  public void addOutputSteps(StepQueue steps, Consumer<RowBatch> consumer) {
    addInputStep(steps);
    steps.addAction(sort::finishInput);
    steps.addStep(
        Step.ofLoop(
            () -> {
              RowBatch batch = sort.pollOutput();
              if (batch != null) {
                consumer.accept(batch);
              }
              return sort.isFinished();
            },
            sort::getBlockingFuture));
  }

  @Override
  public void close() {
    sort.close();
  }

  private boolean advanceInput() {
    if (!sort.needsInput()) {
      sort.pollOutput();
    } else if (!unsortedBatches.isEmpty()) {
      sort.addInput(unsortedBatches.remove());
    }
    return sort.needsInput() && unsortedBatches.isEmpty();
  }
}
