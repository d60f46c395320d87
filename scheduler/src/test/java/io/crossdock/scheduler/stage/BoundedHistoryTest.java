package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoundedHistoryTest {
  @Test
  void retainsABoundedCountOfMatchingEntries() {
    BoundedHistory<Integer> history = new BoundedHistory<>(2, value -> value % 10 == 0);
    IntStream.range(0, 25).forEach(history::addEntry);
    assertThat(history.listEntries()).containsExactly(0, 10, 20, 23, 24);
    IntStream.range(25, 20_000).forEach(history::addEntry);
    assertThat(history.listEntries())
        .hasSize(1002)
        .startsWith(10_000)
        .endsWith(19_990, 19_998, 19_999);
  }
}
