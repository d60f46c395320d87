package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;

/**
 * Samples of tables' rows for the optimizer. A column's sample is read from the data files when a
 * plan first needs it, and is kept only in memory. See journal/wrong-estimates.md. Thread-safe.
 */
public final class TableSamples {
  private static final int BLOCK_COUNT = 32;
  private static final int ROWS_PER_BLOCK = 128;

  /** Larger column chunks are not sampled, which bounds the heap for the concurrent reads. */
  private static final long MAX_CHUNK_BYTES = 8 << 20;

  private static final int MAX_BLOCK_BYTES = 256 << 10;

  /** The width of the columns of a smaller table is not worth a request. */
  private static final long MIN_ROW_COUNT_FOR_WIDTHS = 50_000;

  /**
   * A plan then does without the sample, whose reads continue. Tests raise the property, so that
   * their plans do not depend on the machine's load.
   */
  private static final Duration READ_TIMEOUT =
      Duration.ofSeconds(Long.getLong("crossdock.sampleTimeoutSeconds", 2));

  /** A changed table is sampled again after this time, or once its size differs by the factor. */
  private static final Duration MAX_AGE = Duration.ofMinutes(15);

  private static final double MAX_SIZE_FACTOR = 1.5;

  /** The rows from {@code firstRow} of one row group. */
  private record Block(
      String path, List<ParquetField> fields, RowGroupMetadata rowGroup, int firstRow) {}

  /** The sampled positions in the files of one table version, which are located on demand. */
  private record Frame(
      long id,
      long sequenceNumber,
      long rowCount,
      long createdNanos,
      Supplier<Block> middleBlock,
      Supplier<List<Block>> blocks) {
    boolean isValidFor(IcebergTable table) {
      long currentCount = table.countStoredRows();
      return Math.max(rowCount, currentCount)
              <= MAX_SIZE_FACTOR * (double) Math.min(rowCount, currentCount)
          && (sequenceNumber == table.getSequenceNumber()
              || System.nanoTime() - createdNanos < MAX_AGE.toNanos());
    }
  }

  private record ColumnKey(long frameId, TableColumn column) {}

