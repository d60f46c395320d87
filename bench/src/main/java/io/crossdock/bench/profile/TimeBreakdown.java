package io.crossdock.bench.profile;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.report.Distribution;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where the time of one interval of a run went. Times are in seconds.
 *
 * @param latencyByClass of the queries that arrived in the interval, and of {@code all} of them
 * @param stages of the jobs that were submitted in the interval and have succeeded
 * @param counters the increases of {@code system.worker_counters}, summed over the workers
 */
public record TimeBreakdown(
    String name,
    double beginSeconds,
    double endSeconds,
    Map<String, Distribution> latencyByClass,
    CoreTime coreTime,
    Map<String, CoreTime> coreTimeByWorker,
    List<StageProfile> stages,
    Map<String, Distribution> checkpointPhases,
    Map<String, Double> counters) {

  /** What was observed during a whole run. */
  record Samples(
      List<Execution> queries,
      List<StageProfile.Run> stageRuns,
      CounterSeries counters,
      CheckpointPhases checkpoints,
      int coreCount) {}

  static TimeBreakdown of(String name, double beginSeconds, double endSeconds, Samples samples) {
    List<Execution> queries =
        samples.queries().stream()
            .filter(
                query -> query.startSeconds() >= beginSeconds && query.startSeconds() < endSeconds)
            .toList();
    Map<String, Distribution> latencyByClass = new LinkedHashMap<>();
    latencyByClass.put("all", Distribution.ofLatencies(queries.stream()));
    queries.stream()
        .collect(
            Collectors.groupingBy(
                execution -> execution.query().queryClass(), TreeMap::new, Collectors.toList()))
        .descendingMap()
        .forEach((queryClass, executions) ->
            latencyByClass.put(queryClass, Distribution.ofLatencies(executions.stream())));
    CounterSeries counters = samples.counters();
    Map<String, CoreTime> coreTimeByWorker = new TreeMap<>();
    for (String workerName : counters.listWorkerNames()) {
      coreTimeByWorker.put(workerName, counters.sumCoreTime(beginSeconds, endSeconds, workerName));
    }
    return new TimeBreakdown(
        name,
        beginSeconds,
        endSeconds,
        latencyByClass,
        counters.sumCoreTime(beginSeconds, endSeconds, null),
        coreTimeByWorker,
        StageProfile.summarizeRuns(
            samples.stageRuns().stream()
                .filter(run ->
                    run.job().submitSeconds() >= beginSeconds
                        && run.job().submitSeconds() < endSeconds)
                .toList(),
            counters,
            samples.coreCount()),
        samples.checkpoints().summarizePhases(beginSeconds, endSeconds),
        counters.sumCounters(beginSeconds, endSeconds));
  }

  /** Returns the sum of the counters whose names match the regular expression. */
  double sumCounters(String namePattern) {
    return counters.entrySet().stream()
        .filter(entry -> entry.getKey().matches(namePattern))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }
}
