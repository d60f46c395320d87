package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.GroupState;
import io.crossdock.execution.stream.ResultProjector;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.stream.WindowMerger;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.worker.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of one key group in one checkpoint. Methods that take a range add steps to
 * the task's queue, and are called from a step. Writes become durable in the background. Not
 * thread-safe.
 */
final class RangeCheckpoint implements AutoCloseable {
  // A new base replaces the chain at either limit, which bounds the time of a restore.
  private static final int MAX_DELTA_COUNT = 16;
  private static final int MAX_DELTA_ROWS_PER_GROUP = 4;

  private final WorkerContext worker;
  private final OutputSpec spec;
  private final AggregationPlan plan;
  private final int keyGroup;
  private final long checkpointId;
  private final StepQueue steps;
  private final PendingWrites pendingWrites = new PendingWrites();
  private final ViewWriter viewWriter;
  private final List<WindowRange> updatedRanges = new ArrayList<>();
  private final List<String> removedRangeIds = new ArrayList<>();
  private final List<SegmentRef> obsoleteSegments = new ArrayList<>();
  private final List<WindowRange> retiredRanges = new ArrayList<>();
  private @Nullable AutoCloseable openSegment;
  private long snapshotBytes;

  RangeCheckpoint(
      DeployedJob job,
      OutputSpec spec,
      int keyGroup,
      long checkpointId,
      ResultProjector projector,
      StepQueue steps) {
    this.spec = spec;
    this.keyGroup = keyGroup;
    this.checkpointId = checkpointId;
    this.steps = steps;
    worker = job.getWorker();
    plan = requireNonNull(spec.plan().aggregation());
    viewWriter = new ViewWriter(job, spec, checkpointId, projector, steps, pendingWrites);
  }

  /**
   * Reads the range's base and deltas unless it is in memory. {@code growthListener} runs after
   * each batch.
   */
  void loadRange(WindowRange range, Runnable growthListener) {
    if (range.contents == null) {
      loadParts(range, List.of(range), growthListener);
    }
  }

  /** Gives {@code range} the stored groups of {@code parts} and of its predecessors. */
  void loadParts(WindowRange range, List<WindowRange> parts, Runnable growthListener) {
    range.contents = new WindowRange.Contents(plan);
    RangeReader reader = new RangeReader(worker, spec, range);
    parts.forEach(reader::addRange);
    range.predecessors.forEach(predecessor -> reader.addPredecessor(predecessor, keyGroup));
    openSegment = reader;
    reader.addReadSteps(steps, growthListener);
    steps.addAction(this::closeSegment);
  }

  void applyDelta(WindowRange range, GroupState delta, Runnable growthListener) {
    WindowRange.Contents contents = range.getContents();
    WindowMerger merger = new WindowMerger(plan.getLayout(), delta.getStateTypes());
    int[] ids = findSlices(range, delta);
    steps.addStep(
        Step.ofChunks(
            ids.length,
            (offset, count) -> {
              range.deltaRowCount +=
                  merger.mergeSlices(
                      delta.readStates(ids, offset, count),
                      range.firstWindow,
                      range.lastWindow,
                      contents.groups,
                      contents.changedGroups);
              growthListener.run();
            }));
    steps.addAction(() -> range.groupCount = contents.groups.getGroupCount());
  }

  /** Fills the new range {@code part} with its windows of {@code source}. */
  void copyWindows(GroupState source, WindowRange part) {
    WindowRange.Contents contents = new WindowRange.Contents(plan);
    part.contents = contents;
    int[] ids = source.findGroups(part.firstWindow, part.lastWindow);
    steps.addStep(
        Step.ofChunks(
            ids.length,
            (offset, count) -> contents.groups.mergeStates(source.readStates(ids, offset, count))));
  }

  /** Writes the snapshot and the view rows of a range to which {@code delta} has been applied. */
  void writeChanges(WindowRange range, GroupState delta) {
    if (!range.predecessors.isEmpty()) {
      range.predecessors.clear();
      writeAll(range, true);
      return;
    }
    if (range.deltas.size() >= MAX_DELTA_COUNT
        || range.deltaRowCount > MAX_DELTA_ROWS_PER_GROUP * range.groupCount) {
      writeBase(range);
    } else {
      writeSegment(range, delta, findSlices(range, delta), range.deltas::add);
    }
    writeView(range, false);
  }

