package io.crossdock.connectors.parquet;

import com.google.common.hash.HashCode;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.plan.Split;
import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.Counter;
import io.crossdock.storage.DeletedFiles;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The states of an {@link AggregateFragment} for single morsels, and the fragments of recent jobs.
 * Thread-safe.
 */
final class AggregateCache {
  private static final int POOL_BYTES_PER_VARIANT = 64 << 10;
  private static final int KEY_BYTES = 400;

  private static final Counter STORED_COUNT = Counter.forName("aggregate_cache_store_count");
  private static final Counter HIT_COUNT = Counter.forName("aggregate_cache_hit_count");

  /** Blocks of the exchange encoding. */
  record States(List<byte[]> blocks) {}

  /** A fragment with a subset of its conjuncts. Cached states are keyed by its identity. */
  static final class Variant {
    private static final int OVERSIZED_MORSEL_WEIGHT = 4;
    private static final int MAX_CREDIT = 64;

    private final String firstJobId;

    /** Of the builds' files and their directories. A collision only evicts more. */
    private final int[] buildHashCodes;

    private final AtomicLong credit = new AtomicLong();
    private volatile boolean isRemoved;

    private Variant(AggregateFragment fragment, String firstJobId) {
      this.firstJobId = firstJobId;
      this.buildHashCodes =
          fragment.buildSplits().stream()
              .flatMap(List::stream)
              .flatMap(split -> BlobLocations.streamPrefixes(getLocation(split)))
              .mapToInt(String::hashCode)
              .distinct()
              .toArray();
    }

    boolean isRepeatedBy(String jobId) {
      return !firstJobId.equals(jobId);
    }

    void recordMorsel(boolean isOversized) {
      credit.updateAndGet(
          value -> Math.min(MAX_CREDIT, value + (isOversized ? -OVERSIZED_MORSEL_WEIGHT : 1)));
    }

    /** Returns true once over a fifth of the recent morsels had too many groups to be stored. */
    boolean hasManyGroups() {
      return credit.get() < 0;
    }
  }

  private record StatesKey(Variant variant, ScanMorsel morsel) implements FileCache.FileKey {
    @Override
    public String getLocation() {
      return AggregateCache.getLocation(morsel.split());
    }
  }

  private final FileCache cache;
  private final long maxVariantCount;
  private final SequencedMap<HashCode, Variant> variants = new LinkedHashMap<>(16, 0.75f, true);

  /** Whether {@link #cache} can have states of a removed variant. */
  private boolean hasOrphanedStates;

  AggregateCache(FileCache cache, long poolBytes) {
    this.cache = cache;
    this.maxVariantCount = Math.max(1, poolBytes / POOL_BYTES_PER_VARIANT);
  }

  private static String getLocation(Split split) {
    return ((Split.File) split).file().path();
  }

  Variant registerVariant(AggregateFragment fragment, BitSet conjunctIndexes, String jobId) {
    HashCode digest = fragment.computeFilterDigest(conjunctIndexes);
    synchronized (this) {
      Variant variant = variants.computeIfAbsent(digest, _ -> new Variant(fragment, jobId));
      if (variants.size() > maxVariantCount) {
        variants.pollFirstEntry().getValue().isRemoved = true;
        hasOrphanedStates = true;
      }
      return variant;
    }
  }

  @Nullable States findStates(Variant variant, ScanMorsel morsel) {
    States states = cache.findValue(new StatesKey(variant, morsel), States.class);
    HIT_COUNT.add(states == null ? 0 : 1);
    return states;
  }

  void putStates(Variant variant, ScanMorsel morsel, States states, long sizeBytes) {
    STORED_COUNT.add(1);
    StatesKey key = new StatesKey(variant, morsel);
    cache.putValue(key, states, sizeBytes + KEY_BYTES);
    if (variant.isRemoved) {
      cache.removeValue(key);
    }
  }

  /** Removes the variants whose builds read one of {@code files}, and their states. */
  synchronized void removeVariants(DeletedFiles files) {
    Set<Integer> hashCodes =
        files.locations().stream().map(String::hashCode).collect(Collectors.toSet());
    for (Variant variant : variants.values()) {
      variant.isRemoved =
          files.isIncomplete()
              || Arrays.stream(variant.buildHashCodes).anyMatch(hashCodes::contains);
    }
    if (variants.values().removeIf(variant -> variant.isRemoved) || hasOrphanedStates) {
      hasOrphanedStates = false;
      cache.removeKeys(key -> key instanceof StatesKey states && states.variant().isRemoved);
    }
  }
}
