package io.crossdock.streaming.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds the workers that complete their part of each checkpoint, but far more slowly than the
 * others. The key groups of a view have about equal work, because sources combine the rows of a hot
 * key, so their times are comparable. Not thread-safe.
 */
public final class SlowWorkerDetector {
  private static final double MIN_SLOWDOWN = 4;

  // A worker is reported after this many consecutive slow checkpoints, or after fewer that took
  // this long together.
  private static final int MAX_STREAK_COUNT = 3;
  private static final long MAX_STREAK_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A shorter delay costs less freshness than the restart that would remove it. */
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The time of one task in one checkpoint.
   *
   * @param peerGroup equal for the tasks whose times per unit of work are comparable
   */
  public record TaskTime(String peerGroup, int workerIndex, long nanos, long workUnitCount) {
    double getNanosPerUnit() {
      return (double) nanos / (double) Math.max(1, workUnitCount);
    }
  }

  /** The time of the slowest task in each of a worker's consecutive slow checkpoints. */
  private final Map<Integer, LongSummaryStatistics> streaks = new HashMap<>();

  private boolean isFirstCheckpoint = true;

  /**
   * Returns the indexes of the workers that have been slow for too long, up to this checkpoint. A
   * worker is judged by its keyed tasks or, if it has none, by its source task.
   */
  public Set<Integer> findSlowWorkers(List<TaskTime> keyedTimes, List<TaskTime> sourceTimes) {
    if (isFirstCheckpoint) {
      // Only the key groups that have moved restore from the blob store.
      isFirstCheckpoint = false;
      return Set.of();
    }
    Map<Integer, List<TaskTime>> timesByWorker =
        keyedTimes.stream().collect(Collectors.groupingBy(TaskTime::workerIndex));
    sourceTimes.forEach(time -> timesByWorker.putIfAbsent(time.workerIndex(), List.of(time)));
    Map<String, List<TaskTime>> peerGroups = new HashMap<>();
    for (List<TaskTime> times : List.of(keyedTimes, sourceTimes)) {
      times.forEach(
          time -> peerGroups.computeIfAbsent(time.peerGroup(), _ -> new ArrayList<>()).add(time));
    }
    Set<Integer> slowWorkers = new TreeSet<>();
    timesByWorker.forEach((workerIndex, times) -> {
      if (!isSlow(times, peerGroups)) {
        streaks.remove(workerIndex);
        return;
      }
      LongSummaryStatistics streak =
          streaks.computeIfAbsent(workerIndex, _ -> new LongSummaryStatistics());
      streak.accept(times.stream().mapToLong(TaskTime::nanos).max().orElseThrow());
      if (streak.getCount() >= MAX_STREAK_COUNT || streak.getSum() >= MAX_STREAK_NANOS) {
        slowWorkers.add(workerIndex);
      }
    });
    return slowWorkers;
  }

  /** Requires most of the worker's tasks to be slow, because one may just have more work. */
  private static boolean isSlow(List<TaskTime> times, Map<String, List<TaskTime>> peerGroups) {
    return times.stream().anyMatch(time -> time.nanos() >= MIN_DELAY_NANOS)
        && 2
                * times.stream()
                    .filter(
                        time -> isOutlier(time, requireNonNull(peerGroups.get(time.peerGroup()))))
                    .count()
            > times.size();
  }

  private static boolean isOutlier(TaskTime time, List<TaskTime> peers) {
    double[] others =
        peers.stream()
            .filter(peer -> peer.workerIndex() != time.workerIndex())
            .mapToDouble(TaskTime::getNanosPerUnit)
            .sorted()
            .toArray();
    return others.length > 0 && time.getNanosPerUnit() > MIN_SLOWDOWN * others[others.length / 2];
  }
}
