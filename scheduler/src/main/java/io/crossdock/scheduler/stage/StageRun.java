package io.crossdock.scheduler.stage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobStores;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tasks of one stage, and their transitions between pending, running and committed. */
final class StageRun {
  /** About the time that a task loses by reading its columns from a busy blob store. */
  private static final int LOCALITY_WAIT_TICKS = 10;

  final Stage stage;
  final List<PlanNode.TableScan> scans;
  final List<PlanNode.ExchangeRead> reads;
  final List<Integer> dividedScanIds;

  /** Whether the stage scans remote files, which only their owners have on disk. */
  final boolean needsCacheAffinity;

  final StageDeployment deployment;
  final RangePlacement rangePlacement;
  final List<StageRun> inputs = new ArrayList<>();
  final List<StageRun> consumers = new ArrayList<>();
  final List<Task> tasks = new ArrayList<>();

  /** Whether an unfinished consumer, or the client, waits for this stage. */
  boolean isNeeded;

  /** Whether a layout has been chosen; the tasks exist only once it has been saved. */
  boolean hasChosenLayout;

  /** Whether an output was lost after consumers could have read it. */
  boolean hasLostOutput;

  /** After a failure, the stage's tasks start only with complete inputs. */
  boolean hasFailedAttempt;

  /** Whether this stage, or one that it reads directly or indirectly, is indeterminate. */
  boolean hasIndeterminateLineage;

  /** Set with the layout of a stage whose workers claim shards. */
  @Nullable StageClaims claims;

  final LateTasks lateTasks;

  /** Set once the consumers are known. */
  @Nullable RowLimit rowLimit;

  /** Set before the layout of a stage that has a projection. */
  @Nullable ProjectionOutput projectionOutput;

  /** Set together with the {@link #projectionOutput} of this stage's inputs. */
  @Nullable ProjectionInputs projectionInputs;

  long retriedTaskCount;
  long lostOutputCount;
  long recomputedTaskCount;

  private final JobSpec job;
  private final Set<WorkerSlots> usedWorkers = new LinkedHashSet<>();
  private final JobWorkers workers;

  /** The drivers of the running attempts. */
  private final Multiset<WorkerSlots> drivers = HashMultiset.create();

  /** The tasks with an attempt that was reported as stalled. It may have resumed or ended since. */
  private final Set<Task> stalledTasks = new LinkedHashSet<>();

  /** The uncommitted tasks that were running on a worker when its heap was exhausted. */
  private final Set<Task> isolatedTasks = new LinkedHashSet<>();

  private final OutputSizes outputSizes;

  /** The lists to which the layout's split references refer. */
  private final Map<Integer, List<Split>> splitsByScanId = new HashMap<>();

  private PendingTasks pending = new PendingTasks(0);
  private @Nullable RelayPlan relayPlan;
  private int committedCount;
  private int unreplicatedCount;
  private int voidCount;

  /** The committed tasks that have rows. */
  private int outputCount;

  /** The tasks that are committed without rows, because the others have reached the row limit. */
  private List<Task> skippedTasks = List.of();

  StageRun(JobSpec job, Stage stage, JobWorkers workers) {
    this.job = job;
    this.stage = stage;
    this.workers = workers;
    scans = stage.getScans();
    reads = stage.getExchangeReads();
    dividedScanIds =
        scans.stream()
            .filter(scan -> !scan.isReplicated())
            .map(PlanNode.TableScan::scanId)
            .toList();
    rangePlacement = new RangePlacement(this, workers);
    outputSizes = new OutputSizes(stage.partitionCount());
    deployment = new StageDeployment(job, this, workers);
    lateTasks = new LateTasks(job, this);
    needsCacheAffinity =
        !isRoot()
            && dividedScanIds.stream()
                .flatMap(scanId -> job.plan().getInput(scanId).streamSplits().limit(1))
                .anyMatch(split ->
                    split instanceof Split.File(FileSplit file)
                        && BlobStores.isRemote(file.path()));
  }

  /** Returns whether the stage has nothing to divide. */
  boolean isSingleTask() {
    return dividedScanIds.isEmpty() && reads.stream().allMatch(PlanNode.ExchangeRead::isReplicated);
  }

  boolean isRoot() {
    return stage.id() == job.plan().plan().getRootStage().id();
  }

