package io.crossdock.master.query;

import io.crossdock.exchange.PartitionPlacement;
import io.crossdock.master.cluster.LiveWorker;
import io.crossdock.plan.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assigns the partitions of a job's large shuffles to workers before their producers start. */
final class PushedShuffle {
  private final boolean isEnabled = Boolean.getBoolean("crossdock.pushShuffle");
  private List<LiveWorker> owners = List.of();

  /** Only the first call has an effect, so that the inputs of a join agree. */
  void chooseOwners(List<LiveWorker> workers) {
    if (isEnabled && owners.isEmpty()) {
      owners = workers;
    }
  }

  /** Returns null if the output of {@code stage} is pulled. */
  @Nullable PartitionPlacement findPlacement(Stage stage) {
    boolean isLarge =
        stage.partitionCount() > owners.stream().mapToInt(LiveWorker::coreCount).sum();
    return owners.size() > 1 && isLarge && !stage.isIndeterminate()
        ? new PartitionPlacement(
            owners.stream().map(LiveWorker::address).toList(), stage.partitionCount())
        : null;
  }

  /** Lays out a consumer whose tasks each read the partitions of one owner, and prefer it. */
  StageLayout dividePartitions(
      PartitionPlacement placement, long[] partitionBytes, long taskCount) {
    List<StageLayout.TaskInput> tasks = new ArrayList<>();
    for (int index = 0; index < owners.size(); index++) {
      int first = placement.getFirstPartition(index);
      long[] ownedBytes =
          Arrays.copyOfRange(partitionBytes, first, placement.getFirstPartition(index + 1));
      int start = 0;
      for (int end : TaskSizer.cutEvenly(ownedBytes, Math.ceilDiv(taskCount, owners.size()))) {
        tasks.add(
            new StageLayout.TaskInput(
                List.of(), first + start, first + end, owners.get(index).name(), null));
        start = end;
      }
    }
    return new StageLayout(tasks);
  }
}
