package io.crossdock.exchange;

import io.crossdock.exchange.SegmentMemory.Chunk;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.PageCacheFile;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A segment or replica on this worker: a sequence of chunks that move from memory to one file, in
 * order. Thread-safe.
 *
 * <p>A failed write discards the whole segment. Its writer sees the failure, and its readers see a
 * loss.
 */
final class StoredSegment extends SegmentContents {
  /** The resources that all segments of a store share. */
  record Resources(
      SegmentMemory memory,
      SegmentDisk disk,
      IoScheduler ioScheduler,
      ScheduledExecutorService timer,
      LongConsumer replicaEvictor) {}

  private static final int MAX_WRITE_BYTES = 4 << 20;

  /** Moves tasks off a disk that has stalled while its worker still sends heartbeats. */
  private static final long WRITE_TIMEOUT_SECONDS = 60;

  private final SegmentId id;
  private final SegmentOptions options;

  /** The worker that sent this replica; null if this worker wrote the segment. */
  private final @Nullable NodeAddress sender;

  /** The class whose share of the disk space this segment takes. */
  private final IoClass spaceClass;

  private final Resources resources;
  private final SegmentDisk.SegmentFile file;
  private final TreeMap<Long, Chunk> chunks = new TreeMap<>();
  private final CompletableFuture<Void> written = new CompletableFuture<>();
  private CompletableFuture<Void> nextWrite = new CompletableFuture<>();
  private @Nullable ScheduledFuture<?> writeTimer;
  private @Nullable Throwable failure;
  private long sizeBytes;
  private long writtenBytes;
  private long copiedBytes;
  private boolean isWriting;
  private boolean isSealed;

  /** The peer that has the replica or is receiving it. */
  private volatile @Nullable NodeAddress replicaHolder;

  /** Replaces the replica on one peer. */
  private volatile @Nullable RangeReplica rangeReplica;

  private volatile boolean isReplicaComplete;
  private volatile boolean isSenderLost;
  private volatile boolean isOrphaned;
  private volatile long lastWriteNanos;

  StoredSegment(
      SegmentId id,
      SegmentOptions options,
      IoClass spaceClass,
      @Nullable NodeAddress sender,
      Resources resources) {
    this.spaceClass = spaceClass;
    this.id = id;
    this.options = options;
    this.sender = sender;
    this.resources = resources;
    file = resources.disk().createFile(id, options.ioClass());
  }

  SegmentId getId() {
    return id;
  }

  SegmentOptions getOptions() {
    return options;
  }

  IoClass getSpaceClass() {
    return spaceClass;
  }

  @Nullable NodeAddress getSender() {
    return sender;
  }

  @Nullable RangeReplica getRangeReplica() {
    return rangeReplica;
  }

  void setRangeReplica(RangeReplica replica) {
    rangeReplica = replica;
  }

  boolean isReplica() {
    return sender != null;
  }

  boolean isReplicaFrom(NodeAddress worker) {
    return worker.equals(sender);
  }

  void markSenderLost() {
    isSenderLost = true;
  }

  boolean isSenderLost() {
    return isSenderLost;
  }

  /** Makes this worker responsible for a second copy of a replica whose sender is lost. */
  void markOrphaned() {
    isOrphaned = true;
  }

  boolean needsReplica() {
    return isOrphaned || options.replication() != Replication.NONE;
  }

  @Nullable NodeAddress getReplicaHolder() {
    return replicaHolder;
  }

  synchronized void setReplicaHolder(@Nullable NodeAddress holder) {
    isReplicaComplete = false;
    replicaHolder = holder;
  }

  /** Returns how long the disk took for the latest write. */
  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  boolean isReplicaComplete() {
    return isReplicaComplete;
  }

