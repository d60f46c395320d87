package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.StallDetector.Sample;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final AttemptId FIRST = new AttemptId("job", 0, 0, 0, 0);
  private static final AttemptId SAME_STAGE = new AttemptId("job", 0, 0, 1, 0);
  private static final AttemptId OTHER_JOB = new AttemptId("other", 0, 0, 0, 0);

  private final StallDetector detector = new StallDetector(1000);

  @Test
  void reportsABlockedAttemptAfterTheThresholdOfItsClass() {
    List<Sample> samples =
        List.of(createSample(FIRST, true, 1), new Sample(OTHER_JOB, WorkloadClass.BATCH, true, 1));
    assertThat(runChecks(5, _ -> samples)).isEmpty();
    assertThat(runChecks(1, _ -> samples)).containsExactly(new StalledAttempt(FIRST, 5000));
    assertThat(runChecks(10, _ -> samples)).hasSize(2);
    assertThat(runChecks(1, _ -> List.of(createSample(FIRST, true, 2)))).isEmpty();
  }

  @Test
  void ignoresAnAttemptThatWaitsForCpuOrAdvances() {
    assertThat(
            runChecks(
                100,
                check ->
                    List.of(createSample(FIRST, false, 1), createSample(OTHER_JOB, true, check))))
        .isEmpty();
  }

  @Test
  void ignoresAWaitForAnotherAttemptOfTheStage() {
    assertThat(
            runChecks(
                100,
                check ->
                    List.of(
                        createSample(FIRST, true, 1),
                        createSample(SAME_STAGE, true, check),
                        createSample(OTHER_JOB, true, 1))))
        .extracting(StalledAttempt::attempt)
        .containsExactly(OTHER_JOB);
  }

  private static Sample createSample(AttemptId attempt, boolean isBlocked, long progressCounter) {
    return new Sample(attempt, WorkloadClass.INTERACTIVE, isBlocked, progressCounter);
  }

  /** Returns the result of the last check. */
  private List<StalledAttempt> runChecks(int checkCount, IntFunction<List<Sample>> sampler) {
    List<StalledAttempt> stalled = List.of();
    for (int check = 0; check < checkCount; check++) {
      stalled = detector.checkAttempts(sampler.apply(check));
    }
    return stalled;
  }
}