  boolean isWrite() {
    return !stage.root().findNodes(PlanNode.TableWrite.class).isEmpty();
  }

  boolean isComplete() {
    return !tasks.isEmpty() && committedCount == tasks.size();
  }

  /** Returns whether the stage is complete, and stays so if any one worker is lost. */
  boolean isCompleteAndReplicated() {
    return isComplete() && unreplicatedCount == 0;
  }

  boolean hasCompleteInputs() {
    for (StageRun input : inputs) {
      if (!input.isComplete()) {
        return false;
      }
    }
    return true;
  }

  boolean hasUnstartedTasks() {
    return !pending.isEmpty() || !stalledTasks.isEmpty() || hasUnclaimedShards();
  }

  boolean hasUnclaimedShards() {
    return claims != null && claims.hasUnclaimedShards();
  }

  /**
   * Returns the suspected workers of a stage that reads buckets. Their peers do not ask them, and a
   * miss costs a scan of the table, which takes far longer than most suspicions last.
   */
  Set<String> listAwaitedHolders() {
    return projectionInputs == null
        ? Set.of()
        : workers.getLiveWorkers().stream()
            .filter(worker -> worker.getSuspicion().isSuspected())
            .map(worker -> worker.getWorker().name())
            .collect(Collectors.toSet());
  }

  /** Returns the workers that can run {@code task} without reading its input from a peer. */
  Set<String> listHolders(Task task) {
    int[] buckets = task.input.partitions() != null ? task.input.partitions() : task.shards;
    if (projectionInputs != null && buckets != null) {
      return projectionInputs.listHolders(buckets);
    }
    if (!needsCacheAffinity || task.preferredWorker == null) {
      return Set.of();
    }
    String owner = task.preferredWorker;
    List<@Nullable String> others =
        task.input.splits().stream()
            .<@Nullable String>map(split ->
                workers
                    .getPlacementMap()
                    .findReplica(getSplit(split).getPlacementHash(), name -> !name.equals(owner)))
            .distinct()
            .limit(2)
            .toList();
    String other = others.size() == 1 ? others.getFirst() : null;
    return other == null ? Set.of(owner) : Set.of(owner, other);
  }

  /** Includes the tasks that claims are still to create. */
  int estimateTaskCount() {
    return Math.max(tasks.size(), claims == null ? 0 : claims.estimateWorkerCount());
  }

  long estimateDriverCount() {
    return claims != null
        ? claims.estimateDriverCount()
        : tasks.stream().mapToLong(task -> task.input.driverCount()).sum();
  }

  /** Returns the work of the stage, in rows of its shards or else in tasks. */
  long getTotalWeight() {
    return claims == null ? tasks.size() : claims.getTotalWeight();
  }

  /** An attempt has processed about all the input that {@code task} has so far. */
  void recordProgress(Task task, long cpuNanos) {
    task.progress = new Task.Progress(claims == null ? 1 : claims.getWeight(task), cpuNanos);
  }

  /** Requires an input that is not replicated. */
  int getDividedPartitionCount() {
    return getInput(
            reads.stream().filter(read -> !read.isReplicated()).findFirst().orElseThrow().stageId())
        .stage
        .partitionCount();
  }

  int countUsedWorkers() {
    return usedWorkers.size();
  }

  int countVoidTasks() {
    return voidCount;
  }

  boolean hasRunnableTasks() {
    return isNeeded && hasUnstartedTasks() && hasCompleteInputs();
  }

  boolean hasStartedAttempt() {
    return !usedWorkers.isEmpty();
  }

  /** Returns whether every producer is committed or running, and this stage can wait for them. */
  boolean canOverlapInputs() {
    return !hasFailedAttempt
        && receivesCommits()
        && inputs.stream()
            .allMatch(input ->
                !input.tasks.isEmpty() && input.pending.isEmpty() && !input.hasUnclaimedShards());
  }

  /** An isolated task would keep its producer from running, and a cache miss changes the plan. */
  boolean receivesCommits() {
    return isolatedTasks.isEmpty() && projectionInputs == null;
  }

  /** Returns the index of the first task that the row limit does not let start yet. */
  int getEndTaskIndex() {
    return rowLimit == null ? Integer.MAX_VALUE : rowLimit.getEndTaskIndex();
  }

