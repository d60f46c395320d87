package io.crossdock.scheduler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.ClassUsage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClusterBudgetTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, 1",
    "2000, 1000, 0, 1",
    "2000, 100, 0, 10",
    "2000, 0, 0, 64",
    "2000, 0, 1, 1"
  })
  void widensTheBudgetOnlyWhileTheStoresKeepWhatWasLoaded(
      long writtenBytes, long fetchedBytes, long evictedBytes, long expectedFactor) {
    Map<String, Long> counters =
        Map.of(
            "disk_cache_written_bytes",
            writtenBytes,
            "disk_cache_fetched_bytes",
            fetchedBytes,
            "disk_cache_evicted_bytes",
            evictedBytes);
    ClassUsage usage = new ClassUsage(Map.of(), 0, Map.of(), Map.of(), Map.of(), counters);
    assertThat(ClusterBudget.estimateLoadedFactor(List.of(usage, usage))).isEqualTo(expectedFactor);
  }
}
