package io.crossdock.protocol;

import io.crossdock.exchange.RangeHolders;
import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentId;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.protocol.derived.ProjectionExchange;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.WorkloadClass;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A message from a master to a worker, on the CONTROL lane of the connection on which the worker
 * registered. One-way unless stated otherwise. A worker ignores a message whose epoch is older than
 * the newest that it has seen for the job.
 *
 * <p>Other subsystems, such as streams, register their own message types with the transport.
 */
public sealed interface MasterMessage {
  /**
   * The live workers, which accepts a registration. {@link WorkerListChange} keeps it current. A
   * worker fails its pending reads from a worker that leaves the list.
   *
   * @param drainingNames workers that must not receive new replicas
   */
  record WorkerList(List<WorkerInfo> workers, Set<String> drainingNames) implements MasterMessage {
    /** Returns the list after {@code change}. A worker that joins replaces one of the same name. */
    public WorkerList applyChange(WorkerListChange change) {
      Map<String, WorkerInfo> byName = new LinkedHashMap<>();
      workers.forEach(worker -> byName.put(worker.name(), worker));
      change.lostNames().forEach(byName::remove);
      change.joinedWorkers().forEach(worker -> byName.put(worker.name(), worker));
      return new WorkerList(List.copyOf(byName.values()), change.drainingNames());
    }
  }

  /**
   * The difference from the previous list on this connection. {@code drainingNames} is complete.
   */
  record WorkerListChange(
      List<WorkerInfo> joinedWorkers, List<String> lostNames, Set<String> drainingNames)
      implements MasterMessage {}

  /** Answers a registration if {@code successor} runs with the same name. The worker must stop. */
  record WorkerDisplaced(WorkerInfo successor) implements MasterMessage {}

  /**
   * Precedes a stage's first task on a worker. Sending it again replaces it for the tasks that
   * start later.
   *
   * @param isDurable false if the worker releases the job when this connection closes
   * @param replicatedSplits by scan id, all splits of each replicated scan
   * @param inputs by input stage id, the commits so far; {@link AddCommits} brings the others
   * @param hasSmallInputs true if the reads of {@code inputs} precede those of other queries
   * @param replication with AWAITED, a task is reported only after its replica exists or no peer
   *     took it
   * @param inlineLimitBytes an output up to this size is returned in {@code TaskFinished} and not
   *     stored
   * @param projectionExchanges by stage id, for this stage and its inputs if they have a projection
   * @param rangeHolders by stage id, for this stage and its inputs if their outputs may be large
   */
  record StartStage(
      String jobId,
      CpuShare cpuShare,
      long epoch,
      boolean isDurable,
      WorkloadClass workloadClass,
      Stage stage,
      EvaluationContext context,
      Map<Integer, List<Split>> replicatedSplits,
      Map<Integer, CommitList> inputs,
      boolean hasSmallInputs,
      Replication replication,
      int inlineLimitBytes,
      Map<Integer, ProjectionExchange> projectionExchanges,
      Map<Integer, RangeHolders> rangeHolders)
      implements MasterMessage {}

  /**
   * New commits, new holders and replacements, for the running and later tasks of a stage.
   *
   * @param taskCount that of the input stage, which grows if an uncommitted task is divided
   */
  record AddCommits(
      String jobId,
      long epoch,
      int stageId,
      int inputStageId,
      int taskCount,
      List<TaskCommit> commits)
      implements MasterMessage {}

  /** Starts attempts. The worker queues those that exceed its task slots for their class. */
  record StartTasks(List<TaskAssignment> tasks) implements MasterMessage {}

  /**
   * Replaces the estimate of the CPU time that the job still needs on each core, by which the
   * worker orders its jobs. A worker that does not have the job ignores it.
   */
  record SetRemainingWork(String jobId, long nanosPerCore) implements MasterMessage {}

  /** Answers a {@link WorkerMessage.ClaimShards}. */
  record GrantShards(AttemptId attempt, ShardGrant grant) implements MasterMessage {}

  /**
   * Changes the split blocks that the worker keeps for this connection. The master tracks them, so
   * a scan needs no request for a missing block.
   */
  record UpdateSplitCache(long[] evictedBlockIds, List<BlockPart> addedParts)
      implements MasterMessage {}

  /** The splits of a block that are in the worker's shards, and their indexes in the block. */
  record BlockPart(long blockId, List<Split> splits, int[] indexes) {}

  /**
   * Follows {@link StartStage}, and names the input of the stage's divided scan. The worker has a
   * part of each block in its cache.
   *
   * @param selections by index in {@code blockIds}, the selected splits of the blocks that are not
   *     read whole, as in {@link java.util.BitSet#toLongArray}
   */
  record AttachSplits(
      String jobId, long epoch, int stageId, long[] blockIds, Map<Integer, long[]> selections)
      implements MasterMessage {}

  /** Stops an attempt and deletes its output, also if it has finished. No report follows. */
  record CancelTask(AttemptId attempt) implements MasterMessage {}

  /**
   * Frees a stage's plan and shared join builds, and keeps its segments. A rerun needs StartStage
   * again.
   */
  record FinishStage(String jobId, long epoch, int stageId) implements MasterMessage {}

  /**
   * Cancels a stage's tasks and deletes its segments, here and on the peers that this worker copied
   * them to.
   */
  record ReleaseStage(String jobId, long epoch, int stageId) implements MasterMessage {}

  /**
   * Like {@link ReleaseStage} for all stages. Send it to replica holders too if a worker was lost.
   */
  record ReleaseJob(String jobId, long epoch) implements MasterMessage {}

  /**
   * A request, answered by {@link JobInventory}. Raises the epoch and cancels older running
   * attempts.
   */
  record AdoptJob(String jobId, long epoch) implements MasterMessage {}

  /**
   * What a worker holds of a job.
   *
   * @param segments its own outputs, replicas and snapshots
   */
  record JobInventory(List<WorkerMessage.TaskFinished> finishedTasks, List<SegmentId> segments) {}

  /** Asks for a {@link WorkerMessage.ProbeReply}, to learn whether the worker is frozen. */
  record Probe() implements MasterMessage {}

  /** These workers have not answered a probe, so their caches should not be asked for a while. */
  record SuspectPeers(List<NodeAddress> peers) implements MasterMessage {}

  /** A request for the rows of {@code system.tasks}, answered by {@link RunningTasks}. */
  record ListTasks() implements MasterMessage {}

  /** One element per running driver or queued attempt of a worker, for all masters. */
  record RunningTasks(List<RunningTask> tasks) {}

  /** One live attempt, and the counters so far of one of its drivers or of all. */
  record RunningTask(AttemptId attempt, boolean isQueued, TaskMetrics metrics) {}
}