  /**
   * Returns the number of tasks, without void ones and those that the row limit has kept from
   * starting.
   */
  long countReportedTasks() {
    return tasks.size()
        - voidCount
        - skippedTasks.stream().filter(task -> task.attemptCount == 0).count();
  }

  /** Returns false if the task is already marked. */
  boolean markStalled(Task task) {
    return stalledTasks.add(task);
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
        task -> task.attempts.size() != 1 || !task.attempts.getFirst().needsSpeculation());
    Task task = stalledTasks.stream().findFirst().orElse(null);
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

  OutputSizes getOutputSizes() {
    return outputSizes;
  }

  PendingTasks getPendingTasks() {
    return pending;
  }

  int getCommittedCount() {
    return committedCount;
  }

  int countDrivers() {
    return drivers.size();
  }

  int countDriversOn(WorkerSlots worker) {
    return drivers.count(worker);
  }

  StageRun getInput(int stageId) {
    return inputs.stream().filter(input -> input.stage.id() == stageId).findAny().orElseThrow();
  }

  private static Map<Integer, ProducerRange> getProducerRanges(
      StageLayout.@Nullable ProducerSlice slice) {
    return slice == null
        ? Map.of()
        : Map.of(slice.stageId(), new ProducerRange(slice.firstTask(), slice.endTask()));
  }

  /** With {@code isOutputEmpty}, the tasks are committed without an attempt. */
  void createTasks(StageLayout layout, boolean isOutputEmpty) {
    hasChosenLayout = true;
    for (StageLayout.TaskInput input : layout.tasks()) {
      tasks.add(new Task(tasks.size(), input));
    }
    if (projectionOutput != null && !isScanOfBuild()) {
      projectionOutput.listSkippedTasks().mapToObj(tasks::get).forEach(this::commitWithoutRows);
    } else if (isOutputEmpty) {
      tasks.forEach(this::commitWithoutRows);
    }
    if (claims != null) {
      claims.updateVacantTasks();
    }
    relayPlan = isComplete() ? null : RelayPlan.createPlan(job, this, workers);
    rebuildPendingTasks();
  }

  private void commitWithoutRows(Task task) {
    AttemptId attempt = new AttemptId(job.jobId(), job.getEpoch(), stage.id(), task.index, 0);
    recordCommit(task, new Task.Commit(attempt, 0, 0, WriteResult.combineResults(List.of())));
    announceCommit(task);
  }

  /** Adds a task without input. */
  Task addParkedTask() {
    tasks.add(new Task(tasks.size(), new StageLayout.TaskInput(List.of(), 0, 0, null, null)));
    tasks.getLast().isParked = true;
    return tasks.getLast();
  }

  void addPendingTask(StageLayout.TaskInput input) {
    tasks.add(new Task(tasks.size(), input));
    pending.addTask(tasks.getLast());
  }

  void unparkTask(Task task) {
    task.isParked = false;
    pending.addTask(task);
  }

  /** Commits an uncommitted task without rows, because other tasks have its input. */
  void voidTask(Task task) {
    if (task.isPending()) {
      pending.removeTask(task);
    }
    cancelAttempts(task);
    task.isParked = false;
    task.isVoid = true;
    voidCount++;
    commitWithoutRows(task);
  }

  /** Lets all workers claim the shards of the pending {@code task}. */
  void returnShards(Task task) {
    pending.removeTask(task);
    task.isParked = true;
    retriedTaskCount++;
    recomputedTaskCount += task.hasDiscardedOutput ? 1 : 0;
    task.hasDiscardedOutput = false;
    task.inheritedAttemptCount = task.attemptCount;
    requireNonNull(claims).returnShards(task);
  }

  /** Fixes the input of {@code task}. */
  void closeClaims(Task task) {
    for (Task.Attempt attempt : task.attempts) {
      if (claims != null) {
        claims.closeTask(task, attempt.worker());
      }
    }
  }

  boolean hasOutputs() {
    return outputCount > 0;
  }

  /** Returns whether the stage's rows become the buckets of a projection. */
  boolean isScanOfBuild() {
    StageProjection copy = stage.copy();
    return copy != null && copy.build() != null;
  }

  /**
   * Returns whether two attempts may process the same rows at once. Those of a build would mix two
   * orders of the rows in one stored bucket, which then fails its checksums on both replicas.
   */
  boolean allowsSpeculation() {
    return inputs.stream().noneMatch(StageRun::isScanOfBuild);
  }

