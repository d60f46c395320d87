package io.crossdock.master.query;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Everything that determines a job's answer: the stages, their time and their splits.
 *
 * @param splitsByScanId the splits of every scan of the plan
 * @param sizeFactor divides the minimum size of a task; above 1 only in tests of distributed plans
 */
public record JobPlan(
    DistributedPlan plan, Map<Integer, List<Split>> splitsByScanId, int sizeFactor) {
  /** Lists the splits of {@code plan}'s scans. Blocks. */
  public static JobPlan resolveSplits(
      DistributedPlan plan, ScanPlanner scanPlanner, int sizeFactor) {
    Map<Integer, List<Split>> splits = new HashMap<>();
    for (Stage stage : plan.stages()) {
      stage.getScans().forEach(scan -> splits.put(scan.scanId(), scanPlanner.planSplits(scan)));
    }
    return new JobPlan(plan, splits, sizeFactor);
  }

  List<Split> getSplits(int scanId) {
    return requireNonNull(splitsByScanId.get(scanId));
  }
}