  /**
   * Replaces all segments and files of a range. {@code isFinal} means that no further change is
   * expected.
   */
  void writeAll(WindowRange range, boolean isFinal) {
    writeBase(range);
    writeView(range, isFinal);
  }

  /** Returns true if this checkpoint retires {@code range}, whose files may not be durable yet. */
  boolean isRetiring(WindowRange range) {
    return retiredRanges.contains(range);
  }

  void removeRange(WindowRange range) {
    removedRangeIds.add(range.id);
    obsoleteSegments.addAll(range.getSegments());
    viewWriter.removeFiles(range);
  }

  /** Deletes the local copies of the range's segments once they are in the blob store. */
  void deleteLocalCopies(WindowRange range) {
    retiredRanges.add(range);
  }

  /** Waits until everything is durable, and then passes the changes to {@code listener}. */
  void finish(Consumer<StreamReport.StateChanges> listener) {
    steps.addAction(viewWriter::writeDeletionVectors);
    steps.addAction(() -> pendingWrites.addWaitSteps(0, steps));
    steps.addAction(() -> {
      // If this checkpoint is aborted, a restore reads the obsolete segments from the blob store.
      Stream.concat(
              obsoleteSegments.stream(),
              retiredRanges.stream().flatMap(range -> range.getSegments().stream()))
          .forEach(segment -> worker.segmentStore().deleteSegment(segment.id()));
      listener.accept(
          new StreamReport.StateChanges(
              updatedRanges.stream()
                  .map(range -> range.toManifest(keyGroup, spec.keyGroupCount()))
                  .toList(),
              removedRangeIds,
              obsoleteSegments.stream()
                  .map(segment -> requireNonNull(segment.blobLocation()))
                  .toList(),
              viewWriter.getDataChanges(),
              viewWriter.getErrorChanges(),
              snapshotBytes));
    });
  }

  @Override
  public void close() {
    Resources.closeAll(openSegment, viewWriter);
  }

  private int[] findSlices(WindowRange range, GroupState delta) {
    return delta.findGroups(
        plan.getLayout().getFirstSlice(range.firstWindow),
        plan.getLayout().getLastSlice(range.lastWindow));
  }

  private void writeView(WindowRange range, boolean isFinal) {
    updatedRanges.add(range);
    range.memoryBytes = range.getRetainedBytes();
    steps.addAction(() -> viewWriter.writeRange(range, isFinal));
    steps.addAction(() -> pendingWrites.addWaitSteps(PendingWrites.MAX_PENDING_COUNT, steps));
  }

  private void writeBase(WindowRange range) {
    obsoleteSegments.addAll(range.getSegments());
    range.deltas.clear();
    range.deltaRowCount = 0;
    GroupState groups = range.getContents().groups;
    writeSegment(
        range,
        groups,
        groups.findGroups(Long.MIN_VALUE, Long.MAX_VALUE),
        segment -> range.base = segment);
  }

  private void writeSegment(
      WindowRange range, GroupState groups, int[] ids, Consumer<SegmentRef> listener) {
    String name = "%s-%s-%d".formatted(spec.outputId(), range.id, checkpointId);
    String location =
        spec.getKeyedDirectory(spec.stateDirectory(), checkpointId) + "/" + name + ".segment";
    SegmentWriter writer =
        worker
            .segmentStore()
            .createWriter(
                new SegmentId(spec.jobId(), name),
                groups.getStateTypes(),
                1,
                SegmentOptions.forSnapshot(location));
    openSegment = writer;
    steps.addStep(
        Step.ofChunks(
            ids.length,
            (offset, count) -> writer.appendBatch(0, groups.readStates(ids, offset, count)),
            writer::getBlockingFuture));
    steps.addAction(() -> {
      SealedSegment sealed = writer.seal();
      closeSegment();
      snapshotBytes += sealed.getSizeBytes();
      pendingWrites.addWrite(sealed.completion(), _ -> {});
      // A reader uses its own copy or the blob store, and never waits for a worker that may be the
      // failed one.
      listener.accept(new SegmentRef(sealed.ref().id(), List.of(), location, null));
    });
  }

  private void closeSegment() {
    Resources.closeAll(openSegment);
    openSegment = null;
  }
}
