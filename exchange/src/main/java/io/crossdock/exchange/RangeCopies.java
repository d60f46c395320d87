package io.crossdock.exchange;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.CacheBuilder;
import io.crossdock.exchange.RangeHolders.Range;
import io.crossdock.exchange.SegmentClient.BlockSource;
import io.crossdock.exchange.SegmentMessage.PageHeader;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The copies that this worker makes of ranges of other workers' segments. The writer's request or a
 * local reader starts a copy, whichever comes first, so that its bytes are sent once. Thread-safe.
 */
final class RangeCopies {
  /** Per I/O class. Like a reader's bound, it keeps the replies from overflowing a switch. */
  private static final int MAX_PENDING_REQUESTS = 16;

  private static final int MAX_REMEMBERED_IDS = 100_000;

  /** The downloads from one writer, which take turns with one request at a time. */
  private record WriterQueue(NodeAddress writer, Deque<RangeDownload> downloads) {}

  /** The downloads of one I/O class. Guarded by its own lock. */
  private static final class ClassQueue {
    final Map<NodeAddress, WriterQueue> queuesByWriter = new HashMap<>();
    final Deque<WriterQueue> idleQueues = new ArrayDeque<>();
    int pendingRequestCount;
  }

  private final SegmentStore store;
  private final IoScheduler ioScheduler;
  private final Map<IoClass, ClassQueue> queuesByClass = new EnumMap<>(IoClass.class);
  private final Map<SegmentId, RangeDownload> downloadsById = new ConcurrentHashMap<>();

