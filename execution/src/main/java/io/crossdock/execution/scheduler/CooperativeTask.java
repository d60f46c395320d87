package io.crossdock.execution.scheduler;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Work that shares the scheduler's threads. One thread calls it at a time, and no call blocks. */
public interface CooperativeTask extends AutoCloseable {
  /**
   * Works until the task finishes, must wait, or {@link System#nanoTime()} passes {@code
   * deadlineNanos}.
   *
   * @return the future to wait for, or null if the task is finished or can continue. The task fails
   *     if the future fails.
   */
  @Nullable CompletableFuture<?> runQuantum(long deadlineNanos);

  boolean isFinished();

  /** Releases the task's resources. Called once, after it finished, failed or was cancelled. */
  @Override
  default void close() {}
}
