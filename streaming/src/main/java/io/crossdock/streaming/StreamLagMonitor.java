package io.crossdock.streaming;

import io.crossdock.scheduler.admission.ThrottleLevel;
import io.crossdock.streaming.StreamService.SourceProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives the throttle level from samples of the streams' offsets. An output's lag is the age of
 * the oldest sampled end offset that it has not committed, so it does not depend on event
 * timestamps. One thread adds samples; any thread reads the level.
 */
public final class StreamLagMonitor {
  /** Below this lag, beyond the checkpoint interval, an output throttles nothing. */
  private static final Duration RELEASE_LAG = Duration.ofSeconds(8);

  private static final Duration BATCH_THROTTLE_LAG = Duration.ofSeconds(15);
  private static final Duration QUERY_THROTTLE_LAG = Duration.ofSeconds(30);

  /** The period, beyond the checkpoint interval, over which a backlog's trend is measured. */
  private static final Duration TREND_PERIOD = Duration.ofSeconds(30);

  private record Sample(long timeMillis, SourceProgress progress) {}

  private static final class Output {
    final Deque<Sample> samples = new ArrayDeque<>();
    ThrottleLevel level = ThrottleLevel.NONE;
  }

  private Map<String, Output> outputs = Map.of();
  private volatile ThrottleLevel level = ThrottleLevel.NONE;

  public ThrottleLevel getLevel() {
    return level;
  }

  /** Adds one sample of each running output. An output that is absent no longer throttles. */
  public void addSamples(long monotonicMillis, List<SourceProgress> progressList) {
    Map<String, Output> current = new HashMap<>();
    ThrottleLevel highest = ThrottleLevel.NONE;
    for (SourceProgress progress : progressList) {
      Output output = outputs.getOrDefault(progress.inputKey(), new Output());
      current.put(progress.inputKey(), output);
      output.samples.add(new Sample(monotonicMillis, progress));
      output.level = computeLevel(output);
      highest = output.level.compareTo(highest) > 0 ? output.level : highest;
    }
    outputs = current;
    level = highest;
  }

  /** A growing backlog raises the level; it falls only when the output has nearly caught up. */
  private static ThrottleLevel computeLevel(Output output) {
    Sample latest = output.samples.getLast();
    long originMillis = latest.timeMillis() - latest.progress().checkpointInterval().toMillis();
    // The oldest sample stays older than the period, which lets the lag reach every threshold.
    Sample oldest = output.samples.removeFirst();
    while (!output.samples.isEmpty()
        && originMillis - output.samples.getFirst().timeMillis() >= TREND_PERIOD.toMillis()) {
      oldest = output.samples.removeFirst();
    }
    output.samples.addFirst(oldest);

    long lagMillis =
        output.samples.stream()
            .filter(sample -> countBacklog(latest.progress(), sample.progress()) > 0)
            .mapToLong(sample -> originMillis - sample.timeMillis())
            .findFirst()
            .orElse(0);
    if (lagMillis < RELEASE_LAG.toMillis()
        || (lagMillis < BATCH_THROTTLE_LAG.toMillis() && hasCommittedBacklog(output))) {
      return ThrottleLevel.NONE;
    }
    // The least backlog of the period is compared, because each checkpoint lowers it in one step.
    long recentMillis = (oldest.timeMillis() + latest.timeMillis()) / 2;
    boolean isRising =
        findLeastBacklog(output, recentMillis, Long.MAX_VALUE)
            > findLeastBacklog(output, Long.MIN_VALUE, recentMillis);
    if (!isRising || lagMillis < BATCH_THROTTLE_LAG.toMillis()) {
      return output.level;
    }
    return lagMillis >= QUERY_THROTTLE_LAG.toMillis() || output.level == ThrottleLevel.QUERIES
        ? ThrottleLevel.QUERIES
        : ThrottleLevel.BATCH;
  }

  /**
   * Returns whether the last checkpoint covers all offsets that preceded the end of the one before
   * it. The remaining lag is then the duration of checkpoints, which a slow blob store keeps above
   * {@link #RELEASE_LAG} with any throttle.
   */
  private static boolean hasCommittedBacklog(Output output) {
    SourceProgress latest = output.samples.getLast().progress();
    SourceProgress later = latest;
    int checkpointCount = 0;
    for (Sample sample : output.samples.reversed()) {
      if (!sample.progress().committedOffsets().equals(later.committedOffsets())
          && ++checkpointCount == 2) {
        return countBacklog(latest, sample.progress()) == 0;
      }
      later = sample.progress();
    }
    return false;
  }

  private static long findLeastBacklog(Output output, long startMillis, long endMillis) {
    return output.samples.stream()
        .filter(sample -> sample.timeMillis() >= startMillis && sample.timeMillis() < endMillis)
        .mapToLong(sample -> countBacklog(sample.progress(), sample.progress()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Counts the offsets from those of {@code committed} to the end offsets of {@code ends}. */
  private static long countBacklog(SourceProgress committed, SourceProgress ends) {
    return ends.endOffsets().entrySet().stream()
        .mapToLong(end ->
            Math.max(
                0, end.getValue() - committed.committedOffsets().getOrDefault(end.getKey(), 0L)))
        .sum();
  }
}
