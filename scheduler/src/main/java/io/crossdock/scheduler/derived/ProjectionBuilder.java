package io.crossdock.scheduler.derived;

import static com.google.common.base.Preconditions.checkState;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.BucketedCopy;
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
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.CopyDemand;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.JobSpec;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the demands for projections on the leader. A demand starts the builds that it lacks, and
 * its statement can wait for them instead of shuffling the same rows. Thread-safe.
 */
final class ProjectionBuilder implements AutoCloseable {
  static final CopyDemand.Reply NO_BUILD = new CopyDemand.Reply(true, List.of());

  private static final Logger LOGGER = LoggerFactory.getLogger(ProjectionBuilder.class);
  private static final int MAX_PROJECTION_COUNT = 256;
  private static final int MAX_QUEUED_DEMAND_COUNT = 1024;
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(30);

  /**
   * Statements wait for a build, and it lowers the load. Among the queries it would soon have the
   * most CPU time, and so run last on a saturated cluster. See journal/trial-runs.md.
   */
  private static final CpuShare BUILD_SHARE = new CpuShare("projection builds", 2);

  private record ProjectionName(String relationId, List<TableColumn> keys) {}

  /** Only {@link #executor} uses it. */
  private static final class Projection {
    final ProjectionPolicy policy;
    @Nullable BuildSeries series;
    int failureCount;
    long retryMillis;

    Projection(ProjectionName name) {
      policy = new ProjectionPolicy(name.relationId(), name.keys());
    }
  }

