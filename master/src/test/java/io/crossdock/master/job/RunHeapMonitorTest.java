package io.crossdock.master.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunHeapMonitorTest {
  @ParameterizedTest
  @CsvSource({"64, true, true", "64, false, false", "1, true, false"})
  void failsOnlyARunThatAllocatesMuchInAFullHeap(
      int mebibytes, boolean isHeapFull, boolean isFailed) throws InterruptedException {
    RunHeapMonitor monitor = new RunHeapMonitor(32 << 20, () -> isHeapFull);
    List<byte[]> retainedArrays = new ArrayList<>();
    List<SqlState> failures = new ArrayList<>();
    Thread.ofPlatform()
        .start(() ->
            monitor.runMonitored(
                () -> {
                  retainedArrays.add(new byte[mebibytes << 20]);
                  monitor.sampleRuns();
                },
                error -> failures.add(error.getSqlState())))
        .join();
    assertThat(retainedArrays).hasSize(1);
    assertThat(failures).isEqualTo(isFailed ? List.of(SqlState.OUT_OF_MEMORY) : List.of());
  }
}
