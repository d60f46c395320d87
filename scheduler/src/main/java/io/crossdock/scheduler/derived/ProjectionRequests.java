package io.crossdock.scheduler.derived;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.ProjectionDemand;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import io.crossdock.sql.optimizer.stage.ProjectionAdvisor;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and requests the projections of one statement. Not thread-safe. */
public final class ProjectionRequests implements ProjectionAdvisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProjectionRequests.class);
  private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(20);

  /** While a statement waits for one table, the builds of another can start. */
  private static final int MAX_WAIT_COUNT = 3;

  private record Inventory(List<HeldPart> parts, int bucketCount) {}

  private final DerivedCatalog catalog;
  private final EvaluationContext context;
  private final WorkloadClass workloadClass;
  private final int sizeFactor;
  private final long statementId = ThreadLocalRandom.current().nextLong();
  private final Map<List<?>, ProjectionDemand> demands = new LinkedHashMap<>();
  private final Set<String> usedPartIds = new HashSet<>();
  private final Set<String> awaitedPartIds = new HashSet<>();

  /** One plan sees one state of the inventory. */
  private Supplier<Inventory> inventory = Suppliers.memoize(this::readInventory);

  private int waitCount;

  public ProjectionRequests(
      DerivedCatalog catalog,
      EvaluationContext context,
      WorkloadClass workloadClass,
      int sizeFactor) {
    this.catalog = catalog;
    this.context = context;
    this.workloadClass = workloadClass;
    this.sizeFactor = sizeFactor;
  }

  private Inventory readInventory() {
    List<HeldPart> parts = catalog.scheduler.getProjectionInventory().listParts();
    return new Inventory(
        parts,
        ProjectionPolicy.chooseBucketCount(
            parts, catalog.scheduler.getPlacementMap().getShardCount()));
  }

  @Override
  public boolean isDeclaredKey(PlanNode.TableScan scan, List<Column> keys) {
    return scan.source() instanceof ScanSource.IcebergTable table
        && !keys.isEmpty()
        && catalog
            .tables
            .loadTable(table.metadataLocation())
            .getBucketKeys()
            .equals(getSourceColumns(scan, keys));
  }

  @Override
  public @Nullable Coverage findCoverage(PlanNode.TableScan scan, List<Column> keys) {
    List<TableColumn> sourceKeys = getSourceColumns(scan, keys);
    List<TableColumn> columns = scan.columns().stream().map(PlanNode.ScanColumn::source).toList();
    List<HeldPart> candidates =
        inventory.get().parts().stream()
            .filter(held ->
                held.part().keys().equals(sourceKeys) && held.part().columns().containsAll(columns))
            .toList();
    ScanInput input = catalog.tables.planInput(scan);
    if (candidates.isEmpty()) {
      long tableRowCount = Math.max(1, catalog.tables.getStatistics(scan.source()).rowCount());
      return new Coverage(
          new StageProjection(inventory.get().bucketCount(), List.of(), null),
          Math.min(1, (double) input.estimateRowCount() / tableRowCount),
          0,
          0);
    }
    List<Split> splits = input.listSplits();
    SnapshotFiles snapshot;
    try {
      snapshot = catalog.getSnapshotFiles(scan.source(), splits);
    } catch (RuntimeException failure) {
      if (failure instanceof QueryException error
          && error.getSqlState() == SqlState.QUERY_CANCELED) {
        throw failure;
      }
      // The failure concerns a file or manifest that the scan does not read.
      LOGGER.info("Cannot list the files for a projection: {}", failure.toString());
      return null;
    }
    Set<FileId> scannedFiles = snapshot.listFiles(splits);
    List<HeldPart> selected =
        snapshot.selectParts(candidates, inventory.get().bucketCount(), columns, scannedFiles);
    double coveredRowCount = 0;
    double extraRowCount = 0;
    for (HeldPart held : selected) {
      double rowCount = (double) snapshot.countRows(held.part(), scannedFiles);
      coveredRowCount += rowCount * held.getHeldFraction();
      extraRowCount += held.part().rowCount() - rowCount;
    }
    double tableRowCount = (double) Math.max(1, snapshot.rowCount);
    return new Coverage(
        new StageProjection(
            inventory.get().bucketCount(),
            selected.stream().map(held -> held.part().id()).toList(),
            null),
        snapshot.countRows(scannedFiles) / tableRowCount,
        coveredRowCount / tableRowCount,
        extraRowCount / tableRowCount);
  }

  @Override
  public void recordDemand(
      PlanNode.TableScan scan,
      List<Column> keys,
      Coverage coverage,
      double shuffledBytes,
      double minCoverage) {
    double scannedRowCount =
        coverage.scannedShare() * catalog.tables.getStatistics(scan.source()).rowCount();
    // One missing bucket needs a scan of all files of its part.
    double incompleteRowCount =
        inventory.get().parts().stream()
            .filter(held ->
                coverage.projection().partIds().contains(held.part().id())
                    && held.getHeldFraction() < 1)
            .mapToDouble(held -> held.part().rowCount())
            .sum();
    double rowScanBytes =
        BuildSeries.SCAN_SHARE
            * ProjectionPolicy.estimateRowBytes(
                scan.columns().stream().map(PlanNode.ScanColumn::source).toList());
    double remainingBytes =
        shuffledBytes * coverage.getUncoveredFraction()
            + rowScanBytes
                * Math.min(
                    scannedRowCount,
                    scannedRowCount * coverage.getUncoveredFraction() + incompleteRowCount);
    demands.put(
        List.of(scan.scanId(), keys),
        new ProjectionDemand(
            statementId,
            scan,
            getSourceColumns(scan, keys),
            coverage.projection().partIds().stream()
                .filter(id -> !usedPartIds.contains(id))
                .toList(),
            shuffledBytes + rowScanBytes * scannedRowCount - remainingBytes,
            remainingBytes,
            minCoverage,
            workloadClass,
            context,
            sizeFactor));
  }

  /**
   * Sends the demands of a plan that is executed. If the leader builds parts that replace much of
   * its shuffles, waits for them and returns true: the statement should then be planned again with
   * this object, and publish the demands of that plan.
   */
  public boolean publishDemands() {
    List<CompletableFuture<ProjectionDemand.Reply>> replies = new ArrayList<>();
    for (ProjectionDemand demand : demands.values()) {
      usedPartIds.addAll(demand.usedPartIds());
      CompletableFuture<ProjectionDemand.Reply> reply = catalog.publishDemand(demand);
      if (demand.shuffledBytes() > 0 && waitCount < MAX_WAIT_COUNT) {
        replies.add(reply);
      }
    }
    demands.clear();
    List<String> builtPartIds = new ArrayList<>();
    replies.forEach(reply -> builtPartIds.addAll(waitForReply(reply).builtPartIds()));
    if (!awaitedPartIds.addAll(builtPartIds)) {
      return false;
    }
    var _ = catalog.waitForParts(builtPartIds);
    waitCount++;
    inventory = Suppliers.memoize(this::readInventory);
    return true;
  }

  private static ProjectionDemand.Reply waitForReply(
      CompletableFuture<ProjectionDemand.Reply> reply) {
    while (true) {
      CancellationCheck.throwIfCancelled();
      try {
        return Objects.requireNonNull(
            Uninterruptibles.getUninterruptibly(reply, CANCELLATION_CHECK_INTERVAL));
      } catch (ExecutionException _) {
        return ProjectionBuilder.NO_BUILD;
      } catch (TimeoutException _) {
        // The build continues.
      }
    }
  }

  private static List<TableColumn> getSourceColumns(PlanNode.TableScan scan, List<Column> columns) {
    return columns.stream().map(column -> EntryRequests.getSourceColumn(scan, column)).toList();
  }
}
