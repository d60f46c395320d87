package io.crossdock.execution.state;

import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.Step;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes rows in key order as one {@link StateFile}. Not thread-safe. */
final class StateFileWriter implements AutoCloseable {

  static final int MAX_BLOCK_ROW_COUNT = 512;

  private final StateContext context;
  private final StoredLayout layout;
  private final CheckpointBuilder checkpoint;
  private final StateFileCache cache;

  private final String name;
  private final String blobLocation;
  private final SegmentWriter segmentWriter;
  private final ViewRowWriter rowWriter;
  private final KeyVector blockIndex = new KeyVector();
  private final RowSelector keySelector = new RowSelector(KeyVector.TYPES);
  private final LongVector filterKeys = new LongVector(DataType.BIGINT);
  private StateKey lastKey = StateKey.MIN;
  private long minHash = Long.MAX_VALUE;
  private long maxHash;
  private int rowCount;

  // Both follow the size of the latest rows.
  private int blockRowCount = 16;
  private int batchRowCount = 64;

  StateFileWriter(
      StateContext context,
      StoredLayout layout,
      CheckpointBuilder checkpoint,
      StateFileCache cache,
      boolean isCompressed) {
    this.context = context;
    this.layout = layout;
    this.checkpoint = checkpoint;
    this.cache = cache;

    OutputSpec spec = context.spec();
    name = checkpoint.createSegmentName();
    String directory = spec.getKeyedDirectory(spec.stateDirectory(), checkpoint.getCheckpointId());
    blobLocation =
        "%s/%s.segment"
            .formatted(
                context.sink().resolveDirectory(directory, checkpoint.getCheckpointId()), name);
    segmentWriter =
        context
            .segmentStore()
            .createWriter(
                new SegmentId(spec.jobId(), name),
                layout.getStoredTypes(),
                StateFile.FILTER_PARTITION + 1,
                SegmentOptions.forSnapshot(blobLocation));
    rowWriter = new ViewRowWriter(context.sink(), checkpoint, isCompressed);
  }

  long getSizeBytes() {
    return segmentWriter.getPartitionBytes(StateFile.ROW_PARTITION);
  }

  /**
   * Returns a step that appends the sorted {@code groups}, whose keys follow all earlier ones.
   *
   * @param projector null if the groups have no rows in the view
   * @param rejectedGroups the ids of the groups that are known to have no row
   * @param listener receives the ids and the stored batch of each part of the groups
   */
  Step createAppendStep(
      SortedGroups groups,
      @Nullable ResultProjector projector,
      BitSet rejectedGroups,
      BiConsumer<int[], RowBatch> listener) {
    int startRowCount = rowCount;
    int groupCount = groups.getSortedCount();
    return Step.ofLoop(
        () -> {
          int offset = rowCount - startRowCount;
          if (offset < groupCount) {
            int[] ids = groups.copyIds(offset, Math.min(batchRowCount, groupCount - offset));
            listener.accept(ids, appendGroups(groups, ids, projector, rejectedGroups));
          }
          return offset == groupCount;
        },
        this::getBlockingFuture);
  }

  /** Returns a future to await before more rows are appended, or null. */
  @Nullable CompletableFuture<?> getBlockingFuture() {
    CompletableFuture<?> future = segmentWriter.getBlockingFuture();
    return future != null ? future : rowWriter.getBlockingFuture();
  }

