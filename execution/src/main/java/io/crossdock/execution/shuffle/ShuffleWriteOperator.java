package io.crossdock.execution.shuffle;

import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.Operator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The sink of a task: partitions rows by the hash of their keys and writes them as one segment. The
 * rows of a partition keep their order. It finishes when the segment meets its durability policy.
 */
public final class ShuffleWriteOperator implements Operator {
  private final SegmentWriter writer;
  private final MemoryReservation reservation;
  private final ShuffleBuffer buffer;
  private boolean isInputFinished;
  private @Nullable SealedSegment output;

  /**
   * Takes ownership of {@code writer} and {@code reservation}.
   *
   * @param bufferLimitBytes the bound on the unencoded rows that wait for a block; up to twice this
   *     with many partitions
   */
  public ShuffleWriteOperator(
      SegmentWriter writer,
      List<DataType> types,
      RowPartitioner partitioner,
      long bufferLimitBytes,
      MemoryReservation reservation) {
    this.writer = writer;
    this.reservation = reservation;
    buffer = new ShuffleBuffer(types, partitioner, bufferLimitBytes, writer);
  }

  /** Returns the segment. Requires that the operator is finished. */
  public SealedSegment getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public boolean needsInput() {
    return !isInputFinished && !buffer.hasFullGroup() && writer.getBlockingFuture() == null;
  }

  @Override
  public void addInput(RowBatch batch) {
    buffer.addRows(batch);
    long bufferBytes = buffer.estimateRetainedBytes();
    if (bufferBytes > reservation.getSizeBytes()) {
      reservation.forceResize(bufferBytes + bufferBytes / 4);
    }
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
    buffer.markAllGroupsFull();
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (buffer.hasFullGroup()) {
      buffer.writeFullGroup();
    } else if (isInputFinished && output == null) {
      output = writer.seal();
      reservation.close();
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return output != null && getBlockingFuture() == null;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (output != null && output.completion().state() != Future.State.SUCCESS) {
      return output.completion();
    }
    return writer.getBlockingFuture();
  }

  @Override
  public void close() {
    writer.close();
    reservation.close();
  }
}