  private final MasterContext context;
  private final DerivedCatalog catalog;
  private final CopyInventory inventory;
  private final PartRegistry registry;
  private final Cancellation cancellation = new Cancellation();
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
    inventory = catalog.scheduler.getCopyInventory();
  }

  /** Never blocks, and the future never fails. */
  CompletableFuture<CopyDemand.Reply> handleDemand(CopyDemand demand) {
    if (!context.log().isLeader()) {
      return CompletableFuture.completedFuture(new CopyDemand.Reply(false, List.of()));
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

  private CompletableFuture<CopyDemand.Reply> applyDemand(CopyDemand demand) {
    queuedDemandCount.decrementAndGet();
    registry.recordUse(demand.usedPartIds());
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
    List<TableColumn> tableColumns =
        catalog.tables.loadTable(source.metadataLocation()).getColumns();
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
            snapshot);
    Projection projection = projections.get(new ProjectionName(table.id(), demand.keys()));
    projection.policy.recordScan(scan, tableColumns);
    List<LiveWorker> workers = context.membership().getLiveWorkers();
    if (projection.series == null
        && catalog.scheduler.getPlacementMap().version() > 0
        && !workers.isEmpty()
        && System.currentTimeMillis() >= projection.retryMillis) {
      List<HeldPart> parts = inventory.listParts();
      List<BucketedCopy.Build> builds =
          projection.policy.chooseBuilds(
              scan, snapshot, parts, getCapacity(parts, workers, demand.sizeFactor()));
      if (!builds.isEmpty()) {
        BuildSeries series = new BuildSeries(builds);
        projection.series = series;
        MasterThreads.startThread(
            "projection-build", () -> runBuilds(projection, series, source, demand.context()));
      }
    }
    BuildSeries series = projection.series;
    return series != null
            && series.builds.stream().anyMatch(build -> build.part().columns().containsAll(columns))
            && series.addStatement(demand.shuffledBytes())
        ? series.completion
        : CompletableFuture.completedFuture(NO_BUILD);
  }

  private ProjectionPolicy.Capacity getCapacity(
      List<HeldPart> parts, List<LiveWorker> workers, int sizeFactor) {
    PlacementMap map = catalog.scheduler.getPlacementMap();
    int bucketCount = ProjectionPolicy.chooseBucketCount(parts, map.getShardCount());
    Set<String> names = workers.stream().map(LiveWorker::name).collect(Collectors.toSet());
    return new ProjectionPolicy.Capacity(
        bucketCount,
        bucket ->
            map.findReplica(CopyPart.computePlacementHash(bucket, bucketCount), names::contains)
                != null,
        workers.stream().mapToInt(LiveWorker::coreCount).sum(),
        workers.stream()
            .mapToLong(worker -> worker.memoryBytes() / worker.coreCount())
            .min()
            .orElseThrow(),
        inventory.getLimitBytes(),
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
              && values.distinctCount() < CopyPart.MAX_RUN_COUNT;
        })
        .toList();
  }

  /** One build at a time bounds the shuffled bytes on the workers' disks. Each uses all cores. */
  private void runBuilds(
      Projection projection, BuildSeries series, ScanSource source, EvaluationContext evaluation) {
    List<String> builtPartIds = new ArrayList<>();
    boolean isComplete = false;
    try {
      for (BucketedCopy.Build build : series.builds) {
        runBuild(build, source, evaluation);
        series.recordBuild(build);
        builtPartIds.add(build.part().id());
      }
      // If the stores have evicted a part at once, the projection does not fit.
      isComplete = catalog.waitForParts(builtPartIds);
    } catch (RuntimeException failure) {
      LOGGER.info("The build of a projection failed: {}", failure.getMessage());
    } finally {
      boolean hasSucceeded = isComplete;
      if (!executor.isShutdown()) {
        executor.execute(() -> finishSeries(projection, hasSucceeded));
      }
      series.completion.complete(new CopyDemand.Reply(true, builtPartIds));
    }
  }

  private static void finishSeries(Projection projection, boolean hasSucceeded) {
    projection.series = null;
    projection.failureCount = hasSucceeded ? 0 : projection.failureCount + 1;
    double delayMillis = hasSucceeded ? 0 : 1000 * Math.pow(4, projection.failureCount);
    projection.retryMillis =
        System.currentTimeMillis()
            + (long) Math.min(delayMillis, (double) MAX_RETRY_DELAY.toMillis());
  }

  private void runBuild(BucketedCopy.Build build, ScanSource source, EvaluationContext evaluation) {
    CopyPart part = build.part();
    long startMillis = System.currentTimeMillis();
    JobPlan plan = createPlan(build, source, evaluation);
    boolean isNew = inventory.findPart(part.id()) == null;
    if (isNew) {
      registry.addPart(part);
    }
    RunningJob job =
        catalog.scheduler.submitJob(
            new JobSpec(
                "projection-" + UUID.randomUUID(),
                WorkloadClass.INTERACTIVE,
                plan,
                null,
                null,
                null,
                BUILD_SHARE));
    try {
      cancellation.waitFor(job.getCompletion());
    } catch (QueryException failure) {
      if (isNew && cancellation.findReason() == null) {
        registry.removeParts(List.of(part.id()));
      }
      throw failure;
    } finally {
      job.release();
    }
    LOGGER.info(
        "The build of {} buckets of a projection part of {} rows with the columns {} took {} ms",
        build.buckets().streamShards().count(),
        part.rowCount(),
        part.columns().stream().map(TableColumn::name).toList(),
        System.currentTimeMillis() - startMillis);
  }

  /** Returns a scan, a stage that stores its buckets, and a root without rows. */
  private JobPlan createPlan(
      BucketedCopy.Build build, ScanSource source, EvaluationContext evaluation) {
    CopyPart part = build.part();
    IdAllocator ids = new IdAllocator();
    PlanNode.TableScan scan =
        PlanNode.TableScan.of(
            0,
            source,
            part.columns().stream()
                .map(column ->
                    new PlanNode.ScanColumn(ids.createColumn(column.name(), column.type()), column))
                .toList());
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
                new BucketedCopy(part.bucketCount(), List.of(), build)),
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
    cancellation.cancel(new QueryException(SqlState.ADMIN_SHUTDOWN, "the master is stopping"));
  }
}
