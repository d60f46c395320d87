package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.ClassUsage;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WorkerSpeedTest {
  private static final long HEARTBEAT_NANOS = 500_000_000;

  private final List<WorkerSpeed> workers =
      Stream.generate(() -> new WorkerSpeed(1)).limit(16).toList();
  private final long[] batchNanos = new long[workers.size()];
  private final long[] streamNanos = new long[workers.size()];
  private long heartbeatCount;

  /** The first {@code workerCount} workers get these parts of their time, and the others all. */
  private long countSlowWorkersAfterAMinute(
      int workerCount, double batchFraction, double streamFraction) {
    for (int heartbeat = 0; heartbeat < 120; heartbeat++) {
      heartbeatCount++;
      for (int index = 0; index < workers.size(); index++) {
        batchNanos[index] += (long) (HEARTBEAT_NANOS * (index < workerCount ? batchFraction : 1));
        streamNanos[index] += (long) (HEARTBEAT_NANOS * (index < workerCount ? streamFraction : 0));
        workers
            .get(index)
            .recordHeartbeat(
                new ClassUsage(
                    Map.of(
                        WorkloadClass.BATCH,
                        batchNanos[index],
                        WorkloadClass.STREAM,
                        streamNanos[index]),
                    heartbeatCount * HEARTBEAT_NANOS,
                    Map.of(),
                    Map.of(),
                    Map.of(),
                    Map.of()));
      }
    }
    WorkerSpeed.markSlowWorkers(workers);
    assertThat(workers.subList(workerCount, workers.size())).noneMatch(WorkerSpeed::isSlow);
    return workers.stream().filter(WorkerSpeed::isSlow).count();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0.2, 0, 1",
    "5, 0.2, 0, 5",
    "1, 0.85, 0, 0",
    "7, 0.6, 0, 0",
    "16, 0.2, 0, 0",
    "2, 0.4, 0.6, 2",
    "2, 0.9, 0.1, 0"
  })
  void marksOnlyWorkersWithoutWhichAStageEndsSooner(
      int workerCount, double batchFraction, double streamFraction, long expectedCount) {
    assertThat(countSlowWorkersAfterAMinute(workerCount, batchFraction, streamFraction))
        .isEqualTo(expectedCount);
  }

  @Test
  void forgetsASlowPeriod() {
    assertThat(countSlowWorkersAfterAMinute(1, 0.2, 0)).isOne();
    assertThat(countSlowWorkersAfterAMinute(0, 1, 0)).isZero();
  }
}
