package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.StageLayout.ProducerSlice;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.protocol.CommitList;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tasks of one stage, and their transitions between pending, running and committed. */
final class StageRun {
  /** Inline outputs save a round trip, but the master holds them and sends them to every reader. */
  private static final int INLINE_SHUFFLE_BYTES_PER_STAGE = 256 << 10;

  private static final int INLINE_RESULT_BYTES_PER_STAGE = 8 << 20;
  private static final int MAX_INLINE_BYTES_PER_TASK = 512 << 10;

  /** An output with one reader passes the master once, and saves that reader a request. */
  private static final int MIN_INLINE_BYTES_FOR_ONE_READER = 16 << 10;

  private static final long MAX_SMALL_INPUT_BYTES_PER_TASK = 1 << 20;
  private static final int MIN_TASK_COUNT_FOR_COMPRESSION = 64;

  /** About the time that a task loses by reading its columns from a busy blob store. */
  private static final int LOCALITY_WAIT_TICKS = 10;

  /** A task that leaves the owner of its cached partition causes a scan of the whole table. */
  private static final int PARTITION_OWNER_WAIT_TICKS = 50;

  final Stage stage;
  final List<StageRun> inputs = new ArrayList<>();
  final List<StageRun> consumers = new ArrayList<>();
  final List<Task> tasks = new ArrayList<>();

  /** Whether an unfinished consumer, or the client, waits for this stage. */
  boolean isNeeded;

  /** Whether a layout has been chosen; the tasks exist only once it has been saved. */
  boolean hasChosenLayout;

  /** Whether an output was lost after consumers could have read it. */
  boolean hasLostOutput;

  /** Set when the stage cancels an attempt; the scheduler clears it. */
  boolean hasCancelledAttempts;

  /** Set before the layout of a stage whose partitions workers keep. */
  @Nullable CachedOutput cachedOutput;

  /** Set together with the {@link #cachedOutput} of this stage's inputs. */
  @Nullable CachedStageInputs cachedInputs;

  long retriedTaskCount;
  long lostOutputCount;
  long recomputedTaskCount;

  private final JobSpec job;
  private final Set<WorkerSlots> usedWorkers = new LinkedHashSet<>();
  private final Map<WorkerSlots, Long> sentInputVersions = new LinkedHashMap<>();

  /** The tasks with an attempt that was reported as stalled. It may have resumed or ended since. */
  private final Set<Task> stalledTasks = new LinkedHashSet<>();

  /** The uncommitted tasks that were running on a worker when its heap was exhausted. */
  private final Set<Task> isolatedTasks = new LinkedHashSet<>();

  private final OutputSizes outputSizes;

  private final boolean needsCacheAffinity;
  private PendingTasks pending = new PendingTasks(0);
  private @Nullable EncodedMessage startMessage;
  private long startMessageVersion;
  private boolean isOutputEmpty;
  private int committedCount;
  private int runningAttemptCount;
  private int unreplicatedCount;

  /** Rises with each change of the commit list. */
  private long outputVersion;

  StageRun(JobSpec job, Stage stage) {
    this.job = job;
    this.stage = stage;
    outputSizes = new OutputSizes(stage.partitionCount());
    needsCacheAffinity =
        !isRoot()
            && listDividedScanIds().stream()
                .flatMap(scanId -> job.plan().getSplits(scanId).stream().limit(1))
                .anyMatch(split ->
                    split instanceof Split.File(FileSplit file)
                        && BlobStores.isRemote(file.path()));
  }

  private List<Integer> listDividedScanIds() {
    return stage.getScans().stream()
        .filter(scan -> !scan.isReplicated())
        .map(PlanNode.TableScan::scanId)
        .toList();
  }

  boolean isRoot() {
    return stage.id() == job.plan().plan().getRootStage().id();
  }

  boolean isComplete() {
    return !tasks.isEmpty() && committedCount == tasks.size();
  }

  /** Returns whether the stage is complete, and stays so if any one worker is lost. */
  boolean isCompleteAndReplicated() {
    return isComplete() && unreplicatedCount == 0;
  }

