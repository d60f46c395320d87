package io.crossdock.execution.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The record timestamps of the changes that erasures have removed, by bucket of keys. A bucket is
 * 10 bits of a key's hash, which are too few to identify the key. Its latest changes have a
 * fingerprint of the key, which only the node secret reproduces; of the others, it has the latest
 * timestamp of each origin. Not thread-safe. See
 * journal/bugs/erasure-rejected-backdated-records-of-new-keys.md.
 */
final class ErasedChanges implements AutoCloseable {
  /** A bucket is narrower than the narrowest key group, so it spans at most two. */
  private static final int BUCKET_SHIFT = Long.SIZE - StateKey.HASH_SHIFT - 10;

  /**
   * Bounds the memory. Beyond it, the earlier half of a bucket's changes lose their fingerprints.
   */
  private static final int MAX_FINGERPRINTS_PER_BUCKET = 256;

  /**
   * The partition, the timestamp, the partitioning, the fingerprint and the id of its secret. A row
   * without a fingerprint has the first three, or two if the source lacks origin columns. The row's
   * hash is in the bucket.
   */
  private static final List<DataType> TYPES =
      List.of(DataType.INTEGER, DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);

  /** A change's partition and its {@link SourceDefinition#PARTITIONING}. */
  record Origin(int partitionId, long partitioning) {
    boolean mayShareKeyAcrossPartitions(Origin other) {
      return partitionId != other.partitionId
          && !SourceDefinition.hasCommonPartitioner(partitioning, other.partitioning);
    }
  }

  private record Change(Origin origin, long timestampMicros, long fingerprint) {}

  private static final class Bucket {
    final Map<Origin, Long> timestampsByOrigin = new HashMap<>();
    final List<Change> fingerprintedChanges = new ArrayList<>();
    long latestMicros = Long.MIN_VALUE;

    void addTimestamp(Origin origin, long timestampMicros) {
      latestMicros = Math.max(latestMicros, timestampMicros);
      timestampsByOrigin.merge(origin, timestampMicros, Math::max);
    }

    void addChange(Change change) {
      latestMicros = Math.max(latestMicros, change.timestampMicros());
      fingerprintedChanges.add(change);
      if (fingerprintedChanges.size() > MAX_FINGERPRINTS_PER_BUCKET) {
        fingerprintedChanges.sort(Comparator.comparingLong(Change::timestampMicros));
        List<Change> earlier = fingerprintedChanges.subList(0, MAX_FINGERPRINTS_PER_BUCKET / 2);
        earlier.forEach(old -> addTimestamp(old.origin(), old.timestampMicros()));
        earlier.clear();
      }
    }
  }

  private final RowStore timestampStore;
  private final RowStore fingerprintStore;
  private final @Nullable HashFunction fingerprinter;
  private final long secretId;
  private final Map<Long, Bucket> buckets = new HashMap<>();

  /**
   * Adds the steps that move the stored changes to memory. {@link #addSaveSteps} must follow.
   *
   * @param nodeSecret null before cluster version 5, which stores no fingerprints
   */
  ErasedChanges(
      SharedResources shared,
      List<StateFileManifest> manifests,
      boolean hasOriginColumns,
      @Nullable String nodeSecret) {
    fingerprinter =
        nodeSecret == null
            ? null
            : Hashing.hmacSha256(("crossdock erased keys " + nodeSecret).getBytes(UTF_8));
    secretId = fingerprinter == null ? 0 : fingerprinter.hashInt(0).asLong();
    List<DataType> types = TYPES.subList(0, hasOriginColumns ? 3 : 2);
    timestampStore = new RowStore(shared, new RowLayout(1, types, List.of(), -1, null), manifests);
    timestampStore.addDrainSteps(Long.MAX_VALUE, rows -> loadRows(rows, types.size()));
    fingerprintStore =
        new RowStore(shared, new RowLayout(2, TYPES, List.of(), -1, null), manifests);
    fingerprintStore.addDrainSteps(Long.MAX_VALUE, rows -> loadRows(rows, TYPES.size()));
  }

  void addChange(long hash, Origin origin, long timestampMicros) {
    if (fingerprinter == null) {
      getBucket(hash).addTimestamp(origin, timestampMicros);
    } else {
      getBucket(hash).addChange(new Change(origin, timestampMicros, computeFingerprint(hash)));
    }
  }

