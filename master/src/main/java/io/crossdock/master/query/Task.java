package io.crossdock.master.query;

import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.AttemptId;
import io.crossdock.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One task of a stage. It is running, committed, or else pending. It has a second, speculative
 * attempt only after the first has stalled.
 */
final class Task {
  /** A running attempt. {@code inputVersion} identifies the commit lists that it was given. */
  record Attempt(AttemptId id, WorkerSlots worker, long inputVersion) {
    boolean isStalled() {
      return worker.isStalled(id);
    }
  }

  /** What the coordinator keeps of a successful attempt's report. */
  record Commit(AttemptId attempt, long outputBytes, List<WrittenFile> writtenFiles) {}

  final int index;
  final StageLayout.TaskInput input;

  /** The workers with a confirmed copy of the committed output. */
  final List<NodeAddress> holders = new ArrayList<>(2);

  /** The workers on which an attempt failed, or from which its output could not be read. */
  final Set<String> avoidedWorkers = new HashSet<>(0);

  /** The running attempts, oldest first, each on a different worker. */
  final List<Attempt> attempts = new ArrayList<>(1);

  /** The worker that produced the committed output. */
  @Nullable String producerName;

  int workerErrorCount;

  int attemptCount;
  int lostInputCount;

  /** Whether a committed output was discarded, and no attempt has started since. */
  boolean hasDiscardedOutput;

  @Nullable Commit committed;

  /** The committed output as readers are given it; null if it has no rows. */
  @Nullable SegmentRef output;

  Task(int index, StageLayout.TaskInput input) {
    this.index = index;
    this.input = input;
  }

  @Nullable Attempt findAttemptOn(WorkerSlots worker) {
    return attempts.stream().filter(attempt -> attempt.worker() == worker).findAny().orElse(null);
  }

  /** Returns whether the committed output exists only on workers. */
  boolean hasStoredOutput() {
    return output != null && !output.isInline();
  }
}
