package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.scheduler.membership.LiveWorker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of a stage whose workers claim shards. A task starts with a few shards, and gains more
 * while its first attempt runs, so a worker still merges all its rows into one output. The task's
 * shards are fixed once that attempt stops claiming: any later attempt covers exactly those. See
 * journal/claims.md.
 *
 * <p>While a shard is unclaimed, the stage has a task of which no consumer has a commit, if only a
 * vacant one without input. A consumer therefore learns of a new task before it has read all the
 * others.
 */
final class StageClaims {
  /** A core scans this many rows in about the time of a round trip on a busy cluster. */
  private static final long MIN_GRANT_ROWS_PER_CORE = 250_000;

  /** A shuffle request costs about as much as 50,000 rows, so this bounds its share to a fifth. */
  private static final long MIN_GRANT_ROWS_PER_REQUEST = 200_000;

  /** Fewer splits, or less than this many minimum grants, leave nothing to balance. */
  private static final int MIN_UNIT_COUNT = 4;

  /** A fixed layout has an object per split. */
  private static final int MAX_FIXED_SPLIT_COUNT = 512;

  private static final int SHARDS_PER_CORE_WITHOUT_MAP = 16;

  private final JobSpec job;
  private final StageRun run;
  private final JobWorkers workers;
  private final PlacementMap map;
  private final Supplier<long[]> weights;

  /** Null if each shard is a range of the input stages' partitions. */
  private final @Nullable ClaimedScan scan;

  /** The tasks whose first attempts may still claim. */
  private final Map<WorkerSlots, Task> openTasks = new HashMap<>();

  private final Deque<Task> vacantTasks = new ArrayDeque<>();

  /** Created at the first dispatch, which a stage below a LIMIT may never reach. */
  private @Nullable ShardPool pool;

  /** Whether all unclaimed shards have been claimed before, so that new tasks are reruns. */
  private boolean isRecovering;

  private StageClaims(
      JobSpec job,
      StageRun run,
      JobWorkers workers,
      PlacementMap map,
      Supplier<long[]> weights,
      @Nullable ClaimedScan scan) {
    this.job = job;
    this.run = run;
    this.workers = workers;
    this.map = map;
    this.weights = weights;
    this.scan = scan;
  }

  /**
   * Returns whether the stage's scan should be claimed. A durable job's tasks are fixed by its
   * saved layout, and those of a root stage by the order of its result.
   */
  static boolean isClaimedScan(JobSpec job, StageRun run, int workerCount) {
    if (job.durability() != null
        || run.isRoot()
        || run.stage.ranges() != null
        || (run.stage.copy() != null && !run.isScanOfBuild())
        || run.dividedScanIds.size() != 1) {
      return false;
    }
    ScanInput input = job.plan().getInput(run.dividedScanIds.getFirst());
    int splitCount = input.countSplits();
    return splitCount >= MIN_UNIT_COUNT
        && input.streamSplits().limit(1).allMatch(Split.File.class::isInstance)
        && (splitCount > MAX_FIXED_SPLIT_COUNT
            || (workerCount > 1
                && ClaimedScan.estimateWeight(job.plan(), input)
                    >= MIN_UNIT_COUNT * getMinGrantWeight(job)));
  }

  private static long getMinGrantWeight(JobSpec job) {
    return Math.ceilDiv(MIN_GRANT_ROWS_PER_CORE, job.plan().sizeFactor());
  }

  /** {@code excludedOrdinals} are the splits that the stage's fixed tasks read. */
  static StageClaims ofScan(
      JobSpec job, StageRun run, JobWorkers workers, Collection<Integer> excludedOrdinals) {
    List<LiveWorker> liveWorkers =
        workers.getLiveWorkers().stream().map(WorkerSlots::getWorker).toList();
    PlacementMap map = workers.getPlacementMap();
    if (map.workerNames().isEmpty()) {
      int coreCount = liveWorkers.stream().mapToInt(LiveWorker::coreCount).sum();
      map =
          map.reindex(
              List.of(), IntMath.ceilingPowerOfTwo(SHARDS_PER_CORE_WITHOUT_MAP * coreCount));
    }
    ClaimedScan scan =
        new ClaimedScan(
            job, run.stage.id(), run.dividedScanIds.getFirst(), excludedOrdinals, map, liveWorkers);
    return new StageClaims(job, run, workers, map, scan::computeWeights, scan);
  }

