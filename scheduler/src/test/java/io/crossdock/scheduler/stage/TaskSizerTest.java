package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.placement.Placements;
import io.crossdock.vector.WorkloadClass;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TaskSizerTest {
  @Test
  void cutsRunsOfSimilarWeightAndIsolatesAHotPartition() {
    assertThat(TaskSizer.cutEvenly(new long[] {1, 1, 1, 1, 1, 1}, 3)).containsExactly(2, 4, 6);
    assertThat(TaskSizer.cutEvenly(new long[] {1, 1, 100, 1, 1, 0}, 3)).containsExactly(2, 3, 6);
    assertThat(TaskSizer.cutEvenly(new long[0], 0)).containsExactly(0);
  }

  @Test
  void sizesPartitionRangesForCoresAndMemory() {
    TaskSizer sizer = new TaskSizer(createWorkers(4), PlacementMap.EMPTY, 1);
    assertThat(
            TaskSizer.dividePartitions(
                fillPartitions(100), 0, sizer.choosePartitionDriverCount(25_600, 4), 4, "worker-2"))
        .singleElement()
        .isEqualTo(new StageLayout.TaskInput(List.of(), 0, 256, "worker-2", null, 1, 25_600));
    assertThat(
            TaskSizer.dividePartitions(
                fillPartitions(1 << 20), 0, 16, sizer.getDriversPerTask(), null))
        .extracting(StageLayout.TaskInput::driverCount)
        .containsExactly(4, 4, 4, 4);
    assertThat(sizer.choosePartitionDriverCount(256 << 20, 4)).isEqualTo(16);
    assertThat(sizer.choosePartitionDriverCount(2L << 30, 4)).isEqualTo(64);
  }

  @Test
  void widthOfAScanFollowsItsRows() {
    TaskSizer sizer = new TaskSizer(createWorkers(200), PlacementMap.EMPTY, 1);
    assertThat(
            sizer
                .divideSplitsByWorker(
                    createPlan(300, 1000), List.of(0), false, WorkloadClass.INTERACTIVE, null)
                .tasks())
        .extracting(StageLayout.TaskInput::driverCount)
        .containsExactly(1, 1, 1);
    assertThat(
            sizer
                .divideSplitsByWorker(
                    createPlan(6000), List.of(0), false, WorkloadClass.INTERACTIVE, null)
                .tasks())
        .hasSize(200)
        .allMatch(task -> task.driverCount() == 4);
  }

  @Test
  void layoutOfAnEarlierReleaseHasOneDriverPerTask() {
    record ReleasedTaskInput(
        List<StageLayout.SplitReference> splits, int startPartition, int endPartition) {}
    byte[] saved = RecordCodec.encode(new ReleasedTaskInput(List.of(), 3, 5));
    assertThat(RecordCodec.decode(saved, StageLayout.TaskInput.class))
        .isEqualTo(new StageLayout.TaskInput(List.of(), 3, 5, null, null, 1, 0));
  }

  @Test
  void narrowsAShuffleWhoseRequestsWouldBeSmall() {
    TaskSizer sizer = new TaskSizer(createWorkers(1000), PlacementMap.EMPTY, 1);
    assertThat(sizer.choosePartitionDriverCount(256 << 20, 4)).isGreaterThan(2000);
    assertThat(sizer.choosePartitionDriverCount(256 << 20, 1000)).isBetween(8L, 32L);
  }

  @Test
  void placesEachSplitOnItsFirstAvailableReplica() {
    List<LiveWorker> workers = createWorkers(8);
    PlacementMap map = Placements.createMap(workers);
    List<Split> splits = createPlan(1000).getSplits(0);
    for (int liveCount : new int[] {8, 7, 2}) {
      List<LiveWorker> live = workers.subList(0, liveCount);
      List<String> liveNames = live.stream().map(LiveWorker::name).toList();
      Map<Integer, String> placement =
          getPlacement(
              new TaskSizer(live, map, 1)
                  .divideSplitsByWorker(
                      createPlan(1000), List.of(0), true, WorkloadClass.INTERACTIVE, null));
      for (int i = 0; i < splits.size(); i++) {
        List<String> liveReplicas =
            map.listReplicas(map.findShard(splits.get(i).getPlacementHash())).stream()
                .filter(liveNames::contains)
                .limit(1)
                .toList();
        assertThat(placement.get(i)).isIn(liveReplicas.isEmpty() ? liveNames : liveReplicas);
      }
    }
  }

  private static JobPlan createPlan(int splitCount) {
    return createPlan(splitCount, 100_000);
  }

  private static JobPlan createPlan(int splitCount, long splitRowCount) {
    List<Split> splits =
        IntStream.range(0, splitCount)
            .<Split>mapToObj(
                i -> new Split.File(FileSplit.ofFile("file-" + i, 1, splitRowCount, null)))
            .toList();
    return new JobPlan(null, Map.of(0, splits), Map.of(), 1);
  }

  private static Map<Integer, String> getPlacement(StageLayout layout) {
    Map<Integer, String> placement = new HashMap<>();
    layout
        .tasks()
        .forEach(task ->
            task.splits()
                .forEach(split -> placement.put(split.splitIndex(), task.preferredWorker())));
    return placement;
  }

  private static long[] fillPartitions(long bytes) {
    return LongStream.generate(() -> bytes).limit(256).toArray();
  }

  private static List<LiveWorker> createWorkers(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> new SimulatedWorker(null, number, 4).identity)
        .toList();
  }
}
