package io.crossdock.scheduler.derived;

import static com.google.common.base.Preconditions.checkState;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.ProjectionDemand;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.JobSpec;
import io.crossdock.scheduler.stage.ProjectionInventory;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the demands for projections on the leader. A demand starts the builds that it lacks, and
 * its statement can wait for them instead of shuffling the same rows. Thread-safe.
 */
final class ProjectionBuilder implements AutoCloseable {
  static final ProjectionDemand.Reply NO_BUILD = new ProjectionDemand.Reply(true, List.of());

  private static final Logger LOGGER = LoggerFactory.getLogger(ProjectionBuilder.class);
  private static final int MAX_PROJECTION_COUNT = 256;
  private static final int MAX_QUEUED_DEMAND_COUNT = 1024;
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(30);

  /**
   * Statements wait for a build, and it lowers the load. Among the queries it would soon have the
   * most CPU time, and so run last on a saturated cluster. See journal/trial-runs.md.
   */
  private static final CpuShare BUILD_SHARE = new CpuShare("projection builds", 2);

  /**
   * The fixed cost of storing a bucket on its replicas, as the size of an equally costly shuffle.
   * It is a low estimate.
   */
  private static final long BUCKET_OVERHEAD_BYTES = 64 << 10;

  /**
   * An evicted part is built again after statements have shuffled this multiple of it, so
   * projections that displace each other add little to the load.
   */
  private static final int EVICTION_COST_FACTOR = 8;

  private record ProjectionName(String relationId, List<TableColumn> keys) {}

  /** Only {@link #executor} uses it. */
  private static final class Projection {
    final ProjectionPolicy policy;
    @Nullable BuildSeries series;
    int failureCount;
    long retryMillis;

    /**
     * The fixed cost of the earlier builds, less what statements have shuffled since. A series adds
     * parts only without it, so a small table that changes often is not built each time.
     */
    double unpaidBytes;

    /** Whether {@link #unpaidBytes} includes an eviction. */
    boolean isEvicted;

    Projection(ProjectionName name) {
      policy = new ProjectionPolicy(name.relationId(), name.keys());
    }
  }

