package io.crossdock.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogLineageTest {
  @Test
  void prefixesOfOneLogDoNotDivergeAfterMarkersAreEvicted() {
    InMemoryMetadataLog log = new InMemoryMetadataLog();
    List<LogLineage> prefixes = new ArrayList<>();
    for (int i = 0; i <= 2 * LogLineage.MAX_MARKER_COUNT; i++) {
      if (i % 250 == 0) {
        prefixes.add(LogLineage.readFrom(log.readSnapshot()));
      }
      log.update(transaction -> LogLineage.addMarker(transaction, "a"));
    }
    assertThat(prefixes.getLast().markerIndexes()).hasSize(LogLineage.MAX_MARKER_COUNT);
    prefixes.forEach(prefix -> assertThat(prefixes).noneMatch(prefix::divergesFrom));
  }
}
