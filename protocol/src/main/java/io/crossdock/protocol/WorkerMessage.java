package io.crossdock.protocol;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message from a worker to a master, on the CONTROL lane. One-way unless stated otherwise. A
 * worker connects to every master, and registers again on a new connection whenever one closes.
 */
public sealed interface WorkerMessage {
  /** The first message of a connection. A master closes the connection to refuse it. */
  record Register(WorkerInfo worker) implements WorkerMessage {}

  /**
   * Sent every 500 ms.
   *
   * @param isDraining true after SIGTERM: the worker should get no new tasks
   * @param stalledAttempts the stalled attempts of all masters
   * @param startedTasks the started attempts of all masters
   * @param epochMillis the worker's clock, or 0 if the worker has an earlier release
   */
  record Heartbeat(
      long memoryUsedBytes,
      long cacheBytes,
      long diskUsedBytes,
      long diskLimitBytes,
      ClassUsage usage,
      int taskCount,
      boolean isDraining,
      List<StalledAttempt> stalledAttempts,
      List<MasterMessage.RunningTask> startedTasks,
      long epochMillis)
      implements WorkerMessage {
    public Heartbeat {
      startedTasks = Objects.requireNonNullElse(startedTasks, List.of());
    }
  }

  /**
   * Asks for a {@link MasterMessage.GrantShards}, before the attempt runs out of input. It has used
   * {@code cpuNanos} so far.
   */
  record ClaimShards(AttemptId attempt, long cpuNanos) implements WorkerMessage {}

  /** Answers a {@link MasterMessage.Probe}. */
  record ProbeReply() implements WorkerMessage {}

  /** The drain has ended, and the worker exits. A request, whose reply is the same message. */
  record DrainEnded() implements WorkerMessage {}

  /** An attempt that has waited for {@code stalledMillis}, during which nothing advanced it. */
  record StalledAttempt(AttemptId attempt, long stalledMillis) {}

  /**
   * An attempt succeeded.
   *
   * @param output lists the planned replica holder after this worker, so that readers can fail over
   *     without a new commit list; only {@link SegmentReplicated} confirms the replica. Null if the
   *     attempt output no rows
   */
  record TaskFinished(
      AttemptId attempt,
      @Nullable SegmentRef output,
      PartitionSizes sizes,
      WriteResult writeResult,
      TaskMetrics metrics)
      implements WorkerMessage {}

  /**
   * An attempt failed.
   *
   * @param lostInput the segment of an input stage that had no readable copy
   */
  record TaskFailed(
      AttemptId attempt,
      FailureKind kind,
      SqlState sqlState,
      String message,
      @Nullable SegmentId lostInput,
      TaskMetrics metrics)
      implements WorkerMessage {}

  /**
   * No holder of {@code segment} could be read. The attempt waits until the coordinator sends
   * another commit of its producer or cancels the attempt, and reports no other segment meanwhile.
   */
  record InputLost(AttemptId attempt, SegmentRef segment, String message)
      implements WorkerMessage {}

  /**
   * A request, answered by itself, from a worker that exits because its heap is exhausted.
   *
   * @param attempts the attempts of all masters that were running
   * @param wasIsolated whether that was one isolated attempt
   */
  record HeapExhausted(List<AttemptId> attempts, boolean wasIsolated) implements WorkerMessage {}

  /** What a coordinator should do about a failure. */
  enum FailureKind {
    /** The statement or its data is at fault, so a retry fails too. */
    USER_ERROR,
    /** The attempt cannot use or await a replacement of an input: retry with complete inputs. */
    LOST_INPUT,
    /**
     * Disk, memory, storage or shutdown of this worker: retry a few times, preferably elsewhere.
     */
    WORKER_ERROR,
    /** Other jobs have filled the disk: retry until they have released their space. */
    DISK_CONTENTION
  }

  /** {@code holder} has a complete replica. Follows the attempt's {@link TaskFinished}. */
  record SegmentReplicated(AttemptId attempt, NodeAddress holder) implements WorkerMessage {}

  /**
   * A request, answered by {@link LiveJobs}. A worker asks all its masters about the jobs whose
   * segments it holds, and releases the jobs that none of them names. This frees the replicas and
   * snapshots whose release message it missed.
   */
  record FindLiveJobs(List<String> jobIds) implements WorkerMessage {}

  /**
   * The given jobs that this master runs, or that a linearizable read of the log shows as
   * unfinished.
   */
  record LiveJobs(List<String> jobIds) {}
}