  boolean hasCompleteInputs() {
    return inputs.stream().allMatch(StageRun::isComplete);
  }

  boolean hasRunnableTasks() {
    return isNeeded && !(pending.isEmpty() && stalledTasks.isEmpty()) && hasCompleteInputs();
  }

  void markStalled(Task task) {
    stalledTasks.add(task);
  }

  /**
   * Removes a task that should get a speculative attempt on {@code worker}. A worker with stalled
   * attempts gets none, so a cause that all workers share, such as a slow blob store, adds no load.
   */
  @Nullable Task pollStalledTask(WorkerSlots worker) {
    if (stalledTasks.isEmpty() || worker.hasStalledAttempts()) {
      return null;
    }
    stalledTasks.removeIf(
        task -> task.attempts.size() != 1 || !task.attempts.getFirst().isStalled());
    Iterator<Task> iterator = stalledTasks.iterator();
    Task task = iterator.hasNext() ? iterator.next() : null;
    stalledTasks.remove(task);
    return task;
  }

  /** Requires that the task has a penalty, so that it prefers no worker. */
  void markIsolated(Task task) {
    isolatedTasks.add(task);
    if (task.attempts.isEmpty()) {
      rebuildPendingTasks();
    }
  }

  boolean hasIsolatedTasks() {
    return !isolatedTasks.isEmpty();
  }

  /** Removes a pending isolated task, unless one runs: each could end the worker that runs it. */
  @Nullable Task pollIsolatedTask(Predicate<Task> isEligible) {
    return isolatedTasks.stream().allMatch(task -> task.attempts.isEmpty())
        ? pending.pollWithoutPreference(Integer.MAX_VALUE, isEligible.and(isolatedTasks::contains))
        : null;
  }

  long getMeanOutputBytes() {
    return outputSizes.getMeanTaskBytes();
  }

  PendingTasks getPendingTasks() {
    return pending;
  }

  int getCommittedCount() {
    return committedCount;
  }

  int getRunningAttemptCount() {
    return runningAttemptCount;
  }

  long getInputVersion() {
    return inputs.stream().mapToLong(input -> input.outputVersion).sum();
  }

  /** Requires complete inputs. */
  StageLayout chooseLayout(TaskSizer sizer, Map<NodeAddress, WorkerSlots> workers) {
    if (stage.cacheLayout() != null && cachedOutput == null && job.durability() == null) {
      StageRun consumer = requireNonNull(Iterables.getOnlyElement(consumers));
      consumer.cachedInputs = new CachedStageInputs(consumer, job, workers.values());
    }
    isOutputEmpty =
        !isRoot()
            && job.plan().plan().stages().stream().noneMatch(Stage::isIndeterminate)
            && EmptyPlans.isEmpty(stage.root(), stageId -> getInput(stageId).hasNoRows());
    if (isOutputEmpty) {
      return new StageLayout(List.of(new StageLayout.TaskInput(List.of(), 0, 1, null, null)));
    }
    StageLayout layout = divideInput(sizer, workers);
    return cachedOutput == null ? layout : cachedOutput.separateFillTasks(layout);
  }

