package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.placement.Placements;
import io.crossdock.vector.WorkloadClass;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A scheduler whose workers only record its messages. The test decides when each attempt ends. */
final class ScriptedCluster {
  /** An attempt that the scheduler has sent to {@code worker}. */
  record StartedTask(LiveWorker worker, TaskAssignment assignment, List<ShardGrant> grants) {
    /** Returns the splits that the attempt has been sent so far. */
    List<Split> listSplits() {
      return Stream.concat(
              assignment.splits().values().stream(), grants.stream().map(ShardGrant::splits))
          .flatMap(List::stream)
          .toList();
    }

    boolean canClaim() {
      return !grants.isEmpty() && !grants.getLast().isLast();
    }

    int getStageId() {
      return assignment.attempt().stageId();
    }
  }

  private final Queue<Runnable> mailboxRuns = new ArrayDeque<>();
  long nowNanos;
  final QueryScheduler scheduler = new QueryScheduler(mailboxRuns::add, () -> nowNanos);
  final List<LiveWorker> workers = new ArrayList<>();

  /** These count both directions. */
  long messageCount;

  long messageBytes;

  /** The messages that were sent under the scheduler's lock. */
  long lockedMessageCount;

  /** The messages that the thread sent which delivered a report. */
  long eventLoopMessageCount;

  final Map<Integer, Replication> replicationsByStageId = new HashMap<>();
  final Set<Integer> stageIdsWithRangeHolders = new HashSet<>();

  private final List<StartedTask> startedTasks = new ArrayList<>();

  private final Map<AttemptId, List<ShardGrant>> grantsByAttempt = new HashMap<>();

  ScriptedCluster(int workerCount, int coreCount) {
    for (int number = 0; number < workerCount; number++) {
      StubWorker worker =
          new StubWorker(number, coreCount, (long) coreCount << 31) {
            @Override
            public void send(Lane lane, Object message, ByteBuffer... payload) {
              countMessage(message);
              lockedMessageCount += Thread.holdsLock(scheduler) ? 1 : 0;
              if (message instanceof EncodedMessage encoded
                  && encoded.message() instanceof MasterMessage.StartStage start) {
                replicationsByStageId.put(start.stage().id(), start.replication());
                stageIdsWithRangeHolders.addAll(start.rangeHolders().keySet());
              }
              if (message instanceof MasterMessage.StartTasks start) {
                for (TaskAssignment task : start.tasks()) {
                  List<ShardGrant> grants =
                      new ArrayList<>(Stream.ofNullable(task.firstGrant()).toList());
                  grantsByAttempt.put(task.attempt(), grants);
                  startedTasks.add(new StartedTask(identity, task, grants));
                }
              }
              if (message instanceof MasterMessage.GrantShards granted) {
                grantsByAttempt.get(granted.attempt()).add(granted.grant());
              }
            }
          };
      workers.add(worker.identity);
      scheduler.onWorkerJoined(worker.identity);
    }
    scheduler.setPlacementMap(Placements.createMap(workers));
  }

  private void countMessage(Object message) {
    messageCount++;
    messageBytes += EncodedMessage.of(message).bytes().length;
  }

  static PlanNode createScan(int scanId) {
    return PlanNode.TableScan.of(scanId, new ScanSource.ParquetFiles("files"), List.of());
  }

  static List<Split> createFiles(String prefix, int fileCount, long rowCount) {
    return IntStream.range(0, fileCount)
        .<Split>mapToObj(
            i -> new Split.File(FileSplit.ofFile(prefix + i, 32 * rowCount, rowCount, null)))
        .toList();
  }

  RunningJob submitQuery(String jobId, Map<Integer, List<Split>> splits, Stage... stages) {
    return submitJob(jobId, splits, null, stages);
  }

  RunningJob submitJob(
      String jobId,
      Map<Integer, List<Split>> splits,
      JobSpec.@Nullable Durability durability,
      Stage... stages) {
    DistributedPlan plan =
        new DistributedPlan(List.of(stages), new EvaluationContext(0, 0, "UTC", "user"));
    return scheduler.submitJob(
        new JobSpec(
            jobId, WorkloadClass.INTERACTIVE, new JobPlan(plan, splits, Map.of(), 1), durability));
  }

  /** Applies the queued events, and returns the attempts that have started since the last call. */
  List<StartedTask> takeTasks() {
    runMailboxes();
    List<StartedTask> tasks = List.copyOf(startedTasks);
    startedTasks.clear();
    return tasks;
  }

  private void runMailboxes() {
    while (!mailboxRuns.isEmpty()) {
      mailboxRuns.remove().run();
    }
  }

  /** Lets those of {@code tasks} that can claim do so in turns, until each has its last grant. */
  void claimAllShards(List<StartedTask> tasks) {
    while (tasks.stream().anyMatch(StartedTask::canClaim)) {
      tasks.stream().filter(StartedTask::canClaim).forEach(this::claimShards);
    }
  }

  void claimShards(StartedTask task) {
    int grantCount = task.grants().size();
    sendReport(task.worker(), new WorkerMessage.ClaimShards(task.assignment().attempt(), 0));
    runMailboxes();
    assertThat(task.grants()).hasSize(grantCount + 1);
  }

  void sendReport(LiveWorker worker, WorkerMessage report) {
    countMessage(report);
    long previousCount = messageCount;
    scheduler.handleReport(worker, report);
    eventLoopMessageCount += messageCount - previousCount;
  }

  /** Reports an output of one partition. */
  void finishTask(StartedTask task, long rowCount) {
    finishTask(
        task, PartitionSizes.summarizeSizes(new long[] {8 * rowCount}, new long[] {rowCount}));
  }

  /** Reports an output that is stored on the task's worker, and planned for the next one. */
  void finishTask(StartedTask task, PartitionSizes sizes) {
    sendReport(
        task.worker(),
        new TaskFinished(
            task.assignment().attempt(),
            sizes.rowCount() == 0 ? null : getOutput(task),
            sizes,
            WriteResult.combineResults(List.of()),
            new TaskMetrics(0, sizes.rowCount(), 8 * sizes.rowCount(), 0, 0, 0, 0)));
  }

  SegmentRef getOutput(StartedTask task) {
    NodeAddress producer = task.worker().address();
    return SegmentRef.of(
        task.assignment().attempt().getOutputSegmentId(),
        List.of(producer, workers.get((producer.port() + 1) % workers.size()).address()));
  }

  void reportFullDisk(LiveWorker worker) {
    sendReport(
        worker, new Heartbeat(0, 0, 1, 1, ClassUsage.NONE, 0, false, List.of(), List.of(), 0));
  }
}
