package io.crossdock.streaming;

import static io.crossdock.scheduler.admission.ThrottleLevel.BATCH;
import static io.crossdock.scheduler.admission.ThrottleLevel.NONE;
import static io.crossdock.scheduler.admission.ThrottleLevel.QUERIES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.scheduler.admission.ThrottleLevel;
import io.crossdock.streaming.StreamService.SourceProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StreamLagMonitorTest {
  private final StreamLagMonitor monitor = new StreamLagMonitor();
  private int checkpointSeconds = 2;
  private long timeSeconds;
  private long endOffset;
  private long readOffset;
  private long committedOffset;

  @Test
  void throttlesBatchThenQueriesUntilTheStreamCatchesUp() {
    assertThat(runStream(100, 100, 200)).containsExactly(NONE);
    assertThat(runStream(120, 400, 200)).containsExactly(NONE, BATCH, QUERIES);
    assertThat(runStream(300, 100, 200)).containsExactly(QUERIES, NONE);
  }

  /** A checkpoint can take over 10 s while each request to the blob store takes 3 s. */
  @Test
  void releasesWhenSlowCheckpointsCommitTheWholeBacklog() {
    runStream(100, 100, 200);
    runStream(2, 100, 0);
    runCheckpoint(20, 0);
    assertThat(monitor.getLevel()).isEqualTo(BATCH);
    for (int index = 0; index < 3; index++) {
      runCheckpoint(12, 0);
      assertThat(monitor.getLevel()).isEqualTo(NONE);
    }
  }

  @Test
  void throttlesWhileSlowCheckpointsLeaveABacklog() {
    runStream(100, 100, 200);
    runStream(2, 100, 0);
    runCheckpoint(18, 0);
    for (int index = 0; index < 3; index++) {
      runCheckpoint(10, 300);
      assertThat(monitor.getLevel()).isEqualTo(BATCH);
    }
  }

  @Test
  void ignoresAShrinkingBacklog() {
    endOffset = 1_000_000;
    checkpointSeconds = 6;
    assertThat(runStream(600, 100, 200)).containsExactly(NONE);
  }

  @Test
  void ignoresALongCheckpointInterval() {
    checkpointSeconds = 300;
    assertThat(runStream(2000, 100, 200)).containsExactly(NONE);
  }

  @Test
  void releasesWhenTheOutputStopsRunning() {
    assertThat(runStream(60, 100, 0)).endsWith(QUERIES);
    monitor.addSamples(timeSeconds * 1000, List.of());
    assertThat(monitor.getLevel()).isEqualTo(NONE);
  }

  /** Commits all but {@code unreadCount} of the offsets that exist at the checkpoint's start. */
  private void runCheckpoint(int durationSeconds, int unreadCount) {
    long barrierOffset = endOffset - unreadCount;
    runStream(durationSeconds - 2, 100, 0);
    readOffset = barrierOffset;
    runStream(2, 100, 0);
  }

  /** Returns the sequence of levels. The rates are in events per second. */
  private List<ThrottleLevel> runStream(int durationSeconds, int arrivalRate, int readRate) {
    List<ThrottleLevel> levels = new ArrayList<>(List.of(monitor.getLevel()));
    for (int i = 0; i < durationSeconds; i += 2) {
      timeSeconds += 2;
      endOffset += 2L * arrivalRate;
      readOffset = Math.min(endOffset, readOffset + 2L * readRate);
      committedOffset = timeSeconds % checkpointSeconds == 0 ? readOffset : committedOffset;
      monitor.addSamples(
          timeSeconds * 1000,
          List.of(
              new SourceProgress(
                  "view",
                  Duration.ofSeconds(checkpointSeconds),
                  Map.of(0, committedOffset),
                  Map.of(0, endOffset))));
      if (monitor.getLevel() != levels.getLast()) {
        levels.add(monitor.getLevel());
      }
    }
    return levels;
  }
}
