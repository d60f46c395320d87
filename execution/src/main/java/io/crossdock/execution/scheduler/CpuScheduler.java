package io.crossdock.execution.scheduler;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.plan.CpuShare;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs all tasks of a worker in quanta on one thread per core, in the order of {@link RunQueue}.
 * Thread-safe.
 *
 * <p>A quantum cannot be suspended, and one function call can take minutes. Such a quantum stops
 * counting as the user of a core, and a further thread runs the other tasks.
 */
public final class CpuScheduler implements AutoCloseable {
  public static final double DEFAULT_BATCH_SHARE = 0.2;

  /** Each stage of a new query waits for the rest of one quantum. */
  private static final long QUANTUM_NANOS = 400_000;

  /**
   * A task keeps its thread and CPU caches for this much CPU time, and then the job's next task
   * gets its turn, so that the tasks of a stage end together on fewer threads than tasks.
   */
  private static final long TURN_NANOS = 20_000_000;

  /** In CPU time, so that contention for the cores adds no threads. */
  private static final long LONG_QUANTUM_NANOS = 1_000_000_000;

  private static final Duration QUANTUM_CHECK_INTERVAL = Duration.ofMillis(250);

  private static final ThreadMXBean THREAD_CLOCK = ManagementFactory.getThreadMXBean();

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasWork = lock.newCondition();
  private final RunQueue<TaskHandle> runQueue;
  private final BatchPause batchPause = new BatchPause(System.nanoTime());

  /** Failed and cancelled tasks, which free their memory first, whatever their job's rank. */
  private final Queue<TaskHandle> failedTasks = new ArrayDeque<>();

  private final Map<Object, RunQueue.Job> jobs = new HashMap<>();
  private final Set<TaskHandle> liveTasks = new HashSet<>();
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder quantumNanos = new LongAdder();
  private final int coreCount;
  private final Thread quantumMonitor;
  private int usedCoreCount;
  private int longQuantumCount;
  private boolean isClosed;

  public CpuScheduler(int threadCount) {
    this(threadCount, DEFAULT_BATCH_SHARE);
  }

  /**
   * {@code batchShare} is the fraction of the CPU time that batch jobs get under a lasting load.
   */
  public CpuScheduler(int threadCount, double batchShare) {
    coreCount = threadCount;
    runQueue = new RunQueue<>(threadCount, batchShare, System::nanoTime);
    quantumMonitor =
        Thread.ofPlatform().name("quantum-monitor").daemon().unstarted(this::monitorQuanta);
    startMissingThreads();
    quantumMonitor.start();
  }

  private void startMissingThreads() {
    while (threads.size() < coreCount + longQuantumCount) {
      threads.add(Thread.ofPlatform().name("cpu-" + threads.size()).daemon().start(this::runTasks));
    }
  }

  private void monitorQuanta() {
    try {
      while (true) {
        Thread.sleep(QUANTUM_CHECK_INTERVAL);
        releaseCoresOfLongQuanta();
      }
    } catch (InterruptedException _) {
      // The scheduler is closed.
    }
  }

