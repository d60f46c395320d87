package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * The decoded parts of manifests, within a budget of heap bytes. Thread-safe.
 *
 * <p>Column summaries have their own share, so that a scan of a whole table cannot evict what lets
 * other queries skip its manifests. Splits take up to half of the budget in addition: each running
 * scan would otherwise have its own.
 */
final class ManifestCache {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);
  private static final int LOCK_COUNT = 1024;

  /** A cache node, its key and the manifest's path. */
  private static final int ENTRY_BYTES = 320;

  /** Bounds are decoded as the column's type, which a schema change can widen. */
  private record SummaryKey(String path, int fieldId, Type type) {}

  private final Cache<String, ManifestEntries> entries;
  private final Cache<SummaryKey, ColumnSummary> summaries;
  private final Cache<ManifestSplits.Key, ManifestSplits> splits;
  private final Striped<Lock> loadLocks = Striped.lock(LOCK_COUNT);

  ManifestCache(long capacityBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes / 4 * 3)
            .<String, ManifestEntries>weigher(
                (_, value) -> Ints.saturatedCast(ENTRY_BYTES + value.estimateHeapBytes()))
            .expireAfterAccess(IDLE_TIMEOUT)
            .executor(Runnable::run)
            .build();
    splits =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes / 2)
            .<ManifestSplits.Key, ManifestSplits>weigher(
                (_, value) -> Ints.saturatedCast(ENTRY_BYTES + value.estimateHeapBytes()))
            .expireAfterAccess(IDLE_TIMEOUT)
            .executor(Runnable::run)
            .build();
    summaries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes / 4)
            .<SummaryKey, ColumnSummary>weigher(
                (_, value) -> ENTRY_BYTES + ManifestEntries.estimateHeapBytes(value.bounds()))
            .expireAfterAccess(IDLE_TIMEOUT)
            .executor(Runnable::run)
            .build();
  }

  /** Returns the lock under which concurrent readers of a manifest load it once. */
  Lock getLoadLock(String path) {
    return loadLocks.get(path);
  }

  @Nullable ManifestEntries findEntries(String path) {
    return entries.getIfPresent(path);
  }

  void putEntries(String path, ManifestEntries value) {
    entries.put(path, value);
  }

  @Nullable ColumnSummary findSummary(String path, NestedField field) {
    return summaries.getIfPresent(new SummaryKey(path, field.fieldId(), field.type()));
  }

  void putSummary(String path, NestedField field, ColumnSummary summary) {
    summaries.put(new SummaryKey(path, field.fieldId(), field.type()), summary);
  }

  @Nullable ManifestSplits findSplits(ManifestSplits.Key key) {
    return splits.getIfPresent(key);
  }

  void putSplits(ManifestSplits.Key key, ManifestSplits value) {
    splits.put(key, value);
  }
}
