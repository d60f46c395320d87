package io.crossdock.scheduler.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.HeapSizes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates the demand of jobs. A column of a remote file counts as cached if a query of this
 * master has read it recently. Thread-safe.
 */
public final class DemandEstimator {
  private static final int MAX_FILE_COUNT =
      HeapSizes.limitEntryCount(1 << 19, /* entryBytes= */ 128);
  private static final Duration CACHE_RESIDENCE = Duration.ofHours(1);
  private static final int MEMORY_BYTES_PER_VALUE = 8;
  private static final int STORED_BYTES_PER_VALUE = 2;
  private static final int ENCODING_DIVISOR = 2;

  /** By the hash of a file's path, the bit {@code fieldId % 64} of each column that was read. */
  private final Cache<Integer, Long> columnMasks =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_FILE_COUNT)
          .expireAfterWrite(CACHE_RESIDENCE)
          .build();

  public JobDemand estimateDemand(JobPlan plan, WorkloadClass workloadClass) {
    long memoryBytes = 0;
    long uncachedBytes = 0;
    for (Stage stage : plan.plan().stages()) {
      // The rows of a shuffle or of key ranges become the state of a join, aggregation or window.
      boolean retainsRows = stage.partitionCount() > 1 || stage.ranges() != null;
      for (PlanNode.TableScan scan : listFullScans(stage)) {
        long scanMask = getColumnMask(scan);
        for (Map.Entry<String, Long> file : countRowsByPath(plan, scan).entrySet()) {
          long rowCount = file.getValue();
          memoryBytes +=
              retainsRows ? rowCount * scan.outputs().size() * MEMORY_BYTES_PER_VALUE : 0;
          uncachedBytes +=
              rowCount * countUncachedColumns(file.getKey(), scanMask) * STORED_BYTES_PER_VALUE;
        }
      }
    }
    // Unlike the scanned values, the optimizer's estimates allow for filters and joins.
    long exchangeBytes = plan.plan().exchangeBytes() / plan.sizeFactor();
    long retainedBytes = Math.max(exchangeBytes, plan.plan().stateBytes() / plan.sizeFactor());
    return new JobDemand(
        workloadClass,
        Math.min(memoryBytes, retainedBytes),
        uncachedBytes,
        exchangeBytes / ENCODING_DIVISOR);
  }

  /** Records that {@code plan} has run to its end. */
  public void recordScans(JobPlan plan) {
    for (Stage stage : plan.plan().stages()) {
      for (PlanNode.TableScan scan : listFullScans(stage)) {
        long scanMask = getColumnMask(scan);
        for (String path : countRowsByPath(plan, scan).keySet()) {
          columnMasks.asMap().merge(path.hashCode(), scanMask, (first, second) -> first | second);
        }
      }
    }
  }

  private int countUncachedColumns(String path, long scanMask) {
    if (!BlobStores.isRemote(path)) {
      return 0;
    }
    Long cachedMask = columnMasks.getIfPresent(path.hashCode());
    return Long.bitCount(cachedMask == null ? scanMask : scanMask & ~cachedMask);
  }

  /** A stage with a limit can end after a small part of its splits. */
  private static List<PlanNode.TableScan> listFullScans(Stage stage) {
    return stage.root().findNodes(PlanNode.Limit.class).isEmpty() ? stage.getScans() : List.of();
  }

  private static long getColumnMask(PlanNode.TableScan scan) {
    long mask = 0;
    for (PlanNode.ScanColumn column : scan.columns()) {
      mask |= 1L << column.source().fieldId();
    }
    return mask;
  }

  private static Map<String, Long> countRowsByPath(JobPlan plan, PlanNode.TableScan scan) {
    Map<String, Long> rowCounts = new HashMap<>();
    for (Split split : plan.getSplits(scan.scanId())) {
      if (split instanceof Split.File(FileSplit file)) {
        rowCounts.merge(file.path(), file.rowCount(), Long::sum);
      }
    }
    return rowCounts;
  }
}