  private StageLayout divideInput(TaskSizer sizer, Map<NodeAddress, WorkerSlots> workers) {
    List<Integer> scanIds = listDividedScanIds();
    RangePartitioning ranges = stage.ranges();
    if (ranges != null) {
      return sizer.divideRanges(job.plan(), ranges, scanIds);
    } else if (!scanIds.isEmpty()) {
      return needsCacheAffinity
          ? sizer.divideSplitsByWorker(job.plan(), scanIds)
          : sizer.divideSplits(job.plan(), scanIds, isRoot());
    }
    Set<Integer> dividedStageIds =
        stage.getExchangeReads().stream()
            .filter(read -> !read.isReplicated())
            .map(PlanNode.ExchangeRead::stageId)
            .collect(Collectors.toSet());
    List<StageRun> divided =
        inputs.stream().filter(input -> dividedStageIds.contains(input.stage.id())).toList();
    long[] partitionBytes =
        new long[divided.isEmpty() ? 0 : divided.getFirst().stage.partitionCount()];
    Map<String, Long> bytesByWorker = new TreeMap<>();
    for (StageRun input : divided) {
      long[] bytes = input.outputSizes.estimateBytes();
      Arrays.setAll(partitionBytes, i -> partitionBytes[i] + bytes[i]);
      for (Task task : input.tasks) {
        WorkerSlots holder = task.holders.isEmpty() ? null : workers.get(task.holders.getFirst());
        if (holder != null) {
          bytesByWorker.merge(
              holder.getWorker().name(), requireNonNull(task.committed).outputBytes(), Long::sum);
        }
      }
    }
    String inputHolder =
        bytesByWorker.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(null);
    long inputBytes = Arrays.stream(partitionBytes).sum();
    long taskCount = sizer.choosePartitionTaskCount(inputBytes, bytesByWorker.size());
    Optional<StageLayout> splitLayout =
        SkewSplitter.findProbeStageId(stage)
            .filter(stageId -> getInput(stageId).cachedOutput == null)
            .flatMap(stageId ->
                SkewSplitter.splitHotPartitions(
                    stageId,
                    getInput(stageId).outputSizes,
                    getInput(stageId).tasks.size(),
                    partitionBytes,
                    SkewSplitter.limitTaskCount(stage, taskCount, inputBytes)));
    if (cachedInputs != null) {
      if (splitLayout.isEmpty()) {
        return cachedInputs.getLayout();
      }
      cachedInputs.disableCaching();
    }
    return splitLayout.orElseGet(
        () -> TaskSizer.dividePartitions(partitionBytes, taskCount, inputHolder));
  }

  private StageRun getInput(int stageId) {
    return inputs.stream().filter(input -> input.stage.id() == stageId).findAny().orElseThrow();
  }

  private static Map<Integer, ProducerRange> getProducerRanges(StageLayout.@Nullable ProducerSlice slice) {
    return slice == null ? Map.of() : Map.of(slice.stageId(), new ProducerRange(slice.firstTask(), slice.endTask()));
  }

  void createTasks(StageLayout layout) {
    hasChosenLayout = true;
    for (StageLayout.TaskInput input : layout.tasks()) {
      tasks.add(new Task(tasks.size(), input));
    }
    for (Task task : tasks.subList(0, countEmptyTasks())) {
      recordCommit(
          task,
          new Task.Commit(
              new AttemptId(job.jobId(), job.getEpoch(), stage.id(), task.index, 0),
              0,
              WriteResult.combineResults(List.of())));
    }
    rebuildPendingTasks();
  }

  /**
   * Returns how many of the first tasks would output no rows, and so are committed without an
   * attempt.
   */
  private int countEmptyTasks() {
    if (cachedOutput != null) {
      return cachedOutput.needsFillTasks() ? 0 : cachedOutput.getFillTaskCount();
    }
    return isOutputEmpty ? tasks.size() : 0;
  }

  /** Requires that the stage is complete. The rows of cached partitions are in no output. */
  private boolean hasNoRows() {
    return cachedOutput == null && tasks.stream().allMatch(task -> task.output == null);
  }

  /**
   * Runs the tasks before {@code endIndex} again with a new start message, because their output
   * must change.
   */
  void restartTasksBefore(int endIndex) {
    stopOnWorkers();
    startMessage = null;
    outputVersion++;
    tasks.stream()
        .limit(endIndex)
        .filter(task -> task.committed != null)
        .forEach(this::discardOutput);
  }

  void rebuildPendingTasks() {
    pending =
        new PendingTasks(
            cachedInputs != null
                ? PARTITION_OWNER_WAIT_TICKS
                : needsCacheAffinity ? LOCALITY_WAIT_TICKS : 0);
    tasks.stream()
        .filter(task -> task.attempts.isEmpty() && task.committed == null)
        .forEach(pending::addTask);
  }