  /** Returns true if an erased change in another partition can be later than the given change. */
  boolean maySupersedeChange(long hash, Origin origin, long timestampMicros) {
    Bucket bucket = buckets.get(hash >>> BUCKET_SHIFT);
    if (bucket == null || bucket.latestMicros < timestampMicros) {
      return false;
    }
    for (Map.Entry<Origin, Long> erased : bucket.timestampsByOrigin.entrySet()) {
      if (erased.getKey().mayShareKeyAcrossPartitions(origin)
          && erased.getValue() >= timestampMicros) {
        return true;
      }
    }
    long fingerprint = bucket.fingerprintedChanges.isEmpty() ? 0 : computeFingerprint(hash);
    for (Change erased : bucket.fingerprintedChanges) {
      if (erased.fingerprint() == fingerprint
          && erased.origin().mayShareKeyAcrossPartitions(origin)
          && erased.timestampMicros() >= timestampMicros) {
        return true;
      }
    }
    return false;
  }

  void addSaveSteps() {
    addSaveSteps(
        timestampStore,
        bucket ->
            bucket.timestampsByOrigin.entrySet().stream()
                .map(entry -> new Change(entry.getKey(), entry.getValue(), 0))
                .toList());
    timestampStore.steps.addAction(
        () -> addSaveSteps(fingerprintStore, bucket -> bucket.fingerprintedChanges));
  }

  @Override
  public void close() {
    Resources.closeAll(timestampStore, fingerprintStore);
  }

  private Bucket getBucket(long hash) {
    return buckets.computeIfAbsent(hash >>> BUCKET_SHIFT, _ -> new Bucket());
  }

  private long computeFingerprint(long hash) {
    return requireNonNull(fingerprinter).hashLong(RowLayout.getKeyHash(hash)).asLong();
  }

  private void loadRows(WeightedRows rows, int columnCount) {
    for (int row : rows.getSortedRows()) {
      Bucket bucket = getBucket(rows.getHashes()[row]);
      Origin origin =
          new Origin(
              rows.getColumn(0).getInt(row), columnCount > 2 ? rows.getColumn(2).getLong(row) : 0);
      long timestampMicros = rows.getColumn(1).getLong(row);
      // A fingerprint of another node secret would match no key.
      if (columnCount < TYPES.size() || rows.getColumn(4).getLong(row) != secretId) {
        bucket.addTimestamp(origin, timestampMicros);
        continue;
      }
      Change change = new Change(origin, timestampMicros, rows.getColumn(3).getLong(row));
      if (!bucket.fingerprintedChanges.contains(change)) {
        bucket.addChange(change);
      }
    }
  }

  /**
   * Stores each change at both ends of the key group's part of its bucket, so that after a rescale
   * each key group with keys of that part has a copy.
   */
  private void addSaveSteps(RowStore store, Function<Bucket, List<Change>> changeLister) {
    WeightedRows rows = new WeightedRows(store.layout);
    buckets.forEach((bucketId, bucket) -> {
      long firstHash = bucketId << BUCKET_SHIFT;
      long lastHash = firstHash + (1L << BUCKET_SHIFT) - 1;
      for (long hash :
          new long[] {findOwnedHash(firstHash, lastHash), findOwnedHash(lastHash, firstHash)}) {
        for (Change change : changeLister.apply(bucket)) {
          rows.addRows(
              RowBatch.of(
                  1,
                  ConstantVector.of(
                      DataType.INTEGER,
                      new ScalarValue.LongValue(change.origin().partitionId()),
                      1),
                  WeightedRows.createConstant(change.timestampMicros(), 1),
                  WeightedRows.createConstant(change.origin().partitioning(), 1),
                  WeightedRows.createConstant(change.fingerprint(), 1),
                  WeightedRows.createConstant(secretId, 1)),
              1);
          rows.getHashes()[rows.getRowCount() - 1] = hash;
        }
      }
    });
    rows.addSortSteps(store.steps);
    store.steps.addAction(() -> store.addAppendStep(rows, rows.getSortedRows()));
    store.addFinishRunStep();
  }

  /**
   * Returns the key group's hash that is nearest to {@code target}. It owns one of the arguments.
   */
  private long findOwnedHash(long target, long otherEnd) {
    if (timestampStore.context.ownsHash(target)) {
      return target;
    }
    long foreignHash = target;
    long ownedHash = otherEnd;
    while (Math.abs(ownedHash - foreignHash) > 1) {
      long middle = (ownedHash + foreignHash) >>> 1;
      if (timestampStore.context.ownsHash(middle)) {
        ownedHash = middle;
      } else {
        foreignHash = middle;
      }
    }
    return ownedHash;
  }
}
