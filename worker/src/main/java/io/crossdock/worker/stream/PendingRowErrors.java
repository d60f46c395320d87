package io.crossdock.worker.stream;

import com.google.common.math.LongMath;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.IntervalSort;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.CountedReason;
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
 * number is not limited by memory. A negative sum retracts the errors of earlier intervals. Not
 * thread-safe.
 */
final class PendingRowErrors implements AutoCloseable {
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  /** A join can repeat a row 2^63 times, so one error row stands for a greater weight. */
  private static final int MAX_EXPANDED_WEIGHT = 1000;

  /** The weight, and the sort keys: the payload and the reason. */
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.TEXT, DataType.TEXT);

  private record RowError(String payload, String reason) {}

  private final OperatorContext context;
  private final BiConsumer<String, String> writer;
  private final BiConsumer<String, String> retractionWriter;
  private final RowBuffer buffer = new RowBuffer(TYPES);
  private @Nullable IntervalSort sort;
  private long bufferedBytes;

  // The latest sorted error, the sum of its weights, and the number of those that are positive.
  private RowError currentError = new RowError("", "");
  private long currentWeight;
  private long additionCount;

  /** The writers receive the payload and the {@link CountedReason} of each row. */
  PendingRowErrors(
      OperatorContext context,
      BiConsumer<String, String> writer,
      BiConsumer<String, String> retractionWriter) {
    this.retractionWriter = retractionWriter;
    this.context = context;
    this.writer = writer;
  }

  /** A negative {@code weight} cancels equal errors. {@link #addInputStep} must follow. */
  void addError(String payload, String reason, long weight) {
    buffer.appendValues(
        List.of(
            new ScalarValue.LongValue(weight),
            ScalarValue.ofText(payload),
            ScalarValue.ofText(reason)));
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
      currentWeight = LongMath.saturatedAdd(currentWeight, weight);
      additionCount += weight > 0 ? 1 : 0;
    }
  }

  private void writeCurrentError() {
    String payload = currentError.payload();
    String reason = currentError.reason();
    if (currentWeight < 0) {
      retractionWriter.accept(
          payload,
          new CountedReason(reason, LongMath.saturatedSubtract(0, currentWeight)).formatText());
    } else if (currentWeight > Math.max(additionCount, MAX_EXPANDED_WEIGHT)) {
      writer.accept(payload, new CountedReason(reason, currentWeight).formatText());
    } else {
      for (long row = 0; row < currentWeight; row++) {
        writer.accept(payload, reason);
      }
    }
    additionCount = 0;
    currentWeight = 0;
  }
}