  /** Starts an attempt of a task that the caller has removed from the pending or stalled tasks. */
  void startAttempt(Task task, WorkerSlots worker) {
    long inputVersion = getInputVersion();
    if (!Objects.equals(sentInputVersions.put(worker, inputVersion), inputVersion)) {
      worker.getWorker().connection().send(Lane.CONTROL, getStartMessage(inputVersion));
    }
    usedWorkers.add(worker);

    retriedTaskCount += task.attemptCount > 0 ? 1 : 0;
    recomputedTaskCount += task.hasDiscardedOutput ? 1 : 0;
    task.hasDiscardedOutput = false;
    AttemptId id =
        new AttemptId(job.jobId(), job.getEpoch(), stage.id(), task.index, task.attemptCount++);
    runningAttemptCount++;
    task.attempts.add(new Task.Attempt(id, worker, inputVersion));
    Map<Integer, List<Split>> splits = new HashMap<>();
    for (StageLayout.SplitReference reference : task.input.splits()) {
      splits
          .computeIfAbsent(reference.scanId(), _ -> new ArrayList<>())
          .add(job.plan().getSplits(reference.scanId()).get(reference.splitIndex()));
    }
    worker.startTask(
        job,
        new TaskAssignment(
            id,
            splits,
            task.input.startPartition(),
            task.input.endPartition(),
            getProducerRanges(task.input.producerSlice()),
            isolatedTasks.contains(task),
            1));
  }

  /** Ends an attempt without a result. The task is pending unless it has another attempt. */
  void failAttempt(Task task, Task.Attempt attempt) {
    endAttempt(task, attempt);
    if (task.attempts.isEmpty()) {
      pending.addTask(task);
    }
  }

  /** Commits the result of {@code attempt}, and cancels the task's other attempt. */
  void commitAttempt(Task task, Task.Attempt attempt, TaskFinished report) {
    endAttempt(task, attempt);
    cancelAttempts(task);
    task.producer = attempt.worker();
    commitTask(task, report, List.of(attempt.worker().getWorker().address()));
  }

  /** Commits {@code report} as the task's only result. */
  void commitTask(Task task, TaskFinished report, List<NodeAddress> holders) {
    outputSizes.addTask(task.index, report.sizes());
    recordCommit(
        task,
        new Task.Commit(report.attempt(), report.metrics().outputBytes(), report.writeResult()));
    task.output = report.output();
    task.holders.addAll(holders);
    unreplicatedCount += countUnreplicated(task);
    outputVersion++;
  }

  private void recordCommit(Task task, Task.Commit commit) {
    checkState(task.committed == null, "task of %s is already committed", commit.attempt());
    task.committed = commit;
    isolatedTasks.remove(task);
    committedCount++;
  }

  /** Readers learn of an unplanned holder only when they need it, to spare new commit lists. */
  void addHolder(Task task, NodeAddress holder) {
    if (task.hasStoredOutput() && !task.holders.contains(holder)) {
      unreplicatedCount -= countUnreplicated(task);
      task.holders.add(holder);
      unreplicatedCount += countUnreplicated(task);
    }
  }

  /** A reader found no copy of {@code segment} on the holders that its current reference lists. */
  void handleUnreadableSegment(SegmentId segment) {
    for (Task task : tasks) {
      if (task.output == null || !task.output.id().equals(segment)) {
        continue;
      }
      if (task.hasStoredOutput() && !task.output.holders().containsAll(task.holders)) {
        publishHolders(task);
      } else {
        // The producer may have a bad disk, or be cut off from its peers but not from this master.
        Optional.ofNullable(task.producer).ifPresent(task::recordWorkerFault);
        lostOutputCount += countUnreplicated(task);
        discardOutput(task);
      }
    }
  }