  synchronized void markReplicaComplete(NodeAddress holder) {
    replicaHolder = holder;
    isReplicaComplete = true;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  synchronized long getTransferredBytes() {
    return writtenBytes + copiedBytes;
  }

  synchronized boolean isFullyWritten() {
    return writtenBytes == sizeBytes;
  }

  synchronized boolean isReadable() {
    return isSealed && failure == null;
  }

  /** Completes when the segment is sealed and on disk, and fails if it is discarded first. */
  CompletableFuture<Void> getWrittenFuture() {
    return written;
  }

  /** Takes ownership of {@code bytes}, whose length is aligned for direct I/O. */
  void appendChunk(byte[] bytes) {
    long evictionBytes = resources.disk().getEvictionBytes(id.jobId(), bytes.length, spaceClass);
    if (evictionBytes > 0) {
      resources.replicaEvictor().accept(evictionBytes);
    }
    synchronized (this) {
      throwIfDiscarded();
      resources.disk().reserveSpace(id.jobId(), bytes.length, spaceClass);
      Chunk chunk = new Chunk(sizeBytes, bytes);
      chunks.put(chunk.position, chunk);
      sizeBytes += bytes.length;
      resources.memory().addDirty(chunk, options.ioClass());
      if (options.writeDelay().isZero() || resources.memory().isUnderPressure(options.ioClass())) {
        startWriting();
      } else if (writeTimer == null && !isWriting) {
        writeTimer =
            resources
                .timer()
                .schedule(
                    this::startWriting, options.writeDelay().toMillis(), TimeUnit.MILLISECONDS);
      }
    }
    resources.memory().updateReservations();
  }

  /** Ends the appends. Without {@code index}, the first reader loads it from the file. */
  void seal(@Nullable SegmentIndex index) {
    boolean isComplete;
    synchronized (this) {
      throwIfDiscarded();
      replaceIndex(index);
      isSealed = true;
      isComplete = writtenBytes == sizeBytes;
    }
    resources.memory().updateReservations();
    if (isComplete) {
      finishWriting();
    }
  }

  private void finishWriting() {
    SegmentIndex index = getCachedIndex();
    if (index != null && resources.memory().hasTooManyIndexes()) {
      summarizeIndex(index, getSizeBytes());
      replaceIndex(null);
      resources.memory().updateReservations();
    }
    written.complete(null);
  }

  @Override
  void cacheIndex(SegmentIndex loaded) {
    if (resources.memory().hasTooManyIndexes()) {
      summarizeIndex(loaded, getSizeBytes());
    } else {
      replaceIndex(loaded);
      resources.memory().updateReservations();
    }
  }

  private synchronized void replaceIndex(@Nullable SegmentIndex index) {
    SegmentIndex previous = getCachedIndex();
    SegmentIndex next = failure == null ? index : null;
    resources
        .memory()
        .addIndexBytes(
            (next == null ? 0 : next.getTrailerBytes())
                - (previous == null ? 0 : previous.getTrailerBytes()));
    setIndex(next);
  }

  private void throwIfDiscarded() {
    if (failure != null) {
      throw new CompletionException(failure);
    }
  }

  /**
   * Returns a future if the writer must wait for the disk. Each writer waits only for its own
   * bytes.
   */
  synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    return resources.memory().isFull(options.ioClass()) && writtenBytes < sizeBytes
        ? awaitNextWrite()
        : null;
  }

  /** Returns a future that completes after the next write, or at once if nothing is unwritten. */
  synchronized CompletableFuture<Void> awaitNextWrite() {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    if (writtenBytes == sizeBytes) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> future = nextWrite;
    startWriting();
    return future;
  }

