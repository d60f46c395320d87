package io.crossdock.execution.state;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The latest record timestamp of the changes that erasures have removed, by origin and bucket of
 * keys. A bucket is 10 bits of a key's hash, which are too few to identify the key. Not
 * thread-safe. See journal/bugs/erased-key-returned-from-another-partition.md.
 */
final class ErasedChanges implements AutoCloseable {
  /** A bucket is narrower than the narrowest key group, so it spans at most two. */
  private static final int BUCKET_SHIFT = Long.SIZE - StateKey.HASH_SHIFT - 10;

  /**
   * The partition, the timestamp and, if the source has origin columns, the partitioning. The row's
   * hash is in the bucket.
   */
  private static final List<DataType> TYPES =
      List.of(DataType.INTEGER, DataType.BIGINT, DataType.BIGINT);

  /** A change's partition and its {@link SourceDefinition#PARTITIONING}. */
  record Origin(int partitionId, long partitioning) {
    boolean mayShareKeyAcrossPartitions(Origin other) {
      return partitionId != other.partitionId
          && !SourceDefinition.hasCommonPartitioner(partitioning, other.partitioning);
    }
  }

  private final RowStore store;
  private final Map<Long, Map<Origin, Long>> timestampsByBucket = new HashMap<>();

  /**
   * Adds the steps that move the stored timestamps to memory. {@link #addSaveSteps} must follow.
   */
  ErasedChanges(
      SharedResources shared, List<StateFileManifest> manifests, boolean hasOriginColumns) {
    List<DataType> types = hasOriginColumns ? TYPES : TYPES.subList(0, 2);
    store = new RowStore(shared, new RowLayout(1, types, List.of(), -1, null), manifests);
    store.addDrainSteps(
        Long.MAX_VALUE,
        rows -> {
          for (int row : rows.getSortedRows()) {
            addChange(
                rows.getHashes()[row],
                new Origin(
                    rows.getColumn(0).getInt(row),
                    hasOriginColumns ? rows.getColumn(2).getLong(row) : 0),
                rows.getColumn(1).getLong(row));
          }
        });
  }

  void addChange(long hash, Origin origin, long timestampMicros) {
    timestampsByBucket
        .computeIfAbsent(hash >>> BUCKET_SHIFT, _ -> new HashMap<>())
        .merge(origin, timestampMicros, Math::max);
  }

  /** Returns true if an erased change in another partition can be later than the given change. */
  boolean maySupersedeChange(long hash, Origin origin, long timestampMicros) {
    Map<Origin, Long> timestamps = timestampsByBucket.get(hash >>> BUCKET_SHIFT);
    if (timestamps != null) {
      for (Map.Entry<Origin, Long> erased : timestamps.entrySet()) {
        if (erased.getKey().mayShareKeyAcrossPartitions(origin)
            && erased.getValue() >= timestampMicros) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Stores each timestamp at both ends of the key group's part of its bucket, so that after a
   * rescale each key group with keys of that part has a copy.
   */
  void addSaveSteps() {
    WeightedRows rows = new WeightedRows(store.layout);
    timestampsByBucket.forEach((bucket, timestamps) -> {
      long firstHash = bucket << BUCKET_SHIFT;
      long lastHash = firstHash + (1L << BUCKET_SHIFT) - 1;
      for (long hash :
          new long[] {findOwnedHash(firstHash, lastHash), findOwnedHash(lastHash, firstHash)}) {
        timestamps.forEach((origin, timestampMicros) -> {
          rows.addRows(
              RowBatch.of(
                  1,
                  ConstantVector.of(
                      DataType.INTEGER, new ScalarValue.LongValue(origin.partitionId()), 1),
                  WeightedRows.createConstant(timestampMicros, 1),
                  WeightedRows.createConstant(origin.partitioning(), 1)),
              1);
          rows.getHashes()[rows.getRowCount() - 1] = hash;
        });
      }
    });
    rows.addSortSteps(store.steps);
    store.steps.addAction(() -> store.addAppendStep(rows, rows.getSortedRows()));
    store.addFinishRunStep();
  }

  @Override
  public void close() {
    store.close();
  }

  /**
   * Returns the key group's hash that is nearest to {@code target}. It owns one of the arguments.
   */
  private long findOwnedHash(long target, long otherEnd) {
    if (store.context.ownsHash(target)) {
      return target;
    }
    long foreignHash = target;
    long ownedHash = otherEnd;
    while (Math.abs(ownedHash - foreignHash) > 1) {
      long middle = (ownedHash + foreignHash) >>> 1;
      if (store.context.ownsHash(middle)) {
        ownedHash = middle;
      } else {
        foreignHash = middle;
      }
    }
    return ownedHash;
  }
}
