package io.crossdock.exchange;

import com.sun.management.OperatingSystemMXBean;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.DirectWriter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.LocalFiles;
import io.crossdock.storage.PageCacheFile;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of a worker's segment files: space accounting and the choice of write method. */
final class SegmentDisk {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDisk.class);

  /** The unsynced bytes that may be in the page cache. Further writes use direct I/O. */
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;

  /**
   * The same for interactive queries. Their segments are usually deleted before the kernel writes
   * them back, and then cost no disk I/O at all.
   */
  private static final long MAX_UNSYNCED_QUERY_BYTES =
      Math.min(
          1L << 30,
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              / 64);

  /** The free space of the file system that each I/O class leaves to the one before it. */
  private static final long RESERVED_FREE_BYTES = 128 << 20;

  /** Replicas are evicted this early, because other writers reserve space concurrently. */
  private static final long MAX_EVICTION_MARGIN_BYTES = 32 << 20;

  private final Path directory;
  private final FileStore fileStore;
  private final long limitBytes;
  private final DirectWriter directWriter;
  private final DiskGate gate = new DiskGate();
  private final AtomicLongArray usedBytesByClass = new AtomicLongArray(IoClass.values().length);
  private final AtomicLongArray writtenBytesByClass = new AtomicLongArray(IoClass.values().length);
  private final BlobStore localFiles = BlobStores.create(null);
  private final AtomicLong nextFileNumber = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private final JobDiskUsage jobUsage = new JobDiskUsage(System::nanoTime);
  private final AtomicLong unsyncedQueryBytes = new AtomicLong();
  private final AtomicLong unsyncedOtherBytes = new AtomicLong();

  /** The value of {@code usedBytes} at which the file system would be full, as last measured. */
  private volatile long fileSystemLimitBytes;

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
    measureFreeSpace();
  }

  /** Updates the free space, which other processes change too. Blocks. */
  void measureFreeSpace() {
    try {
      createDirectoryIfMissing();
      fileSystemLimitBytes = fileStore.getUsableSpace() + usedBytes.get();
    } catch (IOException e) {
      LOG.warn("Cannot measure the free space of {}: {}", directory, e.toString());
    }
  }

  private void createDirectoryIfMissing() throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  long getUsedBytes(IoClass ioClass) {
    return usedBytesByClass.get(ioClass.ordinal());
  }

  long getWrittenBytes(IoClass ioClass) {
    return writtenBytesByClass.get(ioClass.ordinal());
  }

  SegmentFile createFile(SegmentId id, IoClass ioClass) {
    return new SegmentFile(
        directory.resolve(id.jobId() + "~" + id.name() + "~" + nextFileNumber.incrementAndGet()),
        ioClass);
  }

  /** One file. It exists from its first write. Writes and the deletion exclude each other. */
  final class SegmentFile {
    private final Path path;
    private final IoClass ioClass;
    private final AtomicLong unsyncedBytes;
    private final long maxUnsyncedBytes;
    private long sizeBytes;
    private long ownUnsyncedBytes;
    private boolean isDeleted;

    private SegmentFile(Path path, IoClass ioClass) {
      this.path = path;
      this.ioClass = ioClass;
      unsyncedBytes = ioClass == IoClass.QUERY ? unsyncedQueryBytes : unsyncedOtherBytes;
      maxUnsyncedBytes = ioClass == IoClass.QUERY ? MAX_UNSYNCED_QUERY_BYTES : MAX_UNSYNCED_BYTES;
    }

    /** Returns whether the chunks stay unsynced in the page cache. */
    synchronized boolean append(List<byte[]> chunks, boolean needsSync) throws IOException {
      if (isDeleted) {
        return false;
      }
      long previousUnsyncedBytes = ownUnsyncedBytes;
      long position = sizeBytes;
      createDirectoryIfMissing();
      long length = chunks.stream().mapToLong(chunk -> chunk.length).sum();

      sizeBytes += length;
      if (needsSync) {
        gate.runSyncedWrite(() -> DirectWriter.writeBuffered(path, position, chunks, true));
      } else if (unsyncedBytes.get() + length <= maxUnsyncedBytes) {
        unsyncedBytes.addAndGet(length);
        ownUnsyncedBytes += length;
        DirectWriter.writeBuffered(path, position, chunks, false);
      } else if (ioClass == IoClass.QUERY) {
        directWriter.write(path, position, chunks);
      } else {
        gate.runBulkWrite(() -> directWriter.write(path, position, chunks));
      }
      writtenBytesByClass.addAndGet(ioClass.ordinal(), length);
      return ownUnsyncedBytes > previousUnsyncedBytes;
    }

    BlobReader openReader() throws IOException {
      return localFiles.openReader(path.toString());
    }

    @Nullable PageCacheFile tryOpenFile() {
      return PageCacheFile.tryOpen(path);
    }

    synchronized void delete() {
      isDeleted = true;

      unsyncedBytes.addAndGet(-ownUnsyncedBytes);
      ownUnsyncedBytes = 0;
      try {
        Files.deleteIfExists(path);
      } catch (IOException e) {
        LOG.warn("Cannot delete segment file {}", path, e);
      }
    }
  }

  /**
   * Returns how many bytes of background replicas must be deleted before {@link #reserveSpace} can
   * succeed; 0 if that is unnecessary or would not suffice.
   */
  long getEvictionBytes(String jobId, long length, IoClass ioClass) {
    long headroomBytes = ioClass == IoClass.QUERY ? jobUsage.getBytes(jobId) + length : 0;
    long missingBytes = usedBytes.get() + length + headroomBytes - getClassLimitBytes(ioClass);
    return ioClass == IoClass.REPLICATION || missingBytes > getUsedBytes(IoClass.REPLICATION)
        ? 0
        : Math.clamp(
            missingBytes + Math.min(MAX_EVICTION_MARGIN_BYTES, limitBytes / 20),
            0,
            getUsedBytes(IoClass.REPLICATION));
  }

  private long getClassLimitBytes(IoClass ioClass) {
    int limitPercent =
        switch (ioClass) {
          case CHECKPOINT -> 100;
          case QUERY -> 95;
          case BATCH -> 85;
          case REPLICATION -> 70;
        };
    return Math.min(
        limitBytes / 100 * limitPercent,
        fileSystemLimitBytes - RESERVED_FREE_BYTES * ioClass.ordinal());
  }

  /**
   * Reserves space before the bytes are written, so that a full disk fails the writer and does not
   * lose a sealed segment. Never blocks.
   */
  void reserveSpace(String jobId, long length, IoClass ioClass) {
    long classLimitBytes = getClassLimitBytes(ioClass);
    if (usedBytes.addAndGet(length) > classLimitBytes) {
      throw createDiskFullError(
          jobId,
          ioClass,
          jobUsage.getBytes(jobId) + length,
          "the exchange store in %s is full: it holds %d bytes, and its disk limit and the free space allow %d bytes for class %s"
              .formatted(
                  directory, usedBytes.addAndGet(-length), Math.max(0, classLimitBytes), ioClass));
    }
    usedBytesByClass.addAndGet(ioClass.ordinal(), length);
    if (isJobOutput(ioClass)) {
      long jobBytes = jobUsage.addBytes(jobId, length);
      // A query leaves as much space as it holds, so that one with a huge output fails no other.
      if (ioClass == IoClass.QUERY && jobBytes > classLimitBytes - usedBytes.get()) {
        releaseSpace(jobId, length, ioClass);
        throw createDiskFullError(
            jobId,
            ioClass,
            jobBytes,
            "the query needs %d bytes in %s, more than half of the space available to it; a job with workload_class 'batch' has no such limit"
                .formatted(jobBytes, directory));
      }
    }
  }

  private static boolean isJobOutput(IoClass ioClass) {
    return ioClass == IoClass.QUERY || ioClass == IoClass.BATCH;
  }

  private QueryException createDiskFullError(
      String jobId, IoClass ioClass, long jobBytes, String message) {
    return isJobOutput(ioClass) && jobUsage.recordFailure(jobId, jobBytes)
        ? new DiskContentionException(message)
        : new QueryException(SqlState.DISK_FULL, message);
  }

  void releaseSpace(String jobId, long length, IoClass ioClass) {
    usedBytes.addAndGet(-length);
    usedBytesByClass.addAndGet(ioClass.ordinal(), -length);
    if (isJobOutput(ioClass)) {
      jobUsage.addBytes(jobId, -length);
    }
  }
}
