package io.crossdock.execution.scheduler;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A task that was submitted to a {@link CpuScheduler}. Thread-safe. */
public final class TaskHandle {
  /** Transitions: QUEUED to RUNNING; RUNNING to QUEUED, BLOCKED or DONE; BLOCKED to QUEUED. */
  enum State {
    QUEUED,
    RUNNING,
    BLOCKED,
    DONE
  }

  final CooperativeTask task;
  final RunQueue.Job job;
  final AtomicLong cpuNanos = new AtomicLong();
  final AtomicLong blockedNanos = new AtomicLong();
  // Written under the scheduler's lock.
  volatile State state = State.QUEUED;
  volatile @Nullable Throwable failure;
  long blockedSinceNanos;
  long threadId;
  boolean hasLongQuantum;

  /** The CPU time of the thread at the start of the current quantum; the maximum before that. */
  volatile long quantumStartCpuNanos;

  private final CpuScheduler scheduler;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  TaskHandle(CpuScheduler scheduler, RunQueue.Job job, CooperativeTask task) {
    this.scheduler = scheduler;
    this.job = job;
    this.task = task;
  }

  /**
   * Returns a future that completes on a scheduler thread after the task was closed. It fails with
   * the task's failure, or with SQLSTATE 57014 after {@link #cancel()}.
   */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /** Closes the task after its current quantum or cancellation check, unless it has finished. */
  public void cancel() {
    scheduler.failTask(this, new QueryException(SqlState.QUERY_CANCELED, "the task was cancelled"));
  }

  void throwIfFailed() {
    Throwable reason = failure;
    if (reason != null) {
      throw QueryException.from(reason);
    }
  }

  /** Returns whether the task waits for a future, as opposed to a CPU thread. */
  public boolean isBlocked() {
    return state == State.BLOCKED;
  }

  public long getCpuNanos() {
    return cpuNanos.get();
  }

  /** Returns the total duration of the waits that have ended. */
  public long getBlockedNanos() {
    return blockedNanos.get();
  }
}
