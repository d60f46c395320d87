package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StreamLoadTest {
  private final StreamLoad load = new StreamLoad(2);
  private long cpuNanos = 1_000_000_000_000L;

  @Test
  void followsTheStreamCpuFractionWithHysteresis() {
    assertThat(isBusyAt(0.01)).isFalse();
    assertThat(isBusyAt(0.05)).isTrue();
    assertThat(isBusyAt(0.01)).isTrue();
    assertThat(isBusyAt(0)).isFalse();
  }

  private boolean isBusyAt(double cpuFraction) {
    for (int i = 0; i < 40; i++) {
      cpuNanos += (long) (cpuFraction * 1e9);
      load.recordHeartbeat(
          new Heartbeat(
              0,
              0,
              0,
              0,
              new ClassUsage(
                  Map.of(WorkloadClass.STREAM, cpuNanos),
                  cpuNanos,
                  Map.of(),
                  Map.of(),
                  Map.of(),
                  Map.of()),
              0,
              false,
              List.of(),
              List.of(),
              0));
    }
    return load.isBusy();
  }
}
