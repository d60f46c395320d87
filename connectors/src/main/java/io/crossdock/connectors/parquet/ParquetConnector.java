package io.crossdock.connectors.parquet;

import com.google.common.base.Ticker;
import io.crossdock.connectors.Connector;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.pipeline.FragmentFactory;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates a worker's Parquet scans and table writes, and owns the cache that they share.
 * Thread-safe.
 */
public final class ParquetConnector implements Connector {
  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;
  private static final int READ_AHEAD_POOL_DIVISOR = 64;

  private final BlobStore blobStore;
  private final BlobCache diskCache;
  private final CopyOpener copyOpener;
  private final IoScheduler ioScheduler;
  private final FileCache cache;
  private final AggregateCache aggregateCache;
  private final boolean isColumnCacheEnabled;
  private final long maxReadAheadBytes;
  private final ReadBuffers readBuffers;

  /**
   * Footers, indexes and Bloom filters are cached even if {@code isColumnCacheEnabled} is false.
   */
  public ParquetConnector(
      BlobStore blobStore,
      BlobCache diskCache,
      CopyOpener copyOpener,
      IoScheduler ioScheduler,
      MemoryPool memoryPool,
      boolean isColumnCacheEnabled) {
    this.blobStore = blobStore;
    this.diskCache = diskCache;
    this.copyOpener = copyOpener;
    this.ioScheduler = ioScheduler;
    this.cache = new FileCache(memoryPool, Ticker.systemTicker());
    this.aggregateCache = new AggregateCache(cache, memoryPool.getCapacityBytes());
    this.isColumnCacheEnabled = isColumnCacheEnabled;
    this.readBuffers = new ReadBuffers(memoryPool.getCapacityBytes() / READ_AHEAD_POOL_DIVISOR);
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

  /** All rows of a split with a hint must come from one file: the sorted copy, or its source. */
  @Override
  public boolean isDivisible(Split split) {
    return ((Split.File) split).file().hint() == null;
  }

  @Override
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    SourceOperator copies =
        copyOpener.tryScanFilteredCopies(
            scan,
            morsels,
            (node, input) -> createFileScan(node, input, List.of(), context),
            context);
    return copies != null ? copies : createFileScan(scan, morsels, runtimeFilters, context);
  }

  private SourceOperator createFileScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    ScanOperator.Settings settings =
        new ScanOperator.Settings(getMinRequestCount(context), maxReadAheadBytes);
    return new ScanOperator(
        scan,
        morsels,
        runtimeFilters,
        context,
        new FileLoader(
            blobStore,
            diskCache,
            copyOpener,
            ioScheduler,
            context.getIoClass(),
            context.getJobId(),
            cache,
            readBuffers),
        cache,
        settings);
  }

  public FileCache getFileCache() {
    return cache;
  }

  /** Returns the requests after which a column enters the cache. Most batch input is read once. */
  public int getMinRequestCount(OperatorContext context) {
    if (!isColumnCacheEnabled) {
      return RowGroupPlanner.NEVER_ADMIT;
    }
    return context.getWorkloadClass() == WorkloadClass.BATCH ? 2 : 1;
  }

  /** Removes {@code files} from the memory cache. */
  public void evictFiles(DeletedFiles files) {
    aggregateCache.removeVariants(files);
    cache.evictFiles(files);
  }

  /**
   * Returns the states of the partial aggregation {@code node}, partly from those of earlier jobs,
   * or null if it should run in the ordinary way.
   */
  public @Nullable SourceOperator tryReuseAggregates(
      PlanNode.Aggregate node,
      Map<Integer, List<Split>> replicatedSplits,
      BiFunction<PlanNode.TableScan, Function<MorselSource, SourceOperator>, SourceOperator>
          morselScanner,
      FragmentFactory fragmentFactory,
      OperatorContext context) {
    EvaluationContext evaluation = context.getEvaluationContext();
    // Profiles and memory limits concern the plan's own operators.
    if (!isColumnCacheEnabled
        || !FeatureFlag.AGGREGATE_REUSE.isEnabled()
        || evaluation.isProfiled()
        || evaluation.operatorMemoryBytes() > 0) {
      return null;
    }
    List<Supplier<SourceOperator>> sources = new ArrayList<>();
    boolean isWorthwhile = false;
    for (AggregateFragment fragment :
        AggregateFragment.findFragments(node, replicatedSplits, evaluation.timeZone())) {
      AggregateCache.Variant template =
          aggregateCache.registerVariant(
              fragment, fragment.findFixedConjuncts(), context.getJobId());
      isWorthwhile |= template.isRepeatedBy(context.getJobId()) && !template.hasManyGroups();
      sources.add(() ->
          morselScanner.apply(
              fragment.scan(),
              morsels ->
                  new AggregateReuseSource(
                      fragment,
                      template,
                      morsels,
                      fragmentFactory,
                      aggregateCache,
                      new ConjunctProver(fragment, cache),
                      context)));
    }
    return isWorthwhile ? SequentialSource.concatenate(sources) : null;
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
        new DeletionVectorWriter(
            write.target().directory(), blobStore, diskCache, ioScheduler, context),
        context,
        resultConsumer);
  }
}
