package io.crossdock.exchange;

import io.crossdock.exchange.SegmentClient.BlockSource;
import io.crossdock.exchange.SegmentMessage.PageHeader;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.rpc.Failures;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches and verifies the blocks of a list of segments. One request covers many segments of one
 * source. All copies of a segment have the same frames in the same order, so after a failure the
 * next copy continues at the same frame, and each block is returned exactly once.
 */
final class BlockFetcher {
  /** A page stays below half of G1's smallest region, so that it is not a humongous object. */
  private static final int MAX_PAGE_BYTES = 448 * 1024;

  private static final int MIN_FIRST_PAGE_BYTES = 64 * 1024;
  private static final int MAX_SEGMENTS_PER_REQUEST = 256;

  /** The progress in one segment. */
  private static final class Cursor {
    final SegmentId id;
    final Deque<BlockSource> sources;
    final List<String> errors = new ArrayList<>(0);
    int frameCount;

    Cursor(SegmentId id, List<BlockSource> sources) {
      this.id = id;
      this.sources = new ArrayDeque<>(sources);
    }
  }

  private final ReadOptions options;
  private final int pageBytes;

  /** Many holders each have little, so the first requests are smaller and more of them overlap. */
  private final int firstPageBytes;

  /** Each queue has at most one request in flight, during which it is not in this list. */
  private final Deque<Deque<Cursor>> idleQueues = new ArrayDeque<>();

  private final Deque<Block> readyBlocks = new ArrayDeque<>();
  private long readyBytes;
  private long requestedBytes;
  private int unrequestedQueueCount;
  private @Nullable CompletableFuture<Void> blockingFuture;
  private @Nullable RuntimeException failure;
  private boolean hasFailedCopy;
  private boolean isClosed;

  BlockFetcher(
      List<SegmentRef> segments,
      Function<SegmentRef, List<BlockSource>> sourceLister,
      ReadOptions options) {
    this.options = options;
    pageBytes = Math.min(MAX_PAGE_BYTES, options.prefetchBytes() / 2);
    Map<Object, Deque<Cursor>> queues = new LinkedHashMap<>();
    for (SegmentRef segment : segments) {
      List<BlockSource> sources = sourceLister.apply(segment);
      if (sources.isEmpty()) {
        failure = new SegmentLostException(segment.id(), "it has no holder");
      } else {
        Object queueKey = options.isOrdered() ? options : sources.getFirst();
        queues
            .computeIfAbsent(queueKey, _ -> new ArrayDeque<>())
            .add(new Cursor(segment.id(), sources));
      }
    }
    // Concurrent readers start at different holders.
    List<Deque<Cursor>> shuffledQueues = new ArrayList<>(queues.values());
    Collections.shuffle(shuffledQueues, ThreadLocalRandom.current());
    idleQueues.addAll(shuffledQueues);
    unrequestedQueueCount = queues.size();
    firstPageBytes =
        Math.min(
            pageBytes,
            Math.max(MIN_FIRST_PAGE_BYTES, options.prefetchBytes() / Math.max(1, queues.size())));
    startRequests();
  }

  synchronized @Nullable Block pollBlock() {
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

  synchronized boolean hasFailedCopy() {
    return hasFailedCopy;
  }

  synchronized boolean isFinished() {
    return failure == null && readyBlocks.isEmpty() && idleQueues.isEmpty() && requestedBytes == 0;
  }

  synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    if (!isBlocked()) {
      return null;
    }
    if (blockingFuture == null) {
      blockingFuture = new CompletableFuture<>();
    }
    return blockingFuture;
  }

  private boolean isBlocked() {
    return failure == null && !isClosed && readyBlocks.isEmpty() && requestedBytes > 0;
  }

  private int getNextPageBytes() {
    return unrequestedQueueCount > 0 ? firstPageBytes : pageBytes;
  }

  private synchronized void startRequests() {
    while (!idleQueues.isEmpty()
        && failure == null
        && readyBytes + requestedBytes + getNextPageBytes() <= options.prefetchBytes()) {
      Deque<Cursor> queue = idleQueues.remove();
      BlockSource source = queue.element().sources.element();
      List<Cursor> cursors =
          queue.stream()
              .limit(MAX_SEGMENTS_PER_REQUEST)
              .takeWhile(cursor -> cursor.sources.element().equals(source))
              .toList();
      ReadBlocks request =
          new ReadBlocks(
              cursors.stream().map(cursor -> cursor.id).toList(),
              cursors.stream().mapToInt(cursor -> cursor.frameCount).toArray(),
              options.firstPartition(),
              options.endPartition(),
              options.blockNumbers(),
              getNextPageBytes(),
              options.ioClass());
      requestedBytes += request.maxBytes();
      unrequestedQueueCount = Math.max(0, unrequestedQueueCount - 1);
      CompletableFuture<BlockPage> page = source.readPage(request, options.lane());
      if (page.state() == Future.State.SUCCESS) {
        finishRequest(request, queue, cursors, page.resultNow(), null);
      } else if (page.state() == Future.State.FAILED) {
        finishRequest(request, queue, cursors, null, page.exceptionNow());
      } else {
        page.whenComplete((result, cause) -> handleReply(request, queue, cursors, result, cause));
      }
    }
  }

  private void handleReply(
      ReadBlocks request,
      Deque<Cursor> queue,
      List<Cursor> cursors,
      @Nullable BlockPage page,
      @Nullable Throwable cause) {
    synchronized (this) {
      try {
        finishRequest(request, queue, cursors, page, cause);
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

  private void finishRequest(
      ReadBlocks request,
      Deque<Cursor> queue,
      List<Cursor> cursors,
      @Nullable BlockPage page,
      @Nullable Throwable cause) {
    requestedBytes -= request.maxBytes();
    if (isClosed) {
      return;
    }
    if (page == null) {
      String error = Failures.unwrap(Objects.requireNonNull(cause)).toString();
      cursors.forEach(cursor -> moveToNextSource(cursor, error));
    } else {
      acceptPage(queue, cursors, page);
    }
    if (!queue.isEmpty()) {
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
        readyBlocks.add(block);
        readyBytes += block.length();
        cursor.frameCount++;
      }
      if (index < header.finishedCount()) {
        queue.remove();
      } else if (header.error() != null) {
        moveToNextSource(cursor, header.error());
      }
    }
  }

  private void moveToNextSource(Cursor cursor, String error) {
    hasFailedCopy = true;
    cursor.errors.add(error);
    cursor.sources.remove();
    if (cursor.sources.isEmpty() && failure == null) {
      failure = new SegmentLostException(cursor.id, String.join("; ", cursor.errors));
    }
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
