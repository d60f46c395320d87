package io.crossdock.scheduler.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitSelection;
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
import java.util.Objects;
import java.util.stream.Stream;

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
  private static final int FILES_PER_BLOCK = 16;

  /** By the hash of a file's path, the bit {@code fieldId % 64} of each column that was read. */
  private final Cache<Integer, Long> columnMasks =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_FILE_COUNT)
          .expireAfterWrite(CACHE_RESIDENCE)
          .build();

  /** By block id, the columns that were read of all its files. Saves a lookup per file. */
  private final Cache<Long, Long> blockMasks =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_FILE_COUNT / FILES_PER_BLOCK)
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
        ScanInput input = plan.getInput(scan.scanId());
        if (retainsRows && input.streamSplits().limit(1).anyMatch(Split.File.class::isInstance)) {
          memoryBytes += input.estimateRowCount() * scan.outputs().size() * MEMORY_BYTES_PER_VALUE;
        }
        for (Map.Entry<String, Long> file : countUnreadRowsByPath(input, scanMask).entrySet()) {
          uncachedBytes +=
              file.getValue()
                  * countUncachedColumns(file.getKey(), scanMask)
                  * STORED_BYTES_PER_VALUE;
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
        ScanInput input = plan.getInput(scan.scanId());
        for (String path : countUnreadRowsByPath(input, scanMask).keySet()) {
          columnMasks.asMap().merge(path.hashCode(), scanMask, (first, second) -> first | second);
        }
        if (input instanceof ScanInput.SharedSplits(List<SplitSelection> selections)) {
          selections.stream()
              .filter(selection -> selection.indexes() == null)
              .forEach(selection ->
                  blockMasks
                      .asMap()
                      .merge(
                          selection.block().getId(), scanMask, (first, second) -> first | second));
        }
      }
    }
  }

  private int countUncachedColumns(String path, long scanMask) {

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

  /**
   * Omits local files, and blocks whose columns of {@code scanMask} are known to have been read.
   */
  private Map<String, Long> countUnreadRowsByPath(ScanInput input, long scanMask) {
    Stream<Split> splits =
        input instanceof ScanInput.SharedSplits(List<SplitSelection> selections)
            ? selections.stream()
                .filter(selection ->
                    selection.streamSplits().limit(1).anyMatch(DemandEstimator::isRemoteFile))
                .filter(selection ->
                    (scanMask
                            & ~Objects.requireNonNullElse(
                                blockMasks.getIfPresent(selection.block().getId()), 0L))
                        != 0)
                .flatMap(SplitSelection::streamSplits)
            : input.streamSplits().filter(DemandEstimator::isRemoteFile);
    Map<String, Long> rowCounts = new HashMap<>();
    splits.forEach(split ->
        rowCounts.merge(((Split.File) split).file().path(), split.estimateRowCount(), Long::sum));
    return rowCounts;
  }

  private static boolean isRemoteFile(Split split) {
    return split instanceof Split.File(FileSplit file) && BlobStores.isRemote(file.path());
  }
}
