package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates nodes that upload parts to a store with one queue. */
class CongestionWindowTest {
  private static final int PART_BYTES = 5 << 20;
  private static final long BASE_NANOS = 100_000_000;
  private static final long TARGET_NANOS = 300_000_000;

  @ParameterizedTest
  @CsvSource({"1, 70e6", "8, 70e6", "32, 140e6", "1000, 4e9"})
  void saturatesStoreWithBoundedDelay(int nodeCount, double bytesPerSecond) {
    long latencyNanos = runRounds(createWindows(nodeCount, RequestPriority.BATCH), bytesPerSecond);
    assertThat(latencyNanos - BASE_NANOS)
        .isBetween(TARGET_NANOS / 4, 2 * TARGET_NANOS + BASE_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"38, 3", "200, 16", "1000, 80"})
  void delayDoesNotGrowWithTheNodesPerServer(int nodeCount, int serverCount) {
    List<CongestionWindow> windows = createWindows(nodeCount, RequestPriority.BATCH);
    for (CongestionWindow window : windows) {
      assertThat(window.restartAfterIdleness(PART_BYTES)).isZero();
      window.setExpectedShare(serverCount * (12L << 20) / nodeCount);
      assertThat(window.restartAfterIdleness(PART_BYTES)).isGreaterThan(3 * TARGET_NANOS);
    }
    assertThat(runRounds(windows, serverCount * 23e6) - BASE_NANOS)
        .isBetween(TARGET_NANOS / 4, TARGET_NANOS * 4 / 3);
  }

  @Test
  void lateNodeGetsAnEqualShare() {
    List<CongestionWindow> windows = createWindows(2, RequestPriority.BATCH);
    runRounds(windows.subList(0, 1), 50e6);
    runRounds(windows, 50e6);
    assertThat((double) windows.getLast().getSizeBytes() / windows.getFirst().getSizeBytes())
        .isBetween(0.9, 1.1);
  }

  @Test
  void growsWhileOnlyTheLatencyOfAnIdleStoreVaries() {
    CongestionWindow window = new CongestionWindow(100_000_000, 1 << 20, 256 << 20);
    Random random = new Random(1);
    for (int reply = 0; reply < 2000; reply++) {
      window.recordReply(
          PART_BYTES, (long) (20e6 + 60e6 * random.nextExponential()), 20_000_000, true);
    }
    assertThat(window.getSizeBytes()).isGreaterThan(128 << 20);
  }

  @Test
  void batchYieldsToQueriesOfOtherNodes() {
    List<CongestionWindow> batch = createWindows(4, RequestPriority.BATCH);
    List<CongestionWindow> queries = createWindows(4, RequestPriority.QUERY);
    runRounds(batch, 70e6);
    runRounds(Stream.concat(batch.stream(), queries.stream()).toList(), 70e6);
    assertThat(queries.getFirst().getSizeBytes())
        .isGreaterThan(3 * batch.getFirst().getSizeBytes());
  }

  @Test
  void throttlingHalvesWindowAndStartsPauses() {
    CongestionWindow window = createWindows(1, RequestPriority.BATCH).getFirst();
    assertThat(window.computePauseNanos(PART_BYTES, BASE_NANOS)).isZero();
    window.recordThrottling(PART_BYTES);
    assertThat(window.computePauseNanos(PART_BYTES, BASE_NANOS)).isEqualTo(BASE_NANOS);
  }

  private static List<CongestionWindow> createWindows(int count, RequestPriority priority) {
    return Stream.generate(() ->
            new CongestionWindow(
                TARGET_NANOS * priority.delayFactor, priority.minWindowBytes, 256 << 20))
        .limit(count)
        .toList();
  }

  /** Returns the latency in the last round, which follows from Little's law. */
  private static long runRounds(List<CongestionWindow> windows, double bytesPerSecond) {
    long latencyNanos = 0;
    for (int round = 0; round < 100; round++) {
      double inFlightBytes = windows.stream().mapToDouble(CongestionWindow::getSizeBytes).sum();
      latencyNanos = Math.max(BASE_NANOS, (long) (1e9 * inFlightBytes / bytesPerSecond));
      for (CongestionWindow window : windows) {
        window.recordReply(PART_BYTES, latencyNanos, BASE_NANOS, true);
      }
    }
    return latencyNanos;
  }
}
