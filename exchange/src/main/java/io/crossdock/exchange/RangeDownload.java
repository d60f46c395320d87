package io.crossdock.exchange;

import io.crossdock.exchange.RangeHolders.Range;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.DirectWriter;
import io.crossdock.storage.PageCacheFile;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the copy of one range of another worker's segment, from pages in the order of their
 * partitions. Local readers take the complete partitions meanwhile. Thread-safe.
 */
final class RangeDownload {
  private final SegmentId sourceId;
  private final Range range;
  private final StoredSegment copy;
  private final SegmentIndex.Builder indexBuilder = new SegmentIndex.Builder();
  private CompletableFuture<Void> nextPage = new CompletableFuture<>();
  private @Nullable PartialCopy contents;
  private int frameCount;

  /** All frames of the earlier partitions have arrived. */
  private int completeEndPartition;

  RangeDownload(SegmentId sourceId, Range range, StoredSegment copy) {
    this.sourceId = sourceId;
    this.range = range;
    this.copy = copy;
    completeEndPartition = range.firstPartition();
  }

  StoredSegment getCopy() {
    return copy;
  }

  synchronized ReadBlocks createRequest() {
    return new ReadBlocks(
        List.of(sourceId),
        new int[] {frameCount},
        range.firstPartition(),
        range.endPartition(),
        null,
        BlockFetcher.MAX_PAGE_BYTES,
        copy.getOptions().ioClass());
  }

  /** Stores the reply to {@link #createRequest}, and returns whether it was the last. */
  boolean appendPage(BlockPage page) throws IOException {
    if (page.header().error() != null) {
      throw new IOException(page.header().error());
    }
    for (ByteBuffer frames : page.frames()) {
      if (frames.hasRemaining()) {
        appendFrames(frames);
      }
    }
    boolean isLast = page.header().finishedCount() == 1;
    if (isLast) {
      sealCopy();
    }
    CompletableFuture<Void> finishedPage;
    synchronized (this) {
      completeEndPartition = isLast ? range.endPartition() : completeEndPartition;
      finishedPage = nextPage;
      nextPage = finishedPage.isDone() ? finishedPage : new CompletableFuture<>();
    }
    finishedPage.complete(null);
    return isLast;
  }

  private void appendFrames(ByteBuffer frames) throws IOException {
    long position = copy.getSizeBytes();
    int start = frames.arrayOffset() + frames.position();
    byte[] chunk =
        Arrays.copyOfRange(frames.array(), start, start + alignLength(frames.remaining()));
    copy.appendChunk(chunk);
    synchronized (this) {
      contents = null;
      while (frames.hasRemaining()) {
        Block block = BlockFrames.readFrame(frames);
        if (block == null) {
          throw new IOException("the checksum of a block of " + sourceId + " does not match");
        }
        int frameBytes = BlockFrames.HEADER_BYTES + block.length();
        indexBuilder.addFrame(block.partition(), position, frameBytes);
        position += frameBytes;
        frameCount++;
        completeEndPartition = block.partition();
      }
    }
  }

  private static int alignLength(int length) {
    return length + Math.floorMod(-length, DirectWriter.ALIGNMENT_BYTES);
  }

  private void sealCopy() {
    SegmentIndex index;
    synchronized (this) {
      index = indexBuilder.build();
    }
    ByteSink trailer = new ByteSink();
    index.writeTrailer(trailer);
    byte[] chunk = new byte[alignLength(trailer.getSize())];
    System.arraycopy(
        trailer.getBytes(), 0, chunk, chunk.length - trailer.getSize(), trailer.getSize());
    copy.appendChunk(chunk);
    copy.seal(index);
  }

  /** Fails the current and later calls of {@link #awaitPartitions} that would have to wait. */
  void failReaders(Throwable cause) {
    CompletableFuture<Void> pendingPage;
    synchronized (this) {
      pendingPage = nextPage;
      nextPage = CompletableFuture.failedFuture(cause);
    }
    pendingPage.completeExceptionally(cause);
  }

  synchronized boolean hasPartitions(int endPartition) {
    return endPartition <= completeEndPartition;
  }

  /** Completes when {@link #hasPartitions} is true. */
  CompletableFuture<Void> awaitPartitions(int endPartition) {
    CompletableFuture<Void> page;
    synchronized (this) {
      if (hasPartitions(endPartition)) {
        return CompletableFuture.completedFuture(null);
      }
      page = nextPage;
    }
    return page.thenCompose(_ -> awaitPartitions(endPartition));
  }

  /** Returns the frames that have arrived, if they include all before {@code endPartition}. */
  synchronized SegmentContents getContents(int endPartition) throws IOException {
    if (!hasPartitions(endPartition)) {
      throw new IOException("%s lacks partition %d".formatted(copy.getId(), endPartition - 1));
    }
    if (contents == null) {
      contents = new PartialCopy(copy);
      contents.setIndex(indexBuilder.build());
    }
    return contents;
  }

  private static final class PartialCopy extends SegmentContents {
    private final StoredSegment copy;

    PartialCopy(StoredSegment copy) {
      this.copy = copy;
    }

    @Override
    @Nullable ByteBuffer readCached(long position, int length) {
      return copy.readCached(position, length);
    }

    @Override
    BlobReader openReader() throws IOException {
      return copy.openReader();
    }

    @Override
    @Nullable PageCacheFile tryOpenFile() {
      return copy.tryOpenFile();
    }
  }
}
