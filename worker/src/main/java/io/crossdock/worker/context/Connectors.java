package io.crossdock.worker.context;

import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.connectors.kafka.KafkaScanOperator;
import io.crossdock.connectors.parquet.CopyOpener;
import io.crossdock.connectors.parquet.ParquetConnector;
import io.crossdock.connectors.text.TextScanOperator;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.execution.operator.SeriesSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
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
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final BlobCache diskCache;

  public Connectors(
      BlobStore blobStore,
      BlobCache diskCache,
      CopyOpener copyOpener,
      IoScheduler ioScheduler,
      MemoryPool memoryPool,
      boolean isColumnCacheEnabled) {
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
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

  /** Divides {@code splits} into morsels of about one row group, where their source allows that. */
  public static List<ScanMorsel> listMorsels(ScanSource source, List<Split> splits) {
    boolean isDivisible =
        !(source instanceof ScanSource.TextFiles || source instanceof ScanSource.Kafka);
    List<ScanMorsel> morsels = new ArrayList<>();
    for (Split split : splits) {
      // All rows of a split must come from one file: the sorted copy, or its source.
      boolean hasHint = split instanceof Split.File(FileSplit file) && file.hint() != null;
      int partCount =
          isDivisible && !hasHint
              ? Math.clamp(split.estimateRowCount() / MORSEL_ROW_COUNT, 1, MAX_MORSELS_PER_SPLIT)
              : 1;
      for (int partIndex = 0; partIndex < partCount; partIndex++) {
        morsels.add(new ScanMorsel(split, partIndex, partCount));
      }
    }
    return morsels;
  }

  /**
   * Returns a scan of {@code morsels}, which may apply {@code runtimeFilters} to its output
   * columns.
   */
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      TaskContext context) {
    return switch (scan.source()) {
      case ScanSource.Series _ ->
          SeriesSource.create(scan, morsels, context.getEvaluationContext());
      case ScanSource.IcebergTable _, ScanSource.ParquetFiles _ ->
          parquet.createScan(scan, morsels, runtimeFilters, context);
      case ScanSource.TextFiles _ ->
          morsels.scanEach(morsel ->
              new TextScanOperator(scan, List.of(morsel.split()), blobStore, ioScheduler, context));
      case ScanSource.Kafka _ ->
          morsels.scanEach(morsel ->
              new KafkaScanOperator(
                  scan, takeSplits(morsel, morsels), context.createSecretCipher(), context));
    };
  }

  /**
   * Takes as many splits as {@code morsels} grants, because each operator connects to the brokers.
   */
  private static List<Split> takeSplits(ScanMorsel first, MorselSource morsels) {
    List<Split> splits = new ArrayList<>();
    for (ScanMorsel next = first; next != null; next = morsels.pollMorsel(1, true)) {
      splits.add(next.split());
    }
    return splits;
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
