package io.crossdock.master.query;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.Split;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.FileSetVersion;
import io.crossdock.sql.optimizer.PartitionCacheAdvisor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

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

  private final Supplier<List<CachedPartitions>> inventorySupplier;
  private final Map<String, LastRequest> requestsByLayout =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_HISTORY_SIZE)
          .expireAfterWrite(HISTORY_TIMEOUT)
          .<String, LastRequest>build()
          .asMap();

  /** {@code inventorySupplier} returns the partitions of all workers. */
  PartitionCachePolicy(Supplier<List<CachedPartitions>> inventorySupplier) {
    this.inventorySupplier = inventorySupplier;
  }

  /** Returns the advisor of one statement, on workers with {@code coreCount} cores in total. */
  public PartitionCacheAdvisor createAdvisor(
      Function<TableScan, List<Split>> splitPlanner, int coreCount) {
    Supplier<List<CachedPartitions>> inventory = Suppliers.memoize(inventorySupplier::get);
    return new PartitionCacheAdvisor() {
      @Override
      public int getPartitionCount() {
        return inventory.get().stream()
            .mapToInt(partitions -> partitions.key().partitionCount())
            .filter(count ->
                count >= MIN_PARTITIONS_PER_CORE * coreCount
                    && count <= MAX_PARTITIONS_PER_CORE * coreCount)
            .max()
            .orElse(coreCount);
      }

      @Override
      public boolean requestLayout(String cacheLayout, TableScan scan) {
        return admitRequest(
            cacheLayout,
            getPartitionCount(),
            new TableFiles(splitPlanner.apply(scan)),
            inventory.get());
      }
    };
  }

  private boolean admitRequest(
      String cacheLayout, int partitionCount, TableFiles files, List<CachedPartitions> inventory) {
    Map<Integer, Long> rowCounts = new HashMap<>();
    files
        .findUsableKey(
            inventory,
            key -> key.cacheLayout().equals(cacheLayout) && key.partitionCount() == partitionCount)
        .ifPresent(key ->
            inventory.stream()
                .filter(partitions -> partitions.key().equals(key))
                .forEach(partitions -> rowCounts.putAll(partitions.rowCountsByPartition())));
    LongSummaryStatistics sizes =
        rowCounts.values().stream().mapToLong(Long::longValue).summaryStatistics();
    if ((double) sizes.getMax() > MAX_IMBALANCE * sizes.getAverage()) {
      return false;
    }
    if (rowCounts.size() == partitionCount) {
      requestsByLayout.remove(cacheLayout);
      return true;
    }
    LastRequest previous = requestsByLayout.get(cacheLayout);
    int fillCount = previous == null ? 0 : previous.fillCount();
    if (fillCount >= MAX_FILL_COUNT) {
      return false;
    }
    boolean isAdmitted =
        !rowCounts.isEmpty() || (previous != null && files.canUseVersion(previous.files()));
    requestsByLayout.put(
        cacheLayout, new LastRequest(files.computeVersion(), fillCount + (isAdmitted ? 1 : 0)));
    return isAdmitted;
  }
}
