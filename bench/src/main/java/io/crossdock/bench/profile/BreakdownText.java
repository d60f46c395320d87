package io.crossdock.bench.profile;

import static io.crossdock.bench.report.ReportText.formatNumber;

import io.crossdock.bench.report.ReportText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints the {@link TimeBreakdown}s of a run. {@code report.json} also has what this omits. */
public final class BreakdownText {
  private static final int MAX_TEMPLATE_COUNT = 7;
  private static final int MAX_WORKER_COUNT = 8;

  /** A stage is printed if it has this share of the CPU time of its job's largest stage. */
  private static final double MIN_STAGE_SHARE = 0.1;

  private static final String LOCAL_READ_COUNTERS = "(disk_cache|sorted_copy|file)_read_bytes";

  private BreakdownText() {}

  public static void appendText(ReportText text, List<TimeBreakdown> breakdowns) {
    for (TimeBreakdown breakdown : breakdowns) {
      text.addHeading("WHERE THE TIME GOES, " + formatInterval(breakdown));
      text.addDistributionHeader("Latency (s)");
      breakdown.latencyByClass().forEach(text::addDistribution);
      appendCoreTimes(text, breakdown);
      appendStages(text, selectStages(breakdown.stages()));
      if (!breakdown.checkpointPhases().isEmpty()) {
        text.addDistributionHeader("Checkpoint phase (s)");
        breakdown.checkpointPhases().forEach(text::addDistribution);
      }
    }
    appendCounters(text, breakdowns);
  }

  private static String formatInterval(TimeBreakdown breakdown) {
    return "%s %.0f s"
        .formatted(breakdown.name(), breakdown.endSeconds() - breakdown.beginSeconds());
  }

  /** Of many workers, prints those with the least idle time. */
  private static void appendCoreTimes(ReportText text, TimeBreakdown breakdown) {
    text.addHeading("Core time", CoreTime.COLUMN_NAMES.toArray(String[]::new));
    text.addRow("all workers", breakdown.coreTime().formatShares());
    breakdown.coreTimeByWorker().entrySet().stream()
        .sorted(
            Map.Entry.comparingByValue(
                Comparator.comparingDouble(time -> time.idle() / time.sumSeconds())))
        .limit(MAX_WORKER_COUNT)
        .forEachOrdered(entry -> text.addRow(entry.getKey(), entry.getValue().formatShares()));
  }

  private static List<StageProfile> selectStages(List<StageProfile> stages) {
    List<String> names =
        stages.stream().map(StageProfile::name).distinct().limit(MAX_TEMPLATE_COUNT).toList();
    Map<String, Double> cpuSecondsByName =
        stages.stream()
            .collect(Collectors.toMap(StageProfile::name, StageProfile::cpuSeconds, Math::max));
    return stages.stream()
        .filter(stage ->
            names.contains(stage.name())
                && stage.cpuSeconds()
                    >= MIN_STAGE_SHARE * cpuSecondsByName.getOrDefault(stage.name(), 0.0))
        .toList();
  }

  private static void appendStages(ReportText text, List<StageProfile> stages) {
    List<String> labels = new ArrayList<>();
    for (StageProfile stage : stages) {
      labels.add("%2d %.20s (%d)".formatted(labels.size() + 1, stage.name(), stage.runCount()));
    }
    text.addHeading(
        "Stage, median s since submit",
        "job took",
        "queued",
        "CPU/core",
        "workers",
        "start",
        "50%",
        "90%",
        "last",
        "stage CPU",
        "blocked",
        "output MB");
    appendStageRows(
        text,
        stages,
        labels,
        stage ->
            List.of(
                formatNumber(stage.jobSeconds()),
                formatNumber(stage.queueSeconds()),
                formatNumber(stage.jobCpuSecondsPerCore()),
                "%.0f".formatted(stage.workerCount()),
                formatNumber(stage.startSeconds()),
                formatNumber(stage.p50EndSeconds()),
                formatNumber(stage.p90EndSeconds()),
                formatNumber(stage.endSeconds()),
                formatNumber(stage.cpuSeconds()),
                formatNumber(stage.blockedSeconds()),
                "%.0f".formatted(stage.outputBytes() / 1e6)));
    text.addHeading("All cores, start to 90%", CoreTime.COLUMN_NAMES.toArray(String[]::new));
    appendStageRows(text, stages, labels, stage -> stage.coreTime().formatShares());
    text.addHeading(
        "The last worker",
        Stream.concat(CoreTime.COLUMN_NAMES.stream(), Stream.of("rows/p50", "CPU/p50"))
            .toArray(String[]::new));
    appendStageRows(
        text,
        stages,
        labels,
        stage ->
            Stream.concat(
                    stage.lastWorkerCoreTime().formatShares().stream(),
                    Stream.of(
                        formatNumber(stage.lastWorkerRowRatio()),
                        formatNumber(stage.lastWorkerCpuRatio()),
                        "  " + stage.mostOftenLast()))
                .toList());
    text.addHeading("Operators (tables)");
    for (int index = 0; index < stages.size(); index++) {
      text.addValue(labels.get(index), stages.get(index).description());
    }
  }

  private static void appendStageRows(
      ReportText text,
      List<StageProfile> stages,
      List<String> labels,
      Function<StageProfile, List<String>> cells) {
    for (int index = 0; index < stages.size(); index++) {
      text.addRow(labels.get(index), cells.apply(stages.get(index)));
    }
  }

  private static void appendCounters(ReportText text, List<TimeBreakdown> breakdowns) {
    String[] columnNames = breakdowns.stream().map(TimeBreakdown::name).toArray(String[]::new);
    text.addHeading("Byte ratios", columnNames);
    appendRatio(
        text,
        breakdowns,
        "peer reads / cache reads",
        "peer_cache_read_bytes",
        "disk_cache_read_bytes");
    appendRatio(
        text, breakdowns, "device reads / local reads", "device_read_bytes", LOCAL_READ_COUNTERS);
    appendRatio(
        text,
        breakdowns,
        "sent / shuffled and spilled",
        ".*_shuffle_received_bytes|replica_sent_bytes",
        "segment_sealed_bytes");
    text.addHeading("Counters: MB, s or count", columnNames);
    breakdowns.stream()
        .flatMap(breakdown -> breakdown.counters().keySet().stream())
        .distinct()
        .sorted()
        .forEachOrdered(name -> {
          double unit = name.matches(".*_(bytes|us|micros)") ? 1e6 : 1;
          List<String> cells =
              breakdowns.stream()
                  .map(breakdown ->
                      "%,.0f".formatted(breakdown.counters().getOrDefault(name, 0.0) / unit))
                  .toList();
          if (!cells.stream().allMatch("0"::equals)) {
            text.addRow(name.replaceFirst("_(us|micros)$", "_s"), cells);
          }
        });
  }

  private static void appendRatio(
      ReportText text,
      List<TimeBreakdown> breakdowns,
      String label,
      String dividendPattern,
      String divisorPattern) {
    text.addRow(
        label,
        breakdowns.stream()
            .map(breakdown ->
                formatNumber(
                    breakdown.sumCounters(dividendPattern) / breakdown.sumCounters(divisorPattern)))
            .toList());
  }
}
