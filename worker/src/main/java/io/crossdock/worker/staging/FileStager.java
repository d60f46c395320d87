package io.crossdock.worker.staging;

import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagedFileClient;
import io.crossdock.protocol.stream.StagingMessages.DeleteBatches;
import io.crossdock.protocol.stream.StagingMessages.UploadProgress;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.FileBatch;
import io.crossdock.storage.StagingBuffer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the files of one epoch on this worker durable, one batch at a time: it syncs the batch here
 * and on a peer while it uploads it, and whichever ends first counts. So a full quota or a lost
 * peer only makes a checkpoint wait for the blob store. Thread-safe.
 */
public final class FileStager implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileStager.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final class Batch {
    final BatchId id;
    final CompletableFuture<Boolean> durability = new CompletableFuture<>();

    /** Null once the local disk has them, so that a backlog takes no heap. */
    volatile @Nullable Map<String, byte[]> files;

    Batch(BatchId id, Map<String, byte[]> files) {
      this.id = id;
      this.files = files;
    }
  }

  private final BatchHolder holder;
  private final JobEpoch job;
  private final int workerIndex;
  private final List<NodeAddress> workers;
  private final Connection master;
  private final StagingBuffer buffer;
  private final BlockingQueue<Batch> unuploaded = new LinkedBlockingQueue<>();
  private final Set<NodeAddress> usedPeers = new HashSet<>();
  private final Thread uploader;

  /** Completes when all batches so far are durable. */
  private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(true);

  /** Whether {@link #lastFlush} has yet to take its files. */
  private boolean isFlushWaiting;

  /** This worker itself while it has no peer. */
  private NodeAddress peer;

  private long nextNumber;
  private long stagedCount;
  private long uploadedCount;
  private volatile boolean isClosed;

  /** {@code workers} are those of the epoch. */
  public FileStager(
      BatchHolder holder,
      JobEpoch job,
      List<NodeAddress> workers,
      int workerIndex,
      Connection master) {
    this.holder = holder;
    this.job = job;
    this.workers = workers;
    this.workerIndex = workerIndex;
    this.master = master;
    peer = selectPeer(workers.get(workerIndex));
    buffer =
        holder
            .getWorker()
            .blobStore()
            .getStaging()
            .openBuffer(
                "%s-%d-%d".formatted(job.jobId(), job.epoch(), workerIndex), getHolderKey());
    uploader = Thread.ofVirtual().name("batch-uploader-" + job).start(this::uploadBatches);
  }

  /** See {@link StagingBuffer#resolveDirectory}. */
  public String resolveDirectory(String parent) {
    return buffer.resolveDirectory(parent);
  }

  /** Returns a future that completes when the files that are finished now are durable. */
  public synchronized CompletableFuture<?> flushFiles() {
    if (!isFlushWaiting) {
      isFlushWaiting = true;
      lastFlush = lastFlush.thenComposeAsync(_ -> stageNewFiles(), Thread::startVirtualThread);
    }
    return lastFlush;
  }

  /** Adds the files of the coordinator's {@code batch} to this worker's next one. */
  public CompletableFuture<UploadProgress> stageFiles(byte[] batch) {
    try {
      for (Map.Entry<String, byte[]> file : FileBatch.decodeFiles(batch).entrySet()) {
        if (!buffer.tryAddFile(file.getKey(), file.getValue())) {
          throw new IOException("the staging buffer of stream job %s is full".formatted(job));
        }
      }
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return flushFiles().thenApply(_ -> getProgress(null));
  }

  /** Deletes the batches below {@code count}, and their copies. */
  public synchronized void releaseBatches(long count) {
    BatchId end = new BatchId(job, workerIndex, count);
    holder.deleteBatches(end);
    usedPeers.retainAll(holder.listPeers());
    for (NodeAddress used : usedPeers) {
      holder.getWorker().transport().getConnection(used).send(Lane.STREAM, new DeleteBatches(end));
    }
  }

  /** No report may be sent after this call. The next epoch uploads what the log needs. */
  @Override
  public void close() {
    isClosed = true;
    uploader.interrupt();
    buffer.close();
  }

  private NodeAddress getLocalAddress() {
    return workers.get(workerIndex);
  }

  private synchronized String getHolderKey() {
    return StagedFileClient.formatHolderKey(getLocalAddress(), peer);
  }

  /**
   * Returns the usable peer that follows {@code previous}. The workers of the epoch come first, as
   * a ring, so that each gets one other's copies.
   */
  private NodeAddress selectPeer(NodeAddress previous) {
    List<NodeAddress> usable = holder.listPeers();
    List<NodeAddress> ring = Stream.concat(workers.stream(), usable.stream()).distinct().toList();
    int previousIndex = ring.indexOf(previous);
    return IntStream.rangeClosed(1, ring.size())
        .mapToObj(distance -> ring.get((previousIndex + distance) % ring.size()))
        .filter(usable::contains)
        .findFirst()
        .orElse(getLocalAddress());
  }

  private CompletableFuture<Void> stageNewFiles() {
    Batch batch;
    Map<String, byte[]> files;
    NodeAddress target;
    synchronized (this) {
      isFlushWaiting = false;
      files = buffer.takeFiles();
      if (isClosed) {
        return CompletableFuture.failedFuture(
            new IOException("the epoch %s has ended".formatted(job)));
      }
      peer = holder.listPeers().contains(peer) ? peer : selectPeer(peer);
      buffer.setHolderKey(getHolderKey());
      if (files.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      target = peer;
      usedPeers.add(target);
      batch = new Batch(new BatchId(job, workerIndex, nextNumber++), files);
    }
    unuploaded.add(batch);
    if (!target.equals(getLocalAddress())) {
      holder
          .storeCopies(batch.id, FileBatch.encodeFiles(files), target)
          .whenComplete((_, failure) -> recordCopies(batch, target, failure));
    }
    return batch.durability.thenRun(() -> {
      buffer.releaseFiles(files);
      synchronized (this) {
        stagedCount = batch.id.number() + 1;
        sendProgress(null);
      }
    });
  }

  private void recordCopies(Batch batch, NodeAddress target, @Nullable Throwable failure) {
    if (failure == null) {
      batch.files = null;
      batch.durability.complete(true);
      return;
    }
    LOG.debug(
        "Batch {} has no copy on worker {}, and waits for its upload", batch.id, target, failure);
    synchronized (this) {
      peer = peer.equals(target) ? selectPeer(target) : peer;
    }
  }

  private void uploadBatches() {
    try {
      while (!isClosed) {
        List<Batch> round = new ArrayList<>();
        Map<String, byte[]> files = new HashMap<>();
        for (Batch batch = unuploaded.take(); batch != null; ) {
          Map<String, byte[]> own = batch.files;
          own = own == null ? holder.readFiles(batch.id) : own;
          if (own == null) {
            sendProgress("its copy of a staged batch is damaged");
            return;
          }
          round.add(batch);
          files.putAll(own);
          batch = BatchHolder.isRoundFull(files) ? null : unuploaded.poll();
        }
        uploadRound(files);
        synchronized (this) {
          uploadedCount = round.getLast().id.number() + 1;
          sendProgress(null);
        }
        round.forEach(batch -> batch.durability.complete(true));
      }
    } catch (InterruptedException _) {
      // The epoch has ended.
    } catch (RuntimeException e) {
      sendProgress(Failures.unwrap(e).toString());
    }
  }

  private void uploadRound(Map<String, byte[]> files) throws InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try {
        holder.uploadFiles(files);
        return;
      } catch (CompletionException e) {
        if (attempt == 0 && !isClosed) {
          LOG.warn(
              "Stream job {} repeats the upload of its staged files: {}",
              job,
              Failures.unwrap(e).toString());
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private synchronized UploadProgress getProgress(@Nullable String error) {
    return new UploadProgress(job, workerIndex, getHolderKey(), stagedCount, uploadedCount, error);
  }

  private synchronized void sendProgress(@Nullable String error) {
    if (!isClosed) {
      master.send(Lane.CONTROL, getProgress(error));
    }
  }
}
