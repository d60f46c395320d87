package io.crossdock.scheduler.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.ClassUsage;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CpuStarvationTest {
  @ParameterizedTest
  @CsvSource({"20, 20, 5", "20, 9, 1", "4, 4, 1"})
  void factorFollowsTheMedianWorkerAndDecaysWhileIdle(
      int workerCount, int starvedCount, int expectedFactor) {
    List<CpuStarvation> workers = Stream.generate(CpuStarvation::new).limit(workerCount).toList();
    sendHeartbeats(workers, starvedCount);
    assertThat(CpuStarvation.computeFactor(workers)).isEqualTo(expectedFactor);

    IntStream.range(0, 240).forEach(_ -> sendHeartbeats(workers, starvedCount));
    assertThat(CpuStarvation.computeFactor(workers)).isOne();
  }

  /** Each worker has used 1 s of CPU time since its start, which took a starved one 6 s. */
  private static void sendHeartbeats(List<CpuStarvation> workers, int starvedCount) {
    for (int index = 0; index < workers.size(); index++) {
      long elapsedNanos = (index < starvedCount ? 6 : 1) * 1_000_000_000L;
      workers
          .get(index)
          .recordHeartbeat(
              new ClassUsage(
                  Map.of(WorkloadClass.INTERACTIVE, 1_000_000_000L),
                  elapsedNanos,
                  Map.of(),
                  Map.of(),
                  Map.of(),
                  Map.of()));
    }
  }
}
