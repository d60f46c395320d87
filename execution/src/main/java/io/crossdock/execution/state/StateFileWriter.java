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
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes groups in key order as one {@link StateFile}. Not thread-safe. */
final class StateFileWriter implements AutoCloseable {
  // A lookup reads and decodes a whole block, and each block takes 32 bytes of memory for indexes.
  static final int TARGET_BLOCK_BYTES = 4 << 10;
  static final int MAX_BLOCK_ROW_COUNT = 512;

  private final StateContext context;
  private final StateLayout layout;
  private final CheckpointBuilder checkpoint;
  private final StateFileCache cache;
  private final @Nullable ResultProjector projector;
  private final String name;
  private final String blobLocation;
  private final SegmentWriter segmentWriter;
  private final ViewRowWriter rowWriter;
  private final KeyVector blockIndex = new KeyVector();
  private StateKey lastKey = StateKey.MIN;
  private long minHash = Long.MAX_VALUE;
  private long maxHash;
  private int rowCount;

  // Both follow the size of the latest rows.
  private int blockRowCount = 16;
  private int batchRowCount = 64;

  /** {@code projector} is null if the store's groups have no rows in the view. */
  StateFileWriter(
      StateContext context,
      StateLayout layout,
      CheckpointBuilder checkpoint,
      StateFileCache cache,
      @Nullable ResultProjector projector,
      boolean isCompressed) {
    this.context = context;
    this.layout = layout;
    this.checkpoint = checkpoint;
    this.cache = cache;
    this.projector = projector;
    OutputSpec spec = context.spec();
    name = checkpoint.createSegmentName();
    blobLocation =
        "%s/%s.segment"
            .formatted(
                spec.getKeyedDirectory(spec.stateDirectory(), checkpoint.getCheckpointId()), name);
    segmentWriter =
        context
            .segmentStore()
            .createWriter(
                new SegmentId(spec.jobId(), name),
                layout.getStoredTypes(),
                StateFile.INDEX_PARTITION + 1,
                SegmentOptions.forSnapshot(blobLocation));
    rowWriter = new ViewRowWriter(context.sink(), checkpoint, isCompressed);
  }

  long getSizeBytes() {
    return segmentWriter.getPartitionBytes(StateFile.ROW_PARTITION);
  }

  /**
   * Returns a step that appends the sorted {@code groups}, whose keys follow all earlier ones.
   *
   * @param rejectedGroups the ids of the groups that are known to have no row
   * @param listener receives the ids and the stored batch of each part of the groups
   */
  Step createAppendStep(
      SortedGroups groups, BitSet rejectedGroups, BiConsumer<int[], RowBatch> listener) {
    int startRowCount = rowCount;
    int groupCount = groups.getSortedCount();
    return Step.ofLoop(
        () -> {
          int offset = rowCount - startRowCount;
          if (offset < groupCount) {
            int[] ids = groups.copyIds(offset, Math.min(batchRowCount, groupCount - offset));
            listener.accept(ids, appendGroups(groups, ids, rejectedGroups));
          }
          return offset == groupCount;
        },
        () -> {
          CompletableFuture<?> future = segmentWriter.getBlockingFuture();
          return future != null ? future : rowWriter.getBlockingFuture();
        });
  }

  /** Ends the file, which becomes durable with the checkpoint. Returns none if it has no rows. */
  Optional<StateFile> finishFile() {
    if (rowCount == 0) {
      close();
      return Optional.empty();
    }
    segmentWriter.setTypes(KeyVector.TYPES);
    segmentWriter.appendBatch(StateFile.INDEX_PARTITION, blockIndex.getBatch());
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
    return Optional.of(file);
  }

  @Override
  public void close() {
    Resources.closeAll(segmentWriter, rowWriter);
  }

  private RowBatch appendGroups(SortedGroups groups, int[] ids, BitSet rejectedGroups) {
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
    KeyVector keys = groups.getKeys();
    for (int offset = 0; offset < ids.length; ) {
      int count = Math.min(blockRowCount, ids.length - offset);
      long startBytes = getSizeBytes();
      blockIndex.appendKey(keys.getKey(ids[offset]));
      segmentWriter.appendRange(StateFile.ROW_PARTITION, stored, offset, count);
      if (count == blockRowCount) {
        blockRowCount =
            Math.clamp(
                (long) count * TARGET_BLOCK_BYTES / (getSizeBytes() - startBytes),
                1,
                MAX_BLOCK_ROW_COUNT);
      }
      offset += count;
    }
    for (int id : ids) {
      minHash = Math.min(minHash, keys.getHash(id));
      maxHash = Math.max(maxHash, keys.getHash(id));
    }
    lastKey = keys.getKey(ids[ids.length - 1]);
    rowCount += ids.length;
    long rowBytes = Math.max(stored.getMaxRowBytes(), rowWriter.getMaxRowBytes());
    batchRowCount = Math.clamp(RowBatch.MAX_BYTES / rowBytes, 1, RowBatch.MAX_ROW_COUNT);
    return stored;
  }
}
