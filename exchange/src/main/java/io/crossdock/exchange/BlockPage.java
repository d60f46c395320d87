package io.crossdock.exchange;

import io.crossdock.exchange.SegmentMessage.PageHeader;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.DirectWriter;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.PageCacheFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link ReadBlocks}. Each buffer holds whole frames, not yet verified. */
record BlockPage(PageHeader header, List<ByteBuffer> frames) {
  /** Finds the copy of a requested segment, or throws if there is none. Must not block. */
  interface SegmentLookup {
    SegmentContents getSegment(SegmentId id) throws IOException;
  }

  /**
   * Answers on the calling thread if every frame is in the heap or the page cache, and otherwise on
   * an I/O thread.
   */
  static CompletableFuture<BlockPage> read(
      ReadBlocks request, SegmentLookup lookup, IoScheduler ioScheduler) {
    BlockPage cachedPage = new Builder(request, false).build(lookup);
    if (cachedPage != null) {
      return CompletableFuture.completedFuture(cachedPage);
    }
    return ioScheduler.submit(
        request.ioClass(), () -> Objects.requireNonNull(new Builder(request, true).build(lookup)));
  }

  /** Answers from a segment that may be in S3. */
  static CompletableFuture<BlockPage> readBlob(
      ReadBlocks request, SegmentContents.Blob blob, IoScheduler ioScheduler) {
    return ioScheduler.submitRemote(
        request.ioClass(),
        "",
        () -> Objects.requireNonNull(new Builder(request, true).build(_ -> blob)));
  }

  private interface RangeReader {
    boolean tryRead(long position, byte[] destination, int offset, int length) throws IOException;
  }

  private static final class Builder {
    private enum Outcome {
      SEGMENT_FINISHED,
      PAGE_FULL,
      WOULD_BLOCK
    }

    private final ReadBlocks request;
    private final boolean mayBlock;
    private final int[] frameCounts;
    private final List<ByteBuffer> frames = new ArrayList<>();
    private long pageBytes;

    Builder(ReadBlocks request, boolean mayBlock) {
      this.request = request;
      this.mayBlock = mayBlock;
      frameCounts = new int[request.segments().size()];
    }

    /** Returns null if the page needs I/O and {@code mayBlock} is false. */
    @Nullable BlockPage build(SegmentLookup lookup) {
      int segmentIndex = 0;
      String error = null;
      try {
        for (; segmentIndex < frameCounts.length; segmentIndex++) {
          Outcome outcome =
              addFrames(segmentIndex, lookup.getSegment(request.segments().get(segmentIndex)));
          if (outcome == Outcome.WOULD_BLOCK) {
            return null;
          }
          if (outcome == Outcome.PAGE_FULL) {
            break;
          }
        }
      } catch (IOException e) {
        error = e.toString();
      }
      return new BlockPage(new PageHeader(frameCounts, segmentIndex, error), frames);
    }

    private Outcome addFrames(int segmentIndex, SegmentContents segment) throws IOException {
      SegmentIndex fullIndex =
          mayBlock
              ? segment.loadIndexRange(request.firstPartition(), request.endPartition())
              : segment.getCachedIndex();
      if (fullIndex == null) {
        return Outcome.WOULD_BLOCK;
      }
      int[] blockNumbers = request.blockNumbers();
      int[] partitions = request.partitions();
      SegmentIndex index =
          blockNumbers != null
              ? fullIndex.selectFrames(request.firstPartition(), blockNumbers)
              : partitions != null ? fullIndex.selectPartitions(partitions) : fullIndex;
      int first =
          index.findFirstFrame(request.firstPartition()) + request.skipCounts()[segmentIndex];
      int rangeEnd = index.findFirstFrame(request.endPartition());
      int end = first;
      while (end < rangeEnd
          && (pageBytes == 0 || pageBytes + index.lengths()[end] <= request.maxBytes())) {
        pageBytes += index.lengths()[end++];
      }

      ByteBuffer[] buffers = new ByteBuffer[end - first];
      List<Integer> uncachedFrames = new ArrayList<>();
      for (int frame = first; frame < end; frame++) {
        ByteBuffer cached = segment.readCached(index.positions()[frame], index.lengths()[frame]);
        if (cached != null) {
          buffers[frame - first] = cached;
        } else {
          uncachedFrames.add(frame);
        }
      }
      if (!uncachedFrames.isEmpty()) {
        uncachedFrames.sort(Comparator.comparingLong(frame -> index.positions()[frame]));
        if (!tryReadFrames(segment, index, uncachedFrames, buffers, first)) {
          return Outcome.WOULD_BLOCK;
        }
      }
      Collections.addAll(frames, buffers);
      frameCounts[segmentIndex] = buffers.length;
      return end < rangeEnd ? Outcome.PAGE_FULL : Outcome.SEGMENT_FINISHED;
    }

    private boolean tryReadFrames(
        SegmentContents segment,
        SegmentIndex index,
        List<Integer> frames,
        ByteBuffer[] buffers,
        int firstFrame)
        throws IOException {
      if (!mayBlock) {
        try (PageCacheFile file = segment.tryOpenFile()) {
          return file != null && tryReadRuns(file::tryRead, index, frames, buffers, firstFrame);
        }
      }
      try (BlobReader reader = segment.openReader()) {
        RangeReader blockingReader =
            (position, destination, offset, length) -> {
              reader.readFully(position, destination, offset, length);
              return true;
            };
        return tryReadRuns(blockingReader, index, frames, buffers, firstFrame);
      }
    }

    /** Reads frames in file order, with one call for each run that only padding interrupts. */
    private static boolean tryReadRuns(
        RangeReader reader,
        SegmentIndex index,
        List<Integer> frames,
        ByteBuffer[] buffers,
        int firstFrame)
        throws IOException {
      for (int runFirst = 0; runFirst < frames.size(); ) {
        long start = index.positions()[frames.get(runFirst)];
        long end = start;
        int runEnd = runFirst;
        for (;
            runEnd < frames.size()
                && index.positions()[frames.get(runEnd)] - end < DirectWriter.ALIGNMENT_BYTES;
            runEnd++) {
          end = index.positions()[frames.get(runEnd)] + index.lengths()[frames.get(runEnd)];
        }
        byte[] bytes = new byte[(int) (end - start)];
        if (!reader.tryRead(start, bytes, 0, bytes.length)) {
          return false;
        }
        for (int frame : frames.subList(runFirst, runEnd)) {
          buffers[frame - firstFrame] =
              ByteBuffer.wrap(
                  bytes, (int) (index.positions()[frame] - start), index.lengths()[frame]);
        }
        runFirst = runEnd;
      }
      return true;
    }
  }
}
