package io.crossdock.connectors.bucket;

import io.crossdock.execution.hash.BucketSorter;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.memory.MemoryReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores its input, which is all rows of one bucket, as a {@link BucketFile}. It divides them into
 * partitions in memory, and then sorts and encodes one partition at a time.
 */
public final class BucketWriter implements Operator {
  /** Each write is synced, so that a checkpoint's sync does not wait for more dirty pages. */
  private static final int WRITE_BYTES = 4 << 20;

  private static final Counter ROW_COUNT = Counter.forName("bucketed_copy_written_row_count");

  private final CopyPart part;
  private final int bucket;
  private final long maxMemoryBytes;
  private final BucketStore store;
  private final IoScheduler ioScheduler;
  private final MemoryReservation reservation;
  private final RowPartitioner partitioner;
  private final BucketSorter partitionSorter = new BucketSorter();
  private final PartitionSorter rowSorter = new PartitionSorter();
  private final int sortKeyIndex;
  private final int runColumnIndex;
  private final RunDictionary runDictionary = new RunDictionary();
  private final List<ChunkEncoder> encoders;
  private final RowBuffer blockRows;

  /** The partitions that are not encoded yet. */
  private final List<RowBuffer> partitions = new ArrayList<>();

  private final List<List<BucketFile.Block>> blocksByPartition = new ArrayList<>();
  private final ByteSink unwritten = new ByteSink();
  private long writtenBytes;
  private @Nullable Path path;
  private CompletableFuture<?> write = CompletableFuture.completedFuture(null);
  private boolean hasAllInput;

  /** Fails if the rows exceed {@code maxMemoryBytes}, as those of a hot key do. */
  public BucketWriter(
      CopyPart part,
      int bucket,
      long maxMemoryBytes,
      BucketStore store,
      IoScheduler ioScheduler,
      OperatorContext context) {
    this.part = part;
    this.bucket = bucket;
    this.maxMemoryBytes = maxMemoryBytes;
    this.store = store;
    this.ioScheduler = ioScheduler;
    int[] keyIndexes = part.keys().stream().mapToInt(part.columns()::indexOf).toArray();
    boolean keepsPages =
        RowPartitioner.canKeepPages(part.keys().stream().map(TableColumn::type).toList());
    int partitionCount = part.bucketCount() * CopyPart.PARTITIONS_PER_BUCKET;
    partitioner = new RowPartitioner(keyIndexes, partitionCount, keepsPages);
    sortKeyIndex = keepsPages ? keyIndexes[0] : -1;
    List<DataType> types = new ArrayList<>(part.columns().stream().map(TableColumn::type).toList());
    runColumnIndex = part.runColumn() == null ? -1 : part.columns().indexOf(part.runColumn());
    if (runColumnIndex >= 0) {
      types.set(runColumnIndex, DataType.INTEGER);
    }
    encoders = types.stream().map(ChunkEncoder::new).toList();
    blockRows = new RowBuffer(types);
    int capacity = (int) Math.min(part.rowCount() / partitionCount * 5 / 4, 1 << 16);
    while (partitions.size() < CopyPart.PARTITIONS_PER_BUCKET) {
      partitions.add(new RowBuffer(types));
      partitions.getLast().reserveRows(capacity, capacity);
    }
    reservation = context.createReservation();
    updateReservation();
  }

  @Override
  public boolean needsInput() {
    return !hasAllInput;
  }

  @Override
  public void addInput(RowBatch batch) {
    int[] rows =
        partitionSorter.sortRows(
            partitioner.computePartitions(batch).getValues(),
            batch.rowCount(),
            bucket * partitions.size(),
            0,
            partitions.size());
    ColumnVector[] columns = batch.columns().toArray(ColumnVector[]::new);
    if (runColumnIndex >= 0) {
      columns[runColumnIndex] = runDictionary.encodeRows(columns[runColumnIndex], batch.rowCount());
    }
    RowBatch stored = RowBatch.of(batch.rowCount(), columns);
    for (int i = 0; i < partitions.size(); i++) {
      if (partitionSorter.getRowCount(i) > 0) {
        partitions
            .get(i)
            .appendRows(stored, rows, partitionSorter.getStart(i), partitionSorter.getRowCount(i));
      }
    }
    updateReservation();
    if (reservation.getSizeBytes() > maxMemoryBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of bucket %d exceed %d bytes of memory".formatted(bucket, maxMemoryBytes));
    }
  }

