package io.crossdock.exchange;

import io.crossdock.exchange.SegmentClient.BlockSource;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.exchange.SegmentMessage.RelayBlocks;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the partitions of a group of readers from a holder once, and answers each reader for many
 * holders at a time. In a shuffle between N workers, each then sends about 2 * sqrt(N) requests
 * instead of N. It is only a cache: after any failure, a reader continues at the holder.
 * Thread-safe, and never blocks. See journal/shuffle-relays.md.
 */
final class SegmentRelay implements AutoCloseable {
  /** A larger slice pays for direct requests. */
  static final int MAX_SLICE_BYTES = 2 << 20;

  /** The readers of a group start together. A later one causes another fetch. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record SliceKey(
      SegmentId segment, NodeAddress holder, int firstPartition, int endPartition) {}

  /** The frames of one segment in a route's partitions. */
  private static final class Slice {
    final CompletableFuture<SegmentContents> contents = new CompletableFuture<>();
    final long creationNanos = System.nanoTime();
    int sizeBytes;
  }

  private final Function<NodeAddress, BlockSource> sourceFactory;
  private final IoScheduler ioScheduler;
  private final MemoryReservation reservation;
  private final long limitBytes;

  /** Oldest first. Guarded by this. */
  private final LinkedHashMap<SliceKey, Slice> slices = new LinkedHashMap<>();

  private long retainedBytes;

  SegmentRelay(
      Function<NodeAddress, BlockSource> sourceFactory, IoScheduler ioScheduler, MemoryPool pool) {
    this.sourceFactory = sourceFactory;
    this.ioScheduler = ioScheduler;
    reservation = pool.createReservation(MemoryClass.INTERACTIVE);
    limitBytes = pool.getCapacityBytes() / 16;
  }

  /** Answers once every slice has arrived or failed. */
  CompletableFuture<BlockPage> readPage(RelayBlocks request) {
    Map<SegmentId, CompletableFuture<SegmentContents>> contents = new HashMap<>();
    for (int index = 0; index < request.holders().size(); index++) {
      SegmentId id = request.read().segments().get(index);
      SliceKey key =
          new SliceKey(
              id, request.holders().get(index), request.firstPartition(), request.endPartition());
      contents.put(id, getSlice(key, request));
    }
    BlockPage.SegmentLookup lookup =
        id -> {
          try {
            return Objects.requireNonNull(contents.get(id)).join();
          } catch (CompletionException e) {
            throw new IOException(Failures.unwrap(e));
          }
        };
    return CompletableFuture.allOf(contents.values().toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .thenCompose(_ -> BlockPage.read(request.read(), lookup, ioScheduler));
  }

  private CompletableFuture<SegmentContents> getSlice(SliceKey key, RelayBlocks request) {
    Slice slice;
    synchronized (this) {
      Slice existing = slices.get(key);
      if (existing != null) {
        return existing.contents;
      }
      slice = new Slice();
      slices.put(key, slice);
    }
    ReadBlocks read =
        new ReadBlocks(
            List.of(key.segment()),
            new int[1],
            key.firstPartition(),
            key.endPartition(),
            null,
            MAX_SLICE_BYTES,
            request.read().ioClass());
    sourceFactory
        .apply(key.holder())
        .readPage(read, request.lane())
        .thenAccept(page -> {
          Frames frames = new Frames(page);
          addBytes(key, slice, frames.bytes.length);
          slice.contents.complete(frames);
        })
        .exceptionally(failure -> {
          slice.contents.completeExceptionally(failure);
          return null;
        });
    return slice.contents;
  }

  private synchronized void addBytes(SliceKey key, Slice slice, int sizeBytes) {
    if (slices.get(key) == slice) {
      slice.sizeBytes = sizeBytes;
      retainedBytes += sizeBytes;
      evictSlices();
    }
  }

  /** Returns the bytes of the remaining slices. */
  private synchronized long evictSlices() {
    long nowNanos = System.nanoTime();
    while (!slices.isEmpty()
        && (retainedBytes > limitBytes
            || nowNanos - slices.firstEntry().getValue().creationNanos > RETENTION_NANOS)) {
      retainedBytes -= slices.pollFirstEntry().getValue().sizeBytes;
    }
    return retainedBytes;
  }

  /** One thread calls this periodically. It also reports the retained bytes to the pool. */
  void expireSlices() {
    long byteCount = evictSlices();
    if (byteCount != reservation.getSizeBytes()) {
      reservation.forceResize(byteCount);
    }
  }

  @Override
  public void close() {
    reservation.close();
  }

  /** The verified frames of a page that has a whole slice. */
  private static final class Frames extends SegmentContents {
    final byte[] bytes;

    Frames(BlockPage page) {
      if (page.header().finishedCount() == 0) {
        throw new IllegalStateException(
            Objects.requireNonNullElse(
                page.header().error(), "the slice exceeds " + MAX_SLICE_BYTES + " bytes"));
      }
      bytes = new byte[page.frames().stream().mapToInt(ByteBuffer::remaining).sum()];
      ByteBuffer frames = ByteBuffer.wrap(bytes);
      page.frames().forEach(frames::put);
      frames.flip();
      SegmentIndex.Builder index = new SegmentIndex.Builder();
      while (frames.hasRemaining()) {
        int position = frames.position();
        Block block = BlockFrames.readFrame(frames);
        if (block == null) {
          throw new IllegalStateException("the checksum of a block does not match");
        }
        index.addFrame(block.partition(), position, frames.position() - position);
      }
      setIndex(index.build());
    }

    @Override
    @Nullable ByteBuffer readCached(long position, int length) {
      return ByteBuffer.wrap(bytes, (int) position, length);
    }

    @Override
    BlobReader openReader() {
      throw new UnsupportedOperationException("every frame of a slice is in memory");
    }
  }
}