  /**
   * Appends a stored batch, whose {@code keys}, of {@link KeyVector#COLUMNS}, follow all earlier
   * ones.
   */
  void appendRows(RowBatch stored, RowBatch keys) {
    ColumnVector windows = keys.getColumn(0);
    long[] hashes = ((LongVector) keys.getColumn(1)).getValues();
    int addedCount = stored.rowCount();
    for (int offset = 0; offset < addedCount; ) {
      int count = Math.min(blockRowCount, addedCount - offset);
      long startBytes = getSizeBytes();
      blockIndex.appendKey(new StateKey(windows.getLong(offset), hashes[offset]));
      segmentWriter.appendRange(StateFile.ROW_PARTITION, stored, offset, count);
      if (count == blockRowCount) {
        blockRowCount =
            Math.clamp(
                (long) count * layout.getTargetBlockBytes() / (getSizeBytes() - startBytes),
                1,
                MAX_BLOCK_ROW_COUNT);
      }
      offset += count;
    }
    for (int row = 0; row < addedCount; row++) {
      long hash = layout.getHash(windows.getLong(row), hashes[row]);
      minHash = Math.min(minHash, hash);
      maxHash = Math.max(maxHash, hash);
    }
    lastKey = new StateKey(windows.getLong(addedCount - 1), hashes[addedCount - 1]);
    rowCount += addedCount;
  }

  /** Adds the keys of ascending {@code hashes} to the file's {@link KeyFilter}. */
  void addFilterKeys(long[] hashes, int count) {
    long previous = -1;
    for (int row = 0; row < count; row++) {
      if (RowLayout.getKeyHash(hashes[row]) != previous) {
        previous = RowLayout.getKeyHash(hashes[row]);
        filterKeys.appendLong(previous);
      }
    }
  }

  /** Appends {@code rows} to the view's data file, and returns their locations. */
  IntVector writeViewRows(RowBatch rows) {
    return rowWriter.writeRows(rows);
  }

  /** Ends the file, which becomes durable with the checkpoint. Returns none if it has no rows. */
  Optional<StateFile> finishFile() {
    if (rowCount == 0) {
      close();
      return Optional.empty();
    }
    segmentWriter.setTypes(KeyVector.TYPES);
    segmentWriter.appendBatch(StateFile.INDEX_PARTITION, blockIndex.getBatch());
    KeyFilter filter = filterKeys.getSize() == 0 ? null : KeyFilter.ofKeys(filterKeys);
    if (filter != null) {
      segmentWriter.setTypes(KeyFilter.TYPES);
      segmentWriter.appendBatch(StateFile.FILTER_PARTITION, filter.getBatch());
    }
    SealedSegment sealed = segmentWriter.seal();
    checkpoint.addSegment(sealed);
    StateFileManifest.Segment segment =
        new StateFileManifest.Segment(
            name,
            blobLocation,
            context.stage().id(),
            layout.getStoreIndex(),
            sealed.getSizeBytes(),
            rowCount,
            lastKey,
            minHash,
            maxHash);
    StateFile file =
        new StateFile(
            new StateFileManifest(
                segment,
                context.getKeyGroupCount(),
                0,
                blockIndex.getKey(0),
                0,
                0,
                rowWriter.finishFiles()));
    cache.evictBlockIndexes(List.of());
    cache.putBlockIndex(file, blockIndex);
    if (filter != null) {
      cache.putKeyFilter(file, filter);
    }
    return Optional.of(file);
  }

  @Override
  public void close() {
    Resources.closeAll(segmentWriter, rowWriter);
  }

  private RowBatch appendGroups(
      SortedGroups groups, int[] ids, @Nullable ResultProjector projector, BitSet rejectedGroups) {
    IntVector locations = rowWriter.startBatch(ids);
    if (projector != null) {
      projector.projectGroups(
          groups.getTable(),
          rejectedGroups.isEmpty()
              ? ids
              : Arrays.stream(ids).filter(id -> !rejectedGroups.get(id)).toArray(),
          rowWriter);
    }
    List<ColumnVector> columns =
        new ArrayList<>(groups.getTable().readStates(ids, ids.length).columns());
    columns.add(locations);
    RowBatch stored = new RowBatch(columns, ids.length);
    appendRows(stored, keySelector.selectRows(groups.getKeys().getBatch(), ids, ids.length));
    long rowBytes = Math.max(stored.getMaxRowBytes(), rowWriter.getMaxRowBytes());
    batchRowCount = Math.clamp(RowBatch.MAX_BYTES / rowBytes, 1, RowBatch.MAX_ROW_COUNT);
    return stored;
  }
}
