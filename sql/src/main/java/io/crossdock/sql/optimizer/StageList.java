package io.crossdock.sql.optimizer;

import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.plan.Stage;
import io.crossdock.sql.optimizer.Fragment.Distribution;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Collects the stages of a plan, and chooses their partition counts. */
final class StageList {
  private record Entry(Fragment fragment, List<Column> keys, double byteCount) {}

  private final CostModel costModel;
  private final List<Entry> entries = new ArrayList<>();

  StageList(CostModel costModel) {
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
              .toList();
      int partitionCount =
          costModel.choosePartitionCount(
              inputIds.stream().mapToDouble(id -> entries.get(id).byteCount()).sum());
      for (int id : inputIds) {
        int groupId = findGroup(groupIds, inputIds.getFirst());
        int otherGroupId = findGroup(groupIds, id);
        partitionCount = Math.max(partitionCount, groupPartitionCounts[otherGroupId]);
        groupIds[otherGroupId] = groupId;
        groupPartitionCounts[groupId] = partitionCount;
      }
    }
    List<Stage> stages = new ArrayList<>();
    for (Entry entry : entries) {
      Fragment fragment = entry.fragment();
      stages.add(
          new Stage(
              stages.size(),
              fragment.root(),
              entry.keys(),
              groupPartitionCounts[findGroup(groupIds, stages.size())],
              Determinism.isIndeterminate(fragment.root()),
              fragment.ranges()));
    }
    return List.copyOf(stages);
  }

  private static int findGroup(int[] groupIds, int stageId) {
    int id = stageId;
    while (groupIds[id] != id) {
      id = groupIds[id];
    }
    return id;
  }
}