  /** Requeues the worker's attempts, and discards the outputs of which it held the last copy. */
  void removeWorker(WorkerSlots worker) {
    usedWorkers.remove(worker);
    sentInputVersions.remove(worker);
    NodeAddress address = worker.getWorker().address();
    for (Task task : tasks) {
      Task.Attempt attempt = task.findAttemptOn(worker);
      if (attempt != null) {
        failAttempt(task, attempt);
      } else if (task.hasStoredOutput() && task.holders.equals(List.of(address))) {
        lostOutputCount++;
        discardOutput(task);
      } else if (task.hasStoredOutput() && task.holders.contains(address)) {
        task.holders.remove(address);
        unreplicatedCount += countUnreplicated(task);
        publishHolders(task);
      }
    }
    pending.expireQueue(worker.getWorker().name());
  }

  /** Makes a committed task pending again. It reruns only if the stage is needed. */
  void discardOutput(Task task) {
    forgetOutput(task);
    task.committed = null;
    committedCount--;
    task.hasDiscardedOutput = true;
    hasLostOutput = true;
    pending.addTask(task);
  }

  /** The client has read the output of {@code commit}, so the task never runs again. */
  void markDelivered(Task task, Task.Commit commit) {
    deleteStoredOutput(task);
    if (task.committed == null) {
      // The output was declared lost while the client read it.
      cancelAttempts(task);
      recordCommit(task, commit);
      rebuildPendingTasks();
    }
    forgetOutput(task);
  }

  /**
   * Stops the tasks from {@code firstIndex} on and deletes their stored outputs, so that they run
   * again when they are needed.
   */
  void discardTasksFrom(int firstIndex) {
    for (Task task : tasks.subList(Math.min(firstIndex, tasks.size()), tasks.size())) {
      if (task.hasStoredOutput()) {
        deleteStoredOutput(task);
        discardOutput(task);
      } else if (!task.attempts.isEmpty() && !isolatedTasks.contains(task)) {
        cancelAttempts(task);
        pending.addTask(task);
      }
    }
  }

  /** The producer also deletes the replica. If it is lost, that stays until the job ends. */
  private static void deleteStoredOutput(Task task) {
    if (task.hasStoredOutput() && task.producer != null) {
      task.producer.sendMessage(
          new MasterMessage.CancelTask(requireNonNull(task.committed).attempt()));
    }
  }

  private void forgetOutput(Task task) {
    unreplicatedCount -= countUnreplicated(task);
    task.output = null;
    task.holders.clear();
    outputVersion++;
  }

  /** Cancels the running attempts, and frees the stage's plan and join builds on the workers. */
  void stopOnWorkers() {
    if (sentInputVersions.isEmpty()) {
      return;
    }
    for (Task task : tasks) {
      if (!task.attempts.isEmpty()) {
        cancelAttempts(task);
        pending.addTask(task);
      }
    }
    sentInputVersions
        .keySet()
        .forEach(worker ->
            worker.sendMessage(
                new MasterMessage.FinishStage(job.jobId(), job.getEpoch(), stage.id())));
    sentInputVersions.clear();
    startMessage = null;
  }

  /** Deletes the stored outputs, which can be recomputed. */
  void deleteOutputs() {
    if (!usedWorkers.isEmpty() && tasks.stream().anyMatch(Task::hasStoredOutput)) {
      usedWorkers.forEach(worker ->
          worker.sendMessage(
              new MasterMessage.ReleaseStage(job.jobId(), job.getEpoch(), stage.id())));
      tasks.stream().filter(Task::hasStoredOutput).forEach(this::discardOutput);
    }
    usedWorkers.clear();
  }

  /** Discards all progress, because it was computed from an input that is about to change. */
  void rollBack() {
    stopOnWorkers();
    tasks.stream().filter(task -> task.committed != null).forEach(this::discardOutput);
  }

  /** Frees the slots of the running attempts, at the end of the job. */
  void endAttempts() {
    for (Task task : tasks) {
      while (!task.attempts.isEmpty()) {
        endAttempt(task, task.attempts.getFirst());
        hasCancelledAttempts = true;
      }
    }
  }

