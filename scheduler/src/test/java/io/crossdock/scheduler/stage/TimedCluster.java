package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitBlock;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.admission.ClusterBudget;
import io.crossdock.scheduler.admission.DemandQueue;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.scheduler.placement.ShardAssigner;
import io.crossdock.scheduler.placement.ShardHolder;
import io.crossdock.vector.WorkloadClass;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs the real scheduler in simulated time, on {@link TimedWorker}s. One seed determines a run.
 * Every result is checked to cover each row of its scan once. See journal/timed-simulation.md.
 */
final class TimedCluster {
  static final int SHUFFLE_PARTITION_COUNT = 1024;
  private static final int ROW_GROUPS_PER_SPLIT = 8;
  private static final int SPLITS_PER_FILE = 4;
  private static final int SPLITS_PER_BLOCK = 400;
  private static final int MEMORY_BYTES_PER_ROW = 16;
  private static final double DETECTION_SECONDS = 0.05;
  private static final double TIMEOUT_SECONDS = 600;

  final EventQueue events = new EventQueue();
  final Random random;
  final List<TimedWorker> workers = new ArrayList<>();
  final Map<String, TimedQuery> queries = new LinkedHashMap<>();

  /** By output, the scanned rows that it was computed from. */
  final Map<SegmentId, Double> coveredRowCounts = new HashMap<>();

  final Map<SegmentId, Double> outputBytes = new HashMap<>();
  final QueryScheduler scheduler =
      new QueryScheduler(
          action -> events.scheduleAfter(0.0001, () -> runOnMaster(action)), events::getNanos);

  /** If set, the master's messages are encoded, and its jobs' real CPU time is summed. */
  boolean measuresMaster;

  long masterCpuNanos;
  long masterMessageBytes;
  private final int coreCount;
  private final List<SplitBlock> table = new ArrayList<>();
  private int runningQueryCount;
  private final DemandQueue admission = new DemandQueue(events::getNanos);

  TimedCluster(long seed, int workerCount, int coreCount, long rowsPerCore, long rowsPerSplit) {
    random = new Random(seed);
    this.coreCount = coreCount;
    addWorkers(workerCount);
    updatePlacement();
    List<Split> splits = new ArrayList<>();
    for (int index = 0; index < rowsPerCore * workerCount * coreCount / rowsPerSplit; index++) {
      int offset = index % SPLITS_PER_FILE;
      String path = "s3://warehouse/events/%d-%d.parquet".formatted(seed, index / SPLITS_PER_FILE);
      splits.add(
          new Split.File(
              new FileSplit(path, SPLITS_PER_FILE, 0, offset, offset + 1, rowsPerSplit, null, null)
                  .withRowGroupIndex(offset * ROW_GROUPS_PER_SPLIT)));
    }
    Lists.partition(splits, SPLITS_PER_BLOCK).forEach(block -> table.add(new SplitBlock(block)));
    double tickSeconds = QueryScheduler.TICK_INTERVAL.toMillis() / 1e3;
    events.scheduleRepeatedly(tickSeconds, tickSeconds, scheduler::handleTick);
  }

  void addWorkers(int count) {
    for (int i = 0; i < count; i++) {
      workers.add(new TimedWorker(this, workers.size(), coreCount));
      scheduler.onWorkerJoined(workers.getLast().identity);
    }
  }

  /** Publishes the map that the current workers have once all new replicas are filled. */
  void updatePlacement() {
    PlacementMap previous = scheduler.getPlacementMap();
    List<ShardHolder> holders =
        workers.stream()
            .filter(worker -> worker.isAlive)
            .map(worker ->
                new ShardHolder(
                    worker.identity.name(), worker.identity.failureDomain(), coreCount, 0))
            .toList();
    scheduler.setPlacementMap(
        ShardAssigner.assignShards(previous, holders).withVersion(previous.version() + 1));
  }

