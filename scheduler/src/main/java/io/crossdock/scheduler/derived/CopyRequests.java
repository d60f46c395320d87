package io.crossdock.scheduler.derived;

import com.google.common.base.Suppliers;
import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.CopyDemand;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import io.crossdock.sql.optimizer.stage.CopyAdvisor;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and requests the bucketed copies of one statement. Not thread-safe. */
public final class CopyRequests implements CopyAdvisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyRequests.class);

  private final DerivedCatalog catalog;
  private final EvaluationContext context;
  private final int sizeFactor;
  private final long statementId = ThreadLocalRandom.current().nextLong();
  private final Supplier<List<LiveWorker>> workers;
  private final Supplier<List<HeldPart>> parts;
  private final Map<List<?>, CopyDemand> demands = new LinkedHashMap<>();

  public CopyRequests(DerivedCatalog catalog, EvaluationContext context, int sizeFactor) {
    this.catalog = catalog;
    this.context = context;
    this.sizeFactor = sizeFactor;
    workers = Suppliers.memoize(catalog.scheduler::listActiveBucketHolders);
    parts = Suppliers.memoize(catalog.scheduler.getCopyInventory()::listParts);
  }

  @Override
  public @Nullable Coverage findCoverage(PlanNode.TableScan scan, List<Column> keys) {
    int bucketCount = BucketPlacement.chooseBucketCount(parts.get(), workers.get());
    List<TableColumn> sourceKeys = getSourceColumns(scan, keys);
    List<TableColumn> columns = scan.columns().stream().map(PlanNode.ScanColumn::source).toList();
    List<HeldPart> candidates =
        parts.get().stream()
            .filter(held ->
                held.part().bucketCount() == bucketCount
                    && held.part().keys().equals(sourceKeys)
                    && held.part().columns().containsAll(columns))
            .toList();
    ScanInput input = catalog.tables.planInput(scan);
    if (candidates.isEmpty()) {
      long tableRowCount = Math.max(1, catalog.tables.getStatistics(scan.source()).rowCount());
      return new Coverage(
          new BucketedCopy(bucketCount, List.of(), null),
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
      LOGGER.info("Cannot list the files for a bucketed copy: {}", failure.toString());
      return null;
    }
    Set<FileId> scannedFiles = snapshot.listFiles(splits);
    List<HeldPart> selected =
        snapshot.selectParts(
            candidates.stream()
                .filter(held -> !Collections.disjoint(scannedFiles, held.part().files())),
            workers.get());
    List<HeldPart> usable = SnapshotFiles.isSkewed(selected, workers.get()) ? List.of() : selected;
    double coveredRowCount = 0;
    double extraRowCount = 0;
    for (HeldPart held : usable) {
      double rowCount =
          (double)
              snapshot.countRows(
                  held.part().files().stream().filter(scannedFiles::contains).toList());
      coveredRowCount += rowCount * held.listBuckets(workers.get()).size() / bucketCount;
      extraRowCount += held.part().rowCount() - rowCount;
    }
    double tableRowCount = (double) Math.max(1, snapshot.rowCount);
    return new Coverage(
        new BucketedCopy(bucketCount, usable.stream().map(held -> held.part().id()).toList(), null),
        snapshot.countRows(scannedFiles) / tableRowCount,
        coveredRowCount / tableRowCount,
        extraRowCount / tableRowCount);
  }

  @Override
  public void recordDemand(PlanNode.TableScan scan, List<Column> keys) {
    demands.put(
        List.of(scan.scanId(), keys),
        new CopyDemand(statementId, scan, getSourceColumns(scan, keys), context, sizeFactor));
  }

  /** Called if the plan is executed. */
  public void publishDemands() {
    demands.values().forEach(catalog::publishDemand);
  }

  private static List<TableColumn> getSourceColumns(PlanNode.TableScan scan, List<Column> columns) {
    return columns.stream().map(column -> EntryRequests.getSourceColumn(scan, column)).toList();
  }
}
