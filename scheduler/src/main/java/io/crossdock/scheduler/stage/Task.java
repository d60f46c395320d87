package io.crossdock.scheduler.stage;

import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One task of a stage. It is running, committed, parked, or else pending. It has a second,
 * speculative attempt only after the first has stalled, or its worker does not answer.
 */
final class Task {
  /** A running attempt, which takes {@code driverCount} slots. */
  record Attempt(AttemptId id, WorkerSlots worker, int driverCount) {
    boolean isRerun() {
      return id.attemptNumber() > 0;
    }

    boolean needsSpeculation() {
      return isStalled() || worker.getSuspicion().isSuspected();
    }

    boolean isStalled() {
      return worker.isStalled(id);
    }
  }

  /** What the coordinator keeps of a successful attempt's report. */
  record Commit(AttemptId attempt, long outputBytes, long rowCount, WriteResult writeResult) {}

  /** The input that an attempt had processed at its latest report, and the CPU time for it. */
  record Progress(long weight, long cpuNanos) {}

  /** A reader that finds no copy of an input is seldom the cause, so that counts much less. */
  private static final int WORKER_FAULT_PENALTY = 16;

  final int index;

  /** Changes only if the task is divided. */
  StageLayout.TaskInput input;

  /** If not null, the task reads these shards; see {@link StageClaims}. */
  int @Nullable [] shards;

  /** Whether it waits for input, or for the end of its race; see {@link LateTasks}. */
  boolean isParked;

  /** Whether it is committed without rows for good, because other tasks have its input. */
  boolean isVoid;

  /** The workers with a confirmed copy of the committed output. */
  final List<NodeAddress> holders = new ArrayList<>(2);

  /** By worker name, the weighted count of the failures that the worker may have caused. */
  private final Map<String, Integer> workerPenalties = new HashMap<>(0);

  /** The running attempts, oldest first, each on a different worker. */
  final List<Attempt> attempts = new ArrayList<>(1);

  /** That of {@link #input}, until the task follows its buckets to another holder. */
  @Nullable String preferredWorker;

  /** The worker that produced the committed output. */
  @Nullable WorkerSlots producer;

  int workerErrorCount;

  /** A piece of a divided task starts with that task's count, so its attempts are reruns. */
  int attemptCount;

  int inheritedAttemptCount;
  boolean hasBeenCommitted;
  int lostInputCount;
  int diskContentionCount;

  /** Whether an output was discarded because an attempt of this task could not read it. */
  boolean hasCausedRerun;

  /** Whether a committed output was discarded, and no attempt has started since. */
  boolean hasDiscardedOutput;

  @Nullable Progress progress;
  @Nullable Commit committed;

  /** The committed output as readers are given it; null if it has no rows. */
  @Nullable SegmentRef output;

  Task(int index, StageLayout.TaskInput input) {
    this.index = index;
    this.input = input;
    preferredWorker = input.preferredWorker();
  }

  /** Makes its attempts count against the budget of reruns, but not as retries of this task. */
  void markAsRerun() {
    attemptCount = Math.max(1, attemptCount);
    inheritedAttemptCount = attemptCount;
  }

  boolean isPending() {
    return attempts.isEmpty() && committed == null && !isParked;
  }

  TaskCommit describeCommit() {
    return new TaskCommit(index, output);
  }

  @Nullable Attempt findAttemptOn(WorkerSlots worker) {
    return attempts.stream().filter(attempt -> attempt.worker() == worker).findAny().orElse(null);
  }

  /** An attempt failed on the worker, or the output that it stored could not be read. */
  void recordWorkerFault(WorkerSlots worker) {
    workerPenalties.merge(worker.getWorker().name(), WORKER_FAULT_PENALTY, Integer::sum);
  }

  /** An attempt on the worker could not read an input. The worker may be cut off from its peers. */
  void recordLostInput(WorkerSlots worker) {
    workerPenalties.merge(worker.getWorker().name(), 1, Integer::sum);
  }

  boolean hasPenalties() {
    return !workerPenalties.isEmpty();
  }

  int getPenalty(WorkerSlots worker) {
    return workerPenalties.getOrDefault(worker.getWorker().name(), 0);
  }

  /** Returns whether the committed output exists only on workers. */
  boolean hasStoredOutput() {
    return output != null && !output.isInline();
  }
}