  /**
   * Gives the workers the properties of the measured machines: processors that differ by a factor
   * of up to 2, stolen time, and streams on 8% of them.
   */
  void useSharedMachines() {
    for (TimedWorker worker : workers) {
      worker.processorSpeed = 1 / (1 + Math.pow(random.nextDouble(), 2));
      worker.streamFraction = random.nextInt(100) < 8 ? 0.1 : 0;
      double usualFraction = random.nextDouble(0.06, 0.14);
      events.scheduleRepeatedly(
          0,
          random.nextDouble(3, 10),
          () ->
              worker.stolenFraction =
                  random.nextInt(40) == 0 ? random.nextDouble(0.2, 0.5) : usualFraction);
    }
  }

  private void runOnMaster(Runnable action) {
    long startNanos = getCpuNanos();
    action.run();
    masterCpuNanos += getCpuNanos() - startNanos;
  }

  private long getCpuNanos() {
    return measuresMaster ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() : 0;
  }

  void killWorker(TimedWorker worker) {
    worker.close();
    events.scheduleAfter(DETECTION_SECONDS, () -> scheduler.onWorkerLost(worker.identity));
  }

  TimedWorker getWorker(NodeAddress address) {
    return workers.get(address.port());
  }

  boolean isFirstReplica(Split split, TimedWorker worker) {
    return worker
        .identity
        .name()
        .equals(scheduler.getPlacementMap().findReplica(split.getPlacementHash(), _ -> true));
  }

  boolean isStoredOn(Split split, TimedWorker worker) {
    return scheduler
            .getPlacementMap()
            .findReplica(split.getPlacementHash(), worker.identity.name()::equals)
        != null;
  }

  /** Selects consecutive splits, as a filter on the time does. */
  private ScanInput selectSplits(double fraction) {
    int totalCount = table.stream().mapToInt(block -> block.getSplits().size()).sum();
    int count = (int) Math.ceil(totalCount * fraction);
    int first = random.nextInt(totalCount - count + 1);
    List<SplitSelection> selections = new ArrayList<>();
    for (int index = first / SPLITS_PER_BLOCK; index * SPLITS_PER_BLOCK < first + count; index++) {
      int size = table.get(index).getSplits().size();
      BitSet indexes = new BitSet();
      indexes.set(
          Math.max(0, first - index * SPLITS_PER_BLOCK),
          Math.min(size, first + count - index * SPLITS_PER_BLOCK));
      selections.add(
          new SplitSelection(table.get(index), indexes.cardinality() == size ? null : indexes));
    }
    return new ScanInput.SharedSplits(selections);
  }

  TimedQuery submitQuery(QueryModel model) {
    return submitJob(model, WorkloadClass.INTERACTIVE, () -> {});
  }

  /** Runs {@code model} as a durable batch job, back to back, and adds each run to {@code runs}. */
  void repeatBatchJob(QueryModel model, List<TimedQuery> runs) {
    runs.add(submitJob(model, WorkloadClass.BATCH, () -> repeatBatchJob(model, runs)));
  }

  /** Gives every fourth worker the work of a checkpoint, every 2 s. */
  void startCheckpoints(double seconds) {
    events.scheduleRepeatedly(
        0,
        2,
        () -> {
          for (int index = 0; index < workers.size(); index += 4) {
            workers.get(index).startCheckpoint(seconds);
          }
        });
  }

  /** Makes the queries that shuffle wait for a part of {@code bytesPerCore}. */
  void limitMemory(long bytesPerCore) {
    long totalCoreCount = (long) workers.size() * coreCount;
    ClusterBudget budget = new ClusterBudget(totalCoreCount, totalCoreCount * bytesPerCore, 0, 0);
    events.scheduleRepeatedly(0, 0.25, () -> admission.updateClusterState(budget, List.of()));
  }

