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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sink of a task: partitions rows by the hash of their keys and writes them as one segment. The
 * rows of a partition keep their order. It finishes when the segment meets its durability policy.
 */
public final class ShuffleWriteOperator implements Operator {
  private static final int PARTITIONS_PER_CALL = 16;
  private static final int RESERVATION_STEP_BYTES = 1 << 20;

  private final SegmentWriter writer;
  private final MemoryReservation reservation;
  private final int partitionCount;
  private final long bufferLimitBytes;
  private final Supplier<ShuffleBuffer> bufferFactory;
  private ShuffleBuffer buffer;

  /** The next partition of the current flush, or {@code partitionCount} if none is under way. */
  private int flushCursor;

  private boolean isInputFinished;
  private @Nullable SealedSegment output;

  /**
   * Takes ownership of {@code writer} and {@code reservation}.
   *
   * @param bufferLimitBytes the unencoded bytes at which all partitions are flushed
   */
  public ShuffleWriteOperator(
      SegmentWriter writer,
      List<DataType> types,
      int[] keyIndexes,
      int partitionCount,
      long bufferLimitBytes,
      MemoryReservation reservation) {
    this.writer = writer;
    this.reservation = reservation;
    this.partitionCount = partitionCount;
    this.bufferLimitBytes = bufferLimitBytes;
    bufferFactory = () -> ShuffleBuffer.create(types, keyIndexes, partitionCount, writer);
    buffer = bufferFactory.get();
    flushCursor = partitionCount;
  }

  /** Returns the segment. Requires that the operator is finished. */
  public SealedSegment getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public boolean needsInput() {
    return !isInputFinished && flushCursor == partitionCount && writer.getBlockingFuture() == null;
  }

  @Override
  public void addInput(RowBatch batch) {
    buffer.addRows(batch);
    long bufferedBytes = buffer.getBufferedBytes();
    if (bufferedBytes > reservation.getSizeBytes()) {
      reservation.forceResize(
          Math.max(bufferedBytes, buffer.getRetainedBytes()) + RESERVATION_STEP_BYTES);
    }
    if (bufferedBytes >= bufferLimitBytes) {
      flushCursor = 0;
    }
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
    flushCursor = 0;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (flushCursor == partitionCount) {
      return null;
    }
    for (int end = Math.min(partitionCount, flushCursor + PARTITIONS_PER_CALL);
        flushCursor < end; ) {
      buffer.flushPartition(flushCursor++);
    }
    if (flushCursor < partitionCount) {
      return null;
    }
    if (isInputFinished) {
      output = writer.seal();
      reservation.close();
    } else if (buffer.getRetainedBytes() > 2 * bufferLimitBytes) {
      // With a moving hot key, every partition's vectors would grow to a full block.
      buffer = bufferFactory.get();
      reservation.forceResize(0);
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
