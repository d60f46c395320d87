package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.ClassUsage;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CpuSlowdownTest {
  private static final int WORKER_COUNT = 8;
  private static final long HEARTBEAT_NANOS = 500_000_000;

  private final List<CpuSlowdown> workers =
      Stream.generate(() -> new CpuSlowdown(1)).limit(WORKER_COUNT).toList();
  private final long[] cpuNanos = new long[WORKER_COUNT];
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

  /** Returns the indexes of the workers that are avoided afterwards. */
  private int[] sendHeartbeats(int heartbeatCount, int... slowdowns) {
    for (int heartbeat = 0; heartbeat < heartbeatCount; heartbeat++) {
      elapsedNanos += HEARTBEAT_NANOS;
      for (int i = 0; i < WORKER_COUNT; i++) {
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
      CpuSlowdown.avoidSlowestWorker(workers);
    }
    return IntStream.range(0, WORKER_COUNT).filter(i -> workers.get(i).isAvoided()).toArray();
  }
}
