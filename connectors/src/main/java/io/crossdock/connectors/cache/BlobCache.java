package io.crossdock.connectors.cache;

import io.crossdock.storage.IoClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link ShardStore}, as scans and table writes use it. Thread-safe. */
public interface BlobCache {
  /** Receives the bytes of a new file in order, from one thread at a time. */
  interface FileCopy {
    /** {@code rowGroupOffsets} has all row groups that start up to the end of the bytes. Blocks. */
    void appendBytes(byte[] bytes, int offset, int length, List<Long> rowGroupOffsets);

    /** Called once the file is durable in the blob store. Never blocks. */
    void finishFile();
  }

  /** For scans and writes of local files only. */
  BlobCache DISABLED =
      new BlobCache() {
        @Override
        public boolean recordScan(Section section, IoClass ioClass) {
          return true;
        }

        @Override
        public CompletableFuture<Void> readRanges(
            Section section, List<RangeRead> reads, IoClass ioClass, String jobId) {
          throw new IllegalStateException("there is no shard store to read " + section);
        }

        @Override
        public @Nullable FileCopy startWriteThrough(
            Blob blob, int rowGroupsPerSplit, IoClass ioClass) {
          return null;
        }
      };

  /**
   * Counts a scan of {@code section}, also one that finds its columns in memory. Never blocks.
   *
   * @return whether this worker will probably scan the section again
   */
  boolean recordScan(Section section, IoClass ioClass);

  /**
   * Fills {@code reads} from the local disk, a replica or the blob store. Fails only if the blob
   * store does, or with a {@link java.nio.file.NoSuchFileException} if no replica supplies a
   * derived object. Never blocks.
   */
  CompletableFuture<Void> readRanges(
      Section section, List<RangeRead> reads, IoClass ioClass, String jobId);

  /** Returns null if the new {@code blob}, whose location is unique, is not worth storing. */
  @Nullable FileCopy startWriteThrough(Blob blob, int rowGroupsPerSplit, IoClass ioClass);
}
