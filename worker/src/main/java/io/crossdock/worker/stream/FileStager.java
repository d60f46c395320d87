package io.crossdock.worker.stream;

import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StageFiles;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.storage.FileBatch;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.StagingBuffer;
import io.crossdock.worker.context.WorkerContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the files of one epoch on this worker durable on the masters, in one batch at a time. What
 * they refuse goes to the blob store. Thread-safe.
 */
final class FileStager implements AutoCloseable {
  /** Exceeds the coordinator's wait for the other masters. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final WorkerContext worker;
  private final JobEpoch job;
  private final Connection master;
  private final StagingBuffer buffer;

  /**
   * Completes when all batches so far are durable. After a failure, every later flush fails too.
   */
  private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(true);

  /** Whether {@link #lastFlush} has yet to take its files. */
  private boolean isFlushWaiting;

  private volatile boolean isClosed;

  FileStager(WorkerContext worker, JobEpoch job, int workerIndex, Connection master) {
    this.worker = worker;
    this.job = job;
    this.master = master;
    buffer =
        worker
            .blobStore()
            .getStaging()
            .openBuffer("%s-%d-%d".formatted(job.jobId(), job.epoch(), workerIndex));
  }

  /** See {@link StagingBuffer#resolveDirectory}. */
  String resolveDirectory(String parent) {
    return buffer.resolveDirectory(parent);
  }

  /** Returns a future that completes when the files that are finished now are durable. */
  synchronized CompletableFuture<?> flushFiles() {
    if (!isFlushWaiting) {
      isFlushWaiting = true;
      lastFlush = lastFlush.thenComposeAsync(_ -> stageNewFiles(), Thread::startVirtualThread);
    }
    return lastFlush;
  }

  /** No report may be sent after this call. */
  @Override
  public void close() {
    isClosed = true;
    buffer.close();
  }

  private synchronized Map<String, byte[]> takeFiles() {
    isFlushWaiting = false;
    return buffer.takeFiles();
  }

  private CompletableFuture<Void> stageNewFiles() {
    Map<String, byte[]> files = takeFiles();
    if (files.isEmpty() || isClosed) {
      return CompletableFuture.completedFuture(null);
    }
    return master
        .request(
            Lane.STREAM,
            new StageFiles(job),
            StageFiles.Staged.class,
            TIMEOUT,
            ByteBuffer.wrap(FileBatch.encodeFiles(files)))
        .<Void>thenApply(_ -> null)
        .exceptionallyCompose(
            failure -> isClosed ? CompletableFuture.failedFuture(failure) : uploadFiles(files))
        .thenRun(() -> buffer.releaseFiles(files));
  }

  private CompletableFuture<Void> uploadFiles(Map<String, byte[]> files) {
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    files.forEach((location, content) -> {
      Callable<Boolean> upload =
          () -> {
            worker.blobStore().getStaging().writeUnstaged(location, content);
            return true;
          };
      uploads.add(worker.ioScheduler().submitForLocation(location, IoClass.CHECKPOINT, "", upload));
    });
    return CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new));
  }
}
