package io.crossdock.execution.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.crossdock.execution.state.ErasedChangeStore.Change;
import io.crossdock.execution.state.ErasedChangeStore.Origin;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The record timestamps of the changes that erasures have removed. Each is stored under a
 * fingerprint of its key, which only the node secret reproduces. In memory is a summary for each
 * bucket of keys, which selects the changes that need a lookup, and decides alone without the
 * secret. A bucket is 10 bits of a key's hash, which are too few to identify the key. A key is
 * given as the 64-bit hash of its columns. Not thread-safe. See
 * journal/bugs/erasure-rejected-backdated-records-of-new-keys.md.
 */
final class ErasedChanges {
  /** A bucket is narrower than the narrowest key group, so it spans at most two. */
  private static final int BUCKET_BITS = 10;

  private static final int BUCKET_SHIFT = Long.SIZE - StateKey.HASH_SHIFT - BUCKET_BITS;

  /** The secret id of the changes without a fingerprint. */
  private static final long NO_SECRET = 0;

  private static final int FOUND_KEY_BYTES = 256;

  /** The changes of a bucket that one summary covers. */
  private record SummaryKey(Origin origin, long secretId) {}

  private final ErasedChangeStore timestampStore;
  private final ErasedChangeStore fingerprintStore;
  private final @Nullable HashFunction fingerprinter;
  private final long currentSecretId;

  /** The id under which earlier builds stored fingerprints of {@link RowLayout#getKeyHash}. */
  private final long shortHashSecretId;

  /** The latest timestamps. They are stored with the fingerprint 0. */
  private final Map<Long, Map<SummaryKey, Long>> summariesByBucket = new HashMap<>();

  /** The latest timestamps that the last lookup has found. */
  private Map<Long, Map<Origin, Long>> timestampsByFingerprint = new HashMap<>();

  /**
   * Adds the steps that move the summaries to memory. {@link #addSaveSteps} must follow.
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
    shortHashSecretId = fingerprinter == null ? NO_SECRET : fingerprinter.hashInt(0).asLong();
    currentSecretId = fingerprinter == null ? NO_SECRET : fingerprinter.hashInt(1).asLong();
    timestampStore = ErasedChangeStore.restoreTimestamps(shared, manifests, hasOriginColumns);
    timestampStore.addUnsortedDrainSteps(this::restoreChange);
    fingerprintStore = ErasedChangeStore.restoreFingerprints(shared, manifests);
    fingerprintStore.addUnsortedDrainSteps(this::restoreChange);
  }

  /** The caller merges and closes them. */
  List<RowStore> listStores() {
    return List.of(timestampStore, fingerprintStore);
  }

  boolean isEmpty() {
    return summariesByBucket.isEmpty();
  }

  void addChange(long key, Origin origin, long timestampMicros) {
    long bucketId = getBucketId(key);
    addToSummary(bucketId, new SummaryKey(origin, currentSecretId), timestampMicros);
    if (fingerprinter != null) {
      storeChange(
          bucketId,
          new Change(
              origin, timestampMicros, computeFingerprint(key, currentSecretId), currentSecretId));
    }
  }

  /** Adds the steps that write the added changes, if they fill the buffer. */
  void addSpillSteps() {
    if (fingerprintStore.getBufferBytes() > fingerprintStore.shared.getMaxBufferBytes()) {
      fingerprintStore.addFlushSteps();
    }
  }

  /** Adds the steps that write the added changes and all summaries. */
  void addSaveSteps() {
    // In a file of their own, the summaries leave nothing behind when a restore drains them.
    fingerprintStore.addFlushSteps();
    fingerprintStore.steps.addAction(() ->
        summariesByBucket.forEach((bucketId, summaries) ->
            summaries.forEach((summary, timestampMicros) ->
                storeChange(
                    bucketId,
                    new Change(summary.origin(), timestampMicros, 0, summary.secretId())))));
    fingerprintStore.addFlushSteps();
    timestampStore.addFlushSteps();
  }

  /**
   * Adds the steps that prepare {@link #supersedesChange} for the keys of {@code rows}, from their
   * timestamps on.
   */
  void addLookupSteps(int[] rows, IntToLongFunction keys, IntToLongFunction timestamps) {
    if (isEmpty()) {
      return;
    }
    LongStream.Builder fingerprints = LongStream.builder();
    for (int row : rows) {
      long key = keys.applyAsLong(row);
      long timestampMicros = timestamps.applyAsLong(row);
      getSummaries(key)
          .forEach((summary, latestMicros) -> {
            if (latestMicros >= timestampMicros && hasSecret(summary.secretId())) {
              fingerprints.add(computeFingerprint(key, summary.secretId()));
            }
          });
    }
    fingerprintStore.addLookupSteps(
        fingerprints.build().sorted().distinct().toArray(),
        change ->
            timestampsByFingerprint
                .computeIfAbsent(change.fingerprint(), _ -> HashMap.newHashMap(1))
                .merge(change.origin(), change.timestampMicros(), Math::max));
  }