  synchronized void startWriting() {
    cancelWriteTimer();
    if (isWriting || failure != null || writtenBytes == sizeBytes) {
      return;
    }
    isWriting = true;
    resources
        .ioScheduler()
        .run(options.ioClass(), this::writeChunks)
        .orTimeout(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(cause -> {
          discard(
              new QueryException(
                  SqlState.IO_ERROR,
                  "cannot write segment %s: %s".formatted(id, Failures.unwrap(cause)),
                  cause));
          return null;
        });
  }

  private void cancelWriteTimer() {
    if (writeTimer != null) {
      writeTimer.cancel(false);
      writeTimer = null;
    }
  }

  private void writeChunks() throws IOException {
    List<Chunk> batch = new ArrayList<>();
    List<byte[]> batchBytes = new ArrayList<>();
    long length = 0;
    int maxLength =
        options.ioClass().compareTo(IoClass.BATCH) < 0 ? MAX_WRITE_BYTES : DiskGate.PIECE_BYTES;
    synchronized (this) {
      for (Iterator<Chunk> unwritten = chunks.tailMap(writtenBytes).values().iterator();
          unwritten.hasNext() && length < maxLength; ) {
        Chunk chunk = unwritten.next();
        batch.add(chunk);
        batchBytes.add(Objects.requireNonNull(chunk.bytes));
        length += chunk.length;
      }
    }
    if (batch.isEmpty()) {
      return; // The segment was discarded.
    }
    long startNanos = System.nanoTime();
    // Reading from the page cache costs less than the collector's copies of a cached chunk.
    boolean isCheapToRead =
        file.append(batchBytes, options.blobLocation() != null)
            && options.ioClass() == IoClass.QUERY;
    lastWriteNanos = System.nanoTime() - startNanos;

    CompletableFuture<Void> finishedWrite;
    boolean isComplete;
    synchronized (this) {
      for (Chunk chunk : batch) {
        if (isReplica() || isCheapToRead) {
          resources.memory().release(chunk, options.ioClass());
        } else {
          resources.memory().markWritten(chunk, options.ioClass());
        }
      }
      writtenBytes += length;
      isWriting = false;
      isComplete = isReadable() && writtenBytes == sizeBytes;
      finishedWrite = nextWrite;
      nextWrite = new CompletableFuture<>();
      startWriting();
    }
    resources.memory().updateReservations();
    finishedWrite.complete(null);
    if (isComplete) {
      finishWriting();
    }
  }

  /** Frees the memory and the file, and fails the pending futures with {@code cause}. */
  void discard(Throwable cause) {
    CompletableFuture<Void> pendingWrite;
    synchronized (this) {
      if (failure != null) {
        return;
      }
      failure = cause;
      pendingWrite = nextWrite;
      resources.disk().releaseSpace(id.jobId(), sizeBytes, spaceClass);
      cancelWriteTimer();
      chunks.values().forEach(chunk -> resources.memory().release(chunk, options.ioClass()));
      chunks.clear();
      replaceIndex(null);
      if (isWriting || writtenBytes > 0) {
        resources.ioScheduler().run(IoClass.BATCH, file::delete);
      }
    }
    resources.memory().updateReservations();
    pendingWrite.completeExceptionally(cause);
    written.completeExceptionally(cause);
  }

  @Override
  synchronized @Nullable ByteBuffer readCached(long position, int length) {
    Map.Entry<Long, Chunk> entry = chunks.floorEntry(position);
    byte[] bytes = entry == null ? null : entry.getValue().bytes;
    if (entry == null || bytes == null || position + length > entry.getKey() + bytes.length) {
      return null;
    }
    return ByteBuffer.wrap(bytes, (int) (position - entry.getKey()), length);
  }

  @Override
  BlobReader openReader() throws IOException {
    return file.openReader();
  }

  @Override
  @Nullable PageCacheFile tryOpenFile() {
    return file.tryOpenFile();
  }

  /**
   * Returns the whole chunks from {@code position} on, about {@code targetBytes} in all. Blocks.
   */
  List<byte[]> readChunks(long position, int targetBytes) throws IOException {
    List<Chunk> selected = new ArrayList<>();
    synchronized (this) {
      throwIfDiscarded();
      selected.addAll(chunks.subMap(position, position + targetBytes).values());
      copiedBytes += selected.stream().mapToLong(chunk -> chunk.length).sum();
    }
    List<byte[]> contents = new ArrayList<>();
    for (Chunk chunk : selected) {
      byte[] bytes = chunk.bytes;
      if (bytes == null) {
        bytes = new byte[chunk.length];
        try (BlobReader reader = openReader()) {
          reader.readFully(chunk.position, bytes, 0, bytes.length);
        }
      }
      contents.add(bytes);
    }
    return contents;
  }
}
