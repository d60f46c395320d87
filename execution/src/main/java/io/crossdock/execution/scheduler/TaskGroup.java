package io.crossdock.execution.scheduler;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tasks that succeed or fail together: the first failure cancels the others. Thread-safe. */
public final class TaskGroup {
  private final List<TaskHandle> handles;
  private final AutoCloseable sharedResources;
  private final AtomicInteger runningCount;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Takes ownership of {@code sharedResources}, which it closes after the last task. */
  public TaskGroup(List<TaskHandle> handles, AutoCloseable sharedResources) {
    this.handles = handles;
    this.sharedResources = sharedResources;
    runningCount = new AtomicInteger(handles.size());
    for (TaskHandle handle : handles) {
      handle.getCompletion().whenComplete((_, failure) -> finishTask(failure));
    }
  }

  private void finishTask(@Nullable Throwable taskFailure) {
    if (taskFailure != null && firstFailure.compareAndSet(null, taskFailure)) {
      cancel();
    }
    if (runningCount.decrementAndGet() > 0) {
      return;
    }
    try {
      sharedResources.close();
    } catch (Throwable e) {
      firstFailure.compareAndSet(null, e);
    }
    Throwable failure = firstFailure.get();
    if (failure == null) {
      completion.complete(null);
    } else {
      completion.completeExceptionally(failure);
    }
  }

  /** Returns a future that completes after all tasks and the shared resources were closed. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  public List<TaskHandle> getHandles() {
    return handles;
  }

  public void cancel() {
    handles.forEach(TaskHandle::cancel);
  }

  /** Returns whether a task waits for a future, and none runs or waits for a CPU thread. */
  public boolean isBlocked() {
    return handles.stream().anyMatch(TaskHandle::isBlocked)
        && handles.stream()
            .allMatch(handle -> handle.isBlocked() || handle.state == TaskHandle.State.DONE);
  }

  public long getCpuNanos() {
    return handles.stream().mapToLong(TaskHandle::getCpuNanos).sum();
  }

  /** Returns the sum over the tasks. */
  public long getBlockedNanos() {
    return handles.stream().mapToLong(TaskHandle::getBlockedNanos).sum();
  }
}
