package io.crossdock.execution.hash;

import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SlicingSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rows divided by the hash of their keys. They stay in memory while the pool allows it, and
 * otherwise all go to one spill file. Rows are added, then the buffer is sealed, and then
 * partitions are read.
 */
public final class PartitionedRows implements AutoCloseable {
  private static final int CHUNK_ROW_COUNT = 1024;
  private static final long MAX_CHUNK_BYTES = 192 << 10;

  private final List<DataType> types;

  private final OperatorContext context;
  private final OperatorMemory memory;

  private final @Nullable RowBuffer[] openChunks;
  private final long[] openChunkBytes;
  private final List<ArrayDeque<RowBuffer>> fullChunks = new ArrayList<>();
  private final long[] rowCounts;
  private final LocalPartitioner partitioner;

  /** For each string column, the bytes of the last full chunk, which the next chunks reserve. */
  private final int[] chunkDataBytes;

  private @Nullable SpillFile spillFile;
  private int fullChunkCount;
  private long retainedBytes;
  private boolean allowsSpilling = true;
  private boolean isOverLimit;

  /** See {@link LocalPartitioner} for {@code depth}. */
  public PartitionedRows(
      List<DataType> types,
      int[] keyIndexes,
      int partitionCount,
      int depth,
      OperatorContext context) {
    this.types = types;

    partitioner = new LocalPartitioner(keyIndexes, partitionCount, depth);
    this.context = context;
    memory = new OperatorMemory(context);
    memory.setRevocable(true);
    openChunks = new RowBuffer[partitionCount];
    openChunkBytes = new long[partitionCount];
    rowCounts = new long[partitionCount];
    chunkDataBytes = new int[types.size()];
    for (int i = 0; i < partitionCount; i++) {
      fullChunks.add(new ArrayDeque<>());
    }
  }

  /** Keeps all rows in memory. The caller then adds no rows once {@link #isOverLimit} is true. */
  public void disableSpilling() {
    allowsSpilling = false;
  }

  /** Returns true if the pool has refused the memory of the last rows. */
  public boolean isOverLimit() {
    return isOverLimit;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Sends all rows to the spill file from now on. */
  public void startSpilling() {
    if (spillFile == null) {
      spillFile = context.createSpillFile(types, rowCounts.length);
      memory.setRevocable(false);
    }
  }

  /**
   * Copies the first {@code count} of {@code rows}, or the rows from 0 if it is null. Requires that
   * no spill is pending.
   */
  public void addRows(RowBatch batch, int @Nullable [] rows, int count) {
    int[] sortedRows = partitioner.sortRows(batch, rows, count);
    for (int partition = 0; partition < rowCounts.length; partition++) {
      int end = partitioner.getStart(partition + 1);
      rowCounts[partition] += end - partitioner.getStart(partition);
      for (int start = partitioner.getStart(partition); start < end; ) {
        start += appendToChunk(partition, batch, sortedRows, start, end - start);
      }
    }
    if (spillFile != null) {
      memory.forceReserve(retainedBytes);
    } else if (!memory.tryReserve(retainedBytes)) {
      isOverLimit = true;
      if (allowsSpilling) {
        startSpilling();
      } else {
        memory.forceReserve(retainedBytes);
      }
    }
  }

  /** Appends a prefix of a range of the sorted rows, and returns its length. */
  private int appendToChunk(
      int partition, RowBatch batch, int[] sortedRows, int offset, int count) {
    RowBuffer chunk = openChunks[partition];
    if (chunk == null) {
      chunk = new RowBuffer(types);
      for (int i = 0; i < types.size(); i++) {
        chunk.getColumn(i).ensureCapacity(CHUNK_ROW_COUNT);
        if (chunk.getColumn(i) instanceof BytesVector strings) {
          strings.ensureDataCapacity(chunkDataBytes[i] + chunkDataBytes[i] / 8);
        }
      }
      openChunks[partition] = chunk;
    }
    int appendedCount = Math.min(count, CHUNK_ROW_COUNT - chunk.getRowCount());
    chunk.appendRows(batch, sortedRows, offset, appendedCount);
    long chunkBytes = chunk.getRetainedBytes();
    retainedBytes += chunkBytes - openChunkBytes[partition];
    openChunkBytes[partition] = chunkBytes;
    if (spillFile != null
        && chunk.getRowCount() == CHUNK_ROW_COUNT
        && chunkBytes <= MAX_CHUNK_BYTES) {
      spillFile.append(partition, chunk.getBatch());
      chunk.clear();
    } else if (chunk.getRowCount() == CHUNK_ROW_COUNT || chunkBytes > MAX_CHUNK_BYTES) {
      for (int i = 0; i < types.size(); i++) {
        boolean isTypical =
            chunk.getRowCount() == CHUNK_ROW_COUNT && chunkBytes <= MAX_CHUNK_BYTES * 7 / 8;
        chunkDataBytes[i] =
            isTypical && chunk.getColumn(i) instanceof BytesVector strings
                ? strings.getDataSize()
                : 0;
      }
      closeChunk(partition);
    }
    return appendedCount;
  }

  private void closeChunk(int partition) {
    RowBuffer chunk = openChunks[partition];
    if (chunk != null && chunk.getRowCount() > 0) {
      fullChunks.get(partition).add(chunk);
      fullChunkCount++;
    } else {
      retainedBytes -= openChunkBytes[partition];
    }
    openChunks[partition] = null;
    openChunkBytes[partition] = 0;
  }

  /**
   * Returns true if {@link #spillChunk} must be called before rows are added or the buffer is
   * sealed.
   */
  public boolean hasPendingSpill() {
    return spillFile != null && fullChunkCount > 0;
  }

  /** Moves one chunk to the spill file. */
  public void spillChunk() {
    int partition = 0;
    while (fullChunks.get(partition).isEmpty()) {
      partition++;
    }
    RowBuffer chunk = fullChunks.get(partition).remove();
    fullChunkCount--;
    Objects.requireNonNull(spillFile).append(partition, chunk.getBatch());
    retainedBytes -= chunk.getRetainedBytes();
    memory.forceReserve(retainedBytes);
  }

  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return spillFile == null ? null : spillFile.getBlockingFuture();
  }

