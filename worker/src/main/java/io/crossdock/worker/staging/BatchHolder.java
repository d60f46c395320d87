package io.crossdock.worker.staging;

import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.StagingMessages.BatchStored;
import io.crossdock.protocol.stream.StagingMessages.BatchesUploaded;
import io.crossdock.protocol.stream.StagingMessages.DeleteBatches;
import io.crossdock.protocol.stream.StagingMessages.FileFound;
import io.crossdock.protocol.stream.StagingMessages.FindFile;
import io.crossdock.protocol.stream.StagingMessages.FindNeededEpochs;
import io.crossdock.protocol.stream.StagingMessages.NeededEpochs;
import io.crossdock.protocol.stream.StagingMessages.StoreBatch;
import io.crossdock.protocol.stream.StagingMessages.UploadBatches;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.FileBatch;
import io.crossdock.storage.IoClass;
import io.crossdock.worker.context.WorkerContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds this worker's staged batches and those of its peers, serves their files, and uploads them
 * for a later epoch. A batch is deleted only after its coordinator or a master has said that no log
 * entry needs it. Thread-safe.
 */
public final class BatchHolder {
  private static final Logger LOG = LoggerFactory.getLogger(BatchHolder.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** One round of concurrent uploads takes no further batch beyond one of these sizes. */
  private static final long ROUND_BYTES = 8 << 20;

  private static final int ROUND_FILE_COUNT = 256;

  private final WorkerContext worker;
  private final BatchStore store;
  private final Supplier<List<NodeAddress>> peers;

  /** {@code peers} returns the workers that may hold a copy, in other failure domains if any. */
  public BatchHolder(WorkerContext worker, Path directory, Supplier<List<NodeAddress>> peers)
      throws IOException {
    this.worker = worker;
    this.peers = peers;
    store = new BatchStore(directory, BatchStore.DEFAULT_QUOTA_BYTES);
    Transport transport = worker.transport();
    transport.registerHandler(
        StoreBatch.class,
        (request, origin) ->
            sendReply(
                origin,
                storeBatch(request.id(), origin.getPayload()).thenApply(_ -> new BatchStored())));
    transport.registerHandler(DeleteBatches.class, (request, _) -> deleteBatches(request.end()));
    transport.registerHandler(
        UploadBatches.class,
        (request, origin) ->
            sendReply(
                origin,
                CompletableFuture.supplyAsync(
                    () -> new BatchesUploaded(uploadBatches(request)),
                    Thread::startVirtualThread)));
    transport.registerHandler(FindFile.class, this::handleFind);
  }

  public boolean hasBatches() {
    return !store.listIds().isEmpty();
  }

  /** Deletes the batches of the epochs that {@code master} knows to be finished. Does not block. */
  public void collectEndedEpochs(Connection master) {
    Set<BatchId> ids = store.listIds();
    if (!ids.isEmpty()) {
      master
          .request(
              Lane.CONTROL,
              new FindNeededEpochs(ids.stream().map(BatchId::job).distinct().toList()),
              NeededEpochs.class,
              TIMEOUT)
          .thenAccept(reply ->
              deleteBatches(id -> ids.contains(id) && !reply.message().jobs().contains(id.job())));
    }
  }

  WorkerContext getWorker() {
    return worker;
  }

  List<NodeAddress> listPeers() {
    return peers.get();
  }

  /** The future completes once this worker and {@code peer} have synced the batch. */
  CompletableFuture<?> storeCopies(BatchId id, byte[] batch, NodeAddress peer) {
    return CompletableFuture.allOf(
        worker
            .transport()
            .getConnection(peer)
            .request(
                Lane.STREAM,
                new StoreBatch(id),
                BatchStored.class,
                TIMEOUT,
                ByteBuffer.wrap(batch)),
        storeBatch(id, batch));
  }

  /** Deletes the batches of the worker and epoch of {@code end} that precede it. */
  void deleteBatches(BatchId end) {
    deleteBatches(id ->
        id.job().equals(end.job())
            && id.workerIndex() == end.workerIndex()
            && id.number() < end.number());
  }

  /** Returns null if the batch is absent or damaged. Blocks. */
  @Nullable Map<String, byte[]> readFiles(BatchId id) {
    return worker
        .ioScheduler()
        .<@Nullable Map<String, byte[]>>submit(
            IoClass.CHECKPOINT,
            () -> {
              byte[] batch = store.readBatch(id);
              return batch == null ? null : FileBatch.decodeFiles(batch);
            })
        .join();
  }

  /** Writes {@code files} to their locations, and blocks until all writes have ended. */
  void uploadFiles(Map<String, byte[]> files) {
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    files.forEach((location, content) ->
        uploads.add(
            worker
                .ioScheduler()
                .runForLocation(
                    location,
                    IoClass.CHECKPOINT,
                    "",
                    () -> worker.blobStore().getStaging().writeUnstaged(location, content))));
    CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new)).join();
  }

  static boolean isRoundFull(Map<String, byte[]> files) {
    return files.size() >= ROUND_FILE_COUNT
        || files.values().stream().mapToLong(content -> content.length).sum() >= ROUND_BYTES;
  }

  private List<BatchId> uploadBatches(UploadBatches request) {
    Set<BatchId> storedIds = store.listIds();
    List<BatchId> uploadedIds = new ArrayList<>();
    Map<String, byte[]> round = new HashMap<>();
    for (BatchId id : BatchId.listIds(request.job(), request.ranges())) {
      Map<String, byte[]> files = storedIds.contains(id) ? readFiles(id) : null;
      if (files != null) {
        uploadedIds.add(id);
        round.putAll(files);
        if (isRoundFull(round)) {
          uploadFiles(round);
          round.clear();
        }
      }
    }
    uploadFiles(round);
    return uploadedIds;
  }

  private CompletableFuture<?> storeBatch(BatchId id, byte[] batch) {
    return worker.ioScheduler().run(IoClass.CHECKPOINT, () -> store.putBatch(id, batch));
  }

  private void deleteBatches(Predicate<BatchId> isSelected) {
    worker
        .ioScheduler()
        .run(
            IoClass.QUERY,
            () -> {
              for (BatchId id : store.listIds()) {
                if (isSelected.test(id)) {
                  store.deleteBatch(id);
                }
              }
            })
        .exceptionally(failure -> {
          LOG.warn("Could not delete a staged batch", failure);
          return null;
        });
  }

  private void handleFind(FindFile request, MessageContext origin) {
    int sizeBytes = store.getFileSize(request.location());
    if (sizeBytes < 0 || sizeBytes > request.maxBytes()) {
      origin.reply(new FileFound(sizeBytes));
      return;
    }
    worker
        .ioScheduler()
        .run(
            IoClass.CHECKPOINT,
            () -> {
              byte[] content = store.readFile(request.location());
              origin.reply(
                  new FileFound(content == null ? -1 : content.length),
                  ByteBuffer.wrap(content == null ? new byte[0] : content));
            })
        .exceptionally(failure -> {
          origin.replyFailure(failure);
          return null;
        });
  }

  /** Replies with the result or the failure of {@code result}. */
  public static void sendReply(MessageContext origin, CompletableFuture<? extends Record> result) {
    result.whenComplete((reply, failure) -> {
      if (failure == null) {
        origin.reply(reply);
      } else {
        origin.replyFailure(failure);
      }
    });
  }
}
