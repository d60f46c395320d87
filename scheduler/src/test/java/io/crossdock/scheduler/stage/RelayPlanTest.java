package io.crossdock.scheduler.stage;

import static io.crossdock.scheduler.stage.ScriptedCluster.createFiles;
import static io.crossdock.scheduler.stage.ScriptedCluster.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.exchange.RelayRoute;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.scheduler.stage.ScriptedCluster.StartedTask;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RelayPlanTest {
  /** Returns the consumers of a shuffle with one partition per worker. */
  private static List<StartedTask> startConsumers(int workerCount, long bytesPerPair) {
    ScriptedCluster cluster = new ScriptedCluster(workerCount, 1);
    cluster.submitQuery(
        "query",
        Map.of(0, createFiles("s3://warehouse/events/", 20 * workerCount, 100_000)),
        new Stage(0, createScan(0), List.of(), workerCount, false),
        new Stage(1, new PlanNode.ExchangeRead(0, List.of(), false), List.of(), 1, false),
        new Stage(2, new PlanNode.ExchangeRead(1, List.of(), true), List.of(), 1, false));
    long[] sizes = new long[workerCount];
    Arrays.fill(sizes, bytesPerPair);
    List<StartedTask> scans = cluster.takeTasks();
    cluster.claimAllShards(scans);
    scans.forEach(task -> cluster.finishTask(task, PartitionSizes.summarizeSizes(sizes, sizes)));
    return cluster.takeTasks().stream().filter(task -> task.getStageId() == 1).toList();
  }

  @ParameterizedTest
  @CsvSource({"196, 14", "1024, 32"})
  void theWorkersOfARowRelayTheirOwnPartitions(int workerCount, int rowSize) {
    Map<RelayRoute, List<StartedTask>> tasksByRoute =
        startConsumers(workerCount, 4096).stream()
            .collect(Collectors.groupingBy(task -> task.assignment().relayRoutes().get(0)));

    assertThat(tasksByRoute).hasSize(rowSize);
    tasksByRoute.forEach((route, tasks) -> {
      assertThat(route.relays())
          .hasSize(rowSize)
          .hasSameElementsAs(tasks.stream().map(task -> task.worker().address()).toList());
      assertThat(route.endPartition() - route.firstPartition()).isEqualTo(rowSize);
      assertThat(tasks)
          .allMatch(task ->
              task.assignment().firstPartition() >= route.firstPartition()
                  && task.assignment().endPartition() <= route.endPartition());
    });
  }

  @ParameterizedTest
  @CsvSource({"63, 2048", "196, 65536"})
  void aSmallClusterOrALargeShuffleReadsDirectly(int workerCount, long bytesPerPair) {
    assertThat(startConsumers(workerCount, bytesPerPair))
        .isNotEmpty()
        .allMatch(task -> task.assignment().relayRoutes().isEmpty());
  }
}
