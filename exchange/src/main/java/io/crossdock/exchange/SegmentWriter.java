package io.crossdock.exchange;

import io.crossdock.storage.Counter;
import io.crossdock.storage.DirectWriter;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BlockCompression;
import io.crossdock.vector.encoding.BlockEncoder;
import io.crossdock.vector.encoding.ByteSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows into one segment. Not thread-safe; no method blocks. Each append makes its own
 * blocks, so callers pass many rows at a time, and wait for {@link #getBlockingFuture} between
 * appends.
 */
public final class SegmentWriter implements PartitionWriter, AutoCloseable {
  /** Chunks stay below half of G1's smallest region, so that they are not humongous objects. */
  static final int CHUNK_BYTES = 192 * 1024;

  private static final Counter SEALED_BYTES = Counter.forName("segment_sealed_bytes");

  /** A frame at the offset {@code start} of a chunk whose position is not yet known. */
  private record Frame(int partition, int start, int length) {}

  /** What the writers of one segment share. Guarded by its own lock until the seal. */
  private static final class Layout {
    final SegmentIndex.Builder indexBuilder = new SegmentIndex.Builder();
    final List<SegmentWriter> siblings = new ArrayList<>();
    long sizeBytes;
  }

  private final SegmentStore store;
  private final StoredSegment segment;
  private final Layout layout;
  private final List<Frame> chunkFrames = new ArrayList<>();
  private final ByteSink chunk = new ByteSink();
  private final long[] partitionBytes;
  private final long[] partitionRowCounts;
  private final Supplier<BlockCompression> compressionPolicy;
  private List<DataType> types;
  private BlockCompression compression;
  private BlockEncoder encoder;
  private @Nullable RangeHolders rangeHolders;
  private boolean isSealed;

  SegmentWriter(
      SegmentStore store,
      StoredSegment segment,
      List<DataType> types,
      int partitionCount,
      Supplier<BlockCompression> compressionPolicy) {
    this(store, segment, types, partitionCount, compressionPolicy, new Layout());
  }

  private SegmentWriter(
      SegmentStore store,
      StoredSegment segment,
      List<DataType> types,
      int partitionCount,
      Supplier<BlockCompression> compressionPolicy,
      Layout layout) {
    this.layout = layout;
    this.types = types;
    this.store = store;
    this.segment = segment;
    this.compressionPolicy = compressionPolicy;
    compression = compressionPolicy.get();
    encoder = new BlockEncoder(types, compression);
    partitionBytes = new long[partitionCount];
    partitionRowCounts = new long[partitionCount];
  }

  /**
   * Returns a writer of the same segment for another thread. Thread-safe. A sibling only appends,
   * and must have stopped before this writer is sealed.
   */
  public SegmentWriter createSibling() {
    SegmentWriter sibling =
        new SegmentWriter(store, segment, types, partitionBytes.length, compressionPolicy, layout);
    synchronized (layout) {
      layout.siblings.add(sibling);
    }
    return sibling;
  }

  /** Sets the column types of later rows, for a segment whose partitions differ in them. */
  public void setTypes(List<DataType> types) {
    this.types = types;
    encoder = new BlockEncoder(types, compression);
  }

  /** Makes the BACKGROUND replica of a large segment consist of copies on {@code holders}. */
  public void setRangeHolders(@Nullable RangeHolders holders) {
    rangeHolders = holders;
  }

  public long getPartitionBytes(int partition) {
    return partitionBytes[partition];
  }

  @Override
  public void appendBatch(int partition, RowBatch batch) {
    appendRange(partition, batch, 0, batch.rowCount());
  }

  /** Appends {@code count} consecutive rows of {@code batch}, which may have any number of rows. */
  public void appendRange(int partition, RowBatch batch, int offset, int count) {
    for (int done = 0; done < count; done += RowBatch.MAX_ROW_COUNT) {
      int rowCount = Math.min(count - done, RowBatch.MAX_ROW_COUNT);
      int start = BlockFrames.startFrame(chunk);
      encoder.encodeRange(batch, offset + done, rowCount, chunk);
      finishBlock(partition, start, rowCount);
    }
  }

  @Override
  public void appendRows(int partition, RowBatch batch, int[] rows, int offset, int count) {
    for (int done = 0; done < count; done += RowBatch.MAX_ROW_COUNT) {
      int rowCount = Math.min(count - done, RowBatch.MAX_ROW_COUNT);
      int start = BlockFrames.startFrame(chunk);
      encoder.encodeRows(batch, rows, offset + done, rowCount, chunk);
      finishBlock(partition, start, rowCount);
    }
  }

  private void finishBlock(int partition, int start, int rowCount) {
    int frameLength = BlockFrames.finishFrame(chunk, start, partition);
    chunkFrames.add(new Frame(partition, start, frameLength));
    partitionBytes[partition] += BlockFrames.HEADER_BYTES + encoder.getUncompressedBytes();
    partitionRowCounts[partition] += rowCount;
    storeChunkIfFull();
  }

  private void storeChunkIfFull() {
    if (chunk.getSize() >= CHUNK_BYTES) {
      padChunk(0);
      storeChunk();
      BlockCompression requested = compressionPolicy.get();
      if (requested.compareTo(compression) > 0) {
        compression = requested;
        setTypes(types);
      }
    }
  }

  /** Adds zeros so that the chunk is aligned after {@code trailerBytes} more bytes. */
  private void padChunk(int trailerBytes) {
    int start =
        chunk.allocate(
            Math.floorMod(-(chunk.getSize() + trailerBytes), DirectWriter.ALIGNMENT_BYTES));
    Arrays.fill(chunk.getBytes(), start, chunk.getSize(), (byte) 0);
  }

  private void storeChunk() {
    byte[] bytes = chunk.toByteArray();
    synchronized (layout) {
      indexFrames();
      segment.appendChunk(bytes);
      layout.sizeBytes += bytes.length;
    }
    chunk.clear();
  }

  /** Requires that this writer's chunk is the next one of the segment. */
  private void indexFrames() {
    for (Frame frame : chunkFrames) {
      layout.indexBuilder.addFrame(
          frame.partition(), layout.sizeBytes + frame.start(), frame.length());
    }
    chunkFrames.clear();
  }

  /** Takes the sizes and the last frames of {@code sibling}, so that a small segment is inline. */
  private void absorbSibling(SegmentWriter sibling) {
    for (Frame frame : sibling.chunkFrames) {
      chunkFrames.add(
          new Frame(frame.partition(), chunk.getSize() + frame.start(), frame.length()));
    }
    chunk.write(sibling.chunk.getBytes(), 0, sibling.chunk.getSize());
    for (int partition = 0; partition < partitionBytes.length; partition++) {
      partitionBytes[partition] += sibling.partitionBytes[partition];
      partitionRowCounts[partition] += sibling.partitionRowCounts[partition];
    }
    storeChunkIfFull();
  }

  /**
   * Returns a future if too many bytes wait for the disk, and otherwise null. Also valid after
   * {@link #seal}. The future fails if the disk is full or has failed.
   */
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return segment.getBlockingFuture();
  }

  /** Makes the segment readable. It then exists until it is deleted from the store. */
  public SealedSegment seal() {
    layout.siblings.forEach(this::absorbSibling);
    indexFrames();
    SegmentIndex index = layout.indexBuilder.build();
    if (layout.sizeBytes == 0
        && chunk.getSize() + index.getTrailerBytes() <= segment.getOptions().inlineLimitBytes()) {
      index.writeTrailer(chunk);
      SegmentRef ref = new SegmentRef(segment.getId(), List.of(), null, chunk.toByteArray());
      close();
      return new SealedSegment(
          ref, partitionBytes, partitionRowCounts, CompletableFuture.completedFuture(ref));
    }
    padChunk(index.getTrailerBytes());
    index.writeTrailer(chunk);
    storeChunk();
    segment.seal(index);
    isSealed = true;
    if (segment.getOptions().ioClass() != IoClass.CHECKPOINT) {
      SEALED_BYTES.add(layout.sizeBytes);
    }
    return store.startCopies(segment, rangeHolders, partitionBytes, partitionRowCounts);
  }

  /** Deletes the segment unless it was sealed. */
  @Override
  public void close() {
    if (!isSealed) {
      store.deleteSegment(segment.getId());
    }
  }
}