  private final MasterContext context;
  private final DerivedCatalog catalog;
  private final ProjectionInventory inventory;
  private final PartRegistry registry;
  private final Cancellation cancellation = new Cancellation();
  private final Set<BuildSeries.Request> pendingRequests =
      Collections.synchronizedSet(Sets.newIdentityHashSet());
  private final AtomicInteger queuedDemandCount = new AtomicInteger();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("projection-policy").daemon().factory());
  private final LoadingCache<ProjectionName, Projection> projections =
      Caffeine.newBuilder()
          .maximumSize(MAX_PROJECTION_COUNT)
          .expireAfterAccess(PartRegistry.IDLE_TIMEOUT)
          .build(Projection::new);

  ProjectionBuilder(MasterContext context, DerivedCatalog catalog, PartRegistry registry) {
    this.context = context;
    this.catalog = catalog;
    this.registry = registry;
    inventory = catalog.scheduler.getProjectionInventory();
  }

  /** Never blocks, and the future never fails. */
  CompletableFuture<ProjectionDemand.Reply> handleDemand(ProjectionDemand demand) {
    if (!context.log().isLeader()) {
      return CompletableFuture.completedFuture(new ProjectionDemand.Reply(false, List.of()));
    } else if (executor.isShutdown() || queuedDemandCount.get() >= MAX_QUEUED_DEMAND_COUNT) {
      return CompletableFuture.completedFuture(NO_BUILD);
    }
    queuedDemandCount.incrementAndGet();
    return CompletableFuture.supplyAsync(() -> applyDemand(demand), executor)
        .thenCompose(reply -> reply)
        .exceptionally(failure -> {
          LOGGER.info("Cannot plan a projection: {}", failure.toString());
          return NO_BUILD;
        });
  }

  private CompletableFuture<ProjectionDemand.Reply> applyDemand(ProjectionDemand demand) {
    queuedDemandCount.decrementAndGet();
    registry.recordUse(demand.usedPartIds(), demand.savedBytes() / demand.sizeFactor());
    // Parts have only current files, also if the statement reads another version.
    String tableName = ((ScanSource.IcebergTable) demand.scan().source()).name();
    Relation table =
        context.log().getLocalSnapshot().list(Relations.KEYSPACE).values().stream()
            .filter(relation -> relation.getQualifiedName().equals(tableName))
            .findAny()
            .orElse(null);
    if (table == null || table.metadataLocation() == null) {
      return CompletableFuture.completedFuture(NO_BUILD);
    }
    ScanSource.IcebergTable source =
        new ScanSource.IcebergTable(tableName, table.metadataLocation());
    IcebergTable version = catalog.tables.loadTable(source.metadataLocation());
    List<TableColumn> tableColumns = version.getColumns();
    Set<TableColumn> columns =
        demand.scan().columns().stream()
            .map(PlanNode.ScanColumn::source)
            .collect(Collectors.toSet());
    if (!tableColumns.containsAll(columns)) {
      return CompletableFuture.completedFuture(NO_BUILD);
    }
    List<Split> splits = catalog.tables.planSplits(demand.scan());
    SnapshotFiles snapshot = catalog.getSnapshotFiles(source, splits);
    ProjectionPolicy.Scan scan =
        ProjectionPolicy.Scan.of(
            demand.statementId(),
            columns,
            snapshot.listFiles(splits),
            listRunColumns(demand.scan()),
            demand.minCoverage(),
            demand.workloadClass() == WorkloadClass.BATCH
                ? demand.shuffledBytes() / demand.sizeFactor()
                : 0,
            snapshot);
    Projection projection = projections.get(new ProjectionName(table.id(), demand.keys()));
    projection.policy.recordScan(scan, tableColumns, version.getBucketKeys().equals(demand.keys()));
    projection.unpaidBytes =
        Math.max(0, projection.unpaidBytes - demand.shuffledBytes() / demand.sizeFactor());
    projection.isEvicted &= projection.unpaidBytes > 0;
    BuildSeries.Request request =
        new BuildSeries.Request(demand, scan, source, snapshot, new CompletableFuture<>());
    addRequest(projection, request);
    pendingRequests.add(request);
    return request.reply().whenComplete((_, _) -> pendingRequests.remove(request));
  }

  private void addRequest(Projection projection, BuildSeries.Request request) {
    if (projection.series != null) {
      projection.series.addRequest(request);
    } else if (System.currentTimeMillis() < projection.retryMillis) {
      request.reply().complete(NO_BUILD);
    } else {
      boolean addsParts = projection.unpaidBytes == 0;
      BuildSeries series =
          new BuildSeries(
              (next, builtParts) -> planBuilds(projection, next, builtParts, addsParts));
      series.addRequest(request);
      if (series.hasRequests()) {
        projection.series = series;
        MasterThreads.startThread("projection-build", () -> runSeries(projection, series));
      }
    }
  }

  private List<StageProjection.Build> planBuilds(
      Projection projection,
      BuildSeries.Request request,
      Collection<HeldPart> builtParts,
      boolean addsParts) {
    List<LiveWorker> workers = context.membership().getLiveWorkers();
    if (catalog.scheduler.getPlacementMap().version() == 0 || workers.isEmpty()) {
      return List.of();
    }
    Map<String, HeldPart> partsById = new HashMap<>();
    Iterables.concat(inventory.listParts(), builtParts)
        .forEach(held -> partsById.put(held.part().id(), held));
    List<HeldPart> parts = List.copyOf(partsById.values());
    return projection
        .policy
        .chooseBuilds(
            request.scan(),
            request.snapshot(),
            parts,
            getCapacity(parts, workers, request.demand().sizeFactor()))
        .stream()
        .filter(build ->
            partsById.containsKey(build.part().id())
                || (request.demand().shuffledBytes() > 0
                    ? addsParts
                    : !projection.isEvicted && exceedsOverhead(build.part())))
        .toList();
  }

  private static boolean exceedsOverhead(ProjectionPart part) {
    return estimateBytes(part) >= (double) BUCKET_OVERHEAD_BYTES * part.bucketCount();
  }

  private static double estimateBytes(ProjectionPart part) {
    return part.rowCount() * ProjectionPolicy.estimateRowBytes(part.columns());
  }

  /** Never blocks. */
  void recordEviction(ProjectionPart part) {
    executor.execute(() -> {
      Projection projection = projections.get(new ProjectionName(part.relationId(), part.keys()));
      projection.unpaidBytes += EVICTION_COST_FACTOR * estimateBytes(part);
      projection.isEvicted = true;
    });
  }

  private ProjectionPolicy.Capacity getCapacity(
      List<HeldPart> parts, List<LiveWorker> workers, int sizeFactor) {
    PlacementMap map = catalog.scheduler.getPlacementMap();
    int bucketCount = ProjectionPolicy.chooseBucketCount(parts, map.getShardCount());
    Set<String> names = workers.stream().map(LiveWorker::name).collect(Collectors.toSet());
    return new ProjectionPolicy.Capacity(
        bucketCount,
        bucket ->
            map.findReplica(
                    ProjectionPart.computePlacementHash(bucket, bucketCount), names::contains)
                != null,
        workers.stream().mapToInt(LiveWorker::coreCount).sum(),
        workers.stream()
            .mapToLong(worker -> worker.memoryBytes() / worker.coreCount())
            .min()
            .orElseThrow(),
        registry.getLimitBytes(),
        sizeFactor);
  }

  private List<TableColumn> listRunColumns(PlanNode.TableScan scan) {
    TableStatistics statistics = catalog.tables.getStatistics(scan.source());
    return Expressions.splitConjuncts(scan.filter()).stream()
        .map(StatisticsFilter::findEqualityConstraint)
        .filter(Objects::nonNull)
        .map(StatisticsFilter.EqualityConstraint::column)
        .filter(column -> column.hasExactEquality() && !column.type().isNested())
        .map(column -> EntryRequests.getSourceColumn(scan, column))
        .filter(column -> {
          TableStatistics.ColumnStatistics values = statistics.columns().get(column.name());
          return values != null
              && values.distinctCount() > 1
              && values.distinctCount() < ProjectionPart.MAX_RUN_COUNT;
        })
        .toList();
  }

  /** One build at a time bounds the shuffled bytes on the workers' disks. Each uses all cores. */
  private void runSeries(Projection projection, BuildSeries series) {
    boolean isComplete = false;
    try {
      for (BuildSeries.Step step;
          (step = callPolicy(series::startNextStep).orElse(null)) != null; ) {
        BuildSeries.Step finished = step;
        boolean isBuilt = runBuild(step);
        executor.execute(() -> {
          series.finishStep(finished, isBuilt);
          projection.unpaidBytes +=
              (double) BUCKET_OVERHEAD_BYTES * finished.build().buckets().streamShards().count();
        });
      }
      // If the stores have evicted a part at once, the projection does not fit.
      isComplete = catalog.waitForParts(callPolicy(series::listBuiltPartIds).orElseThrow());
    } catch (RuntimeException failure) {
      LOGGER.info("The build of a projection failed: {}", failure.getMessage());
    } finally {
      boolean hasSucceeded = isComplete;
      if (!executor.isShutdown()) {
        executor.execute(() -> finishSeries(projection, series, hasSucceeded));
      }
    }
  }

  /** Runs {@code action} on {@link #executor}. Blocks. */
  private <T> Optional<T> callPolicy(Supplier<@Nullable T> action) {
    return CompletableFuture.supplyAsync(() -> Optional.ofNullable(action.get()), executor).join();
  }

  private void finishSeries(Projection projection, BuildSeries series, boolean hasSucceeded) {
    projection.series = null;
    projection.failureCount = hasSucceeded ? 0 : projection.failureCount + 1;
    double delayMillis = hasSucceeded ? 0 : 1000 * Math.pow(4, projection.failureCount);
    projection.retryMillis =
        System.currentTimeMillis()
            + (long) Math.min(delayMillis, (double) MAX_RETRY_DELAY.toMillis());
    for (BuildSeries.Request request : series.removeRequests()) {
      try {
        addRequest(projection, request);
      } catch (RuntimeException failure) {
        request.reply().completeExceptionally(failure);
      }
    }
  }

  /** Returns false if the step was preempted. */
  private boolean runBuild(BuildSeries.Step step) {
    StageProjection.Build build = step.build();
    ProjectionPart part = build.part();
    long startMillis = System.currentTimeMillis();
    JobPlan plan = createPlan(build, step.request().source(), step.request().demand().context());
    boolean isNew = inventory.findPart(part.id()) == null;
    if (isNew) {
      registry.addPart(part);
    }
    boolean isBatch = step.request().isBatch();
    RunningJob job =
        catalog.scheduler.submitJob(
            new JobSpec(
                "projection-" + UUID.randomUUID(),
                isBatch ? WorkloadClass.BATCH : WorkloadClass.INTERACTIVE,
                plan,
                null,
                null,
                null,
                isBatch ? CpuShare.DEFAULT : BUILD_SHARE));
    boolean isBuilt = false;
    try {
      cancellation.waitFor(CompletableFuture.anyOf(job.getCompletion(), step.preemption()));
      isBuilt = job.getCompletion().state() == Future.State.SUCCESS;
    } finally {
      job.release();
      if (!isBuilt && isNew && cancellation.findReason() == null) {
        registry.removeParts(List.of(part.id()));
      }
    }
    if (!isBuilt) {
      return false;
    }
    LOGGER.info(
        "The build of {} buckets of a projection part of {} rows with the columns {} took {} ms and {} CPU-ms",
        build.buckets().streamShards().count(),
        part.rowCount(),
        part.columns().stream().map(TableColumn::name).toList(),
        System.currentTimeMillis() - startMillis,
        job.getCounters().cpuMs());
    return true;
  }

  static PlanNode.TableScan createScan(ScanSource source, List<TableColumn> columns) {
    IdAllocator ids = new IdAllocator();
    return PlanNode.TableScan.of(
        0,
        source,
        columns.stream()
            .map(column ->
                new PlanNode.ScanColumn(ids.createColumn(column.name(), column.type()), column))
            .toList());
  }

  /** Returns a scan, a stage that stores its buckets, and a root without rows. */
  private JobPlan createPlan(
      StageProjection.Build build, ScanSource source, EvaluationContext evaluation) {
    ProjectionPart part = build.part();
    PlanNode.TableScan scan = createScan(source, part.columns());
    List<Column> keys = part.keys().stream().map(scan::getColumn).toList();
    List<Stage> stages =
        List.of(
            new Stage(
                0,
                scan,
                keys,
                part.bucketCount(),
                false,
                null,
                RowPartitioner.canKeepPages(ColumnLayout.getTypes(keys)),
                new StageProjection(part.bucketCount(), List.of(), build)),
            new Stage(1, new PlanNode.ExchangeRead(0, scan.outputs(), false), List.of(), 1, false),
            new Stage(2, new PlanNode.ExchangeRead(1, scan.outputs(), true), List.of(), 1, false));
    List<Split> tableSplits = catalog.tables.planSplits(scan);
    SnapshotFiles snapshot = catalog.getSnapshotFiles(source, tableSplits);
    Set<FileId> files = new HashSet<>(part.files());
    List<Split> splits =
        tableSplits.stream().filter(split -> files.contains(snapshot.findFile(split))).toList();
    checkState(
        snapshot.listFiles(splits).equals(files), "the snapshot lacks files of part %s", part.id());
    return new JobPlan(new DistributedPlan(stages, evaluation), Map.of(0, splits), Map.of(), 1);
  }

  @Override
  public void close() {
    executor.shutdown();
    new ArrayList<>(pendingRequests).forEach(request -> request.reply().complete(NO_BUILD));
    cancellation.cancel(new QueryException(SqlState.ADMIN_SHUTDOWN, "the master is stopping"));
  }
}
