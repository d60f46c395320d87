package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import io.crossdock.exchange.RangeHolders;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Stage;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Chooses how the input of one stage is divided into tasks. */
final class LayoutChooser {
  /** With this share of its producers committed, the sizes of an input are known well enough. */
  private static final double MIN_COMMITTED_FRACTION = 0.95;

  private static final int MIN_MERGE_FAN_IN = 4;

  private final JobSpec job;
  private final StageRun run;
  private final JobWorkers workers;
  private final int workerCount;
  private final TaskSizer sizer;
  private final List<StageRun> dividedInputs;

  /** Requires at least one of {@code layoutWorkers}. */
  LayoutChooser(JobSpec job, StageRun run, JobWorkers workers, List<WorkerSlots> layoutWorkers) {
    this.job = job;
    this.run = run;
    this.workers = workers;
    workerCount = layoutWorkers.size();
    sizer =
        new TaskSizer(
            removeSuspects(layoutWorkers).stream().map(WorkerSlots::getWorker).toList(),
            workers.getPlacementMap(),
            job.plan().sizeFactor());
    dividedInputs =
        run.reads.stream()
            .filter(read -> !read.isReplicated())
            .map(read -> run.getInput(read.stageId()))
            .distinct()
            .toList();
  }

  /** A long scan keeps a suspected worker, because its splits are cached nowhere else. */
  private List<WorkerSlots> removeSuspects(List<WorkerSlots> candidates) {
    List<WorkerSlots> answering =
        candidates.stream().filter(worker -> !worker.getSuspicion().isSuspected()).toList();
    if (answering.size() == candidates.size() || answering.isEmpty()) {
      return candidates;
    }
    long rowCount =
        run.dividedScanIds.stream()
            .mapToLong(scanId -> job.plan().getInput(scanId).estimateRowCount())
            .sum();
    long coreCount = answering.stream().mapToLong(worker -> worker.getWorker().coreCount()).sum();
    return rowCount <= Hedging.MAX_SHORT_SCAN_ROWS_PER_CORE * coreCount ? answering : candidates;
  }

  /** Returns whether the stage has no rows, provided that the inputs without rows get none. */
  static boolean isOutputEmpty(JobSpec job, StageRun run) {
    return !run.isRoot()
        && !run.inputs.isEmpty()
        && job.plan().plan().stages().stream().noneMatch(Stage::isIndeterminate)
        && EmptyPlans.isEmpty(run.stage.root(), stageId -> run.getInput(stageId).hasNoRows());
  }

  /**
   * Returns whether the uncommitted producers are unlikely to change the layout. Their sizes cannot
   * be extrapolated, because the producers with the least output finish first.
   */
  boolean hasEnoughSizes() {
    if (isMergeLevel()
        || dividedInputs.stream()
            .allMatch(input ->
                input.getCommittedCount() >= MIN_COMMITTED_FRACTION * input.tasks.size())) {
      return true;
    }
    long committedBytes =
        dividedInputs.stream().mapToLong(input -> input.getOutputSizes().getTotalBytes()).sum();
    return dividedInputs.stream()
            .allMatch(input -> 2 * input.getCommittedCount() >= input.tasks.size())
        && SkewSplitter.findProbeStageId(run.stage).isEmpty()
        && sizer.choosePartitionDriverCount(committedBytes, workers.getUsedWorkers().size())
            >= sizer.getCoreCount();
  }

  /** Returns the fixed tasks. It also gives the stage its claims, if it should have them. */
  StageLayout chooseLayout() {
    if (StageClaims.isClaimedScan(job, run, workerCount)) {
      List<StageLayout.TaskInput> samples =
          run.rowLimit != null && run.rowLimit.startsInWaves()
              ? sizer.createSampleTasks(job.plan(), run.dividedScanIds.getFirst(), run.rowLimit)
              : List.of();
      run.claims =
          StageClaims.ofScan(
              job,
              run,
              workers,
              samples.stream().map(task -> task.splits().getFirst().splitIndex()).toList());
      return new StageLayout(samples);
    }
    RangePartitioning ranges = run.stage.ranges();
    if (ranges != null) {
      return sizer.divideRanges(job.plan(), ranges, run.dividedScanIds);
    } else if (run.dividedScanIds.isEmpty()) {
      return isMergeLevel() ? divideProducers(dividedInputs.getFirst()) : dividePartitions();
    }
    return run.isRoot()
        ? sizer.divideSplitsInOrder(job.plan(), run.dividedScanIds)
        : sizer.divideSplitsByWorker(
            job.plan(),
            run.dividedScanIds,
            run.needsCacheAffinity,
            job.workloadClass(),
            run.rowLimit);
  }

