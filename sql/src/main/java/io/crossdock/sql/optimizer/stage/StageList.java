package io.crossdock.sql.optimizer.stage;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.PagedIndex;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.Stage;
import io.crossdock.plan.StageProjection;
import io.crossdock.sql.optimizer.analysis.Determinism;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.stage.Fragment.Distribution;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects the stages of a plan, and chooses their partition counts. */
final class StageList {
  /** Fewer pages would leave the partitions uneven. */
  private static final int MIN_PAGES_PER_PARTITION = 32;

  /** A sparser key fills its pages too little to index an array. */
  private static final double MAX_RANGE_PER_KEY = 6;

  /** A key with more rows per value may have adjacent hot values. */
  private static final double MAX_ROWS_PER_KEY = 16;

  private record Entry(Fragment fragment, List<Column> keys, double byteCount) {}

  private final CostModel costModel;
  private final Function<Column, @Nullable ColumnEstimate> keyEstimator;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Integer, StageProjection> projectionsByStageId = new HashMap<>();

  /** The bytes of the entries that are read from projections. */
  private double projectedBytes;

  StageList(CostModel costModel, Function<Column, @Nullable ColumnEstimate> keyEstimator) {
    this.keyEstimator = keyEstimator;
    this.costModel = costModel;
  }

  /**
   * Ends a stage at {@code input} and starts one that reads it: by hash of {@code keys}, or whole
   * if there are none.
   */
  Fragment addExchange(Fragment input, List<Column> keys, double byteCount) {
    // The whole output of a stage can be read as it is, however it is partitioned.
    int stageId =
        keys.isEmpty() && input.root() instanceof ExchangeRead existing
            ? existing.stageId()
            : addStage(input, keys, byteCount);
    return createReader(stageId, input.root().getOutputColumns(), keys);
  }

  /**
   * Like {@link #addExchange} for a scan that shuffles only {@code uncoveredFraction} of its rows.
   */
  Fragment addProjectionExchange(
      TableScan scan,
      List<Column> keys,
      double byteCount,
      StageProjection projection,
      double uncoveredFraction) {
    int stageId = addStage(new Fragment(scan, Distribution.SPLITS, List.of()), keys, byteCount);
    projectionsByStageId.put(stageId, projection);
    projectedBytes += (1 - uncoveredFraction) * byteCount;
    return createReader(stageId, scan.outputs(), keys);
  }

  /** Returns a fragment that reads a stage which is partitioned by {@code keys}. */
  static Fragment createReader(int stageId, List<Column> outputs, List<Column> keys) {
    return new Fragment(
        new ExchangeRead(stageId, outputs, keys.isEmpty()),
        keys.isEmpty() ? Distribution.SINGLE : Distribution.PARTITIONS,
        keys.stream().map(Set::of).toList());
  }

  /** Returns the id of a new stage, whose output is partitioned by {@code keys}. */
  int addStage(Fragment fragment, List<Column> keys, double byteCount) {
    entries.add(new Entry(fragment, keys, byteCount));
    return entries.size() - 1;
  }

  long estimateExchangeBytes() {
    return (long)
        Math.max(0, entries.stream().mapToDouble(Entry::byteCount).sum() - projectedBytes);
  }

  /** Gives the stages that one stage reads by partition the same partition count. */
  List<Stage> buildStages() {
    int[] groupIds = new int[entries.size()];
    int[] groupPartitionCounts = new int[entries.size()];
    for (int id = 0; id < entries.size(); id++) {
      groupIds[id] = id;
      groupPartitionCounts[id] = 1;
    }
    for (Entry entry : entries) {
      List<Integer> inputIds =
          entry.fragment().root().findNodes(ExchangeRead.class).stream()
              .filter(read -> !read.isReplicated())
              .map(ExchangeRead::stageId)
              .filter(id -> !entries.get(id).keys().isEmpty())
              .toList();
      double byteCount = inputIds.stream().mapToDouble(id -> entries.get(id).byteCount()).sum();
      int partitionCount = costModel.choosePartitionCount(byteCount);
      for (int id : inputIds) {
        int groupId = findGroup(groupIds, inputIds.getFirst());
        int otherGroupId = findGroup(groupIds, id);
        partitionCount = Math.max(partitionCount, groupPartitionCounts[otherGroupId]);
        groupIds[otherGroupId] = groupId;
        groupPartitionCounts[groupId] = partitionCount;
      }
    }
    Map<Integer, Integer> bucketCountsByGroup = new HashMap<>();
    projectionsByStageId.forEach((id, projection) ->
        bucketCountsByGroup.put(findGroup(groupIds, id), projection.bucketCount()));
    bucketCountsByGroup.forEach((groupId, count) -> groupPartitionCounts[groupId] = count);
    BitSet hashedGroups = new BitSet();
    for (int id = 0; id < entries.size(); id++) {
      int groupId = findGroup(groupIds, id);
      List<Column> keys = entries.get(id).keys();
      if (bucketCountsByGroup.containsKey(groupId)
          ? !RowPartitioner.canKeepPages(ColumnLayout.getTypes(keys))
          : !isDenseKey(keys, groupPartitionCounts[groupId])) {
        hashedGroups.set(groupId);
      }
    }
    List<Stage> stages = new ArrayList<>();
    for (Entry entry : entries) {
      Fragment fragment = entry.fragment();
      boolean keepsPages = !hashedGroups.get(findGroup(groupIds, stages.size()));
      stages.add(
          new Stage(
              stages.size(),
              fragment.root(),
              entry.keys(),
              groupPartitionCounts[findGroup(groupIds, stages.size())],
              Determinism.isIndeterminate(fragment.root()),
              fragment.ranges(),
              keepsPages,
              keepsPages == RowPartitioner.canKeepPages(ColumnLayout.getTypes(entry.keys()))
                  ? projectionsByStageId.get(stages.size())
                  : null));
    }
    return List.copyOf(stages);
  }

  /** Returns true if {@code keys} is one integer column of many, mostly consecutive values. */
  private boolean isDenseKey(List<Column> keys, int partitionCount) {
    ColumnEstimate key =
        keys.size() == 1 && IntegerColumns.isSupported(keys.getFirst().type())
            ? keyEstimator.apply(keys.getFirst())
            : null;
    return key != null
        && key.domainSize()
            >= (double) (MIN_PAGES_PER_PARTITION << PagedIndex.PAGE_BITS) * partitionCount
        && key.maximum() - key.minimum() <= MAX_RANGE_PER_KEY * key.domainSize()
        && key.sourceRowCount() <= MAX_ROWS_PER_KEY * key.domainSize();
  }

  private static int findGroup(int[] groupIds, int stageId) {
    int id = stageId;
    while (groupIds[id] != id) {
      id = groupIds[id];
    }
    return id;
  }
}
