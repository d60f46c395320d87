package io.crossdock.metastore.staging;

import com.google.common.collect.Sets;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metadata.raft.Voters;
import io.crossdock.metastore.garbage.BatchId;
import io.crossdock.metastore.garbage.PackGroup;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.StagingProgress;
import io.crossdock.protocol.stream.StagedFileClient;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.Response;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.StagingBlobStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One master's part in holding the files of checkpoints until they are uploaded. A batch is on a
 * majority of the voting masters before the log names it, so it is as durable as that entry. Each
 * master then copies the logged batches that it lacks, and deletes the others. Thread-safe.
 */
public final class StagingService implements StagingBlobStore.Holders, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingService.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RECONCILIATION_INTERVAL = Duration.ofMillis(500);

  private static final int THREAD_COUNT = 8;

  /** The masters, as this one knows them. */
  public interface Masters {
    Voters getVoters();

    /** Throws if the master's address is not known yet. Accepts this master's name too. */
    Connection getConnection(String masterName);

    /** Returns false for a master to which nothing large should be sent now. */
    boolean isResponsive(String masterName);
  }

  /** Has the batch as payload. */
  record StoreBatch(BatchId id) {}

  /** The reply has the batch as payload. */
  record ReadBatch(BatchId id) {}

  record BatchReply(boolean isPresent) {}

  private interface Action {
    void run() throws IOException;
  }

  private final String localName;
  private final MetadataLog log;
  private final Masters masters;
  private final BatchStore store;
  private final StagedFileClient client = new StagedFileClient(this::listConnections);
  private final PeriodicTask task = new PeriodicTask();

  /** File I/O would occupy the carriers of virtual threads. */
  private final ExecutorService writers = createPool("staging-writer");

  private final ExecutorService readers = createPool("staging-reader");

  /** Bounds the batches that a stalled disk keeps in the heap. */
  private final Semaphore writeBytes =
      new Semaphore((int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 8));

  /** The logged batches that were absent in the previous round, and so are not merely in flight. */
  private Set<BatchId> missingIds = Set.of();

  public StagingService(MasterConfig config, Transport transport, MetadataLog log, Masters masters)
      throws IOException {
    this(
        config.name(),
        config.dataDirectory().resolve("staged"),
        BatchStore.DEFAULT_QUOTA_BYTES,
        transport,
        log,
        masters);
  }

  StagingService(
      String localName,
      Path directory,
      long quotaBytes,
      Transport transport,
      MetadataLog log,
      Masters masters)
      throws IOException {
    this.localName = localName;
    this.log = log;
    this.masters = masters;
    store = new BatchStore(directory, quotaBytes);
    transport.registerHandler(
        StoreBatch.class,
        (request, origin) ->
            writeBatch(request.id(), origin.getPayload())
                .whenComplete((_, failure) -> {
                  if (failure == null) {
                    origin.reply(new BatchReply(true));
                  } else {
                    origin.replyFailure(failure);
                  }
                }));
    transport.registerHandler(
        ReadBatch.class,
        (request, origin) ->
            handleRead(
                origin,
                () -> {
                  byte[] batch = store.readBatch(request.id());
                  origin.reply(
                      new BatchReply(batch != null),
                      ByteBuffer.wrap(batch == null ? new byte[0] : batch));
                }));
    transport.registerHandler(StagedFileClient.FindFile.class, this::handleFind);
  }

  public void start() {
    task.start("staging-reconciler", RECONCILIATION_INTERVAL, this::reconcileBatches);
  }

  /** The future completes once a majority has synced the batch, and fails once it cannot. */
  public CompletableFuture<Boolean> storeBatch(BatchId id, byte[] batch) {
    Voters voters = masters.getVoters();
    Set<String> holderNames = new HashSet<>();
    Set<String> possibleNames = new HashSet<>(voters.listNames());
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    for (String name : voters.listNames()) {
      sendBatch(name, id, batch)
          .whenComplete((_, failure) -> {
            boolean isDurable;
            boolean isPossible;
            synchronized (holderNames) {
              var _ = failure == null ? holderNames.add(name) : possibleNames.remove(name);
              isDurable = voters.hasQuorum(holderNames);
              isPossible = voters.hasQuorum(possibleNames);
            }
            if (isDurable) {
              result.complete(true);
            } else if (!isPossible && failure != null) {
              result.completeExceptionally(failure);
            }
          });
    }
    return result.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public byte @Nullable [] findFile(String location, boolean asksAll) throws IOException {
    byte[] content = store.readFile(location);
    try {
      return content == null ? client.findFile(location, asksAll) : content;
    } catch (RuntimeException e) {
      throw new IOException("the other masters are not known yet, and may have " + location, e);
    }
  }

  /**
   * Returns a logged batch from any master; null only if each has answered that it lacks it.
   * Blocks.
   */
  public byte @Nullable [] readBatch(BatchId id) throws IOException {
    byte[] batch = store.readBatch(id);
    if (batch != null) {
      return batch;
    }
    @Nullable RuntimeException failure = null;
    List<String> names = new ArrayList<>(masters.getVoters().listNames());
    names.remove(localName);
    names.sort(Comparator.comparing(name -> !masters.isResponsive(name)));
    for (String name : names) {
      try {
        Response<BatchReply> response =
            masters
                .getConnection(name)
                .request(Lane.SHORT_QUERY, new ReadBatch(id), BatchReply.class, TIMEOUT)
                .join();
        if (response.message().isPresent()) {
          return response.payload();
        }
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw new IOException("no reachable master has the staged batch " + id.format(), failure);
    }
    return null;
  }

  @Override
  public void close() {
    task.close();
    writers.shutdown();
    readers.shutdown();
  }

  /** Deletes the batches that the log no longer needs, and copies the missing ones. */
  void reconcileBatches() {
    Set<BatchId> storedIds = store.listIds();
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    Set<BatchId> loggedIds = new HashSet<>();
    snapshot.list(PackGroup.KEYSPACE).values().forEach(group -> loggedIds.addAll(group.batchIds()));
    Set<BatchId> previousIds = missingIds;
    missingIds = Set.copyOf(Sets.difference(loggedIds, storedIds));
    for (BatchId id :
        Sets.union(
            Sets.difference(storedIds, loggedIds), Sets.intersection(missingIds, previousIds))) {
      try {
        if (loggedIds.contains(id)) {
          byte[] batch = readBatch(id);
          if (batch != null) {
            store.putBatch(id, batch);
          }
        } else if (isSettled(id, snapshot)) {
          store.deleteBatch(id);
        }
      } catch (IOException e) {
        LOGGER.debug("The staged batch {} will be reconciled again", id.format(), e);
      }
    }
  }

  /** Returns true if no entry after {@code snapshot} can name the batch. */
  private static boolean isSettled(BatchId id, MetadataSnapshot snapshot) {
    return snapshot.getIndex() >= id.logIndex()
        && (snapshot
                .get(JobLease.KEYSPACE, id.jobId())
                .filter(lease -> lease.epoch() == id.epoch())
                .isEmpty()
            || snapshot
                .get(StagingProgress.KEYSPACE, id.jobId())
                .filter(progress ->
                    progress.epoch() == id.epoch() && progress.nextNumber() > id.number())
                .isPresent());
  }

  private CompletableFuture<?> writeBatch(BatchId id, byte[] batch) {
    if (writers.isShutdown() || !writeBytes.tryAcquire(batch.length)) {
      return CompletableFuture.failedFuture(
          new IOException("the disk of master %s takes no further batch".formatted(localName)));
    }
    return CompletableFuture.runAsync(
        () -> {
          try {
            store.putBatch(id, batch);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            writeBytes.release(batch.length);
          }
        },
        writers);
  }

  private CompletableFuture<?> sendBatch(String masterName, BatchId id, byte[] batch) {
    if (masterName.equals(localName)) {
      return writeBatch(id, batch);
    }
    return masters.isResponsive(masterName)
        ? masters
            .getConnection(masterName)
            .request(
                Lane.STREAM, new StoreBatch(id), BatchReply.class, TIMEOUT, ByteBuffer.wrap(batch))
        : CompletableFuture.failedFuture(
            new IOException("master %s does not respond".formatted(masterName)));
  }

  private void handleFind(StagedFileClient.FindFile request, MessageContext origin) {
    int sizeBytes = store.getFileSize(request.location());
    if (sizeBytes < 0 || sizeBytes > request.maxBytes()) {
      origin.reply(new StagedFileClient.FileFound(sizeBytes));
      return;
    }
    handleRead(
        origin,
        () -> {
          byte[] content = store.readFile(request.location());
          origin.reply(
              new StagedFileClient.FileFound(content == null ? -1 : content.length),
              ByteBuffer.wrap(content == null ? new byte[0] : content));
        });
  }

  private void handleRead(MessageContext origin, Action action) {
    readers.execute(() -> {
      try {
        action.run();
      } catch (IOException | RuntimeException e) {
        origin.replyFailure(e);
      }
    });
  }

  private static ExecutorService createPool(String name) {
    return Executors.newFixedThreadPool(
        THREAD_COUNT, Thread.ofPlatform().daemon().name(name).factory());
  }

  private List<Connection> listConnections() {
    return masters.getVoters().listNames().stream().map(masters::getConnection).toList();
  }
}
