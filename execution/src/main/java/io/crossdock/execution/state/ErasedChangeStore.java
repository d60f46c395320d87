package io.crossdock.execution.state;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/**
 * The stored rows of {@link ErasedChanges}, sorted by fingerprint. A row's hash only selects its
 * key group. Not thread-safe.
 */
final class ErasedChangeStore extends RowStore {
  /** The partition, the timestamp, the partitioning, the fingerprint and the id of its secret. */
  private static final List<DataType> TYPES =
      List.of(DataType.INTEGER, DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);

  private static final int FINGERPRINT_INDEX = 3;

  /** A change's partition and its {@link SourceDefinition#PARTITIONING}. */
  record Origin(int partitionId, long partitioning) {
    boolean mayShareKeyAcrossPartitions(Origin other) {
      return partitionId != other.partitionId
          && !SourceDefinition.hasCommonPartitioner(partitioning, other.partitioning);
    }
  }

  /** A component that the store has no column for is 0. */
  record Change(Origin origin, long timestampMicros, long fingerprint, long secretId) {}

  private WeightedRows buffer;

  private ErasedChangeStore(
      SharedResources shared, RowLayout layout, List<StateFileManifest> manifests) {
    super(shared, layout, manifests);
    buffer = new WeightedRows(layout);
  }

  /** Restores the changes that were erased before cluster version 5, which have no fingerprint. */
  static ErasedChangeStore restoreTimestamps(
      SharedResources shared, List<StateFileManifest> manifests, boolean hasOriginColumns) {
    List<DataType> types = TYPES.subList(0, hasOriginColumns ? 3 : 2);
    return new ErasedChangeStore(shared, new RowLayout(1, types, List.of(), -1, null), manifests);
  }

  static ErasedChangeStore restoreFingerprints(
      SharedResources shared, List<StateFileManifest> manifests) {
    return new ErasedChangeStore(
        shared, new RowLayout(2, TYPES, List.of(), FINGERPRINT_INDEX, null), manifests);
  }

  /** Buffers {@code change} for the key group of {@code hash}. Its fingerprint is not negative. */
  void addChange(Change change, long hash) {
    buffer.addRows(
        RowBatch.of(
            1,
            ConstantVector.of(
                DataType.INTEGER, new ScalarValue.LongValue(change.origin().partitionId()), 1),
            WeightedRows.createConstant(change.timestampMicros(), 1),
            WeightedRows.createConstant(change.origin().partitioning(), 1),
            WeightedRows.createConstant(change.fingerprint(), 1),
            WeightedRows.createConstant(change.secretId(), 1)),
        1);
    buffer.getHashes()[buffer.getRowCount() - 1] = hash;
  }

  long getBufferBytes() {
    return buffer.getRetainedBytes();
  }

  /** Adds the steps that write the buffered changes as a run. */
  void addFlushSteps() {
    steps.addAction(() -> {
      buffer.addSortSteps(steps);
      steps.addAction(() -> addAppendStep(buffer, buffer.getSortedRows()));
      addFinishRunStep();
      steps.addAction(() -> buffer = new WeightedRows(layout));
    });
  }

  /**
   * Adds the steps that remove the changes that are not sorted by a fingerprint, and pass each with
   * its hash to {@code listener}.
   */
  void addUnsortedDrainSteps(ObjLongConsumer<Change> listener) {
    addDrainSteps(
        1,
        rows -> {
          RowBatch stored = rows.getBatch();
          for (int row : rows.getSortedRows()) {
            listener.accept(readChange(stored, row), rows.getHashes()[row]);
          }
        });
  }

  /**
   * Adds the steps that pass the changes with one of the ascending {@code fingerprints} to {@code
   * listener}, possibly several times.
   */
  void addLookupSteps(long[] fingerprints, Consumer<Change> listener) {
    reader.addReadSteps(
        runs.listFiles().stream()
            .filter(file -> selectFingerprints(fingerprints, file).findAny().isPresent())
            .toList(),
        file ->
            selectFingerprints(fingerprints, file)
                .mapToObj(index ->
                    reader.listBlocks(
                        file,
                        new StateKey(fingerprints[index], 0),
                        new StateKey(fingerprints[index], Long.MAX_VALUE)))
                .flatMapToInt(Arrays::stream)
                .distinct()
                .toArray(),
        (_, stored) -> {
          long[] storedFingerprints = layout.getPrefixes(stored);
          for (int row = 0; row < stored.rowCount(); row++) {
            if (Arrays.binarySearch(fingerprints, storedFingerprints[row]) >= 0) {
              listener.accept(readChange(stored, row));
            }
          }
        });
  }

  /** Returns the indexes of the {@code fingerprints} within the bounds of {@code file}. */
  private static IntStream selectFingerprints(long[] fingerprints, StateFile file) {
    long first = file.getFirstKey().window();
    long last = file.getSegment().lastKey().window();
    return IntStream.range(
        KeyVector.findPartitionPoint(0, fingerprints.length, i -> fingerprints[i] < first),
        KeyVector.findPartitionPoint(0, fingerprints.length, i -> fingerprints[i] <= last));
  }

  private Change readChange(RowBatch stored, int row) {
    return new Change(
        new Origin(stored.getColumn(0).getInt(row), readLong(stored, 2, row)),
        readLong(stored, 1, row),
        readLong(stored, FINGERPRINT_INDEX, row),
        readLong(stored, 4, row));
  }

  private long readLong(RowBatch stored, int columnIndex, int row) {
    return columnIndex < layout.types().size() ? stored.getColumn(columnIndex).getLong(row) : 0;
  }
}
