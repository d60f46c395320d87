package io.crossdock.worker.staging;

import com.google.common.util.concurrent.Striped;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.storage.FileBatch;
import io.crossdock.storage.LocalFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The batches on one worker's disk, one file each. Thread-safe; methods block. */
final class BatchStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchStore.class);

  /** Bounds the backlog of an outage of the blob store, and the time of a restart. */
  static final long DEFAULT_QUOTA_BYTES = 4L << 30;

  /** About the heap of one file in the index. */
  private static final int HEAP_BYTES_PER_FILE = 1024;

  /** The batches use at most one part of the free disk, and leave the rest to other data. */
  private static final int RESERVED_PART_COUNT = 3;

  private record StoredFile(BatchId batchId, FileBatch.Entry entry) {}

  private record Batch(List<FileBatch.Entry> entries, long sizeBytes) {}

  private final Path directory;
  private final long quotaBytes;
  private final long maxFileCount = Runtime.getRuntime().maxMemory() / 8 / HEAP_BYTES_PER_FILE;
  private final Map<BatchId, Batch> batches = new ConcurrentHashMap<>();
  private final Map<String, StoredFile> filesByLocation = new ConcurrentHashMap<>();
  private final AtomicLong sizeBytes = new AtomicLong();
  private final Striped<Lock> locks = Striped.lock(64);

  /** Verifies the existing batches, and deletes the damaged and unfinished ones. */
  BatchStore(Path directory, long quotaBytes) throws IOException {
    this.directory = directory;
    this.quotaBytes = quotaBytes;
    if (!Files.exists(directory)) {
      return;
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        try {
          byte[] batch = Files.readAllBytes(path);
          FileBatch.decodeFiles(batch);
          addToIndex(BatchId.parse(path.getFileName().toString()), batch);
        } catch (FileBatch.DamageException | IllegalArgumentException e) {
          LOGGER.warn("Deleting the staged batch {}: {}", path, e.getMessage());
          Files.delete(path);
        }
      }
    }
  }

  Set<BatchId> listIds() {
    return Set.copyOf(batches.keySet());
  }

  /** Returns when the batch is durable. Throws if it exceeds the quota. */
  void putBatch(BatchId id, byte[] batch) throws IOException {
    if (!Files.exists(directory)) {
      LocalFiles.createDurableDirectories(directory);
    }
    long totalBytes = sizeBytes.get() + batch.length;
    if (totalBytes > quotaBytes
        || totalBytes > directory.toFile().getUsableSpace() / RESERVED_PART_COUNT
        || filesByLocation.size() >= maxFileCount) {
      throw new IOException(
          "the quota is full, with %d bytes in %d staged files"
              .formatted(sizeBytes.get(), filesByLocation.size()));
    }
    Lock lock = locks.get(id);
    lock.lock();
    try {
      if (!batches.containsKey(id)) {
        writeBatch(id, batch);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns null if the batch is absent. A damaged one is deleted. */
  byte @Nullable [] readBatch(BatchId id) throws IOException {
    if (!batches.containsKey(id)) {
      return null;
    }
    try {
      byte[] batch = Files.readAllBytes(getPath(id));
      FileBatch.decodeFiles(batch);
      return batch;
    } catch (IOException e) {
      discardUnreadable(id, e);
      return null;
    }
  }

  /** Returns -1 if no batch has the file. */
  int getFileSize(String location) {
    StoredFile file = filesByLocation.get(location);
    return file == null ? -1 : file.entry().length();
  }

  /** Returns null if no batch has the file. A damaged batch is deleted. */
  byte @Nullable [] readFile(String location) throws IOException {
    StoredFile file = filesByLocation.get(location);
    if (file == null) {
      return null;
    }
    try (FileChannel channel = FileChannel.open(getPath(file.batchId()))) {
      byte[] content = new byte[file.entry().length()];
      LocalFiles.readFully(channel, file.entry().position(), content, 0, content.length);
      return file.entry().verifyContent(content);
    } catch (IOException e) {
      discardUnreadable(file.batchId(), e);
      return null;
    }
  }

  void deleteBatch(BatchId id) throws IOException {
    Lock lock = locks.get(id);
    lock.lock();
    try {
      Batch batch = batches.remove(id);
      if (batch != null) {
        batch
            .entries()
            .forEach(entry -> filesByLocation.remove(entry.location(), new StoredFile(id, entry)));
        sizeBytes.addAndGet(-batch.sizeBytes());
        Files.deleteIfExists(getPath(id));
      }
    } finally {
      lock.unlock();
    }
  }

  private void writeBatch(BatchId id, byte[] batch) throws IOException {
    Path path = getPath(id);
    try (FileChannel channel =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      LocalFiles.writeFully(channel, 0, batch, 0, batch.length);
      channel.force(false);
      LocalFiles.syncDirectory(directory);
      addToIndex(id, batch);
    } catch (IOException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  /** Rethrows a {@code failure} that can be transient, such as a lack of file descriptors. */
  private void discardUnreadable(BatchId id, IOException failure) throws IOException {
    if (!(failure instanceof FileBatch.DamageException
        || failure instanceof EOFException
        || failure instanceof NoSuchFileException)) {
      throw failure;
    }
    if (batches.containsKey(id)) {
      LOGGER.warn("Deleting the damaged staged batch {}", id.format(), failure);
      deleteBatch(id);
    }
  }

  private void addToIndex(BatchId id, byte[] batch) throws IOException {
    List<FileBatch.Entry> entries = FileBatch.decodeIndex(batch);
    entries.forEach(entry -> filesByLocation.put(entry.location(), new StoredFile(id, entry)));
    sizeBytes.addAndGet(batch.length);
    batches.put(id, new Batch(entries, batch.length));
  }

  private Path getPath(BatchId id) {
    return directory.resolve(id.format());
  }
}
