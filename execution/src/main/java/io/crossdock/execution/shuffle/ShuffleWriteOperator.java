package io.crossdock.execution.shuffle;

import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.Operator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The sink of a driver: partitions rows and writes them to the segment of its task. Its rows of a
 * partition keep their order. The last sink finishes when the segment meets its durability policy.
 */
public final class ShuffleWriteOperator implements Operator {
  private final SharedSegment segment;
  private final SegmentWriter writer;
  private final MemoryReservation reservation;
  private final ShuffleBuffer buffer;
  private boolean isInputFinished;
  private boolean isWritten;
  private @Nullable SealedSegment output;

  /**
   * Takes ownership of {@code reservation}.
   *
   * @param bufferLimitBytes the bound on the unencoded rows that wait for a block; up to twice this
   *     with many partitions
   */
  public ShuffleWriteOperator(
      SharedSegment segment,
      List<DataType> types,
      RowPartitioner partitioner,
      long bufferLimitBytes,
      MemoryReservation reservation) {
    this.segment = segment;
    writer = segment.openWriter();
    this.reservation = reservation;
    buffer = new ShuffleBuffer(types, partitioner, bufferLimitBytes, writer);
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
    } else if (isInputFinished && !isWritten) {
      output = segment.finishWriter();
      isWritten = true;
      reservation.close();
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return isWritten && getBlockingFuture() == null;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (output != null && output.completion().state() != Future.State.SUCCESS) {
      return output.completion();
    }
    return isWritten && output == null ? null : writer.getBlockingFuture();
  }

  @Override
  public void close() {
    reservation.close();
  }
}
