package io.crossdock.metastore.backup;

import com.google.common.base.Throwables;
import io.crossdock.catalog.TableFileKind;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;

/** Streams files between the warehouse and a backup. */
final class FileCopies {
  private static final int BUFFER_BYTES =
      (int) Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 256);

  /** Each upload also buffers its parts on the master's heap. */
  private static final int MAX_LARGE_COPY_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 28, 2, 16);

  private static final Semaphore LARGE_COPY_PERMITS = new Semaphore(MAX_LARGE_COPY_COUNT, true);

  /** Most files of a stream are small, and the store's latency bounds their copies. */
  private static final int THREAD_COUNT = 8 * MAX_LARGE_COPY_COUNT;

  private static final int MAX_SMALL_FILE_BYTES = BUFFER_BYTES / 16;

  interface Step<T> {
    void run(T input) throws IOException;
  }

  private FileCopies() {}

  /**
   * Writes the file at {@code directory + path} to {@code output}. Calls {@code check} before each
   * read, and then {@code commit}, which releases the buffers of {@code output}.
   */
  static void transferFile(
      BlobStore blobStore,
      String directory,
      String path,
      TableFileKind kind,
      OutputStream output,
      Runnable check,
      Step<BackupManifest.CopiedFile> commit)
      throws IOException {
    int permitCount = 0;
    try (BlobReader reader = blobStore.openReader(directory + path)) {
      long sizeBytes = reader.getSizeBytes();
      if (sizeBytes > MAX_SMALL_FILE_BYTES) {
        LARGE_COPY_PERMITS.acquireUninterruptibly();
        permitCount = 1;
      }
      byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, sizeBytes)];
      CRC32C checksum = new CRC32C();
      for (long offset = 0; offset < sizeBytes; offset += buffer.length) {
        check.run();
        int length = (int) Math.min(buffer.length, sizeBytes - offset);
        reader.readFully(offset, buffer, 0, length);
        checksum.update(buffer, 0, length);
        output.write(buffer, 0, length);
      }
      commit.run(new BackupManifest.CopiedFile(path, kind, sizeBytes, checksum.getValue()));
    } finally {
      LARGE_COPY_PERMITS.release(permitCount);
    }
  }

  /** Uses platform threads, because file I/O would occupy the carrier threads of the sessions. */
  static <T> void runConcurrently(Collection<T> inputs, Step<T> step) throws IOException {
    Queue<T> pending = new ConcurrentLinkedQueue<>(inputs);
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("backup-copy").factory())) {
      for (int i = 0; i < Math.min(THREAD_COUNT, inputs.size()); i++) {
        threads.execute(() -> {
          try {
            for (T input = pending.poll();
                input != null && failures.isEmpty();
                input = pending.poll()) {
              step.run(input);
            }
          } catch (IOException | RuntimeException | Error e) {
            failures.add(e);
          }
        });
      }
    }
    if (!failures.isEmpty()) {
      Throwables.throwIfUnchecked(failures.element());
      throw (IOException) failures.element();
    }
  }
}
