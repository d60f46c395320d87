package io.crossdock.bench.profile;

import io.crossdock.bench.report.Distribution;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The medians over the executions of one stage of one statement template. The start and the ends
 * are in seconds since the job's submission.
 *
 * @param jobCpuSecondsPerCore the CPU time of the job's tasks, divided by the cluster's cores
 * @param coreTime of all workers and jobs, from the stage's start until 90% of its workers finished
 * @param lastWorkerCoreTime of the last worker, from the stage's start to its end
 * @param mostOftenLast the worker that was last most often, and how often
 */
public record StageProfile(
    String name,
    String description,
    int runCount,
    double jobSeconds,
    double queueSeconds,
    double jobCpuSecondsPerCore,
    double workerCount,
    double startSeconds,
    double p50EndSeconds,
    double p90EndSeconds,
    double endSeconds,
    double cpuSeconds,
    double blockedSeconds,
    double outputBytes,
    CoreTime coreTime,
    double lastWorkerRowRatio,
    double lastWorkerCpuRatio,
    CoreTime lastWorkerCoreTime,
    String mostOftenLast) {

  /** One execution of a stage of the template {@code name}. */
  record Run(String name, FinishedJob job, FinishedStage stage) {
    static final String TSV_HEADER =
        "name\tjob_id\tsubmit_s\tjob_s\tqueue_s\tworker_count\tstart_s\tp50_end_s\tp90_end_s\tend_s\tcpu_s\tblocked_s\toutput_bytes\tlast_worker\tlast_row_ratio\tlast_cpu_ratio\tstage\toperator_times";

    String formatTsvLine() {
      return String.format(
          Locale.ROOT,
          "%s\t%s\t%.3f\t%.3f\t%.3f\t%d\t%.3f\t%.3f\t%.3f\t%.3f\t%.3f\t%.3f\t%d\t%s\t%.2f\t%.2f\t%s\t%s",
          name,
          stage.jobId(),
          job.submitSeconds(),
          job.elapsedSeconds(),
          job.queueSeconds(),
          stage.workerCount(),
          stage.startSeconds() - job.submitSeconds(),
          stage.p50EndSeconds() - job.submitSeconds(),
          stage.p90EndSeconds() - job.submitSeconds(),
          stage.endSeconds() - job.submitSeconds(),
          stage.cpuSeconds(),
          stage.blockedSeconds(),
          stage.outputBytes(),
          stage.lastWorker(),
          stage.lastWorkerRowRatio(),
          stage.lastWorkerCpuRatio(),
          stage.description(),
          stage.operatorTimes());
    }
  }

  /** Returns the stages of the slowest template first, and those of a template by their ends. */
  static List<StageProfile> summarizeRuns(List<Run> runs, CounterSeries counters, int coreCount) {
    Map<String, Double> jobSecondsByName =
        runs.stream()
            .collect(
                Collectors.groupingBy(
                    Run::name,
                    Collectors.collectingAndThen(
                        Collectors.toList(),
                        group -> computeMedian(group, run -> run.job().elapsedSeconds()))));
    return runs.stream()
        .collect(Collectors.groupingBy(run -> run.name() + run.stage().description()))
        .values()
        .stream()
        .map(group -> summarizeStage(group, counters, coreCount))
        .sorted(
            Comparator.<StageProfile>comparingDouble(
                    stage -> -jobSecondsByName.getOrDefault(stage.name(), 0.0))
                .thenComparing(StageProfile::name)
                .thenComparingDouble(StageProfile::endSeconds))
        .toList();
  }

  private static StageProfile summarizeStage(
      List<Run> runs, CounterSeries counters, int coreCount) {
    CoreTime coreTime = CoreTime.ZERO;
    CoreTime lastWorkerCoreTime = CoreTime.ZERO;
    for (Run run : runs) {
      FinishedStage stage = run.stage();
      coreTime =
          coreTime.addScaled(
              counters.sumCoreTime(stage.startSeconds(), stage.p90EndSeconds(), null), 1);
      lastWorkerCoreTime =
          lastWorkerCoreTime.addScaled(
              counters.sumCoreTime(stage.startSeconds(), stage.endSeconds(), stage.lastWorker()),
              1);
    }
    Map.Entry<String, Long> mostOftenLast =
        runs.stream()
            .collect(Collectors.groupingBy(run -> run.stage().lastWorker(), Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return new StageProfile(
        runs.getFirst().name(),
        runs.getFirst().stage().description(),
        runs.size(),
        computeMedian(runs, run -> run.job().elapsedSeconds()),
        computeMedian(runs, run -> run.job().queueSeconds()),
        computeMedian(runs, run -> run.job().cpuSeconds() / coreCount),
        computeMedian(runs, run -> run.stage().workerCount()),
        computeMedianTime(runs, FinishedStage::startSeconds),
        computeMedianTime(runs, FinishedStage::p50EndSeconds),
        computeMedianTime(runs, FinishedStage::p90EndSeconds),
        computeMedianTime(runs, FinishedStage::endSeconds),
        computeMedian(runs, run -> run.stage().cpuSeconds()),
        computeMedian(runs, run -> run.stage().blockedSeconds()),
        computeMedian(runs, run -> (double) run.stage().outputBytes()),
        coreTime,
        computeMedian(runs, run -> run.stage().lastWorkerRowRatio()),
        computeMedian(runs, run -> run.stage().lastWorkerCpuRatio()),
        lastWorkerCoreTime,
        mostOftenLast.getKey() + " x" + mostOftenLast.getValue());
  }

  private static double computeMedianTime(List<Run> runs, ToDoubleFunction<FinishedStage> time) {
    return computeMedian(runs, run -> time.applyAsDouble(run.stage()) - run.job().submitSeconds());
  }

  private static double computeMedian(List<Run> runs, ToDoubleFunction<Run> column) {
    return Distribution.of(runs.stream().mapToDouble(column).filter(value -> !Double.isNaN(value)))
        .p50();
  }
}
