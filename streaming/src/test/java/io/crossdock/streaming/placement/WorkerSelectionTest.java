package io.crossdock.streaming.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.TaskPhases;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.streaming.placement.SlowWorkerDetector.TaskTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerSelectionTest {
  private static final List<NodeAddress> WORKERS =
      IntStream.range(0, 5).mapToObj(port -> new NodeAddress("worker", port)).toList();

  /** Returns the first checkpoint, counted from 1, that reports a worker; or 0 if none does. */
  private static int findFirstReport(List<TaskTime> keyedTimes, List<TaskTime> sourceTimes) {
    SlowWorkerDetector detector = new SlowWorkerDetector();
    for (int checkpoint = 1; checkpoint <= 10; checkpoint++) {
      Set<Integer> workers = detector.findSlowWorkers(keyedTimes, sourceTimes);
      if (!workers.isEmpty()) {
        assertThat(workers).containsExactly(2);
        return checkpoint;
      }
    }
    return 0;
  }

  /** Each of {@code views} has the milliseconds of one key group on each worker. */
  private static int findFirstReport(long[]... views) {
    List<TaskTime> times = new ArrayList<>();
    for (int view = 0; view < views.length; view++) {
      for (int worker = 0; worker < views[view].length; worker++) {
        times.add(new TaskTime("view" + view, worker, views[view][worker] * 1_000_000, 1));
      }
    }
    return findFirstReport(times, List.of());
  }

  @Test
  void findsOnlyAWorkerWhoseTasksDelayConsecutiveCheckpoints() {
    assertThat(findFirstReport(new long[] {10, 10, 200})).isZero();
    assertThat(findFirstReport(new long[] {5000, 6000, 9000})).isZero();
    assertThat(findFirstReport(new long[] {100, 100, 5000}, new long[] {10, 10, 10})).isZero();
    assertThat(findFirstReport(new long[] {100, 100, 2000}, new long[] {10, 10, 200})).isEqualTo(4);
    assertThat(findFirstReport(new long[] {100, 100, 6000})).isEqualTo(2);
  }

  @Test
  void comparesSourceTasksByTheirTimePerEvent() {
    List<TaskTime> times =
        List.of(
            new TaskTime("", 0, 100_000_000, 1000),
            new TaskTime("", 1, 1_500_000_000, 15_000),
            new TaskTime("", 2, 1_500_000_000, 1000));
    assertThat(findFirstReport(List.of(), times)).isEqualTo(4);
  }

  @Test
  void avoidsASlowWorkerTwiceAsLongAfterItsReturn() {
    JobHistory history = new JobHistory();
    long periodMillis = Duration.ofMinutes(5).toMillis();
    history.excludeSlowWorker(WORKERS.getFirst(), 0);
    assertThat(history.filterUsableWorkers(WORKERS, periodMillis - 1)).hasSize(4);
    assertThat(history.filterUsableWorkers(WORKERS, periodMillis)).hasSize(5);
    history.excludeSlowWorker(WORKERS.getFirst(), periodMillis);
    assertThat(history.filterUsableWorkers(WORKERS, 3 * periodMillis - 1)).hasSize(4);
  }

  @Test
  void movesOnlyTheKeyGroupsOfALostWorkerUntilAnotherJoins() {
    for (int seed = 0; seed < 50; seed++) {
      Map<String, Integer> counts = Map.of("a" + seed, 4, "b" + seed, 4, "c" + seed, 8);
      Map<String, NodeAddress> owners = new HashMap<>();
      Placement.assignKeyGroups(counts, WORKERS, owners);
      Map<String, NodeAddress> initialOwners = Map.copyOf(owners);

      Placement.assignKeyGroups(counts, WORKERS.subList(1, 5), owners);
      assertThat(owners)
          .containsAllEntriesOf(
              Maps.filterValues(initialOwners, owner -> !owner.equals(WORKERS.getFirst())))
          .doesNotContainValue(WORKERS.getFirst());

      Placement.assignKeyGroups(counts, WORKERS, owners);
      assertThat(owners).isEqualTo(initialOwners);
    }
  }

  @Test
  void spreadsTheKeyGroupsOfAllViewsEvenly() {
    for (int seed = 0; seed < 50; seed++) {
      Map<String, List<Integer>> assignment =
          Placement.assignKeyGroups(
              Map.of("a" + seed, 2, "b" + seed, 2, "c" + seed, 1), WORKERS, new HashMap<>());
      List<Integer> indexes = new ArrayList<>();
      assignment.values().forEach(indexes::addAll);
      Collections.sort(indexes);
      assertThat(indexes).containsExactly(0, 1, 2, 3, 4);
    }
  }

  @Test
  void avoidsOneEndOfABrokenLinkAndOnlyTheWorkerThatHasSeveral() {
    JobHistory history = new JobHistory();
    history.getBrokenLinks().addLink(WORKERS.get(0), WORKERS.get(1), 0);
    assertThat(history.filterUsableWorkers(WORKERS, 0))
        .hasSize(WORKERS.size() - 1)
        .doesNotContain(WORKERS.get(1));
    history.getBrokenLinks().addLink(WORKERS.get(2), WORKERS.get(0), 0);
    assertThat(history.filterUsableWorkers(WORKERS, 0))
        .isEqualTo(WORKERS.subList(1, WORKERS.size()));
    history.getBrokenLinks().removeLinks(WORKERS.get(0));
    assertThat(history.filterUsableWorkers(WORKERS, 0)).isEqualTo(WORKERS);
  }

  @Test
  void avoidsAWorkerWithoutKafkaOnlyWhileAnotherReachesIt() {
    KafkaReachability detector = new KafkaReachability();
    assertThat(detector.findIsolatedWorkers(createReports(false, false), 0)).isEmpty();
    assertThat(detector.findIsolatedWorkers(createReports(true, false), 60_000)).isEmpty();
    assertThat(detector.findIsolatedWorkers(createReports(true, false), 70_000)).containsExactly(1);
  }

  private static List<StreamReport.SourceCheckpointed> createReports(boolean... reachesKafka) {
    return IntStream.range(0, reachesKafka.length)
        .mapToObj(i ->
            new StreamReport.SourceCheckpointed(
                new DeploymentId(new JobEpoch("job", 1), 0),
                1,
                i,
                List.of(),
                List.of(),
                Map.of("source", reachesKafka[i]),
                -1,
                Long.MAX_VALUE,
                0,
                0,
                TaskPhases.NONE))
        .toList();
  }
}
