package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.parquet.DataFileWriter;
import io.crossdock.connectors.parquet.DeletionVectors;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.ResultProjector;
import io.crossdock.execution.stream.RowLocations;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.WorkerContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the changes of one key group to its view and error table in one checkpoint. Not
 * thread-safe.
 */
final class ViewWriter implements AutoCloseable {
  private final DeployedJob job;
  private final WorkerContext worker;
  private final boolean isCopyOnWrite;
  private final WriteTarget dataTarget;
  private final WriteTarget errorTarget;
  private final ResultProjector projector;
  private final StepQueue steps;
  private final PendingWrites pendingWrites;
  private final Map<String, RoaringBitmap> deletedRows = new LinkedHashMap<>();
  private final FileChanges dataChanges =
      new FileChanges(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private final FileChanges errorChanges =
      new FileChanges(new ArrayList<>(), new ArrayList<>(), List.of());
  private @Nullable DataFileWriter dataFile;
  private @Nullable MemoryReservation dataFileMemory;
  private @Nullable ErrorAppender errorFile;

  ViewWriter(
      DeployedJob job,
      OutputSpec spec,
      long checkpointId,
      ResultProjector projector,
      StepQueue steps,
      PendingWrites pendingWrites) {
    this.job = job;
    this.projector = projector;
    this.steps = steps;
    this.pendingWrites = pendingWrites;
    worker = job.getWorker();
    isCopyOnWrite = spec.isCopyOnWrite();
    dataTarget =
        spec.table().withDirectory(spec.getKeyedDirectory(spec.table().directory(), checkpointId));
    errorTarget =
        spec.errorTable()
            .withDirectory(spec.getKeyedDirectory(spec.errorTable().directory(), checkpointId));
  }

  /**
   * Adds the steps that write the changed groups of {@code range}, or with {@code isFinal} all
   * groups.
   */
  void writeRange(WindowRange range, boolean isFinal) {
    WindowRange.Contents contents = range.getContents();
    int groupCount = contents.groups.getGroupCount();
    SortedMap<Integer, String> previousErrors = new TreeMap<>(contents.errors);
    if (!contents.hasLocations) {
      removeFiles(range);
      contents.changedGroups.set(0, groupCount);
      contents.hasLocations = true;
    }
    contents.errors.keySet().removeIf(contents.changedGroups::get);
    RowLocations.Rewrite rewrite =
        contents.locations.planRewrite(
            contents.changedGroups, groupCount, isFinal || isCopyOnWrite);
    contents.changedGroups.clear();
    dataChanges.removedFiles().addAll(rewrite.removedFiles());
    rewrite
        .deletedRows()
        .forEach((path, positions) -> deletedRows.put(path, BitSetUtil.bitmapOf(positions)));
    RowListener listener = new RowListener(contents, isFinal);
    steps.addStep(
        Step.ofChunks(
            rewrite.groupIds().length,
            (offset, count) ->
                projector.projectGroups(
                    contents.groups, rewrite.groupIds(), offset, count, listener),
            () -> dataFile == null ? null : dataFile.getBlockedFuture()));
    steps.addAction(() -> {
      finishDataFile();
      range.dataFiles = contents.locations.getFilePaths();
      if (!contents.errors.equals(previousErrors)) {
        writeErrors(range);
      }
    });
  }

  void removeFiles(WindowRange range) {
    dataChanges.removedFiles().addAll(range.dataFiles);
    range.dataFiles = List.of();
    removeErrorFiles(range);
  }

  /** Starts the write of one file with the deletion vectors of all ranges. */
  void writeDeletionVectors() {
    if (!deletedRows.isEmpty()) {
      pendingWrites.addWrite(
          worker
              .ioScheduler()
              .submit(
                  IoClass.CHECKPOINT,
                  () ->
                      DeletionVectors.writeVectors(
                          worker.blobStore(), dataTarget.directory(), deletedRows)),
          dataChanges.deletionVectors()::addAll);
    }
  }

  /** Complete once the pending writes have been handled. */
  FileChanges getDataChanges() {
    return dataChanges;
  }

  FileChanges getErrorChanges() {
    return errorChanges;
  }

  @Override
  public void close() {
    Resources.closeAll(dataFile, dataFileMemory, errorFile);
  }

  private void finishDataFile() {
    DataFileWriter finishing = dataFile;
    MemoryReservation memory = dataFileMemory;
    if (finishing != null) {
      pendingWrites.addWrite(
          finishing.finish().whenComplete((_, _) -> Resources.closeAll(finishing, memory)),
          dataChanges.addedFiles()::add);
      dataFile = null;
      dataFileMemory = null;
    }
  }

  private void removeErrorFiles(WindowRange range) {
    errorChanges.removedFiles().addAll(range.errorFiles);
    range.errorFiles = List.of();
  }

  /**
   * Replaces the range's error rows, so that there is exactly one for each group that fails now.
   */
  private void writeErrors(WindowRange range) {
    removeErrorFiles(range);
    WindowRange.Contents contents = range.getContents();
    ErrorAppender appender = new ErrorAppender(job, errorTarget);
    errorFile = appender;
    List<Map.Entry<Integer, String>> errors = List.copyOf(contents.errors.entrySet());
    steps.addStep(
        Step.ofChunks(
            errors.size(),
            (offset, count) -> {
              errors
                  .subList(offset, offset + count)
                  .forEach(error ->
                      appender.addGroupError(
                          projector.describeGroup(contents.groups, error.getKey()),
                          error.getValue()));
              appender.addWaitStep(steps);
            }));
    steps.addAction(() ->
        pendingWrites.addWrite(
            appender.finish(),
            files -> {
              errorChanges.addedFiles().addAll(files);
              range.errorFiles = files.stream().map(WrittenFile::path).toList();
            }));
  }

  private final class RowListener implements ResultProjector.Listener {
    private final WindowRange.Contents contents;
    private final boolean isFinal;

    RowListener(WindowRange.Contents contents, boolean isFinal) {
      this.contents = contents;
      this.isFinal = isFinal;
    }

    @Override
    public void onRows(RowBatch rows, ColumnVector groupIds) {
      if (dataFile == null) {
        // Most files of a range that still changes are replaced within seconds, so they are not
        // worth compressing.
        WriteTarget target =
            isFinal
                ? dataTarget
                : new WriteTarget(
                    dataTarget.directory(),
                    dataTarget.columns(),
                    List.of(),
                    List.of(),
                    WriteTarget.Compression.NONE,
                    dataTarget.targetFileSizeBytes());
        dataFile =
            new DataFileWriter(
                target, List.of(), worker.blobStore(), worker.ioScheduler(), IoClass.CHECKPOINT);
        dataFileMemory = worker.memoryPool().createReservation(MemoryClass.STREAM);
        contents.locations.addFile(dataFile.getPath());
      }
      dataFile.appendBatch(rows);
      requireNonNull(dataFileMemory).forceResize(dataFile.getRetainedBytes());
      contents.locations.addRows(groupIds, rows.rowCount());
    }

    @Override
    public void onError(int groupId, String reason) {
      contents.errors.put(groupId, reason);
    }
  }
}
