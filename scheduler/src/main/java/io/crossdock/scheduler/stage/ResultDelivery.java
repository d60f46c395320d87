package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.vector.QueryException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes the outputs of a job's root stage to its client in task order, at the client's pace. */
final class ResultDelivery {
  /** Bounds the result segments that wait for a slow client. */
  private static final int TASKS_AHEAD_PER_CORE = 4;

  private static final long BYTES_AHEAD = 64 << 20;

  /**
   * 10 s. The first tasks start before the size of a result is known. Those beyond the window are
   * discarded once the client has spent this long on one segment.
   */
  private static final int CLIENT_IDLE_TICK_COUNT = 100;

  private final StageRun root;
  private final boolean isWrite;
  private final CompletableFuture<Boolean> firstClientWait = new CompletableFuture<>();
  private @Nullable CompletableFuture<Optional<SegmentRef>> outputRequest;
  private @Nullable SegmentRef lastDeliveredOutput;
  private Task.@Nullable Commit lastDeliveredCommit;
  private int deliveredTaskCount;
  private int maxWindow = 1;
  private long clientIdleTickCount;

  ResultDelivery(StageRun root) {
    this.root = root;
    isWrite = root.isWrite();
  }

  boolean isWrite() {
    return isWrite;
  }

  void setCoreCount(int coreCount) {
    maxWindow = TASKS_AHEAD_PER_CORE * coreCount;
  }

  CompletableFuture<?> getFirstClientWait() {
    return firstClientWait;
  }

  /** Requires that the root stage is complete. */
  WriteResult combineWriteResults() {
    return WriteResult.combineResults(
        root.tasks.stream()
            .filter(_ -> isWrite)
            .map(task -> requireNonNull(task.committed).writeResult())
            .toList());
  }

  boolean hasDeliveredRows() {
    return lastDeliveredCommit != null;
  }

  /** Starts again at the first task. Requires that no rows have been delivered. */
  void rollBack() {
    deliveredTaskCount = 0;
  }

  /** Returns the index of the first task of the root stage that may not start yet. */
  int getEndTaskIndex() {
    return isWrite ? Integer.MAX_VALUE : deliveredTaskCount + getWindow();
  }

  /**
   * Returns how many undelivered tasks may run or hold an output. At least one is computed while
   * the client reads another, and a client that waits is served by all cores.
   */
  private int getWindow() {
    if (outputRequest != null) {
      return maxWindow;
    }
    long taskCount = BYTES_AHEAD / Math.max(1, root.getOutputSizes().getMeanTaskBytes());
    return (int) Math.min(maxWindow, Math.max(2, taskCount));
  }

  void handleTick() {
    if (!isWrite && outputRequest == null && ++clientIdleTickCount % CLIENT_IDLE_TICK_COUNT == 0) {
      root.discardTasksFrom(getEndTaskIndex());
    }
  }

  /** See {@link RunningJob#requestNextOutput}. */
  CompletableFuture<Optional<SegmentRef>> requestOutput(boolean hasReadPrevious) {
    if (hasReadPrevious) {
      root.markDelivered(root.tasks.get(deliveredTaskCount++), requireNonNull(lastDeliveredCommit));
    }
    clientIdleTickCount = 0;
    outputRequest = new CompletableFuture<>();
    return outputRequest;
  }

  /** The client could not read {@code segment}. */
  void handleOutputLost(SegmentId segment) {
    if (lastDeliveredOutput != null && lastDeliveredOutput.id().equals(segment)) {
      root.handleUnreadableSegment(lastDeliveredOutput);
    }
  }

  /** Answers the client's request if it can. Returns whether that has moved the window. */
  boolean deliverOutput() {
    int previousCount = deliveredTaskCount;
    while (outputRequest != null && !root.tasks.isEmpty()) {
      Task task =
          deliveredTaskCount < root.tasks.size() ? root.tasks.get(deliveredTaskCount) : null;
      if (task != null && task.committed == null) {
        break;
      }
      if (task != null && task.output == null) {
        deliveredTaskCount++;
        continue;
      }
      if (task != null) {
        lastDeliveredCommit = task.committed;
        lastDeliveredOutput = task.output;
      }
      outputRequest.complete(Optional.ofNullable(task == null ? null : task.output));
      outputRequest = null;
    }
    if (root.getCommittedCount() >= getEndTaskIndex()) {
      firstClientWait.complete(true);
    }
    return deliveredTaskCount > previousCount;
  }

  void failRequest(QueryException error) {
    if (outputRequest != null) {
      outputRequest.completeExceptionally(error);
    }
  }
}
