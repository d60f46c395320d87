package io.crossdock.scheduler.admission;

import com.google.common.math.LongMath;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.vector.WorkloadClass;
import java.util.List;

/** Estimates the demand of jobs from their plans. */
public final class DemandEstimator {
  private static final int MEMORY_BYTES_PER_VALUE = 8;
  private static final int ENCODING_DIVISOR = 2;

  private DemandEstimator() {}

  public static JobDemand estimateDemand(JobPlan plan, WorkloadClass workloadClass) {
    long memoryBytes = 0;
    long scannedRowCount = 0;
    for (Stage stage : plan.plan().stages()) {
      // The rows of a shuffle or of key ranges become the state of a join, aggregation or window.
      boolean retainsRows = stage.partitionCount() > 1 || stage.ranges() != null;
      for (PlanNode.TableScan scan : listFullScans(stage)) {

        ScanInput input = plan.getInput(scan.scanId());
        long rowCount = input.estimateRowCount();
        scannedRowCount = LongMath.saturatedAdd(scannedRowCount, rowCount);
        if (retainsRows && input.streamSplits().limit(1).anyMatch(Split.File.class::isInstance)) {
          memoryBytes += rowCount * scan.outputs().size() * MEMORY_BYTES_PER_VALUE;
        }
      }
    }
    // Unlike the scanned values, the optimizer's estimates allow for filters and joins.
    long exchangeBytes = plan.plan().exchangeBytes() / plan.sizeFactor();
    long retainedBytes = Math.max(exchangeBytes, plan.plan().stateBytes() / plan.sizeFactor());
    return new JobDemand(
        workloadClass,
        Math.min(memoryBytes, retainedBytes),
        scannedRowCount,
        exchangeBytes / ENCODING_DIVISOR);
  }

  /** A stage with a limit can end after a small part of its splits. */
  private static List<PlanNode.TableScan> listFullScans(Stage stage) {
    return stage.root().findNodes(PlanNode.Limit.class).isEmpty() ? stage.getScans() : List.of();
  }
}
