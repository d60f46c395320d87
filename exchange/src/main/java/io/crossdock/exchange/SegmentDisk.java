package io.crossdock.exchange;

import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.DirectWriter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.LocalFiles;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of a worker's segment files: space accounting and the choice of write method. */
final class SegmentDisk {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDisk.class);

  /** The unsynced bytes that may be in the page cache. Further writes use direct I/O. */
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;

  /** Free space of the file system that only checkpoints may use. */
  private static final long RESERVED_FREE_BYTES = 256 << 20;

  private final Path directory;
  private final FileStore fileStore;
  private final long limitBytes;
  private final DirectWriter directWriter;
  private final BlobStore localFiles = BlobStores.create(null);
  private final AtomicLong nextFileNumber = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong unsyncedBytes = new AtomicLong();

  /**
   * Empties {@code directory}. The files of an earlier process were not synced or are also in the
   * blob store, and the masters have invalidated them.
   */
  SegmentDisk(Path directory, long limitBytes) throws IOException {
    this.directory = directory;
    this.limitBytes = limitBytes;
    LocalFiles.deleteRecursively(directory);
    Files.createDirectories(directory);
    fileStore = Files.getFileStore(directory);
    directWriter = new DirectWriter(directory);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  SegmentFile createFile(SegmentId id) {
    return new SegmentFile(
        directory.resolve(id.jobId() + "~" + id.name() + "~" + nextFileNumber.incrementAndGet()));
  }

  /** One file. It exists from its first write. Writes and the deletion exclude each other. */
  final class SegmentFile {
    private final Path path;
    private long sizeBytes;
    private long ownUnsyncedBytes;
    private boolean isDeleted;

    private SegmentFile(Path path) {
      this.path = path;
    }

    synchronized void append(List<byte[]> chunks, IoClass ioClass, boolean needsSync)
        throws IOException {
      if (isDeleted) {
        return;
      }
      long position = sizeBytes;
      if (position == 0 && !Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      long length = chunks.stream().mapToLong(chunk -> chunk.length).sum();
      reserveSpace(length, ioClass);
      sizeBytes += length;
      if (needsSync) {
        DirectWriter.writeBuffered(path, position, chunks, true);
      } else if (unsyncedBytes.get() + length <= MAX_UNSYNCED_BYTES) {
        unsyncedBytes.addAndGet(length);
        ownUnsyncedBytes += length;
        DirectWriter.writeBuffered(path, position, chunks, false);
      } else {
        directWriter.write(path, position, chunks);
      }
    }

    BlobReader openReader() throws IOException {
      return localFiles.openReader(path.toString());
    }

    synchronized void delete() {
      isDeleted = true;
      usedBytes.addAndGet(-sizeBytes);
      unsyncedBytes.addAndGet(-ownUnsyncedBytes);
      sizeBytes = 0;
      ownUnsyncedBytes = 0;
      try {
        Files.deleteIfExists(path);
      } catch (IOException e) {
        LOG.warn("Cannot delete segment file {}", path, e);
      }
    }
  }

  /** Checkpoints may use the whole limit, shuffles and spills 90% of it, and replicas 70%. */
  private void reserveSpace(long length, IoClass ioClass) throws IOException {
    long classLimitBytes =
        switch (ioClass) {
          case CHECKPOINT -> limitBytes;
          case QUERY, BATCH -> limitBytes / 10 * 9;
          case REPLICATION -> limitBytes / 10 * 7;
        };
    long freeBytes =
        fileStore.getUsableSpace() - (ioClass == IoClass.CHECKPOINT ? 0 : RESERVED_FREE_BYTES);
    if (usedBytes.addAndGet(length) > classLimitBytes || freeBytes < length) {
      throw new QueryException(
          SqlState.DISK_FULL,
          "the exchange store in %s is full: it holds %d bytes, its limit for class %s is %d bytes, and the file system has %d bytes available to it"
              .formatted(
                  directory,
                  usedBytes.addAndGet(-length),
                  ioClass,
                  classLimitBytes,
                  Math.max(0, freeBytes)));
    }
  }
}
