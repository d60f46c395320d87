package io.crossdock.connectors.parquet;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.plan.table.PartitionTransforms;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows to the data files of a table: it separates partitions, and starts a new file at the
 * target size. One thread calls it at a time, and no method blocks.
 */
public final class TableWriter implements AutoCloseable {
  private static final int MAX_OPEN_FILE_COUNT = 32;
  private static final int MAX_FINISHING_FILE_COUNT = 4;

  private record FinishingFile(DataFileWriter writer, CompletableFuture<WrittenFile> result) {}

  private final WriteTarget target;
  private final BlobStore blobStore;
  private final BlobCache diskCache;
  private final IoScheduler ioScheduler;
  private final IoClass ioClass;
  private final String jobId;

  private final List<FlatVector> partitionColumns;
  private final RowSelector selector;
  private final RowSelector remainderSelector;

  /** In the order of last use. */
  private final SequencedMap<List<ScalarValue>, DataFileWriter> openFiles =
      new LinkedHashMap<>(16, 0.75f, true);

  private final Deque<FinishingFile> finishingFiles = new ArrayDeque<>();
  private final List<CompletableFuture<WrittenFile>> results = new ArrayList<>();
  private @Nullable DataFileWriter pendingFile;

  /** Whether the open files of {@link #appendInterleaved} have exceeded their memory. */
  private boolean hasExceededMemory;

  public TableWriter(
      WriteTarget target,
      BlobStore blobStore,
      BlobCache diskCache,
      IoScheduler ioScheduler,
      IoClass ioClass,
      String jobId) {
    this.target = target;
    this.blobStore = blobStore;
    this.diskCache = diskCache;
    this.ioScheduler = ioScheduler;
    this.ioClass = ioClass;
    this.jobId = jobId;

    this.partitionColumns = PartitionTransforms.createPartitionColumns(target);
    List<DataType> types = target.columns().stream().map(TableColumn::type).toList();
    this.selector = new RowSelector(types);
    this.remainderSelector =
        new RowSelector(
            Stream.concat(types.stream(), partitionColumns.stream().map(FlatVector::getType))
                .toList());
  }

  /** Appends rows that arrive grouped by partition: a new partition ends the previous file. */
  public void appendBatch(RowBatch batch) {
    bufferBatch(batch);
    encodePendingRows();
  }

  /**
   * Like {@link #appendBatch}, but may leave full pages to {@link #encodeNextPart}. A page of every
   * column takes several CPU quanta, for which a query would have to wait.
   */
  void bufferBatch(RowBatch batch) {
    if (partitionColumns.isEmpty()) {
      appendToPartition(List.of(), batch);
      return;
    }
    groupByPartition(batch)
        .forEach((partition, rows) -> {
          if (!openFiles.containsKey(partition)) {
            finishOpenFiles();
          }
          appendToPartition(partition, selectRows(batch, rows, selector));
        });
  }

  /**
   * Appends rows whose partitions are interleaved, to a bounded number of open files. Once several
   * of those retain more than {@code maxBytes} together, they are finished and no other is opened.
   *
   * @return the rows without an open file, each followed by its partition values; valid until the
   *     next call. The caller groups them by partition and passes them to {@link #appendBatch}
   *     after its last call of this method
   */
  public RowBatch appendInterleaved(RowBatch batch, long maxBytes) {
    if (partitionColumns.isEmpty()) {
      appendBatch(batch);
      return RowBatch.of(0);
    }
    IntVector remainingRows = new IntVector(DataType.INTEGER);
    groupByPartition(batch)
        .forEach((partition, rows) -> {
          if (openFiles.containsKey(partition)
              || (!hasExceededMemory && openFiles.size() < MAX_OPEN_FILE_COUNT)) {
            appendToPartition(partition, selectRows(batch, rows, selector));
            encodePendingRows();
          } else {
            remainingRows.appendRange(rows, 0, rows.getSize());
          }
        });
    if (openFiles.size() > 1 && getOpenFileBytes() > maxBytes) {
      hasExceededMemory = true;
      finishOpenFiles();
    }
    List<ColumnVector> columns = new ArrayList<>(batch.columns());
    columns.addAll(partitionColumns);
    return selectRows(new RowBatch(columns, batch.rowCount()), remainingRows, remainderSelector);
  }

