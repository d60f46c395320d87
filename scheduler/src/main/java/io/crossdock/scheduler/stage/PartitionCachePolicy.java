package io.crossdock.scheduler.stage;

import com.google.common.cache.CacheBuilder;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.FileSetVersion;
import io.crossdock.protocol.PartitionCacheKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Decides which queries read cached partitions. Filling the cache shuffles a table without its
 * filter, so it starts only when an earlier request would have filled it with rows that are still
 * valid. Thread-safe.
 */
public final class PartitionCachePolicy {
  /**
   * After this many consecutive fills that left partitions missing, the table evidently does not
   * stay in memory.
   */
  private static final int MAX_FILL_COUNT = 4;

  /**
   * The most rows of a partition, relative to the mean. An ordinary shuffle can split a larger one.
   */
  private static final double MAX_IMBALANCE = 2;

  /**
   * The partitions per core within which a cached count is kept, so that the loss of a worker does
   * not change it.
   */
  private static final double MIN_PARTITIONS_PER_CORE = 0.85;

  private static final double MAX_PARTITIONS_PER_CORE = 2;

  private static final Duration HISTORY_TIMEOUT = Duration.ofMinutes(30);
  private static final int MAX_HISTORY_SIZE = 4096;

  /**
   * The files of the latest request for a layout, and the fills since its partitions were last
   * complete.
   */
  private record LastRequest(FileSetVersion files, int fillCount) {}

  /**
   * Whether a query reads a layout's partitions, and whether a background job fills or rebalances
   * them.
   */
  record Decision(boolean readsCache, boolean startsFill) {}

  /**
   * The partitions of the {@code workerCount} workers that take tasks, with one element per worker
   * and key.
   */
  record Inventory(List<CachedPartitions> partitions, int workerCount) {
    int choosePartitionCount(int coreCount) {
      return partitions.stream()
          .mapToInt(held -> held.key().partitionCount())
          .filter(count ->
              count >= MIN_PARTITIONS_PER_CORE * coreCount
                  && count <= MAX_PARTITIONS_PER_CORE * coreCount)
          .max()
          .orElse(coreCount);
    }
  }

  private final Map<String, LastRequest> requestsByLayout =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_HISTORY_SIZE)
          .expireAfterWrite(HISTORY_TIMEOUT)
          .<String, LastRequest>build()
          .asMap();

  /** Without {@code allowsFill}, the request is not recorded. */
  Decision decideRequest(
      String cacheLayout,
      int partitionCount,
      TableFiles files,
      Inventory inventory,
      boolean allowsFill) {
    PartitionCacheKey usableKey =
        files
            .findUsableKey(
                inventory.partitions(),
                key ->
                    key.cacheLayout().equals(cacheLayout) && key.partitionCount() == partitionCount)
            .orElse(null);
    List<CachedPartitions> holdings =
        inventory.partitions().stream().filter(held -> held.key().equals(usableKey)).toList();
    Map<Integer, Long> rowCounts = new HashMap<>();
    holdings.forEach(held -> rowCounts.putAll(held.rowCountsByPartition()));
    LongSummaryStatistics sizes =
        rowCounts.values().stream().mapToLong(Long::longValue).summaryStatistics();
    if ((double) sizes.getMax() > MAX_IMBALANCE * sizes.getAverage()) {
      return new Decision(false, false);
    }
    // The query itself shuffles the missing partitions, if they are at most half.
    boolean readsCache = 2 * rowCounts.size() >= partitionCount;
    boolean isComplete = rowCounts.size() == partitionCount;
    // Workers that already hold their share, rounded up, have no surplus for the others.
    int neededHolderCount =
        Math.ceilDiv(
            partitionCount, Math.ceilDiv(partitionCount, Math.max(1, inventory.workerCount())));
    if (isComplete && holdings.size() >= neededHolderCount) {
      requestsByLayout.remove(cacheLayout);
      return new Decision(true, false);
    }
    LastRequest previous = requestsByLayout.get(cacheLayout);
    int fillCount = previous == null ? 0 : previous.fillCount();
    if (!allowsFill || fillCount >= MAX_FILL_COUNT) {
      return new Decision(isComplete, false);
    }
    boolean startsFill =
        readsCache ? isComplete : previous != null && files.canUseVersion(previous.files());
    requestsByLayout.put(
        cacheLayout,
        new LastRequest(files.computeVersion(), fillCount + (readsCache || startsFill ? 1 : 0)));
    return new Decision(readsCache, startsFill);
  }
}
