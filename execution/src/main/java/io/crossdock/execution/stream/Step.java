package io.crossdock.execution.stream;

import io.crossdock.exchange.SegmentReader;
import io.crossdock.vector.RowBatch;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resumable work of a cooperative task. No method blocks, and each run does bounded work. */
@FunctionalInterface
public interface Step {
  /** Handles the rows from {@code offset} to before {@code offset + count}. */
  @FunctionalInterface
  interface ChunkAction {
    void processChunk(int offset, int count);
  }

  /** Does some work, and returns true if the step is finished. Requires that it is not blocked. */
  boolean runOnce();

  /**
   * Returns a future if the step must wait, and otherwise null. The task fails if the future fails.
   */
  default @Nullable CompletableFuture<?> getBlockingFuture() {
    return null;
  }

  static Step ofAction(Runnable action) {
    return () -> {
      action.run();
      return true;
    };
  }

  static Step ofFuture(CompletableFuture<?> future) {
    return ofLoop(() -> true, () -> future);
  }

  /**
   * Returns a step that calls {@code iteration} until it returns true, and waits for {@code
   * blocker} before each call.
   */
  static Step ofLoop(BooleanSupplier iteration, Supplier<@Nullable CompletableFuture<?>> blocker) {
    return new Step() {
      @Override
      public boolean runOnce() {
        return iteration.getAsBoolean();
      }

      @Override
      public @Nullable CompletableFuture<?> getBlockingFuture() {
        return blocker.get();
      }
    };
  }

  /** Returns a step that reads all batches. Each is valid until the steps that it adds have run. */
  static Step ofBatches(SegmentReader reader, Consumer<RowBatch> consumer) {
    return ofLoop(
        () -> {
          RowBatch batch = reader.pollBatch();
          if (batch != null) {
            consumer.accept(batch);
          }
          return reader.isFinished();
        },
        reader::getBlockingFuture);
  }

  /** Returns a step that covers {@code rowCount} rows, one batch at a time. */
  static Step ofChunks(
      int rowCount, ChunkAction action, Supplier<@Nullable CompletableFuture<?>> blocker) {
    int[] offset = {0};
    return ofLoop(
        () -> {
          int count = Math.min(RowBatch.MAX_ROW_COUNT, rowCount - offset[0]);
          if (count > 0) {
            action.processChunk(offset[0], count);
          }
          offset[0] += count;
          return offset[0] == rowCount;
        },
        blocker);
  }

  static Step ofChunks(int rowCount, ChunkAction action) {
    return ofChunks(rowCount, action, () -> null);
  }
}