  private void releaseCoresOfLongQuanta() {
    lock.lock();
    try {
      for (TaskHandle handle : liveTasks) {
        if (handle.state == TaskHandle.State.RUNNING
            && !handle.hasLongQuantum
            && THREAD_CLOCK.getThreadCpuTime(handle.threadId) - LONG_QUANTUM_NANOS
                >= handle.quantumStartCpuNanos) {
          handle.hasLongQuantum = true;
          longQuantumCount++;
          usedCoreCount--;
          hasWork.signal();
        }
      }
      startMissingThreads();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Queues a task and takes ownership of it.
   *
   * @param jobId any value with {@code equals}; its CPU time accumulates until {@link #releaseJob}
   */
  public TaskHandle submit(Object jobId, WorkloadClass workloadClass, CooperativeTask task) {
    lock.lock();
    try {
      if (isClosed) {
        throw new QueryException(SqlState.ADMIN_SHUTDOWN, "the CPU scheduler is closed");
      }
      RunQueue.Job job = jobs.computeIfAbsent(jobId, _ -> new RunQueue.Job(workloadClass));
      TaskHandle handle = new TaskHandle(this, job, task);
      liveTasks.add(handle);
      runQueue.addTask(job, handle, false);
      pauseBatchFor(job);
      hasWork.signal();
      return handle;
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #submit} for each of {@code tasks}, of which it queues all or none. */
  public List<TaskHandle> submitAll(
      Object jobId, WorkloadClass workloadClass, List<? extends CooperativeTask> tasks) {
    return callLocked(
        () -> tasks.stream().map(task -> submit(jobId, workloadClass, task)).toList());
  }

  /** Call this before the job's first task, and {@link #releaseJob} afterwards. */
  public void assignShare(Object jobId, WorkloadClass workloadClass, CpuShare share) {
    callLocked(
        () -> jobs.computeIfAbsent(jobId, _ -> new RunQueue.Job(workloadClass)).share = share);
  }

  /** See {@link RunQueue#setRemainingWork}. Ignores a job that has no CPU account. */
  public void setRemainingWork(Object jobId, long nanosPerCore) {
    callLocked(() -> {
      RunQueue.Job job = jobs.get(jobId);
      if (job != null) {
        runQueue.setRemainingWork(job, nanosPerCore);
      }
      return true;
    });
  }

  /** Discards the CPU account of a job that has ended. Its tasks are unaffected. */
  public void releaseJob(Object jobId) {
    callLocked(() -> jobs.remove(jobId) != null);
  }

  public long getJobCpuNanos(Object jobId) {
    return callLocked(() -> {
      RunQueue.Job job = jobs.get(jobId);
      return job == null ? 0L : job.cpuNanos;
    });
  }

  /** Ends the displacement of batch jobs by queries, for example so that they can spill. */
  public void restoreBatchShare() {
    callLocked(() -> {
      runQueue.clearBatchDebt();
      return true;
    });
  }

  public long getClassCpuNanos(WorkloadClass workloadClass) {
    return callLocked(() -> runQueue.getCpuNanos(workloadClass));
  }

  /**
   * Returns the elapsed time of all quanta. It exceeds their CPU time if the cores are contended.
   */
  public long getQuantumNanos() {
    return quantumNanos.sum();
  }

  /** Cancels all tasks and waits until they are closed. */
  @Override
  public void close() {
    List<TaskHandle> handles =
        callLocked(() -> {
          isClosed = true;
          hasWork.signalAll();
          return List.copyOf(liveTasks);
        });
    handles.forEach(TaskHandle::cancel);
    quantumMonitor.interrupt();
    try {
      quantumMonitor.join();
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Records the first failure of a task, which its next quantum reports. */
  void failTask(TaskHandle handle, Throwable failure) {
    resumeTask(handle, failure);
  }

  private void resumeTask(TaskHandle handle, @Nullable Throwable failure) {
    lock.lock();
    try {
      if (handle.failure == null) {
        handle.failure = failure;
        if (failure != null && handle.state == TaskHandle.State.QUEUED) {
          runQueue.removeTask(handle.job, handle);
          enqueueTask(handle, true);
          hasWork.signal();
        }
      }
      if (handle.state == TaskHandle.State.BLOCKED) {
        handle.blockedNanos.addAndGet(System.nanoTime() - handle.blockedSinceNanos);
        enqueueTask(handle, true);
        hasWork.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  private void runTasks() {
    for (TaskHandle handle = takeTask(); handle != null; handle = takeTask()) {
      runQuantum(handle);
    }
  }

  /** Waits for a runnable task. Returns null once the scheduler is closed and has no tasks. */
  private @Nullable TaskHandle takeTask() {
    lock.lock();
    try {
      TaskHandle handle;
      while ((handle = pollTask()) == null) {
        if (isClosed && liveTasks.isEmpty()) {
          hasWork.signalAll();
          return null;
        }
        if (runQueue.isEmpty() || usedCoreCount == coreCount) {
          hasWork.awaitUninterruptibly();
        } else {
          // Only paused tasks are queued. Threads that found the queue empty wait without a
          // timeout.
          var _ =
              Uninterruptibles.awaitUninterruptibly(
                  hasWork, batchPause.getRemainingNanos(System.nanoTime()), TimeUnit.NANOSECONDS);
          if (batchPause.getRemainingNanos(System.nanoTime()) == 0) {
            hasWork.signalAll();
          }
        }
      }
      handle.state = TaskHandle.State.RUNNING;
      handle.threadId = Thread.currentThread().threadId();
      handle.quantumStartCpuNanos = Long.MAX_VALUE;
      usedCoreCount++;
      return handle;
    } finally {
      lock.unlock();
    }
  }

  private @Nullable TaskHandle pollTask() {
    if (usedCoreCount == coreCount) {
      return null;
    }
    return failedTasks.isEmpty()
        ? runQueue.pollTask(batchPause.getRemainingNanos(System.nanoTime()) > 0)
        : failedTasks.remove();
  }

  private void enqueueTask(TaskHandle handle, boolean precedesOthers) {
    handle.state = TaskHandle.State.QUEUED;
    if (handle.failure == null) {
      runQueue.addTask(handle.job, handle, precedesOthers);
    } else {
      failedTasks.add(handle);
    }
  }

  private void pauseBatchFor(RunQueue.Job job) {
    if (RunQueue.isShortQuery(job)) {
      batchPause.extendPause(System.nanoTime());
    }
  }

  private void runQuantum(TaskHandle handle) {
    long startNanos = System.nanoTime();
    long startCpuNanos = THREAD_CLOCK.getCurrentThreadCpuTime();
    handle.quantumStartCpuNanos = startCpuNanos;
    Throwable failure = handle.failure;
    CompletableFuture<?> blockingFuture = null;
    boolean isDone = true;
    if (failure == null) {
      try {
        blockingFuture =
            CancellationCheck.<@Nullable CompletableFuture<?>>runCancellable(
                handle::throwIfFailed, () -> handle.task.runQuantum(startNanos + QUANTUM_NANOS));
        isDone = handle.task.isFinished();
      } catch (CancellationCheck.CancelledException _) {
        failure = handle.failure;
      } catch (Throwable e) {
        failure = e;
      }
    }
    if (isDone) {
      failure = closeTask(handle.task, failure);
    }
    if (failure != null && Throwables.getRootCause(failure) instanceof OutOfMemoryError error) {
      // Allocations on other threads may have failed too, so the process decides whether to go on.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), error);
    }
    long cpuNanos = THREAD_CLOCK.getCurrentThreadCpuTime() - startCpuNanos;
    quantumNanos.add(System.nanoTime() - startNanos);
    handle.cpuNanos.addAndGet(cpuNanos);
    endQuantum(handle, cpuNanos, isDone, blockingFuture != null);

    if (failure != null) {
      handle.getCompletion().completeExceptionally(failure);
    } else if (isDone) {
      handle.getCompletion().complete(null);
    } else if (blockingFuture != null) {
      blockingFuture.whenComplete((_, cause) ->
          resumeTask(handle, cause instanceof CompletionException ? cause.getCause() : cause));
    }
  }

  private void endQuantum(TaskHandle handle, long cpuNanos, boolean isDone, boolean isBlocked) {
    lock.lock();
    try {
      if (handle.hasLongQuantum) {
        handle.hasLongQuantum = false;
        longQuantumCount--;
      } else {
        usedCoreCount--;
      }
      if (isDone) {
        handle.state = TaskHandle.State.DONE;
        liveTasks.remove(handle);
      } else if (isBlocked && handle.failure == null) {
        handle.state = TaskHandle.State.BLOCKED;
        handle.blockedSinceNanos = System.nanoTime();
      } else {
        enqueueTask(handle, handle.getCpuNanos() % TURN_NANOS >= cpuNanos);
      }
      runQueue.chargeQuantum(handle.job, cpuNanos);
      pauseBatchFor(handle.job);
    } finally {
      lock.unlock();
    }
  }

  private static @Nullable Throwable closeTask(CooperativeTask task, @Nullable Throwable failure) {
    try {
      task.close();
    } catch (Throwable e) {
      if (failure == null) {
        return e;
      }
      if (failure != e) {
        failure.addSuppressed(e);
      }
    }
    return failure;
  }

  private <T> T callLocked(Supplier<T> action) {
    lock.lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }
}
