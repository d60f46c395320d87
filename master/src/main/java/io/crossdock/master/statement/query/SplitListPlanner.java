package io.crossdock.master.statement.query;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Plans the scans of a source that has only a size, and the same splits for every filter. */
record SplitListPlanner(LongSupplier rowCounter, Supplier<List<Split>> splitLister)
    implements ScanPlanner {
  /** For a source whose splits are cheap to list. */
  static SplitListPlanner ofSplits(Supplier<List<Split>> splitLister) {
    return new SplitListPlanner(
        () -> splitLister.get().stream().mapToLong(Split::estimateRowCount).sum(), splitLister);
  }

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    return new TableStatistics(rowCounter.getAsLong(), Map.of());
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return splitLister.get();
  }
}