  private static RowBatch selectRows(RowBatch batch, IntVector rows, RowSelector selector) {
    return rows.getSize() == batch.rowCount()
        ? batch
        : selector.selectRows(batch, rows.getValues(), rows.getSize());
  }

  /**
   * Returns the rows of each partition. A key is built only where it differs from the previous
   * row's.
   */
  private Map<List<ScalarValue>, IntVector> groupByPartition(RowBatch batch) {
    PartitionTransforms.applyTransforms(target, batch, partitionColumns);
    Map<List<ScalarValue>, IntVector> rowsByPartition = new LinkedHashMap<>();
    IntVector rows = null;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (rows == null || !isInPreviousPartition(row)) {
        List<ScalarValue> partition = new ArrayList<>(partitionColumns.size());
        for (FlatVector column : partitionColumns) {
          partition.add(ScalarValue.readRow(column, row));
        }
        rows = rowsByPartition.computeIfAbsent(partition, _ -> new IntVector(DataType.INTEGER));
      }
      rows.appendInt(row);
    }
    return rowsByPartition;
  }

  private boolean isInPreviousPartition(int row) {
    for (FlatVector column : partitionColumns) {
      if (ValueOrder.compareRows(column, row, column, row - 1) != 0) {
        return false;
      }
    }
    return true;
  }

  private void appendToPartition(List<ScalarValue> partition, RowBatch rows) {
    if (rows.rowCount() == 0) {
      return;
    }
    encodePendingRows();
    DataFileWriter writer = openFiles.get(partition);
    if (writer == null) {

      writer =
          new DataFileWriter(target, partition, blobStore, diskCache, ioScheduler, ioClass, jobId);
      openFiles.put(partition, writer);
    }
    writer.bufferBatch(rows);
    updatePendingFile(writer);
  }

  boolean hasPendingPart() {
    return pendingFile != null;
  }

  /** Requires {@link #hasPendingPart}. */
  void encodeNextPart() {
    DataFileWriter writer = requireNonNull(pendingFile);
    writer.encodeNextPart();
    updatePendingFile(writer);
  }

  private void encodePendingRows() {
    while (hasPendingPart()) {
      encodeNextPart();
    }
  }

  /** {@code writer} is the last of {@code openFiles}. */
  private void updatePendingFile(DataFileWriter writer) {
    pendingFile = writer.hasPendingPart() ? writer : null;
    if (pendingFile == null && writer.getSizeBytes() >= target.targetFileSizeBytes()) {
      finishFile(openFiles.pollLastEntry().getValue());
    }
  }

  private long getOpenFileBytes() {
    return openFiles.values().stream().mapToLong(DataFileWriter::getRetainedBytes).sum();
  }

  private void finishOpenFiles() {
    encodePendingRows();
    while (!openFiles.isEmpty()) {
      finishFile(openFiles.pollFirstEntry().getValue());
    }
  }

  private void finishFile(DataFileWriter writer) {
    CompletableFuture<WrittenFile> result = writer.finish();
    finishingFiles.add(new FinishingFile(writer, result));
    results.add(result);
  }

  /**
   * Returns a future to await before more rows are appended, or null. It fails if a write failed.
   */
  public @Nullable CompletableFuture<?> getBlockedFuture() {
    finishingFiles.removeIf(file -> file.result().state() == CompletableFuture.State.SUCCESS);
    if (finishingFiles.size() > MAX_FINISHING_FILE_COUNT) {
      return finishingFiles.getFirst().result();
    }
    for (DataFileWriter writer : openFiles.values()) {
      CompletableFuture<?> future = writer.getBlockedFuture();
      if (future != null) {
        return future;
      }
    }
    return null;
  }

  public long getRetainedBytes() {
    return getOpenFileBytes()
        + finishingFiles.stream().mapToLong(file -> file.writer().getRetainedBytes()).sum();
  }

  /** Ends all files. The future completes when they are durable. */
  public CompletableFuture<List<WrittenFile>> finish() {
    finishOpenFiles();
    List<CompletableFuture<WrittenFile>> files = List.copyOf(results);
    return CompletableFuture.allOf(files.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> files.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Discards the files that are not durable yet. */
  @Override
  public void close() {
    openFiles.values().forEach(DataFileWriter::close);
    finishingFiles.forEach(file -> file.writer().close());
  }
}
