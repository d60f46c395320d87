package io.crossdock.scheduler.stage;

import com.google.common.collect.Iterables;
import io.crossdock.exchange.Replication;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.protocol.CommitList;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.protocol.derived.ProjectionExchange;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The workers that have a stage's plan, and the commit lists that they have been sent. Each message
 * is encoded once for all of them.
 */
final class StageDeployment {
  /** Inline outputs save a round trip, but the master holds them and sends them to every reader. */
  private static final int INLINE_SHUFFLE_BYTES_PER_STAGE = 256 << 10;

  private static final int INLINE_RESULT_BYTES_PER_STAGE = 8 << 20;
  private static final int MAX_INLINE_BYTES_PER_TASK = 512 << 10;

  /** An output with one reader passes the master once, and saves that reader a request. */
  private static final int MIN_INLINE_BYTES_FOR_ONE_READER = 16 << 10;

  private static final long MAX_SMALL_INPUT_BYTES_PER_DRIVER = 1 << 20;
  private static final int MIN_TASK_COUNT_FOR_COMPRESSION = 32;

  /** Bounds what the master sends of an inline output that every worker reads. */
  private static final int MAX_INLINE_BROADCAST_BYTES = 4 << 20;

  /** Each multiple of this many workers makes the batches of commits decrease faster. */
  private static final int WORKERS_PER_BATCH_RATIO = 12;

  private final JobSpec job;
  private final StageRun run;
  private final JobWorkers workers;

  /** The workers that still have a deployment which has ended. */
  private final List<WorkerSlots> staleWorkers = new ArrayList<>();

  /** Whether each worker has {@link #messages}, or else an earlier deployment. */
  private final Map<WorkerSlots, Boolean> deployedWorkers = new LinkedHashMap<>();

  /** The StartStage and all later AddCommits; empty until a worker needs them. */
  private final List<EncodedMessage> messages = new ArrayList<>();

  private final Map<StageRun, UnsentCommits> unsentCommits = new LinkedHashMap<>();

  private static final class UnsentCommits {
    final List<TaskCommit> commits = new ArrayList<>();
    boolean hasStoredOutput;
  }

  StageDeployment(JobSpec job, StageRun run, JobWorkers workers) {
    this.workers = workers;
    this.job = job;
    this.run = run;
  }

  /** Also true after the loss of its last worker, because the next would get the same commits. */
  boolean isDeployed() {
    return !deployedWorkers.isEmpty() || !messages.isEmpty();
  }

  /** Requires that every input has its tasks. */
  void deployOn(WorkerSlots worker) {
    sendFinishMessages();
    if (!Objects.equals(deployedWorkers.put(worker, true), true)) {
      if (messages.isEmpty()) {
        messages.add(encodeMessage(createStartMessage()));
      }
      messages.forEach(worker::sendMessage);
      if (run.claims != null) {
        run.claims.attachTo(worker);
      }
    }
  }

  void forgetWorker(WorkerSlots worker) {
    deployedWorkers.remove(worker);
    staleWorkers.remove(worker);
  }

  /** Gives the attempts that start from now on a new StartStage. The others get no more commits. */
  void invalidateMessages() {
    messages.clear();
    unsentCommits.clear();
    deployedWorkers.replaceAll((_, _) -> false);
  }

  /** Frees the stage's plan and join builds on the workers. */
  void removeFromWorkers() {
    endDeployment();
    sendFinishMessages();
  }

  /**
   * Requires that no attempt runs. The workers keep the stage until {@link #sendFinishMessages}.
   */
  void endDeployment() {
    staleWorkers.addAll(deployedWorkers.keySet());
    deployedWorkers.clear();
    invalidateMessages();
  }

  int countWorkers() {
    return deployedWorkers.size();
  }

  void sendFinishMessages() {
    if (staleWorkers.isEmpty()) {
      return;
    }
    EncodedMessage message =
        EncodedMessage.of(
            new MasterMessage.FinishStage(job.jobId(), job.getEpoch(), run.stage.id()));
    staleWorkers.forEach(worker -> worker.sendMessage(message));
    staleWorkers.clear();
  }

  /** {@code task} of {@code input} has a new commit or new holders. */
  void recordCommit(StageRun input, Task task) {
    if (run.projectionInputs != null) {
      invalidateMessages();
    } else if (!messages.isEmpty()) {
      UnsentCommits unsent = unsentCommits.computeIfAbsent(input, _ -> new UnsentCommits());
      unsent.commits.add(task.describeCommit());
      unsent.hasStoredOutput |= task.hasStoredOutput();
    }
  }

