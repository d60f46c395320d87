package io.crossdock.connectors.bucket;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.crossdock.connectors.bucket.BucketStore.BucketId;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Sorts, encodes and stores its input, which is all rows of one bucket. See {@link BucketIndex}.
 */
public final class BucketWriter implements Operator {
  private static final Counter ROW_COUNT = Counter.forName("bucketed_copy_written_row_count");

  /** An extent of this many blocks has about 100 KB. */
  private static final int MAX_GROUP_BLOCK_COUNT = 16;

  private final BucketId id;
  private final long maxRowCount;
  private final long maxMemoryBytes;
  private final BucketStore store;
  private final IoClass ioClass;
  private final MemoryReservation reservation;

  private final int runColumnIndex;

  private final RunDictionary runDictionary = new RunDictionary();
  private final List<ChunkEncoder> encoders;
  private final BucketRows rows;
  private final RowBuffer blockRows;
  private final ByteSink extents = new ByteSink();
  private final List<BucketIndex.Group> groups = new ArrayList<>();

  private boolean isSorted;

  private int encodedExtentCount;
  private int encodedRowCount;
  private boolean hasAllInput;
  private @Nullable CompletableFuture<?> write;

  /**
   * Fails if the rows exceed the limit of {@code build} or {@code maxMemoryBytes}, as those of a
   * hot key do.
   */
  public BucketWriter(
      StageProjection.Build build,
      int bucket,
      long maxMemoryBytes,
      BucketStore store,
      OperatorContext context) {
    ProjectionPart part = build.part();
    id = new BucketId(part.id(), bucket, part.bucketCount());
    maxRowCount = build.maxBucketRowCount();
    this.maxMemoryBytes = maxMemoryBytes;
    this.store = store;
    ioClass = context.getIoClass();
    int sortKeyIndex =
        RowPartitioner.canKeepPages(part.keys().stream().map(TableColumn::type).toList())
            ? part.columns().indexOf(part.keys().getFirst())
            : -1;
    List<DataType> types = new ArrayList<>(part.columns().stream().map(TableColumn::type).toList());
    runColumnIndex = part.runColumn() == null ? -1 : part.columns().indexOf(part.runColumn());
    if (runColumnIndex >= 0) {
      types.set(runColumnIndex, DataType.INTEGER);
    }
    encoders = types.stream().map(ChunkEncoder::new).toList();
    blockRows = new RowBuffer(types);
    int expectedRowCount = Math.clamp(part.rowCount() / part.bucketCount() * 9 / 8, 0, 1 << 22);
    rows = new BucketRows(types, runColumnIndex, sortKeyIndex, expectedRowCount);
    reservation = context.createReservation();
  }

  @Override
  public boolean needsInput() {
    return !hasAllInput;
  }

  @Override
  public void addInput(RowBatch batch) {
    ColumnVector[] columns = batch.columns().toArray(ColumnVector[]::new);
    if (runColumnIndex >= 0) {
      columns[runColumnIndex] = runDictionary.encodeRows(columns[runColumnIndex], batch.rowCount());
    }

    rows.appendBatch(RowBatch.of(batch.rowCount(), columns));
    updateReservation();
    if (rows.getRowCount() > maxRowCount || rows.getRetainedBytes() > maxMemoryBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of bucket %d exceed %d rows or %d bytes of memory"
              .formatted(id.bucket(), maxRowCount, maxMemoryBytes));
    }
  }

  /** The encoded bytes are copied once before they are stored. */
  private void updateReservation() {
    reservation.forceResize(
        rows.getRetainedBytes()
            + (long) RowSorter.BYTES_PER_ROW * rows.getRowCount()
            + 2L * extents.getBytes().length);
  }

  @Override
  public void finishInput() {
    hasAllInput = true;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (!hasAllInput || write != null) {
      return null;
    } else if (!isSorted) {
      isSorted = !rows.sortNextRun();
      if (isSorted) {
        planGroups();
      }
    } else if (encodedExtentCount < groups.size() * encoders.size()) {
      encodeNextExtent();
      updateReservation();
    } else {
      write =
          store.storeBucket(
              id, new BucketIndex(runDictionary.values, groups).encodeBucket(extents), ioClass);
      ROW_COUNT.add(rows.getRowCount());
    }
    return null;
  }

  /** Each run gets its own groups, unless the bucket is small, so that a filter can skip it. */
  private void planGroups() {
    int maxBlockRowCount =
        Math.clamp(
            RowBatch.MAX_BYTES / Math.max(1, rows.getMaxRowBytes()), 1, RowBatch.MAX_ROW_COUNT);
    for (int run = 0, start = 0, end = 0; start < rows.getRowCount(); run++) {
      end += rows.getRunRowCount(run);
      List<Integer> blockSizes = new ArrayList<>();
      while (start < end
          && (end == rows.getRowCount() || rows.getRowCount() >= RowBatch.MAX_ROW_COUNT / 2)) {
        int count = Math.ceilDiv(end - start, Math.ceilDiv(end - start, maxBlockRowCount));
        blockSizes.add(count);
        start += count;
      }
      for (List<Integer> groupSizes : Lists.partition(blockSizes, MAX_GROUP_BLOCK_COUNT)) {
        groups.add(new BucketIndex.Group(Ints.toArray(groupSizes), new ArrayList<>()));
      }
    }
  }

  private void encodeNextExtent() {
    int column = encodedExtentCount / groups.size();
    BucketIndex.Group group = groups.get(encodedExtentCount++ % groups.size());
    int blockCount = group.rowCounts().length;
    int offset = extents.getSize();
    int[] chunkEnds = new int[blockCount];
    long[] minima = new long[blockCount];
    long[] maxima = new long[blockCount];
    FlatVector values = blockRows.getColumn(column);
    for (int block = 0; block < blockCount; block++) {
      rows.readColumn(column, encodedRowCount, group.rowCounts()[block], values);
      encodedRowCount = (encodedRowCount + group.rowCounts()[block]) % rows.getRowCount();
      ChunkEncoder.Bounds bounds = encoders.get(column).encodeChunk(values, extents);
      chunkEnds[block] = extents.getSize() - offset;
      minima[block] = bounds.min();
      maxima[block] = bounds.max();
    }
    int checksum =
        BucketIndex.computeChecksum(extents.getBytes(), offset, extents.getSize() - offset);
    group.extents().add(new BucketIndex.Extent(offset, checksum, chunkEnds, minima, maxima));
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return write == null || write.state() == Future.State.SUCCESS ? null : write;
  }

  @Override
  public boolean isFinished() {
    return write != null && isReady();
  }

  @Override
  public void close() {
    reservation.close();
  }
}
