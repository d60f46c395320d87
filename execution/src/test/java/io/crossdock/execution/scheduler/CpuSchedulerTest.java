package io.crossdock.execution.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  /** Blocks once on its future, and finishes in the quantum after that. */
  private static final class BlockingTask implements CooperativeTask {
    final CompletableFuture<Void> future = new CompletableFuture<>();
    final CompletableFuture<Void> started = new CompletableFuture<>();
    final AtomicInteger closeCount = new AtomicInteger();
    int quantumCount;

    @Override
    public CompletableFuture<?> runQuantum(long deadlineNanos) {
      started.complete(null);
      return quantumCount++ == 0 ? future : null;
    }

    @Override
    public boolean isFinished() {
      return quantumCount == 2;
    }

    @Override
    public void close() {
      closeCount.incrementAndGet();
    }
  }

  @Test
  void tasksResumeFailOrCancelAndCloseOnce() {
    List<BlockingTask> tasks = Stream.generate(BlockingTask::new).limit(3000).toList();
    try (CpuScheduler scheduler = new CpuScheduler(3)) {
      List<TaskHandle> handles = new ArrayList<>();
      for (int i = 0; i < tasks.size(); i++) {
        handles.add(scheduler.submit(i % 6, WorkloadClass.values()[i % 3], tasks.get(i)));
        switch (i % 5) {
          case 0 -> handles.get(i).cancel();
          case 1 ->
              tasks
                  .get(i)
                  .future
                  .completeExceptionally(new QueryException(SqlState.IO_ERROR, "read failed"));
          default -> tasks.get(i).future.complete(null);
        }
      }
      for (int i = 0; i < tasks.size(); i++) {
        SqlState state =
            handles
                .get(i)
                .getCompletion()
                .handle((_, e) -> e == null ? null : QueryException.from(e).getSqlState())
                .join();
        assertThat(state)
            .isEqualTo(
                i % 5 == 0 ? SqlState.QUERY_CANCELED : i % 5 == 1 ? SqlState.IO_ERROR : null);
      }
      assertThat(scheduler.getJobCpuNanos(0) + scheduler.getJobCpuNanos(3))
          .isEqualTo(scheduler.getClassCpuNanos(WorkloadClass.STREAM));
    }
    assertThat(tasks).allMatch(task -> task.closeCount.get() == 1);
  }

  @Test
  void streamTaskRunsDuringLongQuantum() throws Exception {
    CompletableFuture<Void> started = new CompletableFuture<>();
    AtomicBoolean isReleased = new AtomicBoolean();
    CooperativeTask longTask =
        new CooperativeTask() {
          @Override
          public CompletableFuture<?> runQuantum(long deadlineNanos) {
            started.complete(null);
            while (!isReleased.get()) {
              Thread.onSpinWait();
            }
            return null;
          }

          @Override
          public boolean isFinished() {
            return true;
          }

          @Override
          public void close() {}
        };
    BlockingTask streamTask = new BlockingTask();
    streamTask.future.complete(null);
    try (CpuScheduler scheduler = new CpuScheduler(1)) {
      TaskHandle longHandle = scheduler.submit("query", WorkloadClass.INTERACTIVE, longTask);
      try {
        started.join();
        scheduler
            .submit("stream", WorkloadClass.STREAM, streamTask)
            .getCompletion()
            .get(50, TimeUnit.SECONDS);
        assertThat(longHandle.getCompletion()).isNotDone();
      } finally {
        isReleased.set(true);
      }
      longHandle.getCompletion().join();
    }
  }

  @Test
  void closingCancelsBlockedTasks() {
    BlockingTask task = new BlockingTask();
    TaskHandle handle;
    try (CpuScheduler scheduler = new CpuScheduler(2)) {
      handle = scheduler.submit("job", WorkloadClass.BATCH, task);
      task.started.join();
    }
    assertThat(handle.getCompletion()).isCompletedExceptionally();
    assertThat(task.closeCount).hasValue(1);
  }
}