  private TimedQuery submitJob(
      QueryModel model, WorkloadClass workloadClass, Runnable endListener) {
    ScanInput input = selectSplits(model.tableFraction());
    List<Stage> stages = new ArrayList<>();
    int partitionCount = model.shuffleBytesPerRow() == 0 ? 1 : SHUFFLE_PARTITION_COUNT;
    PlanNode scan =
        new PlanNode.Aggregate(
            ScriptedCluster.createScan(0), List.of(), List.of(), PlanNode.AggregateStep.PARTIAL);
    stages.add(new Stage(0, scan, List.of(), partitionCount, false));
    if (partitionCount > 1) {
      stages.add(new Stage(1, new PlanNode.ExchangeRead(0, List.of(), false), List.of(), 1, false));
    }
    stages.add(
        new Stage(
            stages.size(),
            new PlanNode.ExchangeRead(stages.size() - 1, List.of(), true),
            List.of(),
            1,
            false));
    String jobId = "query-" + queries.size();
    TimedQuery query = new TimedQuery(model, events.getSeconds(), input.estimateRowCount());
    queries.put(jobId, query);
    runningQueryCount += workloadClass == WorkloadClass.INTERACTIVE ? 1 : 0;
    DistributedPlan plan = new DistributedPlan(stages, new EvaluationContext(0, 0, "UTC", "user"));
    JobSpec.Durability durability =
        workloadClass == WorkloadClass.BATCH
            ? new JobSpec.Durability(
                1, (_, _) -> CompletableFuture.completedFuture(true), Map.of(), Map.of())
            : null;
    JobSpec spec =
        new JobSpec(
            jobId, workloadClass, new JobPlan(plan, Map.of(0, input), Map.of(), 1, 0), durability);
    long memoryBytes = partitionCount == 1 ? 0 : MEMORY_BYTES_PER_ROW * query.expectedRowCount;
    DemandQueue.Permit permit =
        admission.requestPermit(
            "user", new JobDemand(workloadClass, memoryBytes, query.expectedRowCount, 0));
    Runnable releaser =
        () -> {
          runningQueryCount -= workloadClass == WorkloadClass.INTERACTIVE ? 1 : 0;
          permit.close();
          endListener.run();
        };
    permit
        .getAdmission()
        .thenRun(() -> events.scheduleAfter(0, () -> startJob(spec, query, releaser)));
    return query;
  }

  private void startJob(JobSpec spec, TimedQuery query, Runnable endListener) {
    long startNanos = getCpuNanos();
    RunningJob job = scheduler.submitJob(spec);
    CompletableFuture<Optional<SegmentRef>> output = job.requestNextOutput(false);
    masterCpuNanos += getCpuNanos() - startNanos;
    output.whenComplete((_, _) ->
        events.scheduleAfter(
            0,
            () -> {
              finishQuery(query, job, output.join().orElseThrow());
              endListener.run();
            }));
  }

  private void finishQuery(TimedQuery query, RunningJob job, SegmentRef result) {
    assertThat(Math.round(coveredRowCounts.get(result.id())))
        .as("rows in the result of %s", result.id().jobId())
        .isEqualTo(query.expectedRowCount);
    query.latency = events.getSeconds() - query.submitTime;
    query.counters = job.getCounters();

    job.release();
  }

  void awaitQueries() {
    events.runUntil(() -> runningQueryCount == 0, TIMEOUT_SECONDS);
    assertThat(runningQueryCount).as("unfinished queries").isZero();
  }

  TimedQuery runQuery(QueryModel model) {
    TimedQuery query = submitQuery(model);
    awaitQueries();
    return query;
  }

  /** Submits the mix with Poisson arrivals, and returns its queries when they have finished. */
  List<TimedQuery> runMix(double queriesPerSecond, double durationSeconds) {
    return runMix(QueryModel::drawFromMix, queriesPerSecond, durationSeconds);
  }

  List<TimedQuery> runMix(
      Function<Random, QueryModel> mix, double queriesPerSecond, double durationSeconds) {
    Random arrivals = new Random(random.nextLong());
    List<TimedQuery> submitted = new ArrayList<>();
    for (double time = 0;
        time < durationSeconds;
        time += arrivals.nextExponential() / queriesPerSecond) {
      QueryModel model = mix.apply(arrivals);
      events.scheduleAfter(time, () -> submitted.add(submitQuery(model)));
    }
    events.runUntil(() -> false, durationSeconds);
    awaitQueries();
    return submitted;
  }

  static double findLatency(List<TimedQuery> queries, double fraction) {
    return TimedQuery.findQuantile(queries.stream().map(query -> query.latency), fraction);
  }
}