  public void seal() {
    memory.setRevocable(false);
    for (int partition = 0; partition < rowCounts.length; partition++) {
      closeChunk(partition);
    }
    while (hasPendingSpill()) {
      spillChunk();
    }
    if (spillFile != null) {
      spillFile.seal();
    }
  }

  /**
   * Returns a source without output that adds all rows of {@code input}, of which it takes
   * ownership.
   */
  public SourceOperator createLoader(SourceOperator input) {
    SourceOperator source = new SlicingSource(input, types);
    return new SourceOperator() {
      @Override
      public @Nullable RowBatch pollOutput() {
        if (hasPendingSpill()) {
          spillChunk();
        } else {
          RowBatch batch = source.pollOutput();
          if (batch != null) {
            addRows(batch, null, batch.rowCount());
          }
        }
        return null;
      }

      @Override
      public boolean isFinished() {
        return source.isFinished() && !hasPendingSpill();
      }

      @Override
      public @Nullable CompletableFuture<?> getBlockingFuture() {
        CompletableFuture<?> future = PartitionedRows.this.getBlockingFuture();
        return future != null || hasPendingSpill() ? future : source.getBlockingFuture();
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  public int getPartitionCount() {
    return rowCounts.length;
  }

  public long getRowCount(int partition) {
    return rowCounts[partition];
  }

  public long getTotalRowCount() {
    return Arrays.stream(rowCounts).sum();
  }

  /** Returns the rows of a partition, in the same order on every call. */
  public SourceOperator openPartition(int partition) {
    return spillFile != null
        ? spillFile.openPartition(partition)
        : new BatchSource(fullChunks.get(partition).stream().map(RowBuffer::getBatch).iterator());
  }

  /** Opens and releases a partition of a buffer that cannot spill. */
  public SourceOperator takePartition(int partition) {
    List<RowBatch> batches = fullChunks.get(partition).stream().map(RowBuffer::getBatch).toList();
    releasePartition(partition);
    return new BatchSource(batches.iterator());
  }

  /** Frees the memory of a partition that will not be opened again. */
  public void releasePartition(int partition) {
    for (RowBuffer chunk : fullChunks.get(partition)) {
      retainedBytes -= chunk.getRetainedBytes();
    }
    fullChunks.get(partition).clear();
    memory.forceReserve(retainedBytes);
  }

  @Override
  public void close() {
    fullChunks.forEach(ArrayDeque::clear);
    Resources.closeAll(spillFile, memory);
  }
}