  private final BlobStore blobStore;
  private final AtomicLong frameCount = new AtomicLong();
  private final Cache<String, Frame> framesByDirectory =
      Caffeine.newBuilder().maximumSize(256).expireAfterAccess(MAX_AGE).softValues().build();
  private final AsyncCache<ColumnKey, List<ColumnVector>> samples =
      Caffeine.newBuilder()
          .executor(Thread::startVirtualThread)
          .expireAfterAccess(MAX_AGE)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 50)
          .<ColumnKey, List<ColumnVector>>weigher((_, blocks) ->
              1024 + (int) blocks.stream().mapToLong(ColumnVector::getRetainedBytes).sum())
          .buildAsync();
  private final AsyncCache<ColumnKey, Double> widths =
      Caffeine.newBuilder().executor(Thread::startVirtualThread).maximumSize(10_000).buildAsync();

  TableSamples(BlobStore blobStore) {
    this.blobStore = blobStore;
  }

  /** See {@link io.crossdock.plan.ScanPlanner#getSample}. */
  public List<RowBatch> getSample(IcebergTable table, List<TableColumn> columns) {
    if (table.countStoredRows() == 0) {
      return List.of();
    }
    Frame frame = getFrame(table);
    List<CompletableFuture<List<ColumnVector>>> reads =
        columns.stream()
            .map(column ->
                samples.get(
                    new ColumnKey(frame.id, column),
                    _ -> tryRead(table, frame, () -> readColumn(frame, column), List.of())))
            .toList();
    List<List<ColumnVector>> values = new ArrayList<>();
    for (CompletableFuture<List<ColumnVector>> read : reads) {
      values.add(waitForRead(read, List.of()));
      if (values.getLast().isEmpty()) {
        return List.of();
      }
    }
    return IntStream.range(0, BLOCK_COUNT)
        .mapToObj(index ->
            new RowBatch(
                values.stream().map(blocks -> blocks.get(index)).toList(),
                values.getFirst().get(index).getSize()))
        .toList();
  }

  /** Returns the uncompressed bytes per row in one row group, or 0. */
  public double estimateValueBytes(IcebergTable table, TableColumn column) {
    if (table.countStoredRows() < MIN_ROW_COUNT_FOR_WIDTHS) {
      return 0;
    }
    Frame frame = getFrame(table);
    return waitForRead(
        widths.get(
            new ColumnKey(frame.id, column),
            _ -> tryRead(table, frame, () -> measureWidth(frame.middleBlock.get(), column), 0.0)),
        0.0);
  }

  private static double measureWidth(Block block, TableColumn column) {
    ParquetField field = ParquetFooter.findField(block.fields, column);
    return field == null
        ? 0
        : field.getLeaves().stream()
                .mapToDouble(leaf -> (double) block.rowGroup.getChunk(leaf).total_uncompressed_size)
                .sum()
            / block.rowGroup.rowCount();
  }

  private static <T> T waitForRead(CompletableFuture<T> read, T defaultValue) {
    return read.isDone()
        ? read.join()
        : read.copy()
            .completeOnTimeout(defaultValue, READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
  }

  private <T> T tryRead(IcebergTable table, Frame frame, Supplier<T> read, T defaultValue) {
    try {
      return read.get();
    } catch (RuntimeException _) {
      // A later version can have replaced the files. A scan reports any other cause.
      if (frame.sequenceNumber != table.getSequenceNumber()) {
        framesByDirectory.asMap().remove(table.getRootDirectory(), frame);
      }
      return defaultValue;
    }
  }

  private Frame getFrame(IcebergTable table) {
    Frame frame = framesByDirectory.getIfPresent(table.getRootDirectory());
    if (frame == null || !frame.isValidFor(table)) {
      List<Manifest> manifests = table.getDataManifests();
      long rowCount = table.countStoredRows();
      frame =
          new Frame(
              frameCount.incrementAndGet(),
              table.getSequenceNumber(),
              rowCount,
              System.nanoTime(),
              Suppliers.memoize(() -> findBlock(manifests, rowCount / 2)),
              Suppliers.memoize(() -> findBlocks(manifests, rowCount)));
      framesByDirectory.put(table.getRootDirectory(), frame);
    }
    return frame;
  }

  /** Takes a random position in each of equal parts, because a fixed step could match a period. */
  private List<Block> findBlocks(List<Manifest> manifests, long rowCount) {
    SplittableRandom random = new SplittableRandom(0);
    return ConcurrentCalls.mapAll(
        IntStream.range(0, BLOCK_COUNT)
            .mapToObj(
                index -> (long) ((index + random.nextDouble()) / BLOCK_COUNT * (double) rowCount))
            .toList(),
        position -> findBlock(manifests, position));
  }

  private Block findBlock(List<Manifest> manifests, long tablePosition) {
    Located<Manifest> manifest = locateRow(manifests, Manifest::countRows, tablePosition);
    Located<DataFile> file =
        locateRow(
            IcebergTable.streamDataFiles(List.of(manifest.part)).toList(),
            DataFile::recordCount,
            manifest.position);
    ParquetFooter footer =
        ParquetFooter.readFooter(blobStore, file.part.location(), file.part.fileSizeInBytes());
    Located<RowGroupMetadata> rowGroup =
        locateRow(footer.rowGroups(), RowGroupMetadata::rowCount, file.position);
    return new Block(
        file.part.location(),
        footer.fields(),
        rowGroup.part,
        (int) rowGroup.position / RowBatch.MAX_ROW_COUNT * RowBatch.MAX_ROW_COUNT);
  }

  private record Located<T>(T part, long position) {}

  private static <T> Located<T> locateRow(
      List<T> parts, ToLongFunction<T> rowCounter, long position) {
    int index = 0;
    long remainingCount = position;
    while (remainingCount >= rowCounter.applyAsLong(parts.get(index))) {
      remainingCount -= rowCounter.applyAsLong(parts.get(index++));
    }
    return new Located<>(parts.get(index), remainingCount);
  }

  /** Returns no blocks if a file does not store the column, or its values are too large. */
  private List<ColumnVector> readColumn(Frame frame, TableColumn column) {
    List<Optional<ColumnVector>> blocks =
        ConcurrentCalls.mapAll(frame.blocks.get(), block -> readBlock(block, column));
    return blocks.stream().allMatch(Optional::isPresent)
        ? blocks.stream().map(Optional::orElseThrow).toList()
        : List.of();
  }

  private Optional<ColumnVector> readBlock(Block block, TableColumn column) {
    ParquetField field = ParquetFooter.findField(block.fields, column);
    if (field == null
        || field.leaf() == null
        || block.rowGroup.getChunk(field.requireLeaf()).total_uncompressed_size > MAX_CHUNK_BYTES) {
      return Optional.empty();
    }
    int rowCount = Math.min(RowBatch.MAX_ROW_COUNT, block.rowGroup.rowCount() - block.firstRow);
    int[] selection =
        new SplittableRandom(block.rowGroup.firstRow() + block.firstRow)
            .ints(0, rowCount)
            .distinct()
            .limit(Math.min(ROWS_PER_BLOCK, rowCount))
            .sorted()
            .toArray();
    try (BlobReader blob = blobStore.openReader(block.path)) {
      ColumnVector values =
          ColumnChunks.openChunk(blob, block.rowGroup, field, column)
              .readRows(block.firstRow, selection, selection.length);
      return values.getMaxRowBytes() * selection.length > MAX_BLOCK_BYTES
          ? Optional.empty()
          : Optional.of(values.copy());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
