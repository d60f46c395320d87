package io.crossdock.scheduler.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.InMemoryMetadataLog;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerClockQuorumTest {
  private static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");
  private static final Duration CORRECT = Duration.ZERO;
  private static final Duration AHEAD = Duration.ofDays(4);

  private final InMemoryMetadataLog log = new InMemoryMetadataLog();
  private Duration elapsedTime = Duration.ZERO;
  private List<Duration> workerOffsets = List.of();
  private WorkerClockQuorum quorum = createQuorum();

  private WorkerClockQuorum createQuorum() {
    return new WorkerClockQuorum(
        log,
        new Ticker() {
          @Override
          public long read() {
            return elapsedTime.toNanos();
          }
        },
        () ->
            workerOffsets.stream()
                .map(offset -> START_TIME.plus(elapsedTime).plus(offset).toEpochMilli())
                .toList());
  }

  /** Returns the offsets of the selected clocks from the correct time. */
  private Stream<Duration> reportClocks(Duration... offsets) {
    workerOffsets = List.of(offsets);
    quorum.renewRecord();
    return quorum.listClocks().stream()
        .map(
            millis -> Duration.between(START_TIME.plus(elapsedTime), Instant.ofEpochMilli(millis)));
  }

  private void restartMaster(Duration downtime) {
    elapsedTime = elapsedTime.plus(downtime);
    quorum = createQuorum();
  }

  @BeforeEach
  void registerThreeWorkers() {
    log.update(ClusterVersion::raiseVersion);
    assertThat(reportClocks(CORRECT, CORRECT, CORRECT)).hasSize(3);
  }

  @Test
  void firstWorkerDoesNotConfirmAFastMasterBeforeTheOthers() {
    restartMaster(Duration.ofSeconds(10));
    assertThat(reportClocks(AHEAD)).isEmpty();
    assertThat(reportClocks(AHEAD, CORRECT)).containsExactly(CORRECT);
    assertThat(reportClocks(AHEAD, CORRECT, CORRECT)).containsExactly(CORRECT, CORRECT, AHEAD);
  }

  @Test
  void lastWorkerDoesNotConfirmAFastMasterWhileTheOthersRestart() {
    assertThat(reportClocks(AHEAD, CORRECT, CORRECT)).hasSize(3);
    assertThat(reportClocks(AHEAD)).isEmpty();
  }

  @Test
  void omitsTheEstimateOfAnUnconfirmedClock() {
    assertThat(reportClocks(AHEAD, CORRECT)).hasSize(1);
    assertThat(quorum.selectEstimates(List.of(AHEAD.toMillis(), 1L))).containsExactly(1L);
  }

  @Test
  void oneWorkerSufficesAfterAShortDowntime() {
    elapsedTime = Duration.ofHours(1);
    assertThat(reportClocks(CORRECT, CORRECT, CORRECT)).hasSize(3);
    restartMaster(Duration.ofMinutes(2));
    assertThat(reportClocks(CORRECT)).containsExactly(CORRECT);
    elapsedTime = elapsedTime.plusSeconds(90);
    assertThat(reportClocks(CORRECT)).containsExactly(CORRECT);
  }

  @Test
  void halfOfTheWorkersConfirmALongDowntime() {
    restartMaster(Duration.ofDays(4));
    assertThat(reportClocks(CORRECT)).isEmpty();
    assertThat(reportClocks(CORRECT, CORRECT)).containsExactly(CORRECT, CORRECT);
  }

  @Test
  void absentWorkersCountForTwoMinutesAfterTheFirstReport() {
    restartMaster(Duration.ofDays(4));
    assertThat(reportClocks()).isEmpty();
    elapsedTime = elapsedTime.plusHours(1);
    assertThat(reportClocks(CORRECT)).isEmpty();
    elapsedTime = elapsedTime.plusSeconds(119);
    assertThat(reportClocks(CORRECT)).isEmpty();
    elapsedTime = elapsedTime.plusSeconds(1);
    assertThat(reportClocks(CORRECT)).containsExactly(CORRECT);
    restartMaster(Duration.ofDays(4));
    assertThat(reportClocks(CORRECT)).containsExactly(CORRECT);
  }
}
