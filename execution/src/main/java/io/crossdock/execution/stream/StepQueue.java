package io.crossdock.execution.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Runs steps in order. Steps that are added while a step runs follow it directly, before the steps
 * that were already queued, so that adding steps behaves like a call. Not thread-safe.
 */
public final class StepQueue {
  private final Deque<Step> steps = new ArrayDeque<>();
  private final List<Step> nestedSteps = new ArrayList<>();
  private boolean isRunning;

  public void addStep(Step step) {
    (isRunning ? nestedSteps : steps).add(step);
  }

  public void addAction(Runnable action) {
    addStep(Step.ofAction(action));
  }

  public boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Runs the first step once, or returns the future for which it waits. Requires a step. */
  public @Nullable CompletableFuture<?> runStep() {
    Step step = steps.getFirst();
    CompletableFuture<?> future = step.getBlockingFuture();
    if (future != null && future.state() != Future.State.SUCCESS) {
      return future;
    }
    isRunning = true;
    if (step.runOnce()) {
      steps.removeFirst();
    }
    isRunning = false;
    nestedSteps.reversed().forEach(steps::addFirst);
    nestedSteps.clear();
    return null;
  }
}
