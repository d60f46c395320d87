package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.GroupState;
import io.crossdock.execution.stream.ResultProjector;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.RangeManifest;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.storage.Defence;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.TaskContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The windows of one key group, and their checkpoints. A range is loaded when an event changes it,
 * so a restore reads only what is in use. It leaves memory when it is cold or memory is short,
 * which needs no write: after a checkpoint all state is durable. Not thread-safe.
 */
final class KeyGroupState implements AutoCloseable {
  /** A range is cold after this long without a change if its windows precede the watermark. */
  private static final long CLOSED_IDLE_MICROS = TimeUnit.SECONDS.toMicros(30);

  /**
   * A range is cold after this long without a change whatever the watermark, which stands still
   * without events.
   */
  private static final long OPEN_IDLE_MICROS = TimeUnit.MINUTES.toMicros(10);

  private static final int MAX_COLD_RANGES_PER_CHECKPOINT = 2;
  private static final long TARGET_GROUP_COUNT = 100_000;

  /**
   * A late event loads its whole range, so ranges merge only this far behind the watermark, where
   * such events are rare.
   */
  private static final long MERGE_AGE_MICROS = TimeUnit.DAYS.toMicros(1);

  // The limits of a merged range, which bound the time by which its merge delays a checkpoint.
  private static final int MERGED_RANGES_PER_POOL = 8;
  private static final long MAX_MERGED_RANGE_BYTES = 128L << 20;

  /**
   * A range splits at four times its target, when groups of 128 bytes take a sixteenth of the pool.
   */
  private static final long POOL_BYTES_PER_BUCKETED_GROUP = 4 * 128 * 16;

  // The shares of the pool above which streams evict the ranges that the checkpoint did not change,
  // and all ranges.
  private static final double SOFT_MEMORY_SHARE = 0.25;
  private static final double HARD_MEMORY_SHARE = 0.5;

  private final DeployedJob job;
  private final OutputSpec spec;
  private final int keyGroup;
  private final AggregationPlan plan;
  private final TaskContext context;
  private final ResultProjector projector;
  private final RangeIndex index;
  private final MemoryReservation memory;

  /**
   * The ranges that are in memory, have local segments or are not compact. Least recently changed
   * first.
   */
  private final LinkedHashSet<WindowRange> warmRanges = new LinkedHashSet<>();

  // After a change of the view's parallelism, the ranges that the first checkpoint must remove and
  // write.
  private final List<WindowRange> predecessors = new ArrayList<>();
  private final List<WindowRange> successors = new ArrayList<>();

  private @Nullable RangeCheckpoint checkpoint;

  KeyGroupState(
      DeployedJob job,
      OutputSpec spec,
      int keyGroup,
      List<RangeManifest> manifests,
      Runnable revocationListener) {
    this.job = job;
    this.spec = spec;
    this.keyGroup = keyGroup;
    plan = requireNonNull(spec.plan().aggregation());
    context = job.createContext(WorkloadClass.STREAM, spec.plan().context());
    projector = new ResultProjector(plan, context);
    // Events spread over all hash buckets, so more ranges mean more files per checkpoint, and serve
    // only to fit in memory.
    long targetGroupCount =
        plan.window() == null
            ? job.getWorker().memoryPool().getCapacityBytes() / POOL_BYTES_PER_BUCKETED_GROUP
            : TARGET_GROUP_COUNT;
    index =
        new RangeIndex(
            plan.getLayout(), targetGroupCount, keyGroup + "." + job.getEpoch().epoch() + ".");
    if (manifests.isEmpty() || manifests.getFirst().keyGroupCount() == spec.keyGroupCount()) {
      manifests.forEach(this::restoreRange);
    } else {
      inheritRanges(manifests);
    }
    memory = context.createReservation();
    memory.setRevocationListener(revocationListener);
  }

