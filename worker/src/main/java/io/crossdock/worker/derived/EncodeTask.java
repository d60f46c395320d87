package io.crossdock.worker.derived;

import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows to an encoder until it has {@link #MAX_OUTPUT_BYTES} or the entry is complete. It can
 * be submitted again after {@link #takeOutput}.
 */
final class EncodeTask implements CooperativeTask {
  private static final int MAX_OUTPUT_BYTES = 4 << 20;

  private final SourceOperator rows;
  private final EntryEncoder encoder;
  private final MemoryReservation reservation;
  private List<ByteSink> output = new ArrayList<>();
  private long outputBytes;
  private boolean isComplete;

  EncodeTask(SourceOperator rows, EntryEncoder encoder, MemoryReservation reservation) {
    this.rows = rows;
    this.encoder = encoder;
    this.reservation = reservation;
  }

  @Override
  public @Nullable CompletableFuture<?> runQuantum(long deadlineNanos) {
    if (!reservation.tryResize(encoder.getRetainedBytes() + outputBytes)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY, "the memory pool has no room for the encoder");
    }
    do {
      if (rows.isFinished()) {
        isComplete = encoder.finishNextPart();
      } else if (!rows.isReady()) {
        return rows.getBlockingFuture();
      } else {
        RowBatch batch = rows.pollOutput();
        if (batch != null) {
          encoder.appendBatch(batch);
        }
      }
      for (ByteSink part : encoder.takeOutput()) {
        output.add(part);
        outputBytes += part.getSize();
      }
    } while (!isFinished() && System.nanoTime() - deadlineNanos < 0);
    return null;
  }

  @Override
  public boolean isFinished() {
    return isComplete || outputBytes >= MAX_OUTPUT_BYTES;
  }

  boolean isComplete() {
    return isComplete;
  }

  List<ByteSink> takeOutput() {
    List<ByteSink> parts = output;
    output = new ArrayList<>();
    outputBytes = 0;
    return parts;
  }
}