  /**
   * Returns true if an erased change of the key in another partition is not earlier than the given
   * change. Throws 55000 if only a change without a usable fingerprint can be such a change.
   */
  boolean supersedesChange(long key, Origin origin, long timestampMicros) {
    boolean isUndecided = false;
    for (Map.Entry<SummaryKey, Long> summary : getSummaries(key).entrySet()) {
      Origin erasedOrigin = summary.getKey().origin();
      long secretId = summary.getKey().secretId();
      if (summary.getValue() < timestampMicros
          || !erasedOrigin.mayShareKeyAcrossPartitions(origin)) {
        continue;
      }
      if (!hasSecret(secretId)) {
        isUndecided = true;
        continue;
      }
      Long erasedMicros =
          timestampsByFingerprint
              .getOrDefault(computeFingerprint(key, secretId), Map.of())
              .get(erasedOrigin);
      if (erasedMicros != null && erasedMicros >= timestampMicros) {
        return true;
      }
    }
    if (isUndecided) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a backdated record can have a new key, or one that was erased before cluster version 5 or under another node secret; restore that secret, or create the view or sink again (for a view, create a second one and SWAP them)");
    }
    return false;
  }

  void releaseLookup() {
    timestampsByFingerprint = new HashMap<>();
  }

  /** Excludes the memory that the stores report. */
  long getRetainedBytes() {
    return fingerprintStore.getBufferBytes()
        + (long) timestampsByFingerprint.size() * FOUND_KEY_BYTES;
  }

  private static long getBucketId(long key) {
    return key >>> (Long.SIZE - BUCKET_BITS);
  }

  private Map<SummaryKey, Long> getSummaries(long key) {
    return summariesByBucket.getOrDefault(getBucketId(key), Map.of());
  }

  private void addToSummary(long bucketId, SummaryKey summary, long timestampMicros) {
    summariesByBucket
        .computeIfAbsent(bucketId, _ -> new HashMap<>())
        .merge(summary, timestampMicros, Math::max);
  }

  private boolean hasSecret(long secretId) {
    return secretId != NO_SECRET && (secretId == currentSecretId || secretId == shortHashSecretId);
  }

  private long computeFingerprint(long key, long secretId) {
    long input =
        secretId == currentSecretId ? key : RowLayout.getKeyHash(key >>> StateKey.HASH_SHIFT);
    return createFingerprint(
        getBucketId(key), requireNonNull(fingerprinter).hashLong(input).asLong());
  }

  /**
   * A fingerprint is positive, and starts with its bucket. An erasure proceeds by bucket, so its
   * runs hardly overlap, and a lookup reads few of them.
   */
  private static long createFingerprint(long bucketId, long hmac) {
    return (((1L << BUCKET_BITS) | bucketId) << BUCKET_SHIFT)
        | (hmac >>> (Long.SIZE - BUCKET_SHIFT));
  }

  /** {@code change} is a summary, or has the whole HMAC, as earlier builds stored it. */
  private void restoreChange(Change change, long hash) {
    long bucketId = hash >>> BUCKET_SHIFT;
    addToSummary(
        bucketId, new SummaryKey(change.origin(), change.secretId()), change.timestampMicros());
    if (change.fingerprint() != 0) {
      fingerprintStore.addChange(
          new Change(
              change.origin(),
              change.timestampMicros(),
              createFingerprint(bucketId, change.fingerprint()),
              change.secretId()),
          hash);
    }
  }

  /**
   * Stores {@code change} at both ends of the key group's part of its bucket, so that after any
   * number of rescales, each key group with keys of that part has a copy.
   */
  private void storeChange(long bucketId, Change change) {
    ErasedChangeStore store = change.secretId() == NO_SECRET ? timestampStore : fingerprintStore;
    long firstHash = bucketId << BUCKET_SHIFT;
    long lastHash = firstHash + (1L << BUCKET_SHIFT) - 1;
    store.addChange(change, findOwnedHash(firstHash, lastHash));
    store.addChange(change, findOwnedHash(lastHash, firstHash));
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
