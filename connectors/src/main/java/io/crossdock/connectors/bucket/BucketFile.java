package io.crossdock.connectors.bucket;

import io.crossdock.plan.table.CopyPart;
import io.crossdock.vector.FlatVector;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One bucket of a {@link CopyPart}, in a mapped file. The file has the partitions in order, and
 * each partition the blocks of one column after those of another. The index is only in memory,
 * because no bucket survives a restart. Thread-safe.
 */
public final class BucketFile {
  /**
   * The values of one column in one block.
   *
   * @param min with {@code max}, the bounds of integers without NULLs; otherwise above {@code max}
   */
  record Chunk(long offset, int length, int checksum, long min, long max) {}

  /** The rows of one batch. */
  record Block(int rowCount, List<Chunk> chunks) {}

  final List<List<Block>> blocksByPartition;

  /** The file has the run column as indexes into these values. */
  final @Nullable FlatVector runValues;

  final MemorySegment bytes;
  private final CopyPart part;
  private final int bucket;
  private final long rowCount;
  private final Path path;
  private final Arena arena = Arena.ofShared();
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Blocks. */
  BucketFile(
      CopyPart part,
      int bucket,
      Path path,
      List<List<Block>> blocksByPartition,
      @Nullable FlatVector runValues)
      throws IOException {
    this.part = part;
    this.bucket = bucket;
    this.path = path;
    this.blocksByPartition = blocksByPartition;
    this.runValues = runValues;
    rowCount = blocksByPartition.stream().flatMap(List::stream).mapToLong(Block::rowCount).sum();
    try (FileChannel channel = FileChannel.open(path)) {
      bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }
  }

  public CopyPart getPart() {
    return part;
  }

  public int getBucket() {
    return bucket;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getSizeBytes() {
    return bytes.byteSize();
  }

  /** Returns false if the file is no longer mapped. */
  public boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      arena.close();
    }
  }

  /** Called once, by the owner. Scans that have retained the file can finish. Blocks. */
  public void deleteFile() throws IOException {
    release();
    Files.deleteIfExists(path);
  }
}
