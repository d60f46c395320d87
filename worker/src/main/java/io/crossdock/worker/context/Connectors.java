package io.crossdock.worker.context;

import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.connectors.kafka.KafkaScanOperator;
import io.crossdock.connectors.parquet.ParquetConnector;
import io.crossdock.connectors.text.TextScanOperator;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.SeriesSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.memory.MemoryPool;
import java.util.List;
import java.util.function.Consumer;

/**
 * Creates the operators that read and write data outside the engine. One per worker; thread-safe.
 */
public final class Connectors {
  private final ParquetConnector parquet;
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final BlobCache diskCache;

  public Connectors(
      BlobStore blobStore,
      BlobCache diskCache,
      IoScheduler ioScheduler,
      MemoryPool memoryPool,
      boolean isColumnCacheEnabled) {
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
    this.diskCache = diskCache;
    parquet =
        new ParquetConnector(blobStore, diskCache, ioScheduler, memoryPool, isColumnCacheEnabled);
  }

  public BlobCache getDiskCache() {
    return diskCache;
  }

  /**
   * Returns a scan of {@code splits}, which may apply {@code runtimeFilters} to its output columns.
   */
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      List<Split> splits,
      List<RuntimeFilter> runtimeFilters,
      TaskContext context) {
    return switch (scan.source()) {
      case ScanSource.Series _ -> SeriesSource.create(scan, splits, context.getEvaluationContext());
      case ScanSource.IcebergTable _, ScanSource.ParquetFiles _ ->
          parquet.createScan(
              scan,
              splits.stream().map(split -> ((Split.File) split).file()).toList(),
              runtimeFilters,
              context);
      case ScanSource.TextFiles _ ->
          new TextScanOperator(scan, splits, blobStore, ioScheduler, context);
      case ScanSource.Kafka _ ->
          new KafkaScanOperator(scan, splits, context.createSecretCipher(), context);
    };
  }

  /**
   * Returns an operator that writes data files and passes the durable result to {@code
   * resultListener}.
   */
  public Operator createTableWrite(
      PlanNode.TableWrite write, TaskContext context, Consumer<WriteResult> resultListener) {
    return parquet.createTableWrite(write, context, resultListener);
  }
}
