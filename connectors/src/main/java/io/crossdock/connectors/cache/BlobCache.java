package io.crossdock.connectors.cache;

import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.storage.IoClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The cache of remote files, as scans and table writes use it. Thread-safe. It never changes a
 * result: what it cannot supply, the caller reads from the blob store.
 */
public interface BlobCache {
  /** Receives the bytes of a new file in order, from one thread at a time. The methods block. */
  interface FileCopy {
    void appendBytes(byte[] bytes, int offset, int length);

    /** Called once the file is durable in the blob store. */
    void finishFile(List<Long> rowGroupOffsets);
  }

  /** A cache that stores nothing. */
  BlobCache DISABLED =
      new BlobCache() {
        @Override
        public boolean recordScan(Section section, IoClass ioClass) {
          return true;
        }

        @Override
        public CompletableFuture<Boolean> loadRanges(
            Section section, List<ByteRange> ranges, IoClass ioClass, String jobId) {
          return CompletableFuture.completedFuture(false);
        }

        @Override
        public CompletableFuture<Void> copyFromOwners(Blob blob, IoClass ioClass) {
          return CompletableFuture.allOf();
        }

        @Override
        public boolean tryRead(
            Blob blob, long position, byte[] destination, int offset, int length) {
          return false;
        }

        @Override
        public @Nullable FileCopy startWriteThrough(
            String location, int rowGroupsPerSplit, IoClass ioClass) {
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
   * Brings {@code ranges} to the local disk if they are admitted, and gives whether they are there.
   * The future fails only if the blob store does. Never blocks.
   */
  CompletableFuture<Boolean> loadRanges(
      Section section, List<ByteRange> ranges, IoClass ioClass, String jobId);

  /** Brings to the local disk what the owners of a small object have of it. Never blocks. */
  CompletableFuture<Void> copyFromOwners(Blob blob, IoClass ioClass);

  /** Reads from the local disk. Returns false if a part of the range is missing or corrupt. */
  boolean tryRead(Blob blob, long position, byte[] destination, int offset, int length);

  /** Returns whether the local disk has all of {@code ranges}. Never blocks. */
  default boolean hasRanges(Blob blob, List<ByteRange> ranges) {
    return false;
  }

  /** Like {@link #tryRead}, but also returns false instead of waiting for the disk. */
  default boolean tryReadInline(
      Blob blob, long position, byte[] destination, int offset, int length) {
    return false;
  }

  /** Returns null if the new file at the unique {@code location} is not worth caching. */
  @Nullable FileCopy startWriteThrough(String location, int rowGroupsPerSplit, IoClass ioClass);
}