  /**
   * Sends an input's new commits once they are a multiple of its uncommitted tasks, so that a
   * worker gets a logarithmic number of messages. The multiple grows with the cost of a message to
   * all workers. Inline outputs alone wait for the last commit, because reading them takes less
   * time than a message.
   */
  void sendCommits() {
    int batchRatio = Math.max(1, deployedWorkers.size() / WORKERS_PER_BATCH_RATIO);
    unsentCommits
        .entrySet()
        .removeIf(entry -> {
          StageRun input = entry.getKey();
          UnsentCommits unsent = entry.getValue();
          int uncommittedCount = input.tasks.size() - input.getCommittedCount();
          if (uncommittedCount
              > (unsent.hasStoredOutput ? unsent.commits.size() / batchRatio : 0)) {
            return false;
          }
          EncodedMessage message =
              encodeMessage(
                  new MasterMessage.AddCommits(
                      job.jobId(),
                      job.getEpoch(),
                      run.stage.id(),
                      input.stage.id(),
                      input.tasks.size(),
                      unsent.commits));
          messages.add(message);
          deployedWorkers.keySet().forEach(worker -> worker.sendMessage(message));
          return true;
        });
  }

  private EncodedMessage encodeMessage(MasterMessage message) {
    return !run.inputs.isEmpty() && run.estimateTaskCount() >= MIN_TASK_COUNT_FOR_COMPRESSION
        ? EncodedMessage.compressMessage(message)
        : EncodedMessage.of(message);
  }

  private StartStage createStartMessage() {
    Map<Integer, List<Split>> replicatedSplits = new HashMap<>();
    run.scans.stream()
        .filter(PlanNode.TableScan::isReplicated)
        .forEach(scan -> replicatedSplits.put(scan.scanId(), job.plan().getSplits(scan.scanId())));
    Map<Integer, CommitList> commitLists = new HashMap<>();
    for (StageRun input : run.inputs) {
      List<TaskCommit> commits =
          input.tasks.stream()
              .filter(task -> task.committed != null)
              .map(Task::describeCommit)
              .toList();
      commitLists.put(input.stage.id(), new CommitList(input.tasks.size(), commits));
    }
    return new StartStage(
        job.jobId(),
        job.cpuShare(),
        job.getEpoch(),
        job.durability() != null,
        job.workloadClass(),
        run.stage,
        job.plan().plan().context(),
        replicatedSplits,
        commitLists,
        hasSmallInputs(),
        chooseReplication(),
        getInlineLimitBytes(),
        describeProjectionExchanges(),
        run.rangePlacement.describeHolders());
  }

  private boolean hasSmallInputs() {
    long inputBytes =
        run.inputs.stream()
            .mapToLong(input -> input.getOutputSizes().getMeanTaskBytes() * input.tasks.size())
            .sum();

    return job.workloadClass() == WorkloadClass.INTERACTIVE
        && inputBytes <= MAX_SMALL_INPUT_BYTES_PER_DRIVER * run.estimateDriverCount();
  }

  private Map<Integer, ProjectionExchange> describeProjectionExchanges() {
    Map<Integer, ProjectionExchange> exchanges = new HashMap<>();
    for (StageRun stage : Iterables.concat(run.inputs, List.of(run))) {
      if (stage.projectionOutput != null) {
        exchanges.put(stage.stage.id(), stage.projectionOutput.describeExchange());
      }
    }
    return exchanges;
  }

  Replication chooseReplication() {
    // A rerun can reorder rows, so a partly delivered result needs its replica too.
    if (run.stage.isIndeterminate() || run.isRoot() || isLastCopyOfIndeterminateRows()) {
      return Replication.AWAITED;
    }
    // The buckets of a build are replicated, and nothing but a scan precedes them.
    return run.isScanOfBuild() ? Replication.NONE : Replication.BACKGROUND;
  }

  /**
   * When disks are short, a job deletes all outputs but those that its last stage reads, and
   * workers evict background replicas. A rerun from an indeterminate stage would then fail an open
   * result.
   */
  private boolean isLastCopyOfIndeterminateRows() {
    return run.hasIndeterminateLineage
        && run.consumers.stream().anyMatch(consumer -> consumer.isRoot() && !consumer.isWrite());
  }

  private boolean isBroadcast() {
    return run.consumers.stream()
        .filter(consumer -> !consumer.isSingleTask())
        .flatMap(consumer -> consumer.reads.stream())
        .anyMatch(read -> read.stageId() == run.stage.id() && read.isReplicated());
  }

  private int getInlineLimitBytes() {
    int stageBytes = run.isRoot() ? INLINE_RESULT_BYTES_PER_STAGE : INLINE_SHUFFLE_BYTES_PER_STAGE;
    if (isBroadcast()) {
      stageBytes =
          Math.min(stageBytes, MAX_INLINE_BROADCAST_BYTES / workers.getLiveWorkers().size());
    }
    boolean hasOneReader = run.consumers.size() == 1 && run.consumers.getFirst().isSingleTask();
    return Math.clamp(
        stageBytes / run.estimateTaskCount(),
        hasOneReader ? MIN_INLINE_BYTES_FOR_ONE_READER : 0,
        MAX_INLINE_BYTES_PER_TASK);
  }
}