  /**
   * Makes each shard of {@code map} an equal range of the partitions that the stage reads. Requires
   * a stage that is not the root, of a job that is not durable.
   *
   * @param rowCounts by shard; each is positive
   */
  static StageClaims ofPartitions(
      JobSpec job, StageRun run, JobWorkers workers, PlacementMap map, long[] rowCounts) {
    return new StageClaims(job, run, workers, map, () -> rowCounts, null);
  }

  private ShardPool getPool() {
    if (pool == null) {
      long[] shardWeights = weights.get();
      long maxGrantWeight =
          scan == null
              ? Long.MAX_VALUE
              : scan.chooseMaxGrantWeight(Arrays.stream(shardWeights).sum());
      pool =
          new ShardPool(
              map,
              shardWeights,
              getMinGrantWeight(job),
              countRequestsPerGrant() * MIN_GRANT_ROWS_PER_REQUEST,
              maxGrantWeight);
      updateWorkers();
    }
    return pool;
  }

  private Stream<StageRun> listShuffledInputs() {
    return run.reads.stream()
        .filter(read -> !read.isReplicated())
        .map(read -> run.getInput(read.stageId()));
  }

  /** Each grant of partitions asks every worker that has shuffled rows. */
  private long countRequestsPerGrant() {
    return listShuffledInputs()
        .mapToLong(input ->
            input.tasks.stream()
                .filter(Task::hasStoredOutput)
                .map(task -> task.producer)
                .distinct()
                .count())
        .sum();
  }

  /** Call when the availability of a worker may have changed. */
  void updateWorkers() {
    if (pool != null) {
      pool.updateWorkers(
          workers.getLiveWorkers().stream().filter(WorkerSlots::isAvailable).toList(),
          run.listAwaitedHolders());
    }
  }

  boolean hasUnclaimedShards() {
    return (pool == null || !pool.isEmpty()) && (run.rowLimit == null || !run.rowLimit.isReached());
  }

  /** Returns the number of drivers that the stage's tasks will have at one time. */
  long estimateDriverCount() {
    long coreCount =
        workers.getLiveWorkers().stream().mapToLong(worker -> worker.getWorker().coreCount()).sum();
    return pool == null
        ? 1
        : Math.clamp(countUsefulDrivers(pool.getTotalWeight()), 1, Math.max(1, coreCount));
  }

  /** Returns the number of workers that will have a task. */
  int estimateWorkerCount() {
    long unitCount =
        scan == null ? map.getShardCount() : job.plan().getInput(scan.scanId).countSplits();
    return (int) Math.min(unitCount, workers.getLiveWorkers().size());
  }

  long getTotalWeight() {
    return pool == null ? 0 : pool.getTotalWeight();
  }

  long getWeight(Task task) {
    return task.shards == null ? 0 : getPool().sumWeights(task.shards);
  }

  private long countUsefulDrivers(long weight) {
    return weight / Math.ceilDiv(TaskSizer.MIN_DRIVER_ROWS, job.plan().sizeFactor());
  }

  /** Keeps a vacant task exactly while the stage needs one. Call after tasks or shards change. */
  void updateVacantTasks() {
    if (!hasUnclaimedShards()) {
      while (!vacantTasks.isEmpty()) {
        run.voidTask(vacantTasks.remove());
      }
    } else if (vacantTasks.isEmpty() && openTasks.isEmpty()) {
      vacantTasks.add(run.addParkedTask());
    }
  }

  /**
   * Returns a task with the first shards for {@code worker}, which the caller must start, or null.
   *
   * @param endTaskIndex bounds the task's index
   */
  @Nullable Task tryOpenTask(WorkerSlots worker, boolean isOwnerOnly, int endTaskIndex) {
    int taskIndex = vacantTasks.isEmpty() ? run.tasks.size() : vacantTasks.element().index;
    if (taskIndex >= endTaskIndex
        || !hasUnclaimedShards()
        || openTasks.containsKey(worker)
        || !getPool().isAvailable(worker)) {
      return null;
    }
    long backlog = getPool().estimateBacklog(worker);
    int[] shards = getPool().startAttempt(worker, isOwnerOnly, workers.getNanos());
    if (shards.length == 0) {
      return null;
    }
    Task task = vacantTasks.isEmpty() ? run.addParkedTask() : vacantTasks.remove();
    assignShards(task, shards, worker, Math.max(backlog, getPool().sumWeights(shards)));
    if (isRecovering) {
      task.markAsRerun();
    }
    openTasks.put(worker, task);
    updateVacantTasks();
    return task;
  }