  /** Considers only the committed tasks. The rows of a projection are in no output. */
  boolean hasNoRows() {
    return projectionOutput == null && outputCount == 0;
  }

  /**
   * Runs a range of tasks again with a new start message, because their output must change. The
   * other attempts continue. Requires a stage without inputs.
   */
  void restartTasks(int firstIndex, int endIndex) {
    deployment.invalidateMessages();
    consumers.forEach(consumer -> consumer.deployment.invalidateMessages());
    for (Task task : tasks.subList(firstIndex, endIndex)) {
      if (task.committed != null) {
        discardOutput(task);
        // A task that had no bucket to output was committed without an attempt.
        task.hasDiscardedOutput = task.attemptCount > 0;
      } else if (!task.attempts.isEmpty()) {
        cancelAttempts(task);
        pending.addTask(task);
      }
    }
  }

  void rebuildPendingTasks() {
    pending =
        new PendingTasks(projectionInputs != null || needsCacheAffinity ? LOCALITY_WAIT_TICKS : 0);
    tasks.stream().filter(Task::isPending).forEach(pending::addTask);
  }

  /**
   * Starts an attempt of a task that the caller has removed from the pending or stalled tasks. The
   * caller deploys the stage and sends the assignment.
   */
  Task.Attempt startAttempt(Task task, WorkerSlots worker, int driverCount) {
    closeClaims(task);

    usedWorkers.add(worker);

    retriedTaskCount += task.attemptCount > task.inheritedAttemptCount ? 1 : 0;
    recomputedTaskCount += task.hasDiscardedOutput ? 1 : 0;
    task.hasDiscardedOutput = false;
    AttemptId id =
        new AttemptId(job.jobId(), job.getEpoch(), stage.id(), task.index, task.attemptCount++);
    task.attempts.add(new Task.Attempt(id, worker, driverCount));
    drivers.add(worker, driverCount);
    workers.takeSlots(task.attempts.getLast());
    return task.attempts.getLast();
  }

  /** Call once all attempts of a dispatch have started, which decides whether each can claim. */
  TaskAssignment createAssignment(Task.Attempt attempt) {
    AttemptId id = attempt.id();
    WorkerSlots worker = attempt.worker();
    Task task = tasks.get(id.taskIndex());
    Map<Integer, List<Split>> splits = new HashMap<>();
    for (StageLayout.SplitReference reference : task.input.splits()) {
      splits.computeIfAbsent(reference.scanId(), _ -> new ArrayList<>()).add(getSplit(reference));
    }
    return new TaskAssignment(
        id,
        splits,
        task.input.startPartition(),
        task.input.endPartition(),
        getProducerRanges(task.input.producerSlice()),
        isolatedTasks.contains(task),
        attempt.driverCount(),
        task.input.inputBytes(),
        List.of(),
        // A later attempt runs alone, so a relay would fetch partitions that no task reads.
        relayPlan == null || id.attemptNumber() > 0
            ? Map.of()
            : relayPlan.createRoutes(task, worker),
        createFirstGrant(task, worker));
  }

  private @Nullable ShardGrant createFirstGrant(Task task, WorkerSlots worker) {
    int[] partitions = task.input.partitions();
    if (partitions != null) {
      return new ShardGrant(task.input.endPartition(), partitions, List.of(), true);
    }
    return task.shards == null ? null : requireNonNull(claims).createFirstGrant(task, worker);
  }

  Split getSplit(StageLayout.SplitReference reference) {
    return splitsByScanId
        .computeIfAbsent(reference.scanId(), job.plan()::getSplits)
        .get(reference.splitIndex());
  }

  /** Ends an attempt without a result. The task is pending unless it has another attempt. */
  void failAttempt(Task task, Task.Attempt attempt) {
    endAttempt(task, attempt);
    if (task.attempts.isEmpty()) {
      pending.addTask(task);
    }
    lateTasks.cancelRace(task);
  }

  /**
   * Ends {@code attempt} with its result, and cancels the task's other attempt. Returns what this
   * commits, which differs from that result only in a race.
   */
  List<LateTasks.Finished> finishAttempt(Task task, Task.Attempt attempt, TaskFinished report) {
    recordProgress(task, report.metrics().cpuNanos());
    endAttempt(task, attempt);
    cancelAttempts(task);
    List<LateTasks.Finished> commits =
        lateTasks.selectCommits(
            new LateTasks.Finished(task, attempt.worker(), report, new ArrayList<>(0)));
    commits.forEach(this::commitAttempt);
    if (claims != null) {
      claims.updateVacantTasks();
    }
    return commits;
  }