  /** Returns fixed tasks for a subset of the splits of the stage's only divided scan. */
  StageLayout divideSplits(BitSet splitIndexes) {
    return sizer.divideSplitsByWorker(
        job.plan(),
        run.dividedScanIds.getFirst(),
        splitIndexes,
        run.needsCacheAffinity,
        job.workloadClass());
  }

  /** Returns whether the stage is the middle level of a tree that merges small results. */
  private boolean isMergeLevel() {
    return run.reads.size() == 1
        && !run.isRoot()
        && run.inputs.getFirst().stage.partitionKeys().isEmpty()
        && run.inputs.getFirst().stage.partitionCount() == 1
        && SkewSplitter.findProbeStageId(run.stage).isPresent();
  }

  private static StageLayout divideProducers(StageRun input) {
    int producerCount = input.tasks.size();
    int fanIn = Math.max(MIN_MERGE_FAN_IN, IntMath.sqrt(producerCount, RoundingMode.CEILING));
    return new StageLayout(
        IntStream.iterate(0, first -> first < producerCount, first -> first + fanIn)
            .mapToObj(first ->
                new StageLayout.ProducerSlice(
                    input.stage.id(), first, Math.min(producerCount, first + fanIn)))
            .map(slice -> new StageLayout.TaskInput(List.of(), 0, 1, null, slice))
            .toList());
  }

  private StageLayout dividePartitions() {
    long[] partitionBytes =
        new long[dividedInputs.isEmpty() ? 0 : dividedInputs.getFirst().stage.partitionCount()];
    Map<String, Long> bytesByWorker = new TreeMap<>();
    for (StageRun input : dividedInputs) {
      long[] bytes = input.getOutputSizes().estimateBytes();
      double scale = (double) input.tasks.size() / input.getCommittedCount();
      Arrays.setAll(partitionBytes, i -> partitionBytes[i] + (long) (scale * bytes[i]));
      for (Task task : input.tasks) {
        WorkerSlots holder =
            task.holders.isEmpty() ? null : workers.findWorker(task.holders.getFirst());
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
    long driverCount =
        sizer.choosePartitionDriverCount(
            inputBytes, RelayPlan.countSources(job, workerCount, bytesByWorker.size()));
    // A result is delivered, and a file is written, in the order of one driver.
    int driversPerTask = run.isRoot() ? 1 : sizer.getDriversPerTask();
    Optional<StageLayout> splitLayout =
        SkewSplitter.findProbeStageId(run.stage)
            .map(run::getInput)
            .filter(probe -> probe.projectionOutput == null)
            .flatMap(probe ->
                SkewSplitter.splitHotPartitions(
                    probe,
                    partitionBytes,
                    SkewSplitter.limitDriverCount(run.stage, driverCount, inputBytes),
                    driversPerTask,
                    sizer.getDriversPerTask()));
    if (run.projectionInputs != null) {
      if (splitLayout.isEmpty()) {
        return run.projectionInputs.createLayout();
      }
      run.projectionInputs.disableProjections();
    }
    RangeHolders holders = RangePlacement.findUsedHolders(dividedInputs);
    if (splitLayout.isEmpty() && holders != null) {
      return run.rangePlacement.divideRanges(holders, partitionBytes, driverCount, driversPerTask);
    }
    return splitLayout.orElseGet(() ->
        new StageLayout(
            TaskSizer.dividePartitions(
                partitionBytes, 0, driverCount, driversPerTask, inputHolder)));
  }
}