  private void assignShards(Task task, int[] shards, @Nullable WorkerSlots worker, long weight) {
    task.isParked = false;
    task.shards = shards;
    task.preferredWorker = worker == null ? null : worker.getWorker().name();
    int driverCount =
        Math.clamp(
            countUsefulDrivers(weight),
            1,
            worker == null ? Integer.MAX_VALUE : worker.getWorker().coreCount());
    int endPartition = scan != null ? 0 : run.getDividedPartitionCount();
    task.input =
        new StageLayout.TaskInput(
            List.of(),
            0,
            endPartition,
            null,
            null,
            driverCount,
            scan != null
                ? 0
                : listShuffledInputs()
                    .mapToLong(input -> input.getOutputSizes().getTotalBytes())
                    .sum());
  }

  /** Returns the input with which an attempt of {@code task} starts on {@code worker}. */
  ShardGrant createFirstGrant(Task task, WorkerSlots worker) {
    return createGrant(task, requireNonNull(task.shards), worker);
  }

  /** Answers a claim of the attempt of {@code task} on {@code worker}. */
  ShardGrant grantShards(Task task, WorkerSlots worker) {
    int[] shards =
        openTasks.get(worker) == task && getPool().isAvailable(worker)
            ? getPool().continueAttempt(worker, workers.getNanos())
            : new int[0];
    if (shards.length == 0) {
      closeTask(task, worker);
      return ShardGrant.END;
    }
    task.shards = Ints.concat(requireNonNull(task.shards), shards);
    updateVacantTasks();
    return createGrant(task, shards, worker);
  }

  private ShardGrant createGrant(Task task, int[] shards, WorkerSlots worker) {
    boolean isOpen = openTasks.get(worker) == task;
    boolean isLast =
        !isOpen
            || !getPool().hasShardsFor(worker)
            || getPool().getAttemptWeight(worker) >= getMaxTaskWeight(worker);
    if (isLast) {
      closeTask(task, worker);
    }
    return scan != null
        ? scan.createGrant(shards, worker, isOpen && getPool().hasGrantedOnlyToReplicas(), isLast)
        : new ShardGrant(map.getShardCount(), shards, List.of(), isLast);
  }

  private long getMaxTaskWeight(WorkerSlots worker) {
    int coreCount = worker.getWorker().coreCount();
    boolean hasSmallOutput =
        run.stage.partitionCount() == 1
            && (run.stage.root() instanceof PlanNode.Aggregate
                || run.stage.root() instanceof PlanNode.TopN);
    return hasSmallOutput
        ? coreCount * TaskSizer.getMaxTaskRows(job.workloadClass(), 1)
        : TaskSizer.getMaxTaskRows(job.workloadClass(), coreCount);
  }

  /** Fixes the shards of {@code task}, if its attempt on {@code worker} could still claim. */
  void closeTask(Task task, WorkerSlots worker) {
    if (openTasks.remove(worker, task)) {
      getPool().endAttempt(worker);
    }
  }

  boolean isRecovering() {
    return isRecovering;
  }

  void attachTo(WorkerSlots worker) {
    if (scan != null) {
      scan.attachTo(worker);
    }
  }

  /** Lets all workers claim the shards of {@code task}, which is parked and has never been read. */
  void returnShards(Task task) {
    isRecovering |= getPool().isEmpty();
    getPool().returnShards(requireNonNull(task.shards));
    task.shards = null;
    vacantTasks.add(task);
  }

  /**
   * Adds a fixed task for each other replica of the shards of {@code task}, and returns them. Adds
   * none if only {@code excluded} has one of its buckets, because the piece would read it from
   * there.
   */
  List<Task> addPieces(Task task, WorkerSlots excluded) {
    updateWorkers();
    Map<Optional<WorkerSlots>, List<Integer>> shardsByReplica = new LinkedHashMap<>();
    for (int shard : requireNonNull(task.shards)) {
      shardsByReplica
          .computeIfAbsent(
              Optional.ofNullable(getPool().findOtherReplica(shard, excluded)),
              _ -> new ArrayList<>())
          .add(shard);
    }
    if (scan == null && shardsByReplica.containsKey(Optional.empty())) {
      return List.of();
    }
    List<Task> pieces = new ArrayList<>();
    shardsByReplica.forEach((replica, shardList) -> {
      int[] shards = Ints.toArray(shardList);
      pieces.add(run.addParkedTask());
      assignShards(pieces.getLast(), shards, replica.orElse(null), getPool().sumWeights(shards));
    });
    return pieces;
  }
}
