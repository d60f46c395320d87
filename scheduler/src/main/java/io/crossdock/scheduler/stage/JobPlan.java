package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Maps;
import io.crossdock.plan.Column;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapGuard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines a job's answer: the stages, their time and their splits.
 *
 * @param inputsByScanId the input of every scan of the plan
 * @param keyBoundsByScanId the files' bounds, for the scans that are divided by key range
 * @param sizeFactor divides the minimum size of a task; above 1 only in tests of distributed plans
 * @param encodedPlanBytes the size of the encoding of {@code plan}, or 0 if it is not known
 */
public record JobPlan(
    DistributedPlan plan,
    Map<Integer, ScanInput> inputsByScanId,
    Map<Integer, List<KeyBounds>> keyBoundsByScanId,
    int sizeFactor,
    long encodedPlanBytes) {
  private static final long MAX_ENCODED_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30);

  /** Creates a plan whose scans read these lists. */
  public JobPlan(
      DistributedPlan plan,
      Map<Integer, List<Split>> splitsByScanId,
      Map<Integer, List<KeyBounds>> keyBoundsByScanId,
      int sizeFactor) {
    this(plan, toInputs(splitsByScanId), keyBoundsByScanId, sizeFactor, 0);
  }

  /** Decodes a stored plan. Earlier releases stored {@code splitsByScanId}. */
  @JsonCreator
  static JobPlan decodeStoredPlan(
      @JsonProperty("plan") DistributedPlan plan,
      @JsonProperty("inputsByScanId") @Nullable Map<Integer, ScanInput> inputsByScanId,
      @JsonProperty("splitsByScanId") @Nullable Map<Integer, List<Split>> splitsByScanId,
      @JsonProperty("keyBoundsByScanId") Map<Integer, List<KeyBounds>> keyBoundsByScanId,
      @JsonProperty("sizeFactor") int sizeFactor,
      @JsonProperty("encodedPlanBytes") long encodedPlanBytes) {
    Map<Integer, ScanInput> inputs =
        inputsByScanId == null ? toInputs(requireNonNull(splitsByScanId)) : inputsByScanId;
    return new JobPlan(plan, inputs, keyBoundsByScanId, sizeFactor, encodedPlanBytes);
  }

  private static Map<Integer, ScanInput> toInputs(Map<Integer, List<Split>> splitsByScanId) {
    return Map.copyOf(Maps.transformValues(splitsByScanId, ScanInput::ofSplits));
  }

  /** Plans the inputs of {@code plan}'s scans, unless the plan is too large to be sent. Blocks. */
  public static JobPlan resolveSplits(
      DistributedPlan plan, ScanPlanner scanPlanner, int sizeFactor) {
    long encodedPlanBytes = checkEncodedSize(plan);
    boolean isWrite = !plan.getRootStage().root().findNodes(PlanNode.TableWrite.class).isEmpty();
    Map<Integer, ScanInput> inputs = new HashMap<>();
    Map<Integer, List<KeyBounds>> keyBounds = new HashMap<>();
    for (Stage stage : plan.stages()) {
      RangePartitioning ranges = stage.ranges();
      for (PlanNode.TableScan scan : stage.getScans()) {
        ScanInput input = scanPlanner.planInput(scan);
        // The plan of a write is stored.
        inputs.put(scan.scanId(), isWrite ? ScanInput.ofSplits(input.listSplits()) : input);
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
    return new JobPlan(plan, inputs, keyBounds, sizeFactor, encodedPlanBytes);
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

  /** Returns this job with other stages, whose scans have the same ids. */
  public JobPlan withPlan(DistributedPlan newPlan) {
    return new JobPlan(newPlan, inputsByScanId, keyBoundsByScanId, sizeFactor, encodedPlanBytes);
  }

  /** Returns this job with the input that {@code mapper} returns for each scan. */
  public JobPlan mapInputs(BiFunction<PlanNode.TableScan, ScanInput, ScanInput> mapper) {
    Map<Integer, ScanInput> inputs = new HashMap<>();
    listScans()
        .forEach(scan -> inputs.put(scan.scanId(), mapper.apply(scan, getInput(scan.scanId()))));
    return new JobPlan(plan, inputs, keyBoundsByScanId, sizeFactor, encodedPlanBytes);
  }

  /** Like {@link #mapInputs}, but lists all splits of each scan. */
  public JobPlan mapSplits(BiFunction<PlanNode.TableScan, List<Split>, List<Split>> mapper) {
    return mapInputs((scan, input) -> ScanInput.ofSplits(mapper.apply(scan, input.listSplits())));
  }

  /** Returns a plan whose divided scans read only the splits that {@code selector} returns. */
  JobPlan selectSplits(UnaryOperator<List<Split>> selector) {
    List<Stage> stages = plan.stages().stream().map(Stage::withoutProjection).toList();
    return mapSplits((scan, splits) -> scan.isReplicated() ? splits : selector.apply(splits))
        .withPlan(new DistributedPlan(stages, plan.context()));
  }

  /** Applies {@code selector} if the plan has one scan, and no layout that needs whole files. */
  public JobPlan narrowOnlyScan(BiFunction<PlanNode.TableScan, ScanInput, ScanInput> selector) {
    return inputsByScanId.size() != 1
            || plan.stages().stream()
                .anyMatch(stage -> stage.ranges() != null || stage.copy() != null)
        ? this
        : mapInputs(selector);
  }

  public List<PlanNode.TableScan> listScans() {
    return plan.stages().stream().flatMap(stage -> stage.getScans().stream()).toList();
  }

  public ScanInput getInput(int scanId) {
    return requireNonNull(inputsByScanId.get(scanId));
  }

  /** Returns all splits of a scan; see {@link ScanInput#listSplits()}. */
  public List<Split> getSplits(int scanId) {
    return getInput(scanId).listSplits();
  }

  List<KeyBounds> getKeyBounds(int scanId) {
    return requireNonNull(keyBoundsByScanId.get(scanId));
  }
}
