package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.RowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregate states of any size, as a log-structured merge tree. A hash table aggregates the recent
 * input. A flush adds the stored states of its groups, and writes the results as the newest run, so
 * its writes follow the changed keys. Not thread-safe.
 */
final class StateStore implements AutoCloseable {
  /** The keys, the permutation and the sorter's words of a flush. */
  private static final int SORT_BYTES_PER_GROUP = 36;

  /** The scratch arrays for one batch would fill a smaller table. */
  private static final long MIN_TABLE_BYTES = 512 << 10;

  /** The rows of smaller merges are soon replaced again, so they are not worth compressing. */
  private static final long MIN_COMPRESSED_MERGE_BYTES = 8L << 20;

  /** With more groups per changed one, the table is emptied, so that closed windows leave it. */
  private static final int MAX_RESIDENT_GROUPS_PER_CHANGE = 8;

  /** Writing this much again costs less than the deletion vector and the merge that it saves. */
  private static final long MAX_REWRITTEN_BYTES = 64 << 10;

  /** Observes the flushes of a store. */
  interface FlushListener {
    /** Row {@code i} of {@code stored} is the state of group {@code ids[i]} before the flush. */
    default void onStoredStates(int[] ids, RowBatch stored) {}

    /** The table has the whole states of its groups until the steps that this adds have run. */
    default void onStatesMerged(AggregationTable table) {}
  }

  private final StateContext context;
  private final StepQueue steps;
  private final StateLayout layout;
  private final SharedResources shared;
  private final @Nullable ResultProjector projector;
  private final FlushListener listener;
  private final RunSet runs;
  private final StateFileReader reader;
  private final RunRewriter rewriter;
  private final MergeScheduler merges;
  private SortedGroups groups;
  private ResidentGroups residents;
  private @Nullable StateFileWriter writer;
  private long unmergedBytes;
  private long firstRetainedWindow = Long.MIN_VALUE;

  /** The memory that a flush adds to each group, whose stored state can exceed its recent input. */
  private long flushBytesPerGroup;

  /**
   * What the stores of a key group share.
   *
   * @param tableCount the number of hash tables among which the budget is divided
   */
  record SharedResources(
      StateContext context, CheckpointBuilder checkpoint, StateFileCache cache, int tableCount) {
    long getMaxTableBytes() {
      return Math.max(MIN_TABLE_BYTES, context.getBudgetBytes() / tableCount);
    }
  }

  /**
   * Restores a store, and adds the steps that take its share of the files that have keys of other
   * key groups too, and that replace stale rows.
   *
   * @param manifests those of all stores of the key group
   * @param projector null if the groups have no rows in the view
   */
  StateStore(
      SharedResources shared,
      StateLayout layout,
      List<StateFileManifest> manifests,
      @Nullable ResultProjector projector,
      FlushListener listener) {
    this.shared = shared;
    this.layout = layout;
    this.projector = projector;
    this.listener = listener;
    context = shared.context();
    steps = context.steps();
    runs =
        new RunSet(
            shared.checkpoint(),
            manifests.stream()
                .filter(file -> file.segment().storeIndex() == layout.getStoreIndex())
                .toList(),
            context.getKeyGroupCount());
    reader = new StateFileReader(context, layout, shared.cache());
    rewriter = new RunRewriter(context, this, layout, runs, reader);
    merges = new MergeScheduler(context, runs, rewriter);
    residents = new ResidentGroups(runs.listFiles());
    groups = new SortedGroups(layout, shared.getMaxTableBytes());
    estimateFlushBytes();
    runs.listFiles().forEach(shared.cache()::addRestoredFile);
    if (runs.listRuns().size() > 1 && runs.listFiles().stream().allMatch(StateFile::hasStaleRows)) {
      rewriter.addFullMergeSteps();
    } else {
      for (StateFile file : runs.listFiles()) {
        if (file.hasStaleRows()
            || !context.ownsHash(file.getSegment().minHash())
            || !context.ownsHash(file.getSegment().maxHash())) {
          rewriter.addRewriteSteps(file);
        }
      }
    }
    shared.cache().prefetchNewestFiles(runs.listFiles());
  }

  /** Returns the table for input, which a step can replace. */
  AggregationTable getTable() {
    return groups.getTable();
  }

  /**
   * Required after input to the table of a store with a projector, whose groups can be resident.
   */
  void markChanged(int[] ids, int count) {
    residents.markChanged(ids, count);
  }

  /** Returns the most rows to add to the table before {@link #addFlushStepsIfFull}. */
  int getMaxInputRowCount() {
    return Math.clamp(
        shared.getMaxTableBytes() / 2 / flushBytesPerGroup, 1, RowBatch.MAX_ROW_COUNT);
  }

  void addFlushStepsIfFull() {
    if (estimatePeakBytes() > shared.getMaxTableBytes()) {
      addFlushSteps();
      steps.addAction(this::addMergeSteps);
    }
  }

