package io.crossdock.worker.context;

import io.crossdock.connectors.Connector;
import io.crossdock.connectors.SeriesConnector;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.connectors.kafka.KafkaConnector;
import io.crossdock.connectors.parquet.CopyOpener;
import io.crossdock.connectors.parquet.ParquetConnector;
import io.crossdock.connectors.postgres.PostgresConnector;
import io.crossdock.connectors.text.TextConnector;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.BucketFilter;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Creates the operators that read and write data outside the engine. One per worker; thread-safe.
 */
public final class Connectors {
  private static final int MORSEL_ROW_COUNT = 1 << 17;
  private static final int MAX_MORSELS_PER_SPLIT = 512;

  private final ParquetConnector parquet;
  private final Connector text;
  private final Connector kafka;
  private final Connector postgres;
  private final Connector series = new SeriesConnector();
  private final BlobCache diskCache;

  public Connectors(
      BlobStore blobStore,
      BlobCache diskCache,
      CopyOpener copyOpener,
      IoScheduler ioScheduler,
      MemoryPool memoryPool,
      SecretCipher cipher,
      boolean isColumnCacheEnabled) {
    text = new TextConnector(blobStore, ioScheduler);
    kafka = new KafkaConnector(cipher);
    postgres = new PostgresConnector(cipher, ioScheduler);
    this.diskCache = diskCache;
    parquet =
        new ParquetConnector(
            blobStore, diskCache, copyOpener, ioScheduler, memoryPool, isColumnCacheEnabled);
  }

  public BlobCache getDiskCache() {
    return diskCache;
  }

  /** Removes {@code files} from the memory cache. */
  public void evictFiles(DeletedFiles files) {
    parquet.evictFiles(files);
  }

  public ParquetConnector getParquetConnector() {
    return parquet;
  }

  private Connector getConnector(ScanSource source) {
    return switch (source) {
      case ScanSource.IcebergTable _, ScanSource.IcebergDeletes _, ScanSource.ParquetFiles _ ->
          parquet;
      case ScanSource.TextFiles _ -> text;
      case ScanSource.Kafka _ -> kafka;
      case ScanSource.PostgresTable _ -> postgres;
      case ScanSource.Series _ -> series;
    };
  }

  /** Divides {@code splits} into morsels of about one row group, where their source allows that. */
  public List<ScanMorsel> listMorsels(PlanNode.TableScan scan, List<Split> splits) {
    Connector connector = getConnector(scan.source());
    // All rows of a split must come from one file: its filtered copy, or its source.
    boolean readsCopies = BucketFilter.findFilter(scan) != null;
    List<ScanMorsel> morsels = new ArrayList<>();
    for (Split split : splits) {
      int partCount =
          !readsCopies && connector.isDivisible(split)
              ? Math.clamp(split.estimateRowCount() / MORSEL_ROW_COUNT, 1, MAX_MORSELS_PER_SPLIT)
              : 1;
      for (int partIndex = 0; partIndex < partCount; partIndex++) {
        morsels.add(new ScanMorsel(split, partIndex, partCount));
      }
    }
    return morsels;
  }

  /** See {@link Connector#createScan}. */
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      TaskContext context) {
    return getConnector(scan.source()).createScan(scan, morsels, runtimeFilters, context);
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
