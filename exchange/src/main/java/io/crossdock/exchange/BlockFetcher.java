package io.crossdock.exchange;

import io.crossdock.exchange.SegmentClient.BlockSource;
import io.crossdock.exchange.SegmentMessage.PageHeader;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.Lane;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.memory.HeapSizes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches and verifies the blocks of a list of segments. One request covers many segments of one
 * source. All copies of a segment have the same frames in the same order, so after a failure the
 * next copy continues at the same frame, and each block is returned exactly once. A segment without
 * a readable copy waits for a replacement from the feed, while the others are read. A query also
 * leaves a holder that has not failed if the feed supersedes its segment, because it may be frozen.
 */
final class BlockFetcher {
  /** A page stays below half of G1's smallest region, so that it is not a humongous object. */
  static final int MAX_PAGE_BYTES = 448 * 1024;

  private static final int MIN_FIRST_PAGE_BYTES = 64 * 1024;
  private static final int MAX_SEGMENTS_PER_REQUEST = 256;

  /**
   * Bounds the simultaneous replies to a reader with a large buffer, which could overflow a switch.
   */
  private static final int MAX_REQUESTED_BYTES = 8 << 20;

  /** The size of an input can be unknown when its reader opens. */
  private static final int MAX_SHORT_QUERY_BYTES = 2 << 20;

  /** The progress in one segment. */
  private static final class Cursor {
    final SegmentRef segment;
    final Deque<BlockSource> sources;
    final List<String> errors = new ArrayList<>(0);
    int frameCount;

    Cursor(SegmentRef segment, List<BlockSource> sources) {
      this.segment = segment;
      this.sources = new ArrayDeque<>(sources);
    }
  }

  /** A request for the first cursors of {@code queue}. */
  private record Request(ReadBlocks message, Deque<Cursor> queue, List<Cursor> cursors) {}

  private final SegmentFeed feed;
  private final Function<SegmentRef, List<BlockSource>> sourceLister;
  private final ReadOptions options;
  private final int pageBytes;

  /** Many holders each have little, so the first requests are smaller and more of them overlap. */
  private int firstPageBytes;

  /** Each queue has at most one request in flight, during which it is not in this list. */
  private final Deque<Deque<Cursor>> idleQueues = new ArrayDeque<>();

  private final Map<Cursor, SegmentLostException> unreadableCursors = new LinkedHashMap<>();
  private final Set<Request> pendingRequests = Collections.newSetFromMap(new IdentityHashMap<>(4));
  private final Deque<Block> readyBlocks = new ArrayDeque<>();
  private CompletableFuture<?> feedChange;
  private long readyBytes;
  private long requestedBytes;
  private long fetchedBytes;
  private int unrequestedQueueCount;
  private @Nullable CompletableFuture<Void> blockingFuture;
  private @Nullable RuntimeException failure;
  private boolean hasFailedCopy;
  private boolean isClosed;

  BlockFetcher(
      SegmentFeed feed, Function<SegmentRef, List<BlockSource>> sourceLister, ReadOptions options) {
    this.feed = feed;
    this.sourceLister = sourceLister;
    this.options = options;
    pageBytes = Math.min(MAX_PAGE_BYTES, options.prefetchBytes() / 2);
    feedChange = feed.getChangeFuture();
    startRequests();
  }

  private boolean needsFeed() {
    return !feed.isExhausted() || !unreadableCursors.isEmpty();
  }

  /** Takes new segments and replacements from the feed, and returns whether there were any. */
  private boolean pollFeed() {
    CompletableFuture<?> previousChange = feedChange;
    feedChange = feed.getChangeFuture();
    boolean hasAbandonedReads =
        feedChange != previousChange
            && options.ioClass() == IoClass.QUERY
            && abandonSupersededReads();
    List<Cursor> cursors = new ArrayList<>();
    for (SegmentRef segment : feed.pollSegments()) {
      cursors.add(new Cursor(segment, sourceLister.apply(segment)));
    }
    for (Cursor unreadable : List.copyOf(unreadableCursors.keySet())) {
      SegmentLostException cause = Objects.requireNonNull(unreadableCursors.get(unreadable));
      SegmentRef replacement = feed.findReplacement(unreadable.segment, cause);
      if (replacement == null) {
        continue;
      }
      if (unreadable.frameCount > 0 && !replacement.id().equals(unreadable.segment.id())) {
        // The frames that were returned cannot be identified in the output of a rerun.
        throw cause;
      }
      unreadableCursors.remove(unreadable);
      cursors.add(new Cursor(replacement, sourceLister.apply(replacement)));
      cursors.getLast().frameCount = unreadable.frameCount;
    }
    addQueues(cursors);
    return hasAbandonedReads || !cursors.isEmpty();
  }

