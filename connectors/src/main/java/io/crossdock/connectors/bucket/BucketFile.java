package io.crossdock.connectors.bucket;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.encoding.ByteSink;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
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
  public record Chunk(long offset, int length, int checksum, long min, long max) {}

  /** The rows of one batch. */
  public record Block(int rowCount, List<Chunk> chunks) {}

  /** Everything that a reader needs besides the file. */
  public record Index(
      CopyPart part,
      int bucket,
      long sizeBytes,
      List<List<Block>> blocksByPartition,
      List<ScalarValue> runValues) {
    public Index withPart(CopyPart equalPart) {
      return new Index(equalPart, bucket, sizeBytes, blocksByPartition, runValues);
    }
  }

  /** The file has the run column as indexes into these values. */
  final @Nullable FlatVector runValues;

  final MemorySegment bytes;
  private final Index index;
  private final long rowCount;
  private final Path path;
  private final Arena arena = Arena.ofShared();
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Blocks. */
  public BucketFile(Path path, Index index) throws IOException {
    this.path = path;
    this.index = index;
    TableColumn runColumn = index.part().runColumn();
    runValues = runColumn == null ? null : FlatVector.create(runColumn.type());
    for (ScalarValue value : index.runValues()) {
      value.appendTo(requireNonNull(runValues));
    }
    rowCount =
        index.blocksByPartition().stream().flatMap(List::stream).mapToLong(Block::rowCount).sum();
    try (FileChannel channel = FileChannel.open(path)) {
      bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, index.sizeBytes(), arena);
    }
  }

  public CopyPart getPart() {
    return index.part();
  }

  public int getBucket() {
    return index.bucket();
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getSizeBytes() {
    return bytes.byteSize();
  }

  public Index getIndex() {
    return index;
  }

  /** Extends a file that is not mapped yet. Blocks. */
  public static void appendBytes(Path path, byte[] bytes, int length, boolean syncs)
      throws IOException {
    try (FileOutputStream output = new FileOutputStream(path.toFile(), true)) {
      output.write(bytes, 0, length);
      if (syncs) {
        output.getChannel().force(false);
      }
    }
  }

  /** Blocks. */
  public byte[] readBytes(long position, int length) {
    return bytes.asSlice(position, length).toArray(ValueLayout.JAVA_BYTE);
  }

  /** Reads the whole file. Blocks. */
  public boolean hasValidChecksums() {
    ByteSink buffer = new ByteSink();
    return index.blocksByPartition().stream()
        .flatMap(List::stream)
        .flatMap(block -> block.chunks().stream())
        .allMatch(chunk -> readChunk(chunk, buffer.reserve(chunk.length())));
  }

  /** Returns false if the chunk is damaged. */
  boolean readChunk(Chunk chunk, byte[] destination) {
    try {
      MemorySegment.copy(
          bytes, ValueLayout.JAVA_BYTE, chunk.offset(), destination, 0, chunk.length());
    } catch (InternalError _) {
      // The JVM reports a truncated file or a failed disk read in this way.
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(destination, 0, chunk.length());
    return (int) checksum.getValue() == chunk.checksum();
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
