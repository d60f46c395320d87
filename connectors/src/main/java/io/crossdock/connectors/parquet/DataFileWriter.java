package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.parquet.write.ParquetEncoder;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobWriter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes one data file with a unique name. One thread calls it at a time, and no method blocks:
 * rows are encoded on that thread, and finished row groups are written in order on I/O threads.
 */
public final class DataFileWriter implements AutoCloseable {
  private final String path;
  private final @Nullable Integer partitionSpecId;
  private final List<ScalarValue> partitionValues;
  private final BlobStore blobStore;
  private final BlobCache.@Nullable FileCopy cachedCopy;
  private final IoScheduler ioScheduler;
  private final IoClass ioClass;
  private final String jobId;

  private final AtomicLong queuedBytes = new AtomicLong();
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> previousWrite = lastWrite;
  private volatile CompletableFuture<Void> runningWrite = lastWrite;
  private volatile boolean isClosed;

  /** Null after {@link #finish}, so that a file that waits for its write holds only its bytes. */
  private @Nullable ParquetEncoder encoder;

  /** Used only on I/O threads, and guarded by this. */
  private @Nullable BlobWriter blobWriter;

  public DataFileWriter(
      WriteTarget target,
      List<ScalarValue> partitionValues,
      BlobStore blobStore,
      BlobCache diskCache,
      IoScheduler ioScheduler,
      IoClass ioClass,
      String jobId) {
    partitionSpecId = target.partitionSpecId();
    this.path = target.directory() + "/" + UUID.randomUUID() + ".parquet";
    this.partitionValues = partitionValues;
    this.blobStore = blobStore;
    this.cachedCopy =
        diskCache.startWriteThrough(
            new Blob(path, Blob.UNKNOWN_SIZE, 0), Math.max(1, target.rowGroupsPerSplit()), ioClass);
    this.ioScheduler = ioScheduler;
    this.ioClass = ioClass;
    this.jobId = jobId;
    this.encoder = new ParquetEncoder(target.columns(), target.compression());
  }

  public String getPath() {
    return path;
  }

  /** Returns the number of appended rows, which is the position of the next one. */
  public long getRowCount() {
    return getEncoder().getRowCount();
  }

  /** Returns the size of the finished row groups. */
  public long getSizeBytes() {
    return getEncoder().getOutputBytes();
  }

  public long getRetainedBytes() {
    return (encoder == null ? 0 : encoder.getRetainedBytes()) + queuedBytes.get();
  }

  private ParquetEncoder getEncoder() {
    return Objects.requireNonNull(encoder, "the file is finished");
  }

  public void appendBatch(RowBatch batch) {
    getEncoder().appendBatch(batch);
    writeOutput();
  }

  /** See {@link ParquetEncoder#bufferBatch}. */
  void bufferBatch(RowBatch batch) {
    getEncoder().bufferBatch(batch);
    writeOutput();
  }

  boolean hasPendingPart() {
    return getEncoder().hasPendingPart();
  }

  void encodeNextPart() {
    getEncoder().encodeNextPart();
    writeOutput();
  }

  private void writeOutput() {
    List<ByteSink> parts = getEncoder().takeOutput();
    if (!parts.isEmpty()) {
      queueWrite(parts, false);
    }
  }

  /**
   * Returns a future to await before more rows are appended, or null. It fails if a write failed.
   */
  public @Nullable CompletableFuture<?> getBlockedFuture() {
    return previousWrite.state() == CompletableFuture.State.SUCCESS ? null : previousWrite;
  }

  /** Ends the file. The future completes when the file is durable. */
  public CompletableFuture<WrittenFile> finish() {
    getEncoder().finishFile();
    queueWrite(getEncoder().takeOutput(), true);
    WrittenFile file =
        new WrittenFile(
            path,
            getEncoder().getOutputBytes(),
            getEncoder().getRowCount(),
            partitionValues,
            getEncoder().getSplitOffsets(),
            getEncoder().getColumnMetrics(),
            partitionSpecId);
    encoder = null;
    BlobCache.FileCopy copy = cachedCopy;
    if (copy != null) {
      lastWrite.thenRun(copy::finishFile);
    }
    return lastWrite.thenApply(_ -> file);
  }

  private void queueWrite(List<ByteSink> parts, boolean isLast) {
    long byteCount = parts.stream().mapToLong(part -> part.getBytes().length).sum();
    queuedBytes.addAndGet(byteCount);
    List<Long> rowGroupOffsets = cachedCopy == null ? List.of() : getEncoder().getSplitOffsets();
    previousWrite = lastWrite;
    lastWrite =
        lastWrite
            .thenCompose(_ -> startWrite(parts, rowGroupOffsets, isLast))
            .thenRun(() -> queuedBytes.addAndGet(-byteCount));
  }

  private CompletableFuture<Void> startWrite(
      List<ByteSink> parts, List<Long> rowGroupOffsets, boolean isLast) {
    CompletableFuture<Void> write =
        ioScheduler.runForLocation(
            path, ioClass, jobId, () -> writeParts(parts, rowGroupOffsets, isLast));
    runningWrite = write;
    return write;
  }

  private synchronized void writeParts(
      List<ByteSink> parts, List<Long> rowGroupOffsets, boolean isLast) {
    try {
      if (isClosed) {
        throw new IOException("the writer was closed");
      }
      if (blobWriter == null) {
        blobWriter = blobStore.createWriter(path);
      }
      for (ByteSink part : parts) {
        blobWriter.write(part.getBytes(), 0, part.getSize());
        if (cachedCopy != null) {
          cachedCopy.appendBytes(part.getBytes(), 0, part.getSize(), rowGroupOffsets);
        }
      }
      if (isLast) {
        blobWriter.commit();
        blobWriter.close();
        blobWriter = null;
      }
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not write file %s: %s".formatted(path, failure), failure);
    }
  }

  /** Discards the file unless it is durable already. */
  @Override
  public void close() {
    isClosed = true;
    runningWrite.cancel(false);
    if (encoder != null || lastWrite.state() != CompletableFuture.State.SUCCESS) {
      ioScheduler.runForLocation(path, ioClass, jobId, this::discardFile);
    }
  }

  private synchronized void discardFile() throws IOException {
    BlobWriter unfinished = blobWriter;
    blobWriter = null;
    if (unfinished != null) {
      unfinished.close();
    }
  }
}