  /** Adds the steps that write the changed groups as the newest run. */
  void addFlushSteps() {
    int groupCount = getTable().getGroupCount();
    int[] newIds = IntStream.range(residents.getCount(), groupCount).toArray();
    long maxUnchangedCount = MAX_REWRITTEN_BYTES / flushBytesPerGroup;
    int[] changedIds = residents.listChangedIds(groupCount, maxUnchangedCount);
    if (changedIds.length == 0) {
      if (groupCount == 0 || groupCount > maxUnchangedCount) {
        releaseTable();
      }
      return;
    }
    List<StateFile> files = residents.listFiles(changedIds);
    reader.addLoadSteps(files);
    steps.addAction(() -> {
      residents.startFlush(changedIds, groupCount);
      files.forEach(shared.checkpoint()::markChanged);
      files.stream().filter(StateFile::isFullySuperseded).forEach(runs::removeFile);
    });
    boolean needsLookup = newIds.length > 0 && residents.getLastNonResidentRunNumber() >= 0;
    if (needsLookup) {
      groups.addSortSteps(newIds, steps);
      new StateLookup(groups, layout, reader, shared.checkpoint(), listener)
          .addLookupSteps(residents, runs, steps);
    }
    if (!needsLookup || newIds.length < changedIds.length) {
      steps.addAction(() -> groups.addSortSteps(changedIds, steps));
    }
    StateFileWriter output = createWriter(0);
    steps.addAction(
        () -> steps.addStep(output.createAppendStep(groups, new BitSet(), this::locateGroups)));
    steps.addAction(() -> {
      unmergedBytes += output.getSizeBytes();
      addFile(output.finishFile().orElseThrow(), runs.createNewestRun());
      estimateFlushBytes();
      listener.onStatesMerged(getTable());
    });
    steps.addAction(() -> {
      if (projector == null
          || groupCount / changedIds.length >= MAX_RESIDENT_GROUPS_PER_CHANGE
          || estimatePeakBytes() > shared.getMaxTableBytes() * 2 / 3) {
        clearTable();
      }
    });
  }

  /** Adds the file of the latest writer. */
  void addFile(StateFile file, StateRun run) {
    runs.addFile(file, run);
    residents.assignFile(file);
  }

  /** Records that a merge of the runs up to {@code newestInput} has written {@code stored}. */
  void relocateGroups(RowBatch stored, StateRun newestInput) {
    int[] ids = getTable().findGroups(getTable().getKeys(stored));
    int[] locations = StateLayout.getLocations(stored);
    for (int row = 0; row < stored.rowCount(); row++) {
      if (ids[row] >= 0 && residents.getFile(ids[row]).getRunNumber() <= newestInput.getNumber()) {
        residents.setLocation(ids[row], locations[row]);
      }
    }
  }

  /** Adds the steps of the merging that the flushes since the last call require. */
  void addMergeSteps() {
    merges.addMergeSteps(unmergedBytes);
    unmergedBytes = 0;
  }

  /** Adds the steps that delete the keys before {@code firstWindow}. Follows a flush. */
  void addExpirySteps(long firstWindow) {
    if (firstWindow > firstRetainedWindow) {
      firstRetainedWindow = firstWindow;
      clearTable();
      rewriter.addExpirySteps(new StateKey(firstWindow, 0));
    }
  }

  /** Adds the steps that replace each file that has deleted rows. Follows a flush. */
  void addCopyOnWriteSteps() {
    runs.listFiles().stream()
        .filter(StateFile::hasUnwrittenDeletions)
        .forEach(rewriter::addRewriteSteps);
  }

  /** Starts a file, which belongs to a merge of {@code mergeBytes}, or with 0 to a flush. */
  StateFileWriter createWriter(long mergeBytes) {
    boolean isCompressed =
        mergeBytes >= Math.min(MIN_COMPRESSED_MERGE_BYTES, context.getTargetFileBytes() / 2);
    writer =
        new StateFileWriter(
            context, layout, shared.checkpoint(), shared.cache(), projector, isCompressed);
    return writer;
  }

  /** Replaces the table by an empty one. */
  void releaseTable() {
    residents = new ResidentGroups(runs.listFiles());
    groups = new SortedGroups(layout, shared.getMaxTableBytes());
  }

  long getRetainedBytes() {
    return groups.getRetainedBytes()
        + residents.getRetainedBytes()
        + rewriter.getRetainedBytes()
        + reader.getRetainedBytes();
  }

  @Override
  public void close() {
    Resources.closeAll(reader, writer);
  }

  private void locateGroups(int[] ids, RowBatch stored) {
    int[] locations = StateLayout.getLocations(stored);
    for (int row = 0; row < ids.length; row++) {
      residents.setLocation(ids[row], locations[row]);
    }
  }

  /** Empties the table. It keeps its arrays unless they would leave little room for groups. */
  private void clearTable() {
    if (getTable().getRetainedBytes() > shared.getMaxTableBytes() * 3 / 4) {
      releaseTable();
    } else {
      groups.clear();
      residents = new ResidentGroups(runs.listFiles());
    }
  }

  private long estimatePeakBytes() {
    return getTable().getRetainedBytes() + getTable().getGroupCount() * flushBytesPerGroup;
  }

  private void estimateFlushBytes() {
    long byteCount = 0;
    long rowCount = 1;
    for (StateFile file : runs.listFiles()) {
      byteCount += file.getSegment().sizeBytes();
      rowCount += file.getSegment().rowCount();
    }
    flushBytesPerGroup = SORT_BYTES_PER_GROUP + byteCount / rowCount;
  }
}
