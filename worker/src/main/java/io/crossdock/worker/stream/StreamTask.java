package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.execution.stream.StepQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A task that can wait for several events. It creates its resources in its first quantum. */
abstract class StreamTask implements CooperativeTask {

  private final AtomicReference<CompletableFuture<Void>> wakeup =
      new AtomicReference<>(new CompletableFuture<>());
  private volatile boolean isInQuantum;

  private List<String> activeOutputIds = List.of();
  private boolean isOpen;
  private long cpuNanos;

  /** Called once, on the scheduler. */
  abstract void open();

  /**
   * Does bounded work and returns true, or returns false after adding what it waits for to {@code
   * blockers}.
   */
  abstract boolean makeProgress(List<CompletableFuture<?>> blockers);

  /** Returns the outputs to which a failure of the latest work is attributed. */
  final List<String> getActiveOutputIds() {
    return activeOutputIds;
  }

  final void setActiveOutputIds(List<String> outputIds) {
    activeOutputIds = outputIds;
  }

  /** Returns whether a quantum is running or has thrown. Thread-safe. */
  final boolean isInQuantum() {
    return isInQuantum;
  }

  /** Ends the current or next wait. Thread-safe. */
  final void wakeUp() {
    requireNonNull(wakeup.get()).complete(null);
  }

  /** Returns the time of the quanta that have ended since the previous call. */
  final long takeCpuNanos() {
    long nanos = cpuNanos;
    cpuNanos = 0;
    return nanos;
  }

  @Override
  public final @Nullable CompletableFuture<?> runQuantum(long deadlineNanos) {
    isInQuantum = true;
    long startNanos = System.nanoTime();
    // The future is replaced before any state is read, so a later change completes the new one.
    CompletableFuture<Void> signal = new CompletableFuture<>();
    wakeup.set(signal);
    if (!isOpen) {
      isOpen = true;
      open();
    }
    List<CompletableFuture<?>> blockers = new ArrayList<>();
    boolean madeProgress;
    do {
      blockers.clear();
      madeProgress = makeProgress(blockers);
    } while (madeProgress && !isFinished() && System.nanoTime() - deadlineNanos < 0);
    cpuNanos += System.nanoTime() - startNanos;
    isInQuantum = false;
    blockers.add(signal);
    return madeProgress
        ? null
        : CompletableFuture.anyOf(blockers.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public boolean isFinished() {
    return false;
  }

  /** Runs the first of {@code steps}, with the contract of {@link #makeProgress}. */
  static boolean runStep(StepQueue steps, List<CompletableFuture<?>> blockers) {
    return !addBlocker(steps.runStep(), blockers);
  }

  /** Returns true if there is a future to wait for. */
  static boolean addBlocker(
      @Nullable CompletableFuture<?> future, List<CompletableFuture<?>> blockers) {
    return future != null && blockers.add(future);
  }
}
