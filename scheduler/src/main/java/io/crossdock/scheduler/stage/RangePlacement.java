package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.RangeHolders;
import io.crossdock.exchange.Replication;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.storage.FeatureFlag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link RangeHolders} of a stage's output, and gives a range's tasks to its holder.
 * Each writer decides by its segment's size whether to use them. See journal/range-copies.md.
 */
final class RangePlacement {
  /** The ranges then differ by at most a quarter. A small shuffle has fewer partitions. */
  private static final int MIN_PARTITIONS_PER_RANGE = 4;

  private final StageRun run;
  private final JobWorkers workers;
  private boolean hasChosenHolders;
  private @Nullable RangeHolders holders;

  RangePlacement(StageRun run, JobWorkers workers) {
    this.run = run;
    this.workers = workers;
  }

  /** Returns the holders of the stage and of its inputs, by stage id. The first call fixes them. */
  Map<Integer, RangeHolders> describeHolders() {
    if (!hasChosenHolders) {
      hasChosenHolders = true;
      holders = canCopyRanges() ? findSiblingHolders().orElseGet(this::chooseHolders) : null;
    }
    Map<Integer, RangeHolders> holdersByStageId = new HashMap<>();
    addHolders(holdersByStageId);
    run.inputs.forEach(input -> input.rangePlacement.addHolders(holdersByStageId));
    return holdersByStageId;
  }

  private void addHolders(Map<Integer, RangeHolders> holdersByStageId) {
    if (holders != null) {
      holdersByStageId.put(run.stage.id(), holders);
    }
  }

  /** Every consumer must divide this stage's partitions among its tasks, and be free to move. */
  private boolean canCopyRanges() {
    return FeatureFlag.RANGE_COPIES.isEnabled()
        && run.deployment.chooseReplication() == Replication.BACKGROUND
        && run.consumers.stream()
            .allMatch(consumer ->
                consumer.dividedScanIds.isEmpty()
                    && consumer.inputs.stream().allMatch(input -> input.projectionOutput == null)
                    && consumer.reads.stream()
                        .noneMatch(
                            read -> read.isReplicated() && read.stageId() == run.stage.id()));
  }

  /** The inputs of a join need the same holders. */
  private Optional<RangeHolders> findSiblingHolders() {
    return run.consumers.stream()
        .flatMap(consumer -> consumer.inputs.stream())
        .map(input -> input.rangePlacement.holders)
        .filter(other -> other != null && other.partitionCount() == run.stage.partitionCount())
        .findFirst();
  }

  private @Nullable RangeHolders chooseHolders() {
    if (run.stage.partitionCount() < 2 * MIN_PARTITIONS_PER_RANGE) {
      return null;
    }
    List<WorkerSlots> candidates = WorkerSlots.selectLayoutWorkers(workers.getLiveWorkers());
    return candidates.size() < 2
            || run.stage.partitionCount() < MIN_PARTITIONS_PER_RANGE * candidates.size()
        ? null
        : new RangeHolders(
            candidates.stream()
                .map(WorkerSlots::getWorker)
                .sorted(
                    Comparator.comparing(LiveWorker::failureDomain).thenComparing(LiveWorker::name))
                .map(LiveWorker::address)
                .toList(),
            run.stage.partitionCount());
  }

  /**
   * Returns the holders that have most of the bytes which {@code inputs} have committed, or null.
   */
  static @Nullable RangeHolders findUsedHolders(List<StageRun> inputs) {
    long totalBytes = 0;
    Map<RangeHolders, Long> copiedBytes = new HashMap<>();
    for (StageRun input : inputs) {
      long inputCopiedBytes = 0;
      for (Task task : input.tasks) {
        if (task.hasStoredOutput()) {
          long outputBytes = requireNonNull(task.committed).outputBytes();
          totalBytes += outputBytes;
          if (requireNonNull(task.output).holders().contains(RangeHolders.ADDRESS)) {
            inputCopiedBytes += outputBytes;
          }
        }
      }
      if (input.rangePlacement.holders != null) {
        copiedBytes.merge(input.rangePlacement.holders, inputCopiedBytes, Long::sum);
      }
    }
    for (Map.Entry<RangeHolders, Long> entry : copiedBytes.entrySet()) {
      if (2 * entry.getValue() > totalBytes) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Like {@link TaskSizer#dividePartitions}, with tasks that prefer the holder of their range. */
  StageLayout divideRanges(
      RangeHolders ranges, long[] partitionBytes, long driverCount, int driversPerTask) {
    double totalBytes = Math.max(1, Arrays.stream(partitionBytes).sum());
    List<TaskInput> tasks = new ArrayList<>();
    for (int index = 0; index < ranges.workers().size(); index++) {
      RangeHolders.Range range = ranges.getRange(index);
      long[] bytes =
          Arrays.copyOfRange(partitionBytes, range.firstPartition(), range.endPartition());
      long rangeDriverCount =
          Math.max(
              1,
              Math.round((double) driverCount * (double) Arrays.stream(bytes).sum() / totalBytes));
      WorkerSlots holder = workers.findWorker(range.firstHolder());
      holder = holder == null ? workers.findWorker(range.secondHolder()) : holder;
      for (TaskInput task :
          TaskSizer.dividePartitions(
              bytes, range.firstPartition(), rangeDriverCount, driversPerTask, null)) {
        tasks.add(
            new TaskInput(
                List.of(),
                task.startPartition(),
                task.endPartition(),
                holder == null ? null : holder.getWorker().name(),
                null,
                task.driverCount(),
                task.inputBytes()));
      }
    }
    return new StageLayout(tasks);
  }
}
