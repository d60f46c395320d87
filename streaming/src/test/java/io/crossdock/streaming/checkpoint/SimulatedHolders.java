package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.UploadBatches;
import io.crossdock.protocol.stream.StagingMessages.UploadProgress;
import io.crossdock.rpc.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A model of the staged batches. The files of a batch exist until the last of its holders drops it
 * before its upload.
 */
final class SimulatedHolders implements StagingEnvironment {
  static final Duration RETENTION = Duration.ofDays(7);

  private record Batch(List<String> paths, Set<NodeAddress> holders) {}

  /** The batches of one worker in one epoch. */
  final class Stager {
    private final JobEpoch job;
    private final int workerIndex;
    private final List<NodeAddress> holders;
    private final Consumer<UploadProgress> master;
    private long stagedCount;
    private long uploadedCount;

    Stager(
        JobEpoch job, int workerIndex, List<NodeAddress> holders, Consumer<UploadProgress> master) {
      this.job = job;
      this.workerIndex = workerIndex;
      this.holders = holders;
      this.master = master;
    }

    void stageFiles(List<String> paths) {
      batches.put(
          new BatchId(job, workerIndex, stagedCount++), new Batch(paths, new HashSet<>(holders)));
      unuploadedPaths.addAll(paths);
      sendProgress();
    }

    void uploadBatches(int maxCount) {
      long endNumber = Math.min(stagedCount, uploadedCount + maxCount);
      while (uploadedCount < endNumber
          && tryUpload(new BatchId(job, workerIndex, uploadedCount), holders.getFirst())) {
        uploadedCount++;
      }
      sendProgress();
    }

    void releaseBatches(long count) {
      dropBatches(
          id -> id.job().equals(job) && id.workerIndex() == workerIndex && id.number() < count);
    }

    private void sendProgress() {
      master.accept(
          new UploadProgress(job, workerIndex, "holders", stagedCount, uploadedCount, null));
    }
  }

  private final SimulatedTables tables;
  private final BooleanSupplier isStoreAvailable;
  private final Map<BatchId, Batch> batches = new HashMap<>();
  private final Set<String> unuploadedPaths = new HashSet<>();

  SimulatedHolders(SimulatedTables tables, BooleanSupplier isStoreAvailable) {
    this.tables = tables;
    this.isStoreAvailable = isStoreAvailable;
  }

  boolean areUploaded(Collection<String> paths) {
    return paths.stream().noneMatch(unuploadedPaths::contains);
  }

  void eraseDisk(NodeAddress worker) {
    batches.values().forEach(batch -> batch.holders().remove(worker));
    dropBatches(id -> requireNonNull(batches.get(id)).holders().isEmpty());
  }

  void dropBatches(Predicate<BatchId> isSelected) {
    for (BatchId id : batches.keySet().stream().filter(isSelected).toList()) {
      requireNonNull(batches.remove(id)).paths().stream()
          .filter(unuploadedPaths::contains)
          .forEach(tables.listStoredFiles()::remove);
    }
  }

  @Override
  public CompletableFuture<UploadProgress> stageFiles(
      NodeAddress worker, JobEpoch job, byte[] batch) {
    throw new UnsupportedOperationException("simulated tables have no metadata files");
  }

  @Override
  public CompletableFuture<List<BatchId>> uploadBatches(NodeAddress worker, UploadBatches request) {
    return isStoreAvailable.getAsBoolean()
        ? CompletableFuture.completedFuture(
            BatchId.listIds(request.job(), request.ranges()).stream()
                .filter(id -> tryUpload(id, worker))
                .toList())
        : CompletableFuture.failedFuture(new IOException("injected"));
  }

  @Override
  public boolean retainsRecords(SourceDefinition source, Duration age) {
    return age.compareTo(RETENTION) <= 0;
  }

  private boolean tryUpload(BatchId id, NodeAddress worker) {
    Batch batch = batches.get(id);
    if (batch == null || !batch.holders().contains(worker) || !isStoreAvailable.getAsBoolean()) {
      return false;
    }
    batch.paths().forEach(unuploadedPaths::remove);
    return true;
  }
}
