package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.Column;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapGuard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * Everything that determines a job's answer: the stages, their time and their splits.
 *
 * @param splitsByScanId the splits of every scan of the plan
 * @param keyBoundsByScanId the files' bounds, for the scans that are divided by key range
 * @param sizeFactor divides the minimum size of a task; above 1 only in tests of distributed plans
 * @param encodedPlanBytes the size of the encoding of {@code plan}, or 0 if it is not known
 */
public record JobPlan(
    DistributedPlan plan,
    Map<Integer, List<Split>> splitsByScanId,
    Map<Integer, List<KeyBounds>> keyBoundsByScanId,
    int sizeFactor,
    long encodedPlanBytes) {
  private static final long MAX_ENCODED_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30);

  public JobPlan(
      DistributedPlan plan,
      Map<Integer, List<Split>> splitsByScanId,
      Map<Integer, List<KeyBounds>> keyBoundsByScanId,
      int sizeFactor) {
    this(plan, splitsByScanId, keyBoundsByScanId, sizeFactor, 0);
  }

  /** Lists the splits of {@code plan}'s scans, unless the plan is too large to be sent. Blocks. */
  public static JobPlan resolveSplits(
      DistributedPlan plan, ScanPlanner scanPlanner, int sizeFactor) {
    long encodedPlanBytes = checkEncodedSize(plan);
    Map<Integer, List<Split>> splits = new HashMap<>();
    Map<Integer, List<KeyBounds>> keyBounds = new HashMap<>();
    for (Stage stage : plan.stages()) {
      RangePartitioning ranges = stage.ranges();
      for (PlanNode.TableScan scan : stage.getScans()) {
        splits.put(scan.scanId(), scanPlanner.planSplits(scan));
        if (ranges != null && !scan.isReplicated()) {
          Column key = ranges.getKey(scan);
          keyBounds.put(
              scan.scanId(),
              ranges.bucketCount() == 0
                  ? scanPlanner.listKeyBounds(scan, key)
                  : requireNonNull(scanPlanner.findFileBuckets(scan, key))
                      .mergeBuckets(ranges.bucketCount()));
        }
      }
    }
    return new JobPlan(plan, splits, keyBounds, sizeFactor, encodedPlanBytes);
  }

  /** The nodes of a plan share their constants, but its encoding repeats them. */
  private static long checkEncodedSize(DistributedPlan plan) {
    long byteCount;
    try {
      byteCount = RecordCodec.countEncodedBytes(plan, MAX_ENCODED_BYTES);
    } catch (IllegalArgumentException e) {
      throw new QueryException(SqlState.STATEMENT_TOO_COMPLEX, "the plan is nested too deeply", e);
    }
    if (byteCount > MAX_ENCODED_BYTES) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the plan exceeds the limit of %d bytes for this master's heap"
              .formatted(MAX_ENCODED_BYTES));
    }
    HeapGuard.checkAllocation(byteCount);
    return byteCount;
  }

  /** Returns a plan whose divided scans read only the splits that {@code selector} returns. */
  JobPlan selectSplits(UnaryOperator<List<Split>> selector) {
    Map<Integer, List<Split>> splits = new HashMap<>(splitsByScanId);
    plan.stages().stream()
        .flatMap(stage -> stage.getScans().stream())
        .filter(scan -> !scan.isReplicated())
        .forEach(scan -> splits.put(scan.scanId(), selector.apply(getSplits(scan.scanId()))));
    List<Stage> stages = plan.stages().stream().map(Stage::withoutCopy).toList();
    return new JobPlan(
        new DistributedPlan(stages, plan.context()), splits, keyBoundsByScanId, sizeFactor);
  }

  /** Applies {@code selector} if the plan has one scan, and no layout that needs whole files. */
  public JobPlan narrowOnlyScan(BiFunction<PlanNode.TableScan, List<Split>, List<Split>> selector) {
    if (splitsByScanId.size() != 1
        || plan.stages().stream()
            .anyMatch(stage -> stage.ranges() != null || stage.copy() != null)) {
      return this;
    }
    PlanNode.TableScan scan =
        plan.stages().stream()
            .flatMap(stage -> stage.getScans().stream())
            .findFirst()
            .orElseThrow();
    return new JobPlan(
        plan,
        Map.of(scan.scanId(), selector.apply(scan, getSplits(scan.scanId()))),
        keyBoundsByScanId,
        sizeFactor,
        encodedPlanBytes);
  }

  public List<Split> getSplits(int scanId) {
    return requireNonNull(splitsByScanId.get(scanId));
  }

  List<KeyBounds> getKeyBounds(int scanId) {
    return requireNonNull(keyBoundsByScanId.get(scanId));
  }
}
