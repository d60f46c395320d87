package io.crossdock.worker.stream;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Defers the errors of derived rows to the end of a checkpoint interval. An operator that flushes
 * earlier has seen only a part of the interval's changes, so it emits rows that no prefix of the
 * input has, and retracts them before the barrier. A sort makes equal errors adjacent, so their
 * number is not limited by memory. Not thread-safe.
 */
final class PendingRowErrors implements AutoCloseable {
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  /** The weight, and the sort keys: the payload, the reason and the sequence number. */
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.TEXT, DataType.TEXT, DataType.BIGINT);

  private record RowError(String payload, String reason) {}

  private final OperatorContext context;
  private final BiConsumer<String, String> writer;
  private final RowBuffer buffer = new RowBuffer(TYPES);
  private @Nullable IntervalSort sort;
  private long bufferedBytes;
  private long sequenceNumber;

  // The latest sorted error, the sum of its weights, and the number of its rows in the error table.
  private RowError currentError = new RowError("", "");
  private long currentWeight;
  private long currentRowCount;

  /** {@code writer} receives the payload and the reason of each error. */
  PendingRowErrors(OperatorContext context, BiConsumer<String, String> writer) {
    this.context = context;
    this.writer = writer;
  }

  /**
   * A negative {@code weight} cancels pending errors. It never cancels a later one. {@link
   * #addInputStep} must follow.
   */
  void addError(String payload, String reason, long weight) {
    buffer.appendValues(
        List.of(
            new ScalarValue.LongValue(weight),
            ScalarValue.ofText(payload),
            ScalarValue.ofText(reason),
            new ScalarValue.LongValue(sequenceNumber++)));
    bufferedBytes += payload.length() + reason.length();
    if (buffer.getRowCount() == RowBatch.MAX_ROW_COUNT || bufferedBytes > MAX_BUFFERED_BYTES) {
      flushBuffer();
    }
  }

  void addInputStep(StepQueue steps) {
    if (sort != null) {
      sort.addInputStep(steps);
    }
  }

  /** Adds the steps that write the errors. {@code batchListener} can add steps after each batch. */
  void addWriteSteps(StepQueue steps, Runnable batchListener) {
    flushBuffer();
    if (sort != null) {
      sort.addOutputSteps(
          steps,
          batch -> {
            sumWeights(batch);
            batchListener.run();
          });
      steps.addAction(this::writeCurrentError);
      steps.addAction(this::close);
    }
  }

  @Override
  public void close() {
    Resources.closeAll(sort);
    sort = null;
  }

  private void flushBuffer() {
    if (buffer.getRowCount() > 0) {
      sort = sort == null ? new IntervalSort(TYPES, 1, context) : sort;
      sort.addRows(buffer.getBatch());
      buffer.clear();
      bufferedBytes = 0;
    }
  }

  private void sumWeights(RowBatch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      RowError error =
          new RowError(
              ValueText.format(batch.getColumn(1), row, ZoneOffset.UTC),
              ValueText.format(batch.getColumn(2), row, ZoneOffset.UTC));
      if (!error.equals(currentError)) {
        writeCurrentError();
        currentError = error;
      }
      long weight = batch.getColumn(0).getLong(row);
      currentWeight = Math.max(0, currentWeight + weight);
      currentRowCount = Math.min(currentWeight, currentRowCount + (weight > 0 ? 1 : 0));
    }
  }

  private void writeCurrentError() {
    for (; currentRowCount > 0; currentRowCount--) {
      writer.accept(currentError.payload(), currentError.reason());
    }
    currentWeight = 0;
  }
}
