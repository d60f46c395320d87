package io.crossdock.scheduler.stage;

import static io.crossdock.scheduler.stage.ScriptedCluster.createFiles;
import static io.crossdock.scheduler.stage.ScriptedCluster.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.ScriptedCluster.StartedTask;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Schedules a shuffled join of 1,000,000 files on 1,000 workers of 32 cores. Time is simulated: a
 * driver processes one row per unit.
 */
final class SchedulerScaleTest {
  private static final int WORKER_COUNT = 1000;
  private static final int CORES_PER_WORKER = 32;
  private static final int FILE_COUNT = 1_000_000;
  private static final int ROW_BYTES = 8;

  /**
   * The time at which {@code task} has processed {@code rowCount} rows, which is all that it has.
   */
  private record TaskEnd(long time, StartedTask task, long rowCount) {}

  @ParameterizedTest
  @ValueSource(ints = {64_000, 1_000_000})
  void mastersWorkDoesNotGrowWithThePartitionCount(int partitionCount) {
    ScriptedCluster cluster = new ScriptedCluster(WORKER_COUNT, CORES_PER_WORKER);
    Map<Integer, List<Split>> splits =
        Map.of(
            0, createFiles("s3://warehouse/parcels/", FILE_COUNT / 10, 1_000_000),
            1, createFiles("s3://warehouse/events/", FILE_COUNT / 10 * 9, 1_000_000));
    PlanNode join =
        PlanNode.Join.of(
            JoinType.INNER,
            new PlanNode.ExchangeRead(1, List.of(), false),
            new PlanNode.ExchangeRead(0, List.of(), false),
            null,
            null);
    long initialHeapBytes = measureLiveHeapBytes();
    RunningJob job =
        cluster.submitQuery(
            "join",
            splits,
            new Stage(0, createScan(0), List.of(), partitionCount, false),
            new Stage(1, createScan(1), List.of(), partitionCount, false),
            new Stage(2, join, List.of(), 1, false),
            new Stage(3, new PlanNode.ExchangeRead(2, List.of(), true), List.of(), 1, false));

    double coreUse = runTasks(cluster, partitionCount);
    long heapBytes = measureLiveHeapBytes() - initialHeapBytes;

    assertThat(job.getCompletion()).isCompleted();
    assertThat(coreUse).isGreaterThan(0.9);
    assertThat(job.getCounters().taskCount()).isLessThan(12L * WORKER_COUNT);
    assertThat(cluster.messageCount).isLessThan(50L * WORKER_COUNT);
    assertThat(cluster.messageBytes).isLessThan(250L * FILE_COUNT);
    assertThat(heapBytes).isLessThan(80L * FILE_COUNT);
    assertThat(cluster.lockedMessageCount).isZero();
    assertThat(cluster.eventLoopMessageCount).isZero();
  }

  /** Returns the share of the cores' time that tasks used. A worker runs one task after another. */
  private static double runTasks(ScriptedCluster cluster, int partitionCount) {
    PriorityQueue<TaskEnd> ends = new PriorityQueue<>(Comparator.comparingLong(TaskEnd::time));
    Map<LiveWorker, Long> idleTimes = new HashMap<>();
    Map<Long, PartitionSizes> sizesByRowCount = new HashMap<>();
    PriorityQueue<StartedTask> waiting =
        new PriorityQueue<>(Comparator.comparingInt(StartedTask::getStageId));
    int lastRunnableStageId = 1;
    long totalRowCount = 0;
    long time = 0;
    while (waiting.addAll(cluster.takeTasks()) || !waiting.isEmpty() || !ends.isEmpty()) {
      // An early consumer gets no credit for what it could read before its producers end.
      while (!waiting.isEmpty() && waiting.element().getStageId() <= lastRunnableStageId) {
        StartedTask task = waiting.remove();
        long endTime =
            Math.max(time, idleTimes.getOrDefault(task.worker(), 0L))
                + countRows(task) / task.assignment().driverCount();
        idleTimes.put(task.worker(), endTime);
        ends.add(new TaskEnd(endTime, task, countRows(task)));
      }
      if (ends.isEmpty()) {
        lastRunnableStageId++;
        continue;
      }
      TaskEnd end = ends.remove();
      time = end.time();
      cluster.nowNanos = time;
      if (end.task().canClaim()) {
        cluster.claimShards(end.task());
        long rowCount = countRows(end.task());
        long endTime = time + (rowCount - end.rowCount()) / end.task().assignment().driverCount();
        idleTimes.merge(end.task().worker(), endTime, Math::max);
        ends.add(new TaskEnd(endTime, end.task(), rowCount));
        continue;
      }
      totalRowCount += countRows(end.task());
      if (end.task().getStageId() > 1) {
        cluster.finishTask(end.task(), 1);
      } else {
        cluster.finishTask(
            end.task(),
            sizesByRowCount.computeIfAbsent(
                countRows(end.task()), rowCount -> divideEvenly(rowCount, partitionCount)));
      }
    }
    return (double) totalRowCount / time / WORKER_COUNT / CORES_PER_WORKER;
  }

  private static long countRows(StartedTask task) {
    return task.assignment().inputBytes() / ROW_BYTES
        + task.listSplits().stream().mapToLong(Split::estimateRowCount).sum();
  }

  private static PartitionSizes divideEvenly(long rowCount, int partitionCount) {
    long[] rowCounts = new long[partitionCount];
    Arrays.setAll(
        rowCounts, i -> rowCount * (i + 1) / partitionCount - rowCount * i / partitionCount);
    return PartitionSizes.summarizeSizes(
        Arrays.stream(rowCounts).map(count -> count * ROW_BYTES).toArray(), rowCounts);
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