  private void commitAttempt(LateTasks.Finished finished) {
    Task task = finished.task();
    task.isParked = false;
    task.producer = finished.worker();
    commitTask(task, finished.report(), List.of(finished.worker().getWorker().address()));
    finished.replicaHolders().forEach(holder -> addHolder(task, holder));
    if (task.hasStoredOutput() && deployment.chooseReplication() == Replication.AWAITED) {
      // The producer can fail before its separate report of the replica, and then no rerun could
      // replace an output whose rows the client has.
      requireNonNull(task.output).holders().stream()
          .filter(holder -> workers.findWorker(holder) != null)
          .forEach(holder -> addHolder(task, holder));
    }
    if (rowLimit != null && rowLimit.isReached()) {
      skippedTasks =
          tasks.stream().filter(other -> other.committed == null && !other.isParked).toList();
      skippedTasks.forEach(this::cancelAttempts);
      skippedTasks.forEach(this::commitWithoutRows);
      rebuildPendingTasks();
    } else if (rowLimit != null) {
      rowLimit.updateWave(committedCount);
    }
  }

  /** Commits {@code report} as the task's only result. */
  void commitTask(Task task, TaskFinished report, List<NodeAddress> holders) {
    outputSizes.addTask(task.index, report.sizes());
    recordCommit(
        task,
        new Task.Commit(
            report.attempt(),
            report.metrics().outputBytes(),
            report.sizes().rowCount(),
            report.writeResult()));
    task.output = report.output();
    task.holders.addAll(holders);
    unreplicatedCount += countUnreplicated(task);
    outputCount += task.output == null ? 0 : 1;
    announceCommit(task);
  }

  private void announceCommit(Task task) {
    consumers.forEach(consumer -> consumer.deployment.recordCommit(this, task));
  }

  private void recordCommit(Task task, Task.Commit commit) {
    checkState(task.committed == null, "task of %s is already committed", commit.attempt());
    task.committed = commit;
    task.hasBeenCommitted = true;
    isolatedTasks.remove(task);
    committedCount++;
    if (rowLimit != null) {
      rowLimit.addRows(commit.rowCount());
    }
  }

  /** Readers learn of an unplanned holder only when they need it, to spare new commit lists. */
  void addHolder(Task task, NodeAddress holder) {
    if (task.hasStoredOutput() && !task.holders.contains(holder)) {
      unreplicatedCount -= countUnreplicated(task);
      task.holders.add(holder);
      unreplicatedCount += countUnreplicated(task);
    }
  }

  /**
   * A reader found no copy on the holders of {@code segment}. Nothing changes if that reference is
   * outdated, because the reader is sent the current one.
   *
   * @return whether the output has been discarded
   */
  boolean handleUnreadableSegment(SegmentRef segment) {
    Task task = tasks.get(AttemptId.findProducer(segment.id()).orElseThrow().taskIndex());
    SegmentRef current = task.output;
    if (current == null
        || !current.id().equals(segment.id())
        || !current.holders().equals(segment.holders())) {
      return false;
    }
    if (task.hasStoredOutput() && !current.holders().containsAll(task.holders)) {
      publishHolders(task);
      return false;
    }
    // The producer may have a bad disk, or be cut off from its peers but not from this master.
    Optional.ofNullable(task.producer).ifPresent(task::recordWorkerFault);
    lostOutputCount += countUnreplicated(task);
    discardOutput(task);
    return true;
  }

  /** Makes readers try the replica of the task's output first, or discards it if it has none. */
  void avoidHolder(Task task, NodeAddress holder) {
    if (task.holders.size() > 1) {
      task.holders.sort(Comparator.comparing(holder::equals));
      publishHolders(task);
    } else {
      // The segment stays, so that its readers finish if the holder answers before the rerun ends.
      discardOutput(task);
    }
  }