  /**
   * Adds the steps that apply {@code delta}, make the result durable and then pass it to {@code
   * listener}.
   */
  void addCheckpointSteps(
      GroupState delta,
      StreamCommand.TriggerCheckpoint trigger,
      StepQueue steps,
      Consumer<StreamReport.StateChanges> listener) {
    CheckpointInterval now = trigger.nextInterval();
    RangeCheckpoint current =
        new RangeCheckpoint(job, spec, keyGroup, trigger.checkpointId(), projector, steps);
    checkpoint = current;
    long firstRetainedWindow = spec.getFirstRetainedWindow(now.nowMicros());
    NavigableMap<Long, Long> groupCountsBySlice = delta.countGroupsByTimeKey();
    Set<WindowRange> changedRanges = index.assignWindows(groupCountsBySlice, firstRetainedWindow);
    changedRanges.addAll(successors);
    successors.clear();
    predecessors.forEach(current::removeRange);
    predecessors.clear();
    for (WindowRange range : index.findRangesBefore(firstRetainedWindow)) {
      if (range.lastWindow < firstRetainedWindow) {
        changedRanges.remove(range);
        removeRange(range, current);
      } else {
        changedRanges.add(range);
      }
    }
    for (WindowRange range : changedRanges) {
      markChanged(range, now);
      steps.addAction(() -> current.loadRange(range, this::reserveMemory));
      steps.addAction(() ->
          updateRange(
              range,
              delta,
              index.countAddedGroups(range, groupCountsBySlice),
              firstRetainedWindow,
              now,
              current,
              steps));
      steps.addAction(() -> evictRanges(now.nowMicros()));
    }
    for (WindowRange range :
        warmRanges.stream()
            .filter(warm -> isCold(warm, now))
            .limit(MAX_COLD_RANGES_PER_CHECKPOINT)
            .toList()) {
      steps.addAction(() -> retireRange(range, current, steps));
    }
    // The key groups take turns, because their ranges become old at the same time.
    if (Defence.RANGE_MERGING.isEnabled()
        && trigger.checkpointId() % spec.keyGroupCount() == keyGroup) {
      steps.addAction(() -> mergeOldRanges(now, current, steps));
    }
    steps.addAction(() ->
        current.finish(changes -> {
          checkpoint = null;
          evictRanges(now.nowMicros());
          listener.accept(changes);
        }));
  }

  /**
   * Evicts all state if the pool has asked for memory. Requires that no checkpoint is in progress.
   */
  void releaseRevokedMemory() {
    if (memory.isRevocationRequested()) {
      warmRanges.forEach(range -> range.contents = null);
      reserveMemory();
    }
  }

  @Override
  public void close() {
    Resources.closeAll(checkpoint, projector, memory, context);
  }

  private void restoreRange(RangeManifest manifest) {
    WindowRange range = WindowRange.restore(manifest);
    index.addRange(range);
    if (!range.isCompact()) {
      range.lastUpdateMicros = job.getDeploy().interval().nowMicros();
      warmRanges.add(range);
    }
  }

  /**
   * Takes this key group's share of ranges that were written with another parallelism. Several key
   * groups read each of them, and the first of those removes it.
   */
  private void inheritRanges(List<RangeManifest> manifests) {
    List<WindowRange> sources = new ArrayList<>();
    for (RangeManifest manifest : manifests) {
      sources.add(WindowRange.restore(manifest));
      if (manifest.getFirstKeyGroup(spec.keyGroupCount()) == keyGroup) {
        predecessors.add(sources.getLast());
      }
    }
    double keyShare =
        Math.min(1, (double) manifests.getFirst().keyGroupCount() / spec.keyGroupCount());
    successors.addAll(index.createSuccessors(sources, keyShare));
  }

  /**
   * A range is split before the delta is applied, because a backlog could make it exceed the
   * memory.
   */
  private void updateRange(
      WindowRange range,
      GroupState delta,
      NavigableMap<Long, Long> addedCountsByWindow,
      long firstRetainedWindow,
      CheckpointInterval now,
      RangeCheckpoint current,
      StepQueue steps) {
    GroupState groups = range.getContents().groups;
    long maxGroupCount =
        groups.getGroupCount()
            + addedCountsByWindow.values().stream().mapToLong(Long::longValue).sum();
    if (range.firstWindow >= firstRetainedWindow && !index.isOversized(range, maxGroupCount)) {
      current.applyDelta(range, delta, this::reserveMemory);
      steps.addAction(() -> current.writeChanges(range, delta));
      return;
    }
    NavigableMap<Long, Long> groupCountsByWindow = new TreeMap<>(addedCountsByWindow);
    groups
        .countGroupsByTimeKey()
        .forEach((window, groupCount) -> groupCountsByWindow.merge(window, groupCount, Long::sum));
    removeRange(range, current);
    for (WindowRange part : index.createRanges(groupCountsByWindow.tailMap(firstRetainedWindow))) {
      markChanged(part, now);
      steps.addAction(() -> current.copyWindows(groups, part));
      steps.addAction(() -> current.applyDelta(part, delta, this::reserveMemory));
      steps.addAction(() -> current.writeAll(part, isClosed(part, now)));
      steps.addAction(() -> evictRanges(now.nowMicros()));
    }
  }

