package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileVersion;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoScheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the deletion vectors of one driver of a row change. Not thread-safe. */
final class DeletionVectorWriter {
  /** Together these bound the memory of a Puffin file, and its concurrent reads. */
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private static final int MAX_BUFFERED_FILE_COUNT = 256;

  private final String directory;
  private final BlobStore blobStore;
  private final BlobCache diskCache;
  private final IoScheduler ioScheduler;
  private final OperatorContext context;
  private final Map<FileVersion, RoaringBitmap> bufferedPositions = new LinkedHashMap<>();
  private final List<String> emptiedFiles = new ArrayList<>();
  private long bufferedBytes;

  /** Gives the vectors of all writes that have started. */
  private CompletableFuture<List<WrittenDeletionVector>> writes =
      CompletableFuture.completedFuture(List.of());

  // I/O threads use these too, under the monitor.
  private CompletableFuture<List<WrittenDeletionVector>> runningWrite = writes;
  private boolean isClosed;

  DeletionVectorWriter(
      String directory,
      BlobStore blobStore,
      BlobCache diskCache,
      IoScheduler ioScheduler,
      OperatorContext context) {
    this.directory = directory;
    this.blobStore = blobStore;
    this.diskCache = diskCache;
    this.ioScheduler = ioScheduler;
    this.context = context;
  }

  /** {@code positions} are all live rows of {@code file} that the statement deletes. */
  void deleteRows(FileVersion file, RoaringBitmap positions) {
    DeletionVectorLocation previous = file.deletionVector();
    if (positions.getLongCardinality() + (previous == null ? 0 : previous.deletedRowCount())
        == file.rowCount()) {
      emptiedFiles.add(file.path());
      return;
    }
    bufferedPositions.put(file, positions);
    bufferedBytes += positions.getLongSizeInBytes() + (previous == null ? 0 : previous.length());
    if (bufferedBytes >= MAX_BUFFERED_BYTES
        || bufferedPositions.size() == MAX_BUFFERED_FILE_COUNT) {
      var _ = flushVectors();
    }
  }

  /** Starts to write the buffered vectors. The future gives those of all calls. */
  CompletableFuture<List<WrittenDeletionVector>> flushVectors() {
    if (!bufferedPositions.isEmpty()) {
      Map<FileVersion, RoaringBitmap> positions = new LinkedHashMap<>(bufferedPositions);
      bufferedPositions.clear();
      bufferedBytes = 0;
      writes =
          writes.thenCompose(earlier ->
              writeVectors(positions)
                  .thenApply(later -> Stream.concat(earlier.stream(), later.stream()).toList()));
    }
    return writes;
  }

  private CompletableFuture<List<WrittenDeletionVector>> writeVectors(
      Map<FileVersion, RoaringBitmap> positions) {
    Map<String, RoaringBitmap> positionsByPath = new LinkedHashMap<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    positions.forEach((file, bitmap) -> {
      positionsByPath.put(file.path(), bitmap);
      DeletionVectorLocation previous = file.deletionVector();
      if (previous != null) {
        reads.add(
            ioScheduler.runForLocation(
                previous.path(),
                context.getIoClass(),
                context.getJobId(),
                () -> bitmap.or(DeletionVectors.readVector(blobStore, previous))));
      }
    });
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> submitWrite(positionsByPath));
  }

  /** A write that started after the abort of the statement would leave a file behind. */
  private synchronized CompletableFuture<List<WrittenDeletionVector>> submitWrite(
      Map<String, RoaringBitmap> positionsByPath) {
    if (isClosed) {
      throw new CancellationException("the write was closed");
    }
    runningWrite =
        ioScheduler.submitForLocation(
            directory,
            context.getIoClass(),
            context.getJobId(),
            () -> DeletionVectors.writeVectors(blobStore, diskCache, directory, positionsByPath));
    return runningWrite;
  }

  /** Returns the writes that must end before further input, or null. */
  @Nullable CompletableFuture<?> getBlockedFuture() {
    return writes.isDone() ? null : writes;
  }

  /** Returns the files that have no row left, and so get no vector. */
  List<String> listEmptiedFiles() {
    return List.copyOf(emptiedFiles);
  }

  long getRetainedBytes() {
    return bufferedBytes;
  }

  synchronized void close() {
    isClosed = true;
    runningWrite.cancel(false);
  }
}