  /** Returns whether segments must be requested again, because their request was abandoned. */
  private boolean abandonSupersededReads() {
    for (Request request : List.copyOf(pendingRequests)) {
      if (request.queue().stream().anyMatch(cursor -> feed.isSuperseded(cursor.segment))) {
        removeRequest(request);
        idleQueues.add(request.queue());
      }
    }
    List<Cursor> superseded =
        idleQueues.stream()
            .flatMap(Deque::stream)
            .filter(cursor -> feed.isSuperseded(cursor.segment))
            .toList();
    superseded.forEach(cursor -> markUnreadable(cursor, "its holder does not answer"));
    idleQueues.forEach(queue -> queue.removeAll(superseded));
    idleQueues.removeIf(Deque::isEmpty);
    return !idleQueues.isEmpty();
  }

  /** Returns false if the request has been abandoned. */
  private boolean removeRequest(Request request) {
    boolean isPending = pendingRequests.remove(request);
    requestedBytes -= isPending ? request.message().maxBytes() : 0;
    return isPending;
  }

  private Collection<Deque<Cursor>> groupBySource(Collection<Cursor> cursors) {
    Map<Object, Deque<Cursor>> queues = new LinkedHashMap<>();
    for (Cursor cursor : cursors) {
      if (cursor.sources.isEmpty()) {
        markUnreadable(cursor, "it has no holder");
      } else {
        Object queueKey = options.isOrdered() ? options : cursor.sources.getFirst();
        queues.computeIfAbsent(queueKey, _ -> new ArrayDeque<>()).add(cursor);
      }
    }
    return queues.values();
  }

  private void addQueues(List<Cursor> cursors) {
    Collection<Deque<Cursor>> queues = groupBySource(cursors);
    // Concurrent readers start at different holders.
    List<Deque<Cursor>> shuffledQueues = new ArrayList<>(queues);
    Collections.shuffle(shuffledQueues, ThreadLocalRandom.current());
    idleQueues.addAll(shuffledQueues);
    unrequestedQueueCount += queues.size();
    if (!queues.isEmpty()) {
      firstPageBytes =
          Math.min(
              pageBytes,
              Math.max(MIN_FIRST_PAGE_BYTES, options.prefetchBytes() / unrequestedQueueCount));
    }
  }

  synchronized @Nullable Block pollBlock() {
    if (feedChange.isDone()) {
      startRequests();
    }
    if (failure != null) {
      throw failure;
    }
    Block block = readyBlocks.poll();
    if (block != null) {
      readyBytes -= block.length();
      startRequests();
    }
    return block;
  }

  /** Returns the bytes of the blocks that are ready or requested; a page has at least one block. */
  synchronized long estimatePrefetchedBytes(int blockBytes) {
    return readyBytes + (requestedBytes == 0 ? 0 : Math.max(requestedBytes, blockBytes));
  }

  /**
   * Returns the heap space of {@code currentPage}, and of the pages that are ready or requested.
   */
  synchronized long estimateHeapBytes(byte[] currentPage) {
    long byteCount = HeapSizes.getArrayBytes(currentPage.length);
    byte[] page = currentPage;
    for (Block block : readyBlocks) {
      if (block.bytes() != page) {
        page = block.bytes();
        byteCount += HeapSizes.getArrayBytes(page.length);
      }
    }
    if (requestedBytes > 0) {
      // The reply can start another request, until the prefetch buffer is full.
      long expectedPageBytes = Math.max(pageBytes, currentPage.length);
      long pageCount =
          1 + Math.max(0, options.prefetchBytes() - readyBytes - pageBytes) / expectedPageBytes;
      byteCount += pageCount * HeapSizes.getArrayBytes(expectedPageBytes);
    }
    return byteCount;
  }

  synchronized boolean hasFailedCopy() {
    return hasFailedCopy;
  }

  synchronized boolean isFinished() {
    return isIdle() && !needsFeed();
  }

  private boolean isIdle() {
    return failure == null && readyBlocks.isEmpty() && idleQueues.isEmpty() && requestedBytes == 0;
  }

  synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    if (!isBlocked()) {
      return isIdle() && !isClosed && needsFeed() && !feedChange.isDone() ? feedChange : null;
    }
    if (blockingFuture == null) {
      blockingFuture = new CompletableFuture<>();
    }
    return CompletableFuture.anyOf(blockingFuture, feedChange);
  }

  private boolean isBlocked() {
    return failure == null && !isClosed && readyBlocks.isEmpty() && requestedBytes > 0;
  }

  private int getNextPageBytes() {
    return unrequestedQueueCount > 0 ? firstPageBytes : pageBytes;
  }

  private synchronized void startRequests() {
    try {
      do {
        requestPages();
      } while (failure == null && !isClosed && (needsFeed() || feedChange.isDone()) && pollFeed());
    } catch (SegmentLostException e) {
      failure = e;
    }
  }

  private void requestPages() {
    while (!idleQueues.isEmpty()
        && failure == null
        && requestedBytes < MAX_REQUESTED_BYTES
        && readyBytes + requestedBytes + getNextPageBytes() <= options.prefetchBytes()) {
      Deque<Cursor> queue = idleQueues.remove();
      BlockSource source = queue.element().sources.element();
      List<Cursor> cursors =
          queue.stream()
              .limit(MAX_SEGMENTS_PER_REQUEST)
              .takeWhile(cursor -> cursor.sources.element().equals(source))
              .toList();
      ReadBlocks message =
          new ReadBlocks(
              cursors.stream().map(cursor -> cursor.segment.id()).toList(),
              cursors.stream().mapToInt(cursor -> cursor.frameCount).toArray(),
              options.firstPartition(),
              options.endPartition(),
              options.blockNumbers(),
              getNextPageBytes(),
              options.ioClass(),
              options.partitions());
      Request request = new Request(message, queue, cursors);
      pendingRequests.add(request);
      requestedBytes += message.maxBytes();
      unrequestedQueueCount = Math.max(0, unrequestedQueueCount - 1);
      CompletableFuture<BlockPage> page = source.readPage(message, selectLane());
      if (page.state() == Future.State.SUCCESS) {
        finishRequest(request, page.resultNow(), null);
      } else if (page.state() == Future.State.FAILED) {
        finishRequest(request, null, page.exceptionNow());
      } else {
        page.whenComplete((result, cause) -> handleReply(request, result, cause));
      }
    }
  }

  private Lane selectLane() {
    return options.lane() == Lane.SHORT_QUERY && fetchedBytes > MAX_SHORT_QUERY_BYTES
        ? Lanes.getLane(options.ioClass())
        : options.lane();
  }

  private void handleReply(Request request, @Nullable BlockPage page, @Nullable Throwable cause) {
    synchronized (this) {
      try {
        finishRequest(request, page, cause);
        startRequests();
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    wakeConsumer();
  }

  private void wakeConsumer() {
    CompletableFuture<Void> future;
    synchronized (this) {
      future = blockingFuture;
      if (future == null || isBlocked()) {
        return;
      }
      blockingFuture = null;
    }
    future.complete(null);
  }

  private void finishRequest(Request request, @Nullable BlockPage page, @Nullable Throwable cause) {
    if (!removeRequest(request) || isClosed) {
      return;
    }
    Deque<Cursor> queue = request.queue();
    List<Cursor> cursors = request.cursors();
    if (page == null) {
      String error = Failures.unwrap(Objects.requireNonNull(cause)).toString();
      cursors.forEach(cursor -> moveToNextSource(cursor, error));
    } else {
      acceptPage(queue, cursors, page);
    }
    if (!unreadableCursors.isEmpty()) {
      queue.removeIf(cursor -> cursor.sources.isEmpty());
    }
    if (hasFailedCopy && !options.isOrdered()) {
      // The next sources of the segments can differ, and are then read concurrently.
      idleQueues.addAll(groupBySource(queue));
    } else if (!queue.isEmpty()) {
      idleQueues.add(queue);
    }
  }

  private void acceptPage(Deque<Cursor> queue, List<Cursor> cursors, BlockPage page) {
    PageHeader header = page.header();
    Iterator<ByteBuffer> buffers = page.frames().iterator();
    ByteBuffer buffer = ByteBuffer.allocate(0);
    for (int index = 0; index < cursors.size() && index <= header.finishedCount(); index++) {
      Cursor cursor = cursors.get(index);
      for (int frame = 0; frame < header.frameCounts()[index]; frame++) {
        if (!buffer.hasRemaining() && buffers.hasNext()) {
          buffer = buffers.next();
        }
        Block block = BlockFrames.readFrame(buffer);
        if (block == null) {
          moveToNextSource(cursor, "the checksum of a block does not match");
          return;
        }
        addReadyBlock(block);
        fetchedBytes += block.length();
        cursor.frameCount++;
      }
      if (index < header.finishedCount()) {
        queue.remove();
      } else if (header.error() != null) {
        moveToNextSource(cursor, header.error());
      }
    }
  }

  synchronized void addReadyBlock(Block block) {
    readyBlocks.add(block);
    readyBytes += block.length();
  }

  private void moveToNextSource(Cursor cursor, String error) {
    hasFailedCopy = true;
    cursor.errors.add(error);
    cursor.sources.remove();
    if (cursor.sources.isEmpty()) {
      markUnreadable(cursor, String.join("; ", cursor.errors));
    }
  }

  private void markUnreadable(Cursor cursor, String reason) {
    unreadableCursors.put(cursor, new SegmentLostException(cursor.segment.id(), reason));
  }

  void close() {
    synchronized (this) {
      isClosed = true;
      idleQueues.clear();
      readyBlocks.clear();
    }
    wakeConsumer();
  }
}