  /** Compacts a cold range, and leaves it in the blob store only. */
  private void retireRange(WindowRange range, RangeCheckpoint current, StepQueue steps) {
    if (!range.isCompact()) {
      steps.addAction(() -> current.loadRange(range, this::reserveMemory));
      steps.addAction(() -> current.writeAll(range, true));
    }
    steps.addAction(() -> {
      range.contents = null;
      warmRanges.remove(range);
      current.deleteLocalCopies(range);
    });
  }

  /** Replaces at most one run of old ranges, which no event has changed lately, by one range. */
  private void mergeOldRanges(CheckpointInterval now, RangeCheckpoint current, StepQueue steps) {
    List<WindowRange> parts =
        index.findMergeableRanges(
            range ->
                !warmRanges.contains(range)
                    && !current.isRetiring(range)
                    && now.nowMicros() - range.lastUpdateMicros >= OPEN_IDLE_MICROS
                    && plan.getLayout().getEndMicros(range.lastWindow) + MERGE_AGE_MICROS
                        <= now.watermarkMicros(),
            Math.min(
                MAX_MERGED_RANGE_BYTES,
                job.getWorker().memoryPool().getCapacityBytes() / MERGED_RANGES_PER_POOL));
    if (parts.isEmpty()) {
      return;
    }
    parts.forEach(part -> removeRange(part, current));
    WindowRange merged = index.createMergedRange(parts);

    warmRanges.add(merged);
    current.loadParts(merged, parts, this::reserveMemory);
    steps.addAction(() -> current.writeAll(merged, true));
    steps.addAction(() -> retireRange(merged, current, steps));
  }

  private void markChanged(WindowRange range, CheckpointInterval now) {
    range.lastUpdateMicros = now.nowMicros();
    warmRanges.addLast(range);
  }

  private void removeRange(WindowRange range, RangeCheckpoint current) {
    index.removeRange(range);
    warmRanges.remove(range);
    current.removeRange(range);
  }

  private boolean isClosed(WindowRange range, CheckpointInterval now) {
    return plan.getLayout().getEndMicros(range.lastWindow) <= now.watermarkMicros();
  }

  private boolean isCold(WindowRange range, CheckpointInterval now) {
    return now.nowMicros() - range.lastUpdateMicros
        >= (isClosed(range, now) ? CLOSED_IDLE_MICROS : OPEN_IDLE_MICROS);
  }

  /** Requires that every range in memory is unchanged since its last write. */
  private void evictRanges(long nowMicros) {
    reserveMemory();
    MemoryPool pool = job.getWorker().memoryPool();
    for (WindowRange range : warmRanges) {
      double share = (double) pool.getUsedBytes(MemoryClass.STREAM) / pool.getCapacityBytes();
      if (range.contents != null
          && share > (range.lastUpdateMicros < nowMicros ? SOFT_MEMORY_SHARE : HARD_MEMORY_SHARE)) {
        range.contents = null;
        reserveMemory();
      }
    }
  }

  private void reserveMemory() {
    long byteCount = 0;
    long limitBytes = (long) (job.getWorker().memoryPool().getCapacityBytes() * HARD_MEMORY_SHARE);
    for (WindowRange range : warmRanges) {
      if (range.getRetainedBytes() > limitBytes) {
        throw new QueryException(
            SqlState.OUT_OF_MEMORY,
            "one window of key group %d needs more than %d bytes of a worker's memory; create the view with a parallelism above %d"
                .formatted(keyGroup, limitBytes, spec.keyGroupCount()));
      }
      byteCount += range.getRetainedBytes();
    }
    memory.forceResize(byteCount);
  }
}
