package io.crossdock.master.statement.query;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableStore;
import io.crossdock.plan.Column;
import io.crossdock.plan.FileBuckets;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Plans the scans of Iceberg tables, from their manifests. */
record IcebergScanPlanner(TableStore store) implements ScanPlanner {
  private static final int MAX_FILES_PER_TASK = 512;

  private IcebergTable loadTable(ScanSource source) {
    return store.loadTable(((ScanSource.IcebergTable) source).metadataLocation());
  }

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    return loadTable(source).getStatistics();
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return store.planSplits(scan);
  }

  @Override
  public ScanInput planInput(PlanNode.TableScan scan) {
    return store.planInput(scan);
  }

  @Override
  public List<RowBatch> getSample(ScanSource source, List<TableColumn> columns) {
    return store.getSamples().getSample(loadTable(source), columns);
  }

  @Override
  public double estimateValueBytes(ScanSource source, TableColumn column) {
    return store.getSamples().estimateValueBytes(loadTable(source), column);
  }

  @Override
  public boolean isClustered(PlanNode.TableScan scan, Column key) {
    return loadTable(scan.source()).isClustered(scan, key);
  }

  @Override
  public List<KeyBounds> listKeyBounds(PlanNode.TableScan scan, Column key) {
    return loadTable(scan.source()).listKeyBounds(scan, key);
  }

  @Override
  public @Nullable FileBuckets findFileBuckets(PlanNode.TableScan scan, Column key) {
    return loadTable(scan.source()).findFileBuckets(scan, key);
  }

  @Override
  public boolean readsManyFiles(PlanNode.TableScan scan) {
    return loadTable(scan.source()).countDataFiles() > MAX_FILES_PER_TASK
        && planInput(scan).countSplits() > MAX_FILES_PER_TASK;
  }

  @Override
  public OptionalLong findRowCount(PlanNode.TableScan scan) {
    return store.findRowCount(scan);
  }

  @Override
  public OptionalLong findThreshold(PlanNode.TableScan scan, SortKey key, long rowCount) {
    return store.findThreshold(scan, key, rowCount);
  }
}