  /** A copy that has failed or was evicted is not made again; its readers go to the writer. */
  private final Set<SegmentId> startedIds =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MAX_REMEMBERED_IDS)
              .<SegmentId, Boolean>build()
              .asMap());

  RangeCopies(SegmentStore store, IoScheduler ioScheduler) {
    this.store = store;
    this.ioScheduler = ioScheduler;
    for (IoClass ioClass : IoClass.values()) {
      queuesByClass.put(ioClass, new ClassQueue());
    }
  }

  /** Returns the copy, complete or not, or null if it was started before and no longer exists. */
  @Nullable StoredSegment startCopy(
      SegmentId sourceId, NodeAddress writer, Range range, IoClass ioClass) {
    SegmentId copyId = range.getCopyId(sourceId);
    RangeDownload download;
    synchronized (this) {
      StoredSegment existing = store.findSegment(copyId);
      if (existing != null || !startedIds.add(copyId)) {
        return existing;
      }
      download = new RangeDownload(sourceId, range, store.addRangeCopy(copyId, ioClass, writer));
      downloadsById.put(copyId, download);
    }
    // The caller can hold a reader's lock, and a download that fails at once calls other readers.
    ioScheduler.run(ioClass, () -> enqueueDownload(download, writer));
    return download.getCopy();
  }

  private ClassQueue getQueue(RangeDownload download) {
    return requireNonNull(queuesByClass.get(download.getCopy().getOptions().ioClass()));
  }

  private void enqueueDownload(RangeDownload download, NodeAddress writer) {
    ClassQueue queue = getQueue(download);
    synchronized (queue) {
      queue
          .queuesByWriter
          .computeIfAbsent(
              writer,
              _ -> {
                queue.idleQueues.add(new WriterQueue(writer, new ArrayDeque<>()));
                return queue.idleQueues.getLast();
              })
          .downloads()
          .add(download);
    }
    startRequests(queue);
  }

  private void startRequests(ClassQueue queue) {
    while (true) {
      WriterQueue writerQueue;
      RangeDownload download;
      synchronized (queue) {
        if (queue.pendingRequestCount == MAX_PENDING_REQUESTS || queue.idleQueues.isEmpty()) {
          return;
        }
        queue.pendingRequestCount++;
        writerQueue = queue.idleQueues.remove();
        download = writerQueue.downloads().remove();
      }
      CompletableFuture<Boolean> step = fetchPage(download, writerQueue.writer());
      if (step.isDone()) {
        // Continuing in this loop keeps a long queue of failures from recursing.
        step.whenComplete((isLast, cause) -> finishRequest(writerQueue, download, isLast, cause));
      } else {
        step.whenComplete((isLast, cause) -> {
          finishRequest(writerQueue, download, isLast, cause);
          startRequests(queue);
        });
      }
    }
  }

  /** Completes, with whether the page was the last, once the disk allows a further page. */
  private CompletableFuture<Boolean> fetchPage(RangeDownload download, NodeAddress writer) {
    if (download.getCopy().getWrittenFuture().isCompletedExceptionally()) {
      return download.getCopy().getWrittenFuture().thenApply(_ -> true);
    }
    ReadBlocks request = download.createRequest();
    return store
        .getClient()
        .getSource(writer)
        .readPage(request, Lanes.getLane(request.ioClass()))
        .thenCompose(page -> {
          try {
            boolean isLast = download.appendPage(page);
            return requireNonNullElse(
                    download.getCopy().getBlockingFuture(), CompletableFuture.completedFuture(null))
                .thenApply(_ -> isLast);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        });
  }

  private void finishRequest(
      WriterQueue writerQueue,
      RangeDownload download,
      @Nullable Boolean isLast,
      @Nullable Throwable cause) {
    boolean continues = isLast != null && !isLast;
    if (cause != null) {
      store.deleteLocalCopy(download.getCopy());
      download.failReaders(cause);
    }
    if (!continues) {
      downloadsById.remove(download.getCopy().getId());
    }
    ClassQueue queue = getQueue(download);
    synchronized (queue) {
      queue.pendingRequestCount--;
      if (continues) {
        writerQueue.downloads().add(download);
      }
      if (writerQueue.downloads().isEmpty()) {
        queue.queuesByWriter.remove(writerQueue.writer());
      } else {
        queue.idleQueues.add(writerQueue);
      }
    }
  }

  /**
   * Returns the source of this worker's copy of a range, or null if it has none.
   *
   * @param writer the worker from which a missing copy is started; null to start none
   */
  @Nullable BlockSource findSource(
      SegmentId sourceId, Range range, @Nullable NodeAddress writer, IoClass ioClass) {
    StoredSegment copy =
        writer == null
            ? store.findSegment(range.getCopyId(sourceId))
            : startCopy(sourceId, writer, range, ioClass);
    // A reader does not wait for a copy that has the priority of replicas.
    return copy == null || (!copy.isReadable() && copy.getOptions().ioClass() != ioClass)
        ? null
        : new RangeSource(new CopySource(this, requireNonNull(copy.getSender())), range);
  }

  /** The writer only separates the sources, so that a slow one delays no other's segments. */
  private record CopySource(RangeCopies copies, NodeAddress writer) implements BlockSource {
    @Override
    public CompletableFuture<BlockPage> readPage(ReadBlocks request, Lane lane) {
      RangeDownload first = copies.downloadsById.get(request.segments().getFirst());
      return first == null
          ? copies.readAvailableSegments(request)
          : first
              .awaitPartitions(request.endPartition())
              .thenCompose(_ -> copies.readAvailableSegments(request));
    }
  }

  /** Answers for the segments before the first one whose partitions are still arriving. */
  private CompletableFuture<BlockPage> readAvailableSegments(ReadBlocks request) {
    List<SegmentId> availableIds =
        request.segments().stream()
            .takeWhile(id -> {
              RangeDownload download = downloadsById.get(id);
              return download == null || download.hasPartitions(request.endPartition());
            })
            .toList();
    return BlockPage.read(
            request.withSegments(availableIds),
            id -> getContents(id, request.endPartition()),
            ioScheduler)
        .thenApply(page ->
            new BlockPage(
                new PageHeader(
                    Arrays.copyOf(page.header().frameCounts(), request.segments().size()),
                    page.header().finishedCount(),
                    page.header().error()),
                page.frames()));
  }

  private SegmentContents getContents(SegmentId copyId, int endPartition) throws IOException {
    RangeDownload download = downloadsById.get(copyId);
    return download == null ? store.getReadableSegment(copyId) : download.getContents(endPartition);
  }
}
