package io.crossdock.execution.operator;

import io.crossdock.vector.RowBatch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A producer of batches. One thread calls it at a time. No method blocks, and each call does
 * bounded work: about a millisecond.
 */
public interface SourceOperator extends AutoCloseable {
  /**
   * Does some work and returns a batch of 1 to {@link RowBatch#MAX_ROW_COUNT} rows, or null if none
   * is ready. The batch is valid until the next call of {@code pollOutput}, {@code addInput} or
   * {@code close}. After null, the driver calls again unless the operator is finished, is blocked
   * or needs input.
   */
  @Nullable RowBatch pollOutput();

  /** Returns true once no more output will follow. An operator can finish before its input does. */
  boolean isFinished();

  /**
   * Returns a future if the operator waits for disk, network or memory, and otherwise null. The
   * driver sleeps until the future completes, and fails if the future fails.
   */
  default @Nullable CompletableFuture<?> getBlockingFuture() {
    return null;
  }

  /** Returns true unless the operator is blocked. */
  default boolean isReady() {
    CompletableFuture<?> future = getBlockingFuture();
    return future == null || future.state() == Future.State.SUCCESS;
  }

  /** Releases memory and cancels pending I/O. Called once, also after a failure or cancellation. */
  @Override
  default void close() {}

  /** Returns a source without rows that finishes when {@code future} completes. */
  static SourceOperator awaitFuture(CompletableFuture<Void> future) {
    return new SourceOperator() {
      @Override
      public @Nullable RowBatch pollOutput() {
        return null;
      }

      @Override
      public boolean isFinished() {
        return future.isDone();
      }

      @Override
      public CompletableFuture<?> getBlockingFuture() {
        return future;
      }
    };
  }
}
