package io.crossdock.worker.stream;

import com.google.common.collect.Maps;
import io.crossdock.connectors.parquet.DataFileWriter;
import io.crossdock.connectors.parquet.DeletionVectors;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.state.ViewSink;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.context.WorkerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;

/** Writes the files of one key group to its view and error table, and collects their changes. */
final class ViewWriter implements ViewSink {

  private final WorkerContext worker;
  private final LocalDeployment deployment;
  private final OutputSpec spec;
  private final Supplier<ErrorAppender> errors;
  private final LookupErrors lookupErrors;
  private final Map<Commit, FileChanges> changesByCommit = new HashMap<>();
  private long firstUnreportedId;

  private record Commit(Table table, long checkpointId) {}

  ViewWriter(LocalDeployment deployment, JobGraph.Node node, Supplier<ErrorAppender> errors) {
    this.errors = errors;
    spec = node.getSpec();
    lookupErrors = new LookupErrors(spec.plan(), node.stage());
    worker = deployment.getWorker();
    this.deployment = deployment;
    firstUnreportedId = deployment.getDeploy().interval().checkpointId();
  }

  @Override
  public RowFileWriter createFile(Table table, long checkpointId, boolean isCompressed) {
    WriteTarget target = getTarget(table, checkpointId);
    // S3 bandwidth is scarcer than the CPU time to compress a file that is soon replaced.
    return new ParquetWriter(
        new Commit(table, checkpointId),
        isCompressed || BlobStores.isRemote(target.directory())
            ? target
            : new WriteTarget(
                target.directory(),
                target.columns(),
                List.of(),
                List.of(),
                WriteTarget.Compression.NONE,
                target.targetFileSizeBytes()));
  }

  @Override
  public String resolveDirectory(String directory, long checkpointId) {
    return deployment.resolveDirectory(spec.outputId(), checkpointId, directory);
  }

  @Override
  public synchronized void removeFile(Table table, String path) {
    updateChanges(
        new Commit(table, firstUnreportedId), changes -> changes.removedFiles().add(path));
  }

  @Override
  public List<ScalarValue> buildErrorRow(String keys, String reason) {
    return ErrorAppender.buildGroupRow(
        spec, lookupErrors.redactPayload(keys), lookupErrors.redactFunctionReason(reason));
  }

  @Override
  public void addRowError(String payload, String reason, long weight) {
    errors
        .get()
        .addRowError(
            lookupErrors.redactPayload(payload), lookupErrors.redactFunctionReason(reason), weight);
  }

  @Override
  public CompletableFuture<BitSet> readDeletionVector(DeletionVectorLocation location) {
    return worker
        .ioScheduler()
        .submitForLocation(
            location.path(),
            IoClass.CHECKPOINT,
            "",
            () -> BitSetUtil.bitsetOf(DeletionVectors.readVector(worker.blobStore(), location)));
  }

  @Override
  public CompletableFuture<List<WrittenDeletionVector>> writeDeletionVectors(
      Table table, long checkpointId, Map<String, BitSet> positionsByPath) {
    Callable<List<WrittenDeletionVector>> write =
        () -> {
          List<WrittenDeletionVector> vectors =
              DeletionVectors.writeVectors(
                  worker.blobStore(),
                  worker.connectors().getDiskCache(),
                  getTarget(table, checkpointId).directory(),
                  Maps.transformValues(positionsByPath, BitSetUtil::bitmapOf));
          updateChanges(
              new Commit(table, checkpointId),
              changes -> changes.deletionVectors().addAll(vectors));
          return vectors;
        };
    return worker
        .ioScheduler()
        .submitForLocation(spec.table().directory(), IoClass.CHECKPOINT, "", write);
  }

  /**
   * Returns the changes of a checkpoint. Requires that all its writes have completed.
   *
   * @param obsoletePaths receives the files that were both added and removed
   */
  synchronized FileChanges takeChanges(Table table, long checkpointId, List<String> obsoletePaths) {
    firstUnreportedId = checkpointId + 1;
    FileChanges changes =
        Objects.requireNonNullElse(
            changesByCommit.remove(new Commit(table, checkpointId)), FileChanges.NONE);
    Set<String> removedPaths = new LinkedHashSet<>(changes.removedFiles());
    List<WrittenFile> addedFiles = new ArrayList<>();
    for (WrittenFile file : changes.addedFiles()) {
      if (removedPaths.remove(file.path())) {
        obsoletePaths.add(file.path());
      } else {
        addedFiles.add(file);
      }
    }
    return new FileChanges(addedFiles, List.copyOf(removedPaths), changes.deletionVectors());
  }

  /** Writes complete on I/O threads. */
  private synchronized void updateChanges(Commit commit, Consumer<FileChanges> update) {
    update.accept(
        changesByCommit.computeIfAbsent(
            commit, _ -> new FileChanges(new ArrayList<>(), new ArrayList<>(), new ArrayList<>())));
  }

  private WriteTarget getTarget(Table table, long checkpointId) {
    WriteTarget target = table == Table.DATA ? spec.table() : spec.errorTable();
    return target.withDirectory(
        resolveDirectory(spec.getKeyedDirectory(target.directory(), checkpointId), checkpointId));
  }

  private final class ParquetWriter implements RowFileWriter {
    private final Commit commit;
    private final DataFileWriter writer;
    private final MemoryReservation memory =
        worker.memoryPool().createReservation(MemoryClass.STREAM);

    ParquetWriter(Commit commit, WriteTarget target) {
      this.commit = commit;
      writer =
          new DataFileWriter(
              target,
              List.of(),
              worker.blobStore(),
              worker.connectors().getDiskCache(),
              worker.ioScheduler(),
              IoClass.CHECKPOINT,
              "");
    }

    @Override
    public String getPath() {
      return writer.getPath();
    }

    @Override
    public int getRowCount() {
      return Math.toIntExact(writer.getRowCount());
    }

    @Override
    public void appendBatch(RowBatch rows) {
      writer.appendBatch(rows);
      memory.forceResize(writer.getRetainedBytes());
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return writer.getBlockedFuture();
    }

    @Override
    public CompletableFuture<?> finish() {
      return writer
          .finish()
          .thenAccept(file -> updateChanges(commit, changes -> changes.addedFiles().add(file)))
          .whenComplete((_, _) -> close());
    }

    @Override
    public void close() {
      Resources.closeAll(writer, memory);
    }
  }
}