  /** Requeues the worker's attempts, and discards the outputs of which it held the last copy. */
  void removeWorker(WorkerSlots worker) {
    lateTasks.cancelAllRaces();
    if (claims != null) {
      claims.updateWorkers();
    }
    usedWorkers.remove(worker);
    deployment.forgetWorker(worker);
    NodeAddress address = worker.getWorker().address();
    List<Task> lostTasks = new ArrayList<>();
    for (Task task : tasks) {
      Task.Attempt attempt = task.findAttemptOn(worker);
      if (attempt != null) {
        failAttempt(task, attempt);
        if (task.attempts.isEmpty()) {
          lostTasks.add(task);
        }
      } else if (task.hasStoredOutput() && task.holders.equals(List.of(address))) {
        lostOutputCount++;
        lostTasks.add(task);
        discardOutput(task);
      } else if (task.hasStoredOutput() && task.holders.contains(address)) {
        task.holders.remove(address);
        unreplicatedCount += countUnreplicated(task);
        publishHolders(task);
      }
    }
    TaskDivider.divideTasks(job, this, lostTasks, workers.getLiveWorkers().size());
    pending.expireQueue(worker.getWorker().name());
  }

  /** Gives the pending {@code task} the first of {@code pieces}, and adds a task for each other. */
  void replaceTask(Task task, List<StageLayout.TaskInput> pieces) {
    pending.removeTask(task);
    task.input = pieces.getFirst();
    task.preferredWorker = null;
    pending.addTask(task);
    for (StageLayout.TaskInput input : pieces.subList(1, pieces.size())) {
      Task piece = new Task(tasks.size(), input);
      piece.attemptCount = task.attemptCount;
      piece.inheritedAttemptCount = task.attemptCount;
      tasks.add(piece);
      pending.addTask(piece);
    }
  }

  /** Makes a committed task pending again. It reruns only if the stage is needed. */
  private void discardOutput(Task task) {
    forgetOutput(task);
    removeCommit(task);
    task.hasDiscardedOutput = true;
    hasLostOutput = true;
    restoreSkippedTasks();
  }

  private void restoreSkippedTasks() {
    skippedTasks.forEach(this::removeCommit);
    skippedTasks = List.of();
  }

  private void removeCommit(Task task) {
    if (rowLimit != null) {
      rowLimit.addRows(-requireNonNull(task.committed).rowCount());
    }
    task.committed = null;
    committedCount--;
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
    outputCount -= task.output == null ? 0 : 1;
    task.output = null;
    task.holders.clear();
  }

  /** Cancels the running attempts, and frees the stage's plan and join builds on the workers. */
  void stopOnWorkers() {
    if (deployment.isDeployed()) {
      restartAttempts();
    }
  }

  /** Like {@link #stopOnWorkers}; returns the number of tasks that were running and are pending. */
  int restartAttempts() {
    lateTasks.cancelAllRaces();
    int taskCount = (int) tasks.stream().filter(task -> !task.attempts.isEmpty()).count();
    for (Task task : tasks) {
      if (!task.attempts.isEmpty()) {
        cancelAttempts(task);
        pending.addTask(task);
      }
    }
    deployment.removeFromWorkers();
    return taskCount;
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
    restoreSkippedTasks();
    tasks.stream()
        .filter(task -> task.committed != null && !task.isVoid)
        .forEach(this::discardOutput);
  }

  /** Frees the slots of the running attempts, at the end of the job. */
  void endAttempts() {
    for (Task task : tasks) {
      while (!task.attempts.isEmpty()) {
        endAttempt(task, task.attempts.getFirst());
      }
    }
  }

  private void cancelAttempts(Task task) {
    while (!task.attempts.isEmpty()) {
      Task.Attempt attempt = task.attempts.getFirst();
      attempt.worker().sendMessage(new MasterMessage.CancelTask(attempt.id()));
      endAttempt(task, attempt);
    }
  }

  private void endAttempt(Task task, Task.Attempt attempt) {
    task.attempts.remove(attempt);
    if (claims != null) {
      claims.closeTask(task, attempt.worker());
    }
    drivers.remove(attempt.worker(), attempt.driverCount());
    workers.releaseSlots(attempt);
  }

  private void publishHolders(Task task) {
    task.output = requireNonNull(task.output).withHolders(task.holders);
    announceCommit(task);
  }

  private static int countUnreplicated(Task task) {
    return task.hasStoredOutput() && task.holders.size() < 2 ? 1 : 0;
  }
}
