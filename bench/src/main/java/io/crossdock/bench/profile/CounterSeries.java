package io.crossdock.bench.profile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The increases of {@code system.worker_counters} between its samples. Not thread-safe. */
final class CounterSeries {
  /** One row of the table. */
  record Reading(String workerName, long incarnation, String name, long total) {}

  private record CounterId(String workerName, long incarnation, String name) {}

  /** The increases between two samples: all of them summed, and the core times by worker. */
  private record Step(
      double beginSeconds,
      double endSeconds,
      Map<String, Double> sums,
      Map<String, CoreTime> coreTimesByWorker) {
    /** Returns the fraction of this step that lies in the interval. */
    double computeOverlap(double fromSeconds, double toSeconds) {
      return Math.max(0, Math.min(endSeconds, toSeconds) - Math.max(beginSeconds, fromSeconds))
          / (endSeconds - beginSeconds);
    }
  }

  private final Map<CounterId, Long> lastTotals = new HashMap<>();
  private final List<Step> steps = new ArrayList<>();
  private double lastSeconds = Double.NaN;

  /** A counter that the earlier samples lack has started at 0 since the previous one. */
  void addSample(double seconds, List<Reading> readings) {
    Map<String, Double> sums = new HashMap<>();
    Map<String, Map<String, Double>> increasesByWorker = new HashMap<>();
    for (Reading reading : readings) {
      CounterId id = new CounterId(reading.workerName(), reading.incarnation(), reading.name());
      // Another master can have an older heartbeat.
      double increase = Math.max(0, reading.total() - lastTotals.getOrDefault(id, 0L));
      lastTotals.merge(id, reading.total(), Math::max);
      sums.merge(reading.name(), increase, Double::sum);
      increasesByWorker
          .computeIfAbsent(reading.workerName(), _ -> new HashMap<>())
          .put(reading.name(), increase);
    }
    if (seconds > lastSeconds) {
      Map<String, CoreTime> coreTimes = new HashMap<>();
      increasesByWorker.forEach((name, increases) -> coreTimes.put(name, CoreTime.of(increases)));
      steps.add(new Step(lastSeconds, seconds, sums, coreTimes));
    }
    lastSeconds = seconds;
  }

  /** Returns each counter's increase, summed over the workers. */
  Map<String, Double> sumCounters(double fromSeconds, double toSeconds) {
    Map<String, Double> totals = new TreeMap<>();
    for (Step step : steps) {
      double overlap = step.computeOverlap(fromSeconds, toSeconds);
      if (overlap > 0) {
        step.sums().forEach((name, sum) -> totals.merge(name, sum * overlap, Double::sum));
      }
    }
    return totals;
  }

  /** Returns the core time of one worker, or of all if {@code workerName} is null. */
  CoreTime sumCoreTime(double fromSeconds, double toSeconds, @Nullable String workerName) {
    CoreTime total = CoreTime.ZERO;
    for (Step step : steps) {
      double overlap = step.computeOverlap(fromSeconds, toSeconds);
      if (overlap > 0) {
        total =
            total.addScaled(
                workerName == null
                    ? CoreTime.of(step.sums())
                    : step.coreTimesByWorker().getOrDefault(workerName, CoreTime.ZERO),
                overlap);
      }
    }
    return total;
  }

  List<String> listWorkerNames() {
    return lastTotals.keySet().stream().map(CounterId::workerName).distinct().sorted().toList();
  }
}
