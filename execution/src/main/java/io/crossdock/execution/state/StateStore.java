package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.RowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregate states of any size, as a log-structured merge tree. A hash table aggregates the recent
 * input. A flush adds the stored states of its groups, and writes the results as the newest run, so
 * its writes follow the changed keys. Not thread-safe.
 */
final class StateStore extends SortedStore {
  /** The keys, the permutation and the sorter's words of a flush. */
  private static final int SORT_BYTES_PER_GROUP = 36;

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

  private final StateLayout layout;
  private final @Nullable ResultProjector projector;
  private final FlushListener listener;
  private GroupChunk chunk;
  private SortedGroups groups;
  private ResidentGroups residents;

  private long firstRetainedWindow = Long.MIN_VALUE;

  /** The memory that a flush adds to each group, whose stored state can exceed its recent input. */
  private long flushBytesPerGroup;

  /** {@code projector} is null if the groups have no rows in the view. */
  StateStore(
      SharedResources shared,
      StateLayout layout,
      List<StateFileManifest> manifests,
      @Nullable ResultProjector projector,
      FlushListener listener) {
    super(shared, layout, manifests);
    this.layout = layout;
    this.projector = projector;
    this.listener = listener;
    chunk = createChunk();
    residents = new ResidentGroups(runs.listFiles());
    groups = new SortedGroups(layout, shared.getMaxTableBytes());
    estimateFlushBytes();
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
    steps.addAction(() ->
        steps.addStep(
            output.createAppendStep(groups, projector, new BitSet(), this::locateGroups)));
    steps.addAction(() -> {
      finishFlush(output);
      estimateFlushBytes();
      listener.onStatesMerged(getTable());
    });
    steps.addAction(() -> {
      // The previous result of a resident group would be unknown, and no merge could omit it.
      if (projector == null
          || context.emitsChanges()
          || subtracts()
          || groupCount / changedIds.length >= MAX_RESIDENT_GROUPS_PER_CHANGE
          || estimatePeakBytes() > shared.getMaxTableBytes() * 2 / 3) {
        clearTable();
      }
    });
  }

  @Override
  void addFile(StateFile file, StateRun run) {
    super.addFile(file, run);
    residents.assignFile(file);
  }

  /** Records that a merge of the runs up to {@code newestInput} has written {@code stored}. */
  private void relocateGroups(RowBatch stored, StateRun newestInput) {
    int[] ids = getTable().findGroups(getTable().getKeys(stored));
    int[] locations = StateLayout.getLocations(stored);
    for (int row = 0; row < stored.rowCount(); row++) {
      if (ids[row] >= 0 && residents.getFile(ids[row]).getRunNumber() <= newestInput.getNumber()) {
        residents.setLocation(ids[row], locations[row]);
      }
    }
  }

  @Override
  void addChunkRows(RowBatch stored, int[] rows, int count) {
    chunk.addRows(stored, rows, count);
  }

  @Override
  void addChunkWriteSteps(StateFileWriter output, List<StateRun> inputs) {
    boolean isOldestRun = runs.listRunsThrough(inputs.getLast().getNumber()).size() == 1;
    chunk.addWriteSteps(
        output,
        isOldestRun,
        projector,
        (_, stored) -> relocateGroups(stored, inputs.getFirst()),
        steps);
    steps.addAction(chunk::clear);
  }

  @Override
  void releaseChunk() {
    chunk = createChunk();
  }

  /**
   * Adds the steps that delete the keys before {@code firstWindow}. Follows a flush.
   *
   * @param expiryListener receives tables of the deleted groups, each valid until the steps that it
   *     adds have run
   */
  void addExpirySteps(long firstWindow, @Nullable Consumer<AggregationTable> expiryListener) {
    if (firstWindow <= firstRetainedWindow) {
      return;
    }
    firstRetainedWindow = firstWindow;
    clearTable();
    StateKey end = new StateKey(firstWindow, 0);
    if (expiryListener == null) {
      rewriter.addExpirySteps(end);
    } else {
      rewriter.addDrainSteps(
          end,
          () -> {
            expiryListener.accept(chunk.getTable());
            steps.addAction(chunk::clear);
          });
    }
  }

  /** Replaces the table by an empty one. */
  void releaseTable() {
    residents = new ResidentGroups(runs.listFiles());
    groups = new SortedGroups(layout, shared.getMaxTableBytes());
  }

  @Override
  long getRetainedBytes() {
    return super.getRetainedBytes()
        + groups.getRetainedBytes()
        + residents.getRetainedBytes()
        + chunk.getRetainedBytes();
  }

  private GroupChunk createChunk() {
    // The only group of a global aggregation has a result row even if its states are zero.
    return new GroupChunk(
        layout, subtracts() && !requireNonNull(context.stage().findAggregation()).isGlobal());
  }

  private boolean subtracts() {
    return context.stage().head() instanceof StageHead.Keyed(_, KeyedFunction.Aggregation function)
        && function.subtracts();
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
