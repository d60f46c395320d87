package io.crossdock.connectors.parquet;

import com.google.common.base.Ticker;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryPool;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Creates a worker's Parquet scans and table writes, and owns the cache that they share.
 * Thread-safe.
 */
public final class ParquetConnector {
  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;
  private static final int READ_AHEAD_POOL_DIVISOR = 64;

  private final BlobStore blobStore;
  private final BlobCache diskCache;
  private final IoScheduler ioScheduler;
  private final FileCache cache;
  private final boolean isColumnCacheEnabled;
  private final long maxReadAheadBytes;

  /**
   * Footers, indexes and Bloom filters are cached even if {@code isColumnCacheEnabled} is false.
   */
  public ParquetConnector(
      BlobStore blobStore,
      BlobCache diskCache,
      IoScheduler ioScheduler,
      MemoryPool memoryPool,
      boolean isColumnCacheEnabled) {
    this.blobStore = blobStore;
    this.diskCache = diskCache;
    this.ioScheduler = ioScheduler;
    this.cache = new FileCache(memoryPool, Ticker.systemTicker());
    this.isColumnCacheEnabled = isColumnCacheEnabled;
    this.maxReadAheadBytes =
        Math.clamp(
            memoryPool.getCapacityBytes() / READ_AHEAD_POOL_DIVISOR, 1, MAX_READ_AHEAD_BYTES);
  }

  public SourceOperator createScan(
      PlanNode.TableScan scan,
      List<FileSplit> splits,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    return createScan(
        scan,
        MorselSource.ofSplits(splits.stream().map(Split.File::new).toList()),
        runtimeFilters,
        context);
  }

  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    // Most batch input is read once, so a batch job caches only what was requested before.
    int minRequestCount = context.getWorkloadClass() == WorkloadClass.BATCH ? 2 : 1;
    ScanOperator.Settings settings =
        new ScanOperator.Settings(
            isColumnCacheEnabled ? minRequestCount : RowGroupPlanner.NEVER_ADMIT,
            maxReadAheadBytes);
    return new ScanOperator(
        scan,
        morsels,
        runtimeFilters,
        context,
        new FileLoader(
            blobStore, diskCache, ioScheduler, context.getIoClass(), context.getJobId(), cache),
        cache,
        settings);
  }

  /** Removes the deleted files at {@code locations} from the memory cache. */
  public void evictFiles(List<String> locations) {
    cache.evictFiles(Set.copyOf(locations));
  }

  /** Returns an operator that passes its result to {@code resultConsumer} before it finishes. */
  public Operator createTableWrite(
      PlanNode.TableWrite write, OperatorContext context, Consumer<WriteResult> resultConsumer) {
    // The plan supplies the rows of each partition together.
    return new TableWriteOperator(
        write,
        new TableWriter(
            write.target(),
            blobStore,
            diskCache,
            ioScheduler,
            context.getIoClass(),
            context.getJobId()),
        context,
        resultConsumer);
  }
}
