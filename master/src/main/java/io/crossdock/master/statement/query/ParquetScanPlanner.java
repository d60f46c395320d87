package io.crossdock.master.statement.query;

import io.crossdock.catalog.ParquetFileSet;
import io.crossdock.plan.Column;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import java.util.List;

/** Plans the scans of {@code read_parquet}, from the footers of its files. */
record ParquetScanPlanner(ParquetFileSet files) implements ScanPlanner {
  @Override
  public TableStatistics getStatistics(ScanSource source) {
    return files.getStatistics();
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return files.planSplits(scan);
  }

  @Override
  public List<KeyBounds> listFileBounds(PlanNode.TableScan scan, Column key) {
    return files.listFileBounds(scan, key);
  }
}
