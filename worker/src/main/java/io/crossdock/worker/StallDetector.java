package io.crossdock.worker;

import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the attempts that are blocked while nothing advances them. Time is counted in checks, so a
 * pause of the process is not a stall. Not thread-safe.
 *
 * <p>The attempts of a stage are judged together, because they can wait for one another's join
 * builds.
 */
final class StallDetector {
  private static final Duration INTERACTIVE_STALL_THRESHOLD = Duration.ofSeconds(5);
  private static final Duration BATCH_STALL_THRESHOLD = Duration.ofSeconds(15);

  /**
   * The state of a started attempt at one check.
   *
   * @param isBlocked false if the attempt runs, or waits for a CPU thread or for memory
   * @param progressCounter changes whenever the attempt, or what it waits for, advances
   */
  record Sample(
      AttemptId attempt, WorkloadClass workloadClass, boolean isBlocked, long progressCounter) {
    private StageKey getStageKey() {
      return new StageKey(attempt.jobId(), attempt.stageId());
    }
  }

  private record StageKey(String jobId, int stageId) {}

  private record History(long progressCounter, long stalledMillis) {}

  private final long checkIntervalMillis;
  private Map<AttemptId, History> histories = Map.of();

  StallDetector(long checkIntervalMillis) {
    this.checkIntervalMillis = checkIntervalMillis;
  }

  /** Takes one check's samples of all started attempts, and returns the stalled ones. */
  List<StalledAttempt> checkAttempts(List<Sample> samples) {
    Set<StageKey> advancingStages = new HashSet<>();
    for (Sample sample : samples) {
      History previous = histories.get(sample.attempt());
      if (!sample.isBlocked()
          || previous == null
          || previous.progressCounter() != sample.progressCounter()) {
        advancingStages.add(sample.getStageKey());
      }
    }
    Map<AttemptId, History> updated = new HashMap<>();
    List<StalledAttempt> stalled = new ArrayList<>();
    for (Sample sample : samples) {
      History previous = histories.get(sample.attempt());
      long stalledMillis =
          previous == null || advancingStages.contains(sample.getStageKey())
              ? 0
              : previous.stalledMillis() + checkIntervalMillis;
      updated.put(sample.attempt(), new History(sample.progressCounter(), stalledMillis));
      Duration threshold =
          sample.workloadClass() == WorkloadClass.BATCH
              ? BATCH_STALL_THRESHOLD
              : INTERACTIVE_STALL_THRESHOLD;
      if (stalledMillis >= threshold.toMillis()) {
        stalled.add(new StalledAttempt(sample.attempt(), stalledMillis));
      }
    }
    histories = updated;
    return stalled;
  }
}