  private void updateReservation() {
    reservation.forceResize(partitions.stream().mapToLong(RowBuffer::getRetainedBytes).sum());
  }

  @Override
  public void finishInput() {
    hasAllInput = true;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (!hasAllInput || partitions.isEmpty() || !isReady()) {
      return null;
    }
    blocksByPartition.add(encodePartition(partitions.removeFirst()));
    updateReservation();
    if (partitions.isEmpty() || unwritten.getSize() >= WRITE_BYTES) {
      write = ioScheduler.run(IoClass.BATCH, this::writeBytes);
    }
    return null;
  }

  /** Each run gets its own blocks, unless the partition is small, so that a filter can skip it. */
  private List<BucketFile.Block> encodePartition(RowBuffer partition) {
    RowBatch batch = partition.getBatch();
    int[] rows =
        rowSorter.sortRows(
            batch.rowCount(),
            runColumnIndex < 0
                ? null
                : ((IntVector) partition.getColumn(runColumnIndex)).getValues(),
            sortKeyIndex < 0 ? null : partition.getColumn(sortKeyIndex));
    int maxRowCount =
        Math.clamp(
            RowBatch.MAX_BYTES / Math.max(1, batch.getMaxRowBytes()), 1, RowBatch.MAX_ROW_COUNT);
    List<Integer> blockSizes = new ArrayList<>();
    for (int run = 0, start = 0, end = 0; start < batch.rowCount(); run++) {
      end += rowSorter.getRunSize(run);
      while (start < end
          && (end == batch.rowCount() || batch.rowCount() >= RowBatch.MAX_ROW_COUNT / 2)) {
        int count = Math.ceilDiv(end - start, Math.ceilDiv(end - start, maxRowCount));
        blockSizes.add(count);
        start += count;
      }
    }
    return encodeBlocks(batch, rows, blockSizes);
  }

  private List<BucketFile.Block> encodeBlocks(
      RowBatch batch, int[] rows, List<Integer> blockSizes) {
    BucketFile.Chunk[][] chunks = new BucketFile.Chunk[blockSizes.size()][encoders.size()];
    for (int column = 0; column < encoders.size(); column++) {
      FlatVector values = blockRows.getColumn(column);
      for (int block = 0, start = 0; block < chunks.length; start += blockSizes.get(block++)) {
        values.clear();
        values.appendRows(batch.getColumn(column), rows, start, blockSizes.get(block));
        chunks[block][column] = encoders.get(column).encodeChunk(values, unwritten, writtenBytes);
      }
    }
    return IntStream.range(0, chunks.length)
        .mapToObj(block -> new BucketFile.Block(blockSizes.get(block), List.of(chunks[block])))
        .toList();
  }

  /** Runs on an I/O thread, while the operator is blocked. */
  private void writeBytes() throws IOException {
    Path target = path == null ? store.createPath() : path;
    path = target;
    BucketFile.appendBytes(target, unwritten.getBytes(), unwritten.getSize(), true);
    writtenBytes += unwritten.getSize();
    unwritten.clear();
    if (partitions.isEmpty()) {
      BucketFile file =
          new BucketFile(
              target,
              new BucketFile.Index(
                  part, bucket, writtenBytes, blocksByPartition, runDictionary.values));
      path = null;
      store.addBucket(file);
      ROW_COUNT.add(file.getRowCount());
    }
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return write.state() == Future.State.SUCCESS ? null : write;
  }

  @Override
  public boolean isFinished() {
    return partitions.isEmpty() && isReady();
  }

  @Override
  public void close() {
    reservation.close();
    write.whenComplete((_, _) -> {
      Path incomplete = path;
      if (incomplete != null) {
        ioScheduler.run(IoClass.BATCH, () -> Files.deleteIfExists(incomplete));
      }
    });
  }
}
