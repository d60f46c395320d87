package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.exchange.SealedSegment;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.table.WrittenDeletionVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Collects what a key group writes and removes for its next checkpoint. Writes become durable while
 * the task continues. Not thread-safe.
 */
final class CheckpointBuilder {
  /** Bounds the memory of the buffers that wait for the blob store. */
  private static final int MAX_PENDING_WRITE_COUNT = 4;

  private final StateContext context;
  private final Set<StateFile> changedFiles = new LinkedHashSet<>();
  private final List<StateFile> removedFiles = new ArrayList<>();
  private final Deque<CompletableFuture<?>> pendingWrites = new ArrayDeque<>();
  private final StateFileCache cache;
  private long checkpointId;
  private int segmentCount;
  private long writtenBytes;

  CheckpointBuilder(StateContext context, StateFileCache cache, long checkpointId) {
    this.context = context;
    this.cache = cache;
    this.checkpointId = checkpointId;
  }

  long getCheckpointId() {
    return checkpointId;
  }

  /** Checkpoint ids are never reused, so the name is unique. */
  String createSegmentName() {
    return "%s-%d-%d-%d"
        .formatted(context.spec().outputId(), checkpointId, context.keyGroup(), segmentCount++);
  }

  void addSegment(SealedSegment segment) {
    writtenBytes += segment.getSizeBytes();
    addWrite(segment.completion());
  }

  void addWrite(CompletableFuture<?> completion) {
    pendingWrites.add(completion);
    addWaitSteps(MAX_PENDING_WRITE_COUNT);
  }

  void markChanged(StateFile file) {
    changedFiles.add(file);
  }

  void markRemoved(StateFile file) {
    changedFiles.remove(file);
    removedFiles.add(file);
    cache.unloadFile(file);
  }

  /**
   * Adds the steps that make everything durable, pass the changes to {@code listener} and start the
   * next checkpoint.
   */
  void addFinishSteps(Consumer<StateSnapshot> listener) {
    for (Table table : Table.values()) {
      addDeletionVectorSteps(table);
    }
    addWaitSteps(0);
    context.steps().addAction(() -> listener.accept(takeSnapshot()));
  }

  private void addDeletionVectorSteps(Table table) {
    Map<String, RowFile> filesByPath =
        changedFiles.stream()
            .flatMap(file -> file.getRowFiles().stream())
            .filter(file -> file.getTable() == table && file.hasUnwrittenDeletions())
            .collect(Collectors.toMap(RowFile::getPath, file -> file));
    if (filesByPath.isEmpty()) {
      return;
    }
    CompletableFuture<List<WrittenDeletionVector>> vectors =
        context
            .sink()
            .writeDeletionVectors(
                table, checkpointId, Maps.transformValues(filesByPath, RowFile::getDeletedRows));
    StepQueue steps = context.steps();
    steps.addStep(Step.ofFuture(vectors));
    steps.addAction(() -> {
      for (WrittenDeletionVector vector : vectors.resultNow()) {
        requireNonNull(filesByPath.get(vector.dataFilePath())).setDeletionVector(vector.location());
      }
    });
  }

  private void addWaitSteps(int remainingCount) {
    while (pendingWrites.size() > remainingCount) {
      context.steps().addStep(Step.ofFuture(pendingWrites.removeFirst()));
    }
  }

  private StateSnapshot takeSnapshot() {
    List<StateFileManifest.Segment> removedSegments = new ArrayList<>();
    for (StateFile file : removedFiles) {
      // If this checkpoint is aborted, a restore reads the segment from the blob store.
      context.segmentStore().deleteSegment(context.getSegmentId(file));
      // After a rescale several key groups can share a file, and the first of them removes it.
      if (context.ownsHash(file.getSegment().minHash())) {
        removedSegments.add(file.getSegment());
        file.getRowFiles()
            .forEach(rows -> context.sink().removeFile(rows.getTable(), rows.getPath()));
      }
    }
    StateSnapshot snapshot =
        new StateSnapshot(
            changedFiles.stream()
                .map(file -> file.toManifest(context.spec().keyGroupCount()))
                .toList(),
            removedSegments,
            writtenBytes);
    changedFiles.clear();
    removedFiles.clear();
    checkpointId++;
    segmentCount = 0;
    writtenBytes = 0;
    return snapshot;
  }
}
