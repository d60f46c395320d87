package io.crossdock.bench.profile;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.profile.CounterSeries.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CounterSeriesTest {
  @Test
  void interpolatesWithinStepsAndCountsARestartedWorkerFromZero() {
    CounterSeries series = new CounterSeries();
    series.addSample(0, List.of(new Reading("w1", 1, "read_bytes", 1000)));
    series.addSample(10, List.of(new Reading("w1", 1, "read_bytes", 1100)));
    series.addSample(20, List.of(new Reading("w1", 2, "read_bytes", 40)));

    assertThat(series.sumCounters(0, 20)).containsEntry("read_bytes", 140.0);
    assertThat(series.sumCounters(5, 15)).containsEntry("read_bytes", 70.0);
  }

  @Test
  void attributesBusyTimeOutsideTheWorkersThreads() {
    CounterSeries series = new CounterSeries();
    series.addSample(0, List.of());
    series.addSample(
        10,
        List.of(
            new Reading("w1", 1, "thread_task_cpu_us", 4_000_000),
            new Reading("w1", 1, "machine_busy_us", 7_000_000),
            new Reading("w1", 1, "machine_idle_us", 3_000_000),
            new Reading("w2", 1, "machine_idle_us", 10_000_000)));

    assertThat(series.sumCoreTime(0, 10, "w1")).isEqualTo(new CoreTime(4, 0, 0, 0, 0, 3, 0, 0, 3));
    assertThat(series.sumCoreTime(0, 10, null).formatShares())
        .containsExactly("20%", "0%", "0%", "0%", "0%", "15%", "0%", "0%", "65%");
  }
}
