package io.crossdock.scheduler.derived;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.CacheBuilder;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.Column;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.CopyDemand;
import io.crossdock.protocol.derived.FetchBuckets;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.JobSpec;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds bucketed copies on the leader, one part at a time, as batch jobs, and then replicates
 * them. Its own thread owns all state. Thread-safe.
 */
final class CopyBuilder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyBuilder.class);
  private static final int MAX_QUEUED_DEMAND_COUNT = 1024;
  private static final int MAX_COPY_COUNT = 256;

  /** Also the time after a build within which every worker has sent a report. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration REPORT_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(30);

  /**
   * A lost worker is usually replaced within this time, and its buckets are then built only once.
   */
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Bounds the rows that are built after a demand, relative to the table's, if buckets do not stay.
   */
  private static final int MAX_BUILT_ROW_RATIO = 4;

  private record CopyName(String tableName, List<TableColumn> keys) {}

  /** The state of the builds or of the transfers of one copy. */
  private static final class Progress {
    boolean isComplete;
    long remainingRowCount;
    int failureCount;
    long retryMillis;

    /** Marks the work as complete, so that only the next demand resumes it after an exception. */
    boolean tryStartStep() {
      boolean isDue =
          !isComplete && remainingRowCount > 0 && System.currentTimeMillis() >= retryMillis;
      isComplete |= isDue;
      return isDue;
    }

    /** Waits for {@code step}, and returns whether it has succeeded. */
    boolean finishStep(CompletableFuture<?> step, CopyPart part, String action)
        throws InterruptedException {
      long startMillis = System.currentTimeMillis();
      remainingRowCount -= Math.max(1, part.rowCount());
      isComplete = false;
      try {
        step.get();
        LOGGER.info(
            "The {} of {} rows with the columns {} took {} ms",
            action,
            part.rowCount(),
            part.columns().stream().map(TableColumn::name).toList(),
            System.currentTimeMillis() - startMillis);
        failureCount = 0;
        return true;
      } catch (ExecutionException failure) {
        LOGGER.info("The {} of a bucketed copy failed: {}", action, failure.getMessage());
        retryMillis =
            System.currentTimeMillis()
                + (long)
                    Math.min(
                        Math.pow(4, ++failureCount) * POLL_INTERVAL.toMillis(),
                        (double) MAX_RETRY_DELAY.toMillis());
        return false;
      }
    }
  }

  private static final class Copy {
    final CopyPolicy policy;
    final Progress builds = new Progress();
    final Progress transfers = new Progress();
    CopyDemand lastDemand;

    Copy(CopyPolicy policy, CopyDemand lastDemand) {
      this.policy = policy;
      this.lastDemand = lastDemand;
    }

    void resumeWork() {
      for (Progress progress : List.of(builds, transfers)) {
        progress.isComplete = false;
        progress.remainingRowCount = MAX_BUILT_ROW_RATIO * policy.getTableRowCount();
      }
    }
  }

  private final DerivedCatalog catalog;
  private final CopyInventory inventory;
  private final BooleanSupplier isLeader;
  private final BlockingQueue<CopyDemand> demands =
      new ArrayBlockingQueue<>(MAX_QUEUED_DEMAND_COUNT);
  private final Map<CopyName, Copy> copies =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_COPY_COUNT)
          .expireAfterAccess(CopyPolicy.HISTORY_TIMEOUT)
          .<CopyName, Copy>build()
          .asMap();
  private final Thread thread =
      Thread.ofPlatform().name("copy-builder").daemon().unstarted(this::runBuilds);
  private volatile boolean isClosed;
  private List<LiveWorker> workers = List.of();

  /** The worker count before the unreplaced losses, and when it was last reached. */
  private int fullWorkerCount;

  private long fullMillis;

  CopyBuilder(DerivedCatalog catalog, CopyInventory inventory, BooleanSupplier isLeader) {
    this.catalog = catalog;
    this.inventory = inventory;
    this.isLeader = isLeader;
  }

  /** Never blocks. */
  synchronized void addDemand(CopyDemand demand) {
    if (isLeader.getAsBoolean() && demands.offer(demand) && thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  private void runBuilds() {
    try {
      boolean hasBuilt = false;
      while (!isClosed) {
        List<CopyDemand> taken = new ArrayList<>();
        Optional.ofNullable(
                demands.poll(hasBuilt ? 0 : POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS))
            .ifPresent(taken::add);
        demands.drainTo(taken);
        try {
          taken.forEach(this::recordDemand);
          hasBuilt = runNextStep();
        } catch (RuntimeException failure) {
          // No snapshot is pinned, so its metadata may have been deleted.
          LOGGER.info("Cannot plan a bucketed copy: {}", failure.toString());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void recordDemand(CopyDemand demand) {
    PlanNode.TableScan scan = demand.scan();
    ScanSource.IcebergTable table = (ScanSource.IcebergTable) scan.source();
    List<Split> splits = catalog.tables.planSplits(scan);
    SnapshotFiles snapshot = catalog.getSnapshotFiles(table, splits);
    Copy copy =
        copies.computeIfAbsent(
            new CopyName(table.name(), demand.keys()),
            _ -> new Copy(new CopyPolicy(demand.keys(), snapshot), demand));
    long nowMillis = System.currentTimeMillis();
    copy.policy.updateTable(
        snapshot, catalog.tables.loadTable(table.metadataLocation()).getColumns(), nowMillis);
    copy.lastDemand = demand;
    copy.policy.recordScan(
        demand.statementId(),
        snapshot.listFiles(splits),
        scan.columns().stream().map(PlanNode.ScanColumn::source).collect(Collectors.toSet()),
        listRunColumns(scan),
        nowMillis);
    copy.resumeWork();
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

  /** Returns false if there is no work. */
  private boolean runNextStep() throws InterruptedException {
    // A copy helps only when much of it exists, so the smallest table is completed first.
    List<Copy> sorted =
        copies.values().stream()
            .sorted(Comparator.comparingLong(copy -> copy.policy.getTableRowCount()))
            .toList();
    if (sorted.isEmpty()
        || !updateWorkers(System.currentTimeMillis(), sorted.getFirst().lastDemand.sizeFactor())
        || !isLeader.getAsBoolean()) {
      return false;
    }
    // A worker that is warming up can fetch files, but runs no task.
    boolean canBuild = workers.equals(catalog.scheduler.listActiveBucketHolders());
    for (Copy copy : sorted) {
      if (canBuild && copy.builds.tryStartStep() && buildNextPart(copy)) {
        return true;
      }
    }
    for (Copy copy : sorted) {
      if (copy.transfers.tryStartStep() && transferNextPart(copy)) {
        return true;
      }
    }
    return false;
  }

  private boolean buildNextPart(Copy copy) throws InterruptedException {
    BucketedCopy.Build build =
        copy.policy.chooseBuild(
            inventory.listParts(),
            workers,
            workers.stream().mapToLong(inventory::getLimitBytes).sum(),
            copy.lastDemand.sizeFactor(),
            System.currentTimeMillis());
    if (build == null) {
      return false;
    }
    RunningJob job =
        catalog.scheduler.submitJob(
            new JobSpec(
                "bucketed-copy-" + UUID.randomUUID(),
                WorkloadClass.BATCH,
                createPlan(copy.lastDemand, build),
                null));
    try {
      if (copy.builds.finishStep(job.getCompletion(), build.part(), "build")) {
        waitForReports(
            build.part(),
            held ->
                held.listBuckets(workers)
                    .keySet()
                    .containsAll(build.workerNamesByBucket().keySet()));
      }
    } finally {
      job.release();
    }
    copy.transfers.isComplete = false;
    return true;
  }

  private boolean transferNextPart(Copy copy) throws InterruptedException {
    Map<LiveWorker, FetchBuckets> requests =
        copy.policy.chooseTransfers(inventory.listParts(), workers);
    CopyInventory.HeldPart source =
        requests.values().stream()
            .findAny()
            .map(request -> inventory.findPart(request.partId()))
            .orElse(null);
    if (source == null) {
      return false;
    }
    CompletableFuture<?>[] replies =
        requests.entrySet().stream()
            .map(request ->
                request
                    .getKey()
                    .connection()
                    .request(Lane.BATCH, request.getValue(), FetchBuckets.class, TRANSFER_TIMEOUT))
            .toArray(CompletableFuture<?>[]::new);
    if (copy.transfers.finishStep(CompletableFuture.allOf(replies), source.part(), "transfer")) {
      waitForReports(
          source.part(),
          held ->
              requests.entrySet().stream()
                  .allMatch(request ->
                      request.getValue().sources().stream()
                          .allMatch(bucket ->
                              held.hasBucket(
                                  request.getKey(), bucket.bucket(), bucket.isReplica()))));
    }
    return true;
  }

  /** Returns false while a worker has no disk budget, or a lost one may still be replaced. */
  private boolean updateWorkers(long nowMillis, int sizeFactor) {
    List<LiveWorker> current = catalog.scheduler.listBucketHolders();
    if (!current.equals(workers)) {
      workers = current;
      copies.values().forEach(Copy::resumeWork);
    }
    if (workers.size() >= fullWorkerCount
        || nowMillis - fullMillis > REPLACEMENT_TIMEOUT.toMillis() / sizeFactor) {
      fullWorkerCount = workers.size();
      fullMillis = nowMillis;
    }
    return !workers.isEmpty()
        && workers.size() == fullWorkerCount
        && workers.stream().allMatch(worker -> inventory.getLimitBytes(worker) > 0);
  }

  /** Returns a scan, a stage that stores its buckets, and a root without rows. */
  private JobPlan createPlan(CopyDemand demand, BucketedCopy.Build build) {
    CopyPart part = build.part();
    IdAllocator ids = new IdAllocator();
    PlanNode.TableScan scan =
        PlanNode.TableScan.of(
            0,
            demand.scan().source(),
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
    SnapshotFiles snapshot = catalog.getSnapshotFiles(scan.source(), tableSplits);
    Set<FileId> files = new HashSet<>(part.files());
    List<Split> splits =
        tableSplits.stream().filter(split -> files.contains(snapshot.findFile(split))).toList();
    checkState(
        snapshot.listFiles(splits).equals(files), "the snapshot lacks files of part %s", part.id());
    return new JobPlan(
        new DistributedPlan(stages, demand.context()), Map.of(0, splits), Map.of(), 1);
  }

  private void waitForReports(CopyPart part, Predicate<CopyInventory.HeldPart> isReported)
      throws InterruptedException {
    for (long i = 0;
        i < POLL_INTERVAL.dividedBy(REPORT_POLL_INTERVAL)
            && Optional.ofNullable(inventory.findPart(part.id())).filter(isReported).isEmpty();
        i++) {
      Thread.sleep(REPORT_POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
