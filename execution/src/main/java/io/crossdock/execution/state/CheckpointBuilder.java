package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentId;
import io.crossdock.execution.stream.Step;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.table.WrittenDeletionVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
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

  /**
   * A copy or a restore of the cluster repeats checkpoint ids. The random suffix keeps its files
   * apart from those that the original's workers have cached, or are still writing.
   */
  String createSegmentName() {
    return "%s-%d-%d-%d-%d-%08x"
        .formatted(
            context.spec().outputId(),
            checkpointId,
            context.stage().id(),
            context.keyGroup(),
            segmentCount++,
            ThreadLocalRandom.current().nextInt());
  }

  void addSegment(SealedSegment segment) {
    writtenBytes += segment.getSizeBytes();
    addWrite(segment.completion());
  }

  void addWrite(CompletableFuture<?> completion) {
    pendingWrites.add(completion);
    if (pendingWrites.size() > MAX_PENDING_WRITE_COUNT) {
      context.steps().addStep(Step.ofFuture(pendingWrites.removeFirst()));
    }
  }

  void markChanged(StateFile file) {
    changedFiles.add(file);
  }

  void markRemoved(StateFile file) {
    changedFiles.remove(file);
    removedFiles.add(file);
    cache.unloadFile(file);
  }

  /** Returns true if {@code file} can have writes that no completed checkpoint includes. */
  boolean isChanged(StateFile file) {
    return changedFiles.contains(file);
  }

  /**
   * Starts the next checkpoint, and completes {@code result} with the changes of this one when they
   * are durable. Requires that the previous result is complete.
   */
  void finishCheckpoint(CompletableFuture<StateSnapshot> result) {
    for (Table table : Table.values()) {
      writeDeletionVectors(table);
    }
    List<StateFileManifest.Segment> removedSegments = new ArrayList<>();
    for (StateFile file : removedFiles) {
      // After a rescale several key groups can share a file, and the first of them removes it.
      if (context.ownsHash(file.getSegment().minHash())) {
        removedSegments.add(file.getSegment());
        file.getRowFiles()
            .forEach(rows -> context.sink().removeFile(rows.getTable(), rows.getPath()));
      }
    }
    List<SegmentId> localCopies = removedFiles.stream().map(context::getSegmentId).toList();
    Map<StateFile, StateFileManifest> manifests =
        Maps.toMap(changedFiles, file -> file.toManifest(context.getKeyGroupCount()));
    long byteCount = writtenBytes;
    CompletableFuture.allOf(pendingWrites.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          // If this checkpoint is aborted, a restore reads the segments from the blob store.
          localCopies.forEach(context.segmentStore()::deleteSegment);
          result.complete(
              new StateSnapshot(addDeletionVectors(manifests), removedSegments, byteCount));
        })
        .exceptionally(failure -> {
          result.completeExceptionally(failure);
          return null;
        });
    pendingWrites.clear();
    changedFiles.clear();
    removedFiles.clear();
    checkpointId++;
    segmentCount = 0;
    writtenBytes = 0;
  }

  private static List<StateFileManifest> addDeletionVectors(
      Map<StateFile, StateFileManifest> manifests) {
    return manifests.entrySet().stream()
        .map(entry ->
            entry
                .getValue()
                .withRowFiles(
                    entry.getKey().getRowFiles().stream().map(RowFile::getManifest).toList()))
        .toList();
  }

  private void writeDeletionVectors(Table table) {
    Map<String, RowFile> filesByPath =
        changedFiles.stream()
            .flatMap(file -> file.getRowFiles().stream())
            .filter(file -> file.getTable() == table && file.hasUnwrittenDeletions())
            .collect(Collectors.toMap(RowFile::getPath, file -> file));
    if (filesByPath.isEmpty()) {
      return;
    }
    Map<String, BitSet> positions =
        Map.copyOf(Maps.transformValues(filesByPath, RowFile::startWrite));
    pendingWrites.add(
        context
            .sink()
            .writeDeletionVectors(table, checkpointId, positions)
            .thenAccept(vectors -> {
              for (WrittenDeletionVector vector : vectors) {
                requireNonNull(filesByPath.get(vector.dataFilePath()))
                    .finishWrite(vector.location());
              }
            }));
  }
}