  /** Stops an attempt on its worker. The caller ends it. */
  void sendCancellation(Task.Attempt attempt) {
    attempt.worker().sendMessage(new MasterMessage.CancelTask(attempt.id()));
    hasCancelledAttempts = true;
  }

  private void cancelAttempts(Task task) {
    while (!task.attempts.isEmpty()) {
      sendCancellation(task.attempts.getFirst());
      endAttempt(task, task.attempts.getFirst());
    }
  }

  private void endAttempt(Task task, Task.Attempt attempt) {
    task.attempts.remove(attempt);
    runningAttemptCount--;
    attempt.worker().releaseSlot(job);
  }

  private void publishHolders(Task task) {
    task.output = requireNonNull(task.output).withHolders(task.holders);
    outputVersion++;
  }

  private static int countUnreplicated(Task task) {
    return task.hasStoredOutput() && task.holders.size() < 2 ? 1 : 0;
  }

  private EncodedMessage getStartMessage(long inputVersion) {
    if (startMessage != null && startMessageVersion == inputVersion) {
      return startMessage;
    }
    Map<Integer, List<Split>> replicatedSplits = new HashMap<>();
    stage.getScans().stream()
        .filter(PlanNode.TableScan::isReplicated)
        .forEach(scan -> replicatedSplits.put(scan.scanId(), job.plan().getSplits(scan.scanId())));
    Map<Integer, CommitList> commitLists = new HashMap<>();
    for (StageRun input : inputs) {
      commitLists.put(
          input.stage.id(),
          new CommitList(input.tasks.size(), input.tasks.stream().map(task -> new TaskCommit(task.index, task.output)).toList()));
    }
    StartStage message =
        new StartStage(
            job.jobId(),
            job.getEpoch(),
            job.durability() != null,
            job.workloadClass(),
            stage,
            job.plan().plan().context(),
            replicatedSplits,
            commitLists,
            hasSmallInputs(),
            chooseReplication(),
            getInlineLimitBytes(),
            describeCachedExchanges());
    startMessageVersion = inputVersion;
    startMessage =
        tasks.size() >= MIN_TASK_COUNT_FOR_COMPRESSION && !inputs.isEmpty()
            ? EncodedMessage.compressMessage(message)
            : EncodedMessage.of(message);
    return startMessage;
  }

  private boolean hasSmallInputs() {
    long inputBytes =
        inputs.stream().mapToLong(input -> input.getMeanOutputBytes() * input.tasks.size()).sum();
    return job.workloadClass() == WorkloadClass.INTERACTIVE
        && inputBytes <= MAX_SMALL_INPUT_BYTES_PER_TASK * tasks.size();
  }

  private Map<Integer, CachedExchange> describeCachedExchanges() {
    Map<Integer, CachedExchange> exchanges = new HashMap<>();
    for (StageRun run : Iterables.concat(inputs, List.of(this))) {
      CachedOutput output = run.cachedOutput;
      if (output != null) {
        exchanges.put(
            run.stage.id(),
            output.describeExchange());
      }
    }
    return exchanges;
  }

  private Replication chooseReplication() {
    // A rerun can reorder rows, so a partly delivered result needs its replica too.
    if (stage.isIndeterminate() || isRoot()) {
      return Replication.AWAITED;
    }
    return FeatureFlag.SHUFFLE_REPLICATION.isEnabled() ? Replication.BACKGROUND : Replication.NONE;
  }

  private int getInlineLimitBytes() {
    int stageBytes = isRoot() ? INLINE_RESULT_BYTES_PER_STAGE : INLINE_SHUFFLE_BYTES_PER_STAGE;
    boolean hasOneReader =
        stage.partitionCount() == 1
            && consumers.size() == 1
            && consumers.getFirst().stage.getExchangeReads().stream()
                .noneMatch(read -> read.stageId() == stage.id() && read.isReplicated());
    return Math.clamp(
        stageBytes / tasks.size(),
        hasOneReader ? MIN_INLINE_BYTES_FOR_ONE_READER : 0,
        MAX_INLINE_BYTES_PER_TASK);
  }
}
