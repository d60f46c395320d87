package io.crossdock.worker.stream;

import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes that become durable while a keyed task continues. Their results are handled in its steps.
 * Not thread-safe.
 */
final class PendingWrites {
  /** Bounds the memory of the buffers that wait for the blob store. */
  static final int MAX_PENDING_COUNT = 8;

  private record Write(CompletableFuture<?> completion, Runnable resultHandler) {}

  private final Deque<Write> writes = new ArrayDeque<>();

  <T> void addWrite(CompletableFuture<T> completion, Consumer<T> resultHandler) {
    writes.add(new Write(completion, () -> resultHandler.accept(completion.resultNow())));
  }

  /** Adds the steps that handle the oldest writes, until {@code remainingCount} remain. */
  void addWaitSteps(int remainingCount, StepQueue steps) {
    while (writes.size() > remainingCount) {
      Write write = writes.removeFirst();
      steps.addStep(Step.ofFuture(write.completion()));
      steps.addAction(write.resultHandler());
    }
  }
}
