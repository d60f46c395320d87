package io.crossdock.scheduler.stage;

import java.util.Arrays;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.ClassUsage;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CpuSlowdownTest {
  private static final int MAX_WORKER_COUNT = 32;
  private static final long HEARTBEAT_NANOS = 500_000_000;

  private final List<CpuSlowdown> workers =
      Stream.generate(() -> new CpuSlowdown(1)).limit(MAX_WORKER_COUNT).toList();
  private final long[] cpuNanos = new long[MAX_WORKER_COUNT];
  private long elapsedNanos;

  @Test
  void ignoresSlowdownsThatAreModerateOrShared() {
    assertThat(sendHeartbeats(20, 1, 1, 1, 1, 1, 1, 2, 2)).isEmpty();
    assertThat(sendHeartbeats(20, 9, 9, 9, 9, 9, 9, 9, 9)).isEmpty();
  }

  @Test
  void avoidsAtMostAnEighthOfTheWorkers() {
    assertThat(sendHeartbeats(20, 1, 1, 1, 1, 1, 1, 6, 5)).containsExactly(6);
  }

  @Test
  void doublesThePeriodUntilTheWorkerHasRecovered() {
    assertThat(sendHeartbeats(2, 5, 1, 1, 1, 1, 1, 1, 1)).containsExactly(0);
    assertThat(sendHeartbeats(120, 5, 1, 1, 1, 1, 1, 1, 1)).isEmpty();
    assertThat(sendHeartbeats(2, 5, 1, 1, 1, 1, 1, 1, 1)).containsExactly(0);
    assertThat(sendHeartbeats(239, 1, 1, 1, 1, 1, 1, 1, 1)).containsExactly(0);
    assertThat(sendHeartbeats(20, 1, 1, 1, 1, 1, 1, 1, 1)).isEmpty();
  }

  @Test
void aLargeClusterHasAtMostAnEighthAsStragglersUntilTheyRecover() {
int[] slowdowns = IntStream.range(0, MAX_WORKER_COUNT).map(i -> i < 6 ? 2 : 1).toArray();

assertThat(sendHeartbeats(20, slowdowns)).isEmpty();
assertThat(workers).filteredOn(CpuSlowdown::isStraggler).hasSize(4).isSubsetOf(workers.subList(0, 6));

Arrays.fill(slowdowns, 1, 6, 1);
sendHeartbeats(20, slowdowns);
assertThat(workers).filteredOn(CpuSlowdown::isStraggler).containsExactly(workers.getFirst());
}

/** Returns the indexes of the workers that are avoided afterwards. */
  private int[] sendHeartbeats(int heartbeatCount, int... slowdowns) {
    for (int heartbeat = 0; heartbeat < heartbeatCount; heartbeat++) {
      elapsedNanos += HEARTBEAT_NANOS;
      for (int i = 0; i < slowdowns.length; i++) {
        cpuNanos[i] += HEARTBEAT_NANOS / slowdowns[i];
        workers
            .get(i)
            .recordHeartbeat(
                new ClassUsage(
                    Map.of(WorkloadClass.BATCH, cpuNanos[i]),
                    elapsedNanos,
                    Map.of(),
                    Map.of(),
                    Map.of(),
                    Map.of()));
      }
      CpuSlowdown.avoidSlowestWorker(workers.subList(0, slowdowns.length));
    }
    return IntStream.range(0, slowdowns.length).filter(i -> workers.get(i).isAvoided()).toArray();
  }
}
