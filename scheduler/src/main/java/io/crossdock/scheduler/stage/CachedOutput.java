package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.Column;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.FileSetVersion;
import io.crossdock.protocol.PartitionCacheKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The partitions of one cached stage that workers hold, and those that its job must shuffle. See
 * {@link CachedExchange}.
 */
final class CachedOutput {
  private final PartitionCacheKey key;
  private final List<Split> splits;
  private final List<Integer> sortColumnIndexes;
  private final BitSet shuffledPartitions = new BitSet();
  private int fillTaskCount;

  CachedOutput(Stage stage, JobPlan plan, Collection<WorkerSlots> workers) {
    splits = plan.getSplits(stage.getScans().getFirst().scanId());
    // Sorted rows need one lookup per run of an integer key, and access arrays sequentially.
    sortColumnIndexes =
        stage.partitionKeys().stream().map(Column::type).allMatch(IntegerColumns::isSupported)
            ? stage.partitionKeys().stream().map(stage.root().getOutputColumns()::indexOf).toList()
            : List.of();
    TableFiles files = new TableFiles(splits);
    Function<FileSetVersion, PartitionCacheKey> keyFactory =
        version ->
            new PartitionCacheKey(
                requireNonNull(stage.cacheLayout()),
                stage.partitionCount(),
                stage.keepsPages(),
                version);
    key =
        files
            .findUsableKey(
                WorkerSlots.listCachedPartitions(workers),
                candidate -> candidate.equals(keyFactory.apply(candidate.files())))
            .orElseGet(() -> keyFactory.apply(files.computeVersion()));
  }

  /** Returns the row count of each partition that the last heartbeat of {@code worker} listed. */
  Map<Integer, Long> getHeldPartitions(WorkerSlots worker) {
    return WorkerSlots.listCachedPartitions(List.of(worker)).stream()
        .filter(partitions -> partitions.key().equals(key))
        .findAny()
        .map(CachedPartitions::rowCountsByPartition)
        .orElse(Map.of());
  }

  /** Makes the fill tasks output {@code partition}. Returns false if they already do. */
  boolean addShuffledPartition(int partition) {
    boolean isAdded = !shuffledPartitions.get(partition);
    shuffledPartitions.set(partition);
    return isAdded;
  }

  boolean needsFillTasks() {
    return !shuffledPartitions.isEmpty();
  }

  int getFillTaskCount() {
    return fillTaskCount;
  }

  /**
   * Returns {@code layout} with the splits of appended files moved to tasks that follow all others.
   */
  StageLayout separateFillTasks(StageLayout layout) {
    Predicate<Split> isCached = key.files()::coversSplit;
    List<TaskInput> tasks = new ArrayList<>(selectSplits(layout, isCached));
    fillTaskCount = tasks.size();
    tasks.addAll(selectSplits(layout, isCached.negate()));
    return tasks.isEmpty() ? layout : new StageLayout(tasks);
  }

  CachedExchange describeExchange() {
    return new CachedExchange(
        key, sortColumnIndexes, shuffledPartitions.stream().boxed().toList(), fillTaskCount);
  }

  private List<TaskInput> selectSplits(StageLayout layout, Predicate<Split> isSelected) {
    return layout.tasks().stream()
        .map(task ->
            new TaskInput(
                task.splits().stream()
                    .filter(split -> isSelected.test(splits.get(split.splitIndex())))
                    .toList(),
                0,
                0,
                task.preferredWorker(),
                null,
                task.driverCount(),
                0))
        .filter(task -> !task.splits().isEmpty())
        .toList();
  }
}
