package io.crossdock.bench.report;

import com.google.common.collect.Maps;
import io.crossdock.bench.cluster.UsageMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Builds a report for a terminal, in aligned columns. */
public final class ReportText {
  private static final double MIN_PRINTED_CPU_SECONDS = 0.5;
  private static final int MAX_PRINTED_FAILURES = 5;

  private final StringBuilder text = new StringBuilder();

  public void addHeading(String heading, String... columnNames) {
    text.append('\n');
    addCells(heading, List.of(columnNames));
  }

  public void addRow(String label, List<String> cells) {
    addCells("  " + label, cells);
  }

  public void addValue(String label, String value) {
    text.append("  %-30s %s\n".formatted(label, value));
  }

  public void addDistributionHeader(String heading) {
    addHeading(heading, "count", "p50", "p95", "p99", "max");
  }

  public void addDistribution(String label, Distribution distribution, String... furtherCells) {
    List<String> cells = new ArrayList<>(List.of(Integer.toString(distribution.count())));
    DoubleStream.of(distribution.p50(), distribution.p95(), distribution.p99(), distribution.max())
        .mapToObj(ReportText::formatNumber)
        .forEach(cells::add);
    cells.addAll(List.of(furtherCells));
    addRow(label, cells);
  }

  public void addUsage(UsageMonitor.Usage usage) {
    addHeading("Resources");
    addValue("task CPU by class", formatCpuSeconds(usage.cpuSecondsByClass()));
    addValue("process CPU by role", formatCpuSeconds(usage.cpuSecondsByRole()));
    addValue(
        "worker CPU by thread",
        formatCpuSeconds(
            Maps.filterValues(
                usage.workerCpuSecondsByThread(), seconds -> seconds >= MIN_PRINTED_CPU_SECONDS)));
    addValue("tasks rerun", Long.toString(usage.rerunTaskCount()));
    addValue("shuffled", "%,d MB".formatted(usage.shuffledBytes() >> 20));
    addValue("spilled", "%,d MB".formatted(usage.spilledBytes() >> 20));
  }

  public void addCounters(UsageMonitor.Usage usage) {
    usage
        .workerCounters()
        .forEach((name, value) ->
            addValue(
                name,
                name.endsWith("_bytes")
                    ? "%,d MB".formatted(value.longValue() >> 20)
                    : "%,.0f".formatted(value)));
  }

  private static String formatCpuSeconds(Map<String, Double> secondsByName) {
    return secondsByName.entrySet().stream()
        .map(entry -> "%s %.1f s".formatted(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  public void addChecks(List<Check> checks) {
    addHeading("Checks");
    for (Check check : checks) {
      text.append(
          "  %s  %s: %s\n"
              .formatted(check.passed() ? "PASS" : "FAIL", check.name(), check.summary()));
      check.failures().stream()
          .limit(MAX_PRINTED_FAILURES)
          .forEach(failure -> text.append("          %.700s\n".formatted(failure)));
      if (check.failures().size() > MAX_PRINTED_FAILURES) {
        text.append(
            "          and %d more in report.json\n"
                .formatted(check.failures().size() - MAX_PRINTED_FAILURES));
      }
    }
  }

  public static String formatNumber(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "-" : "inf";
    }
    return value < 10 ? "%.3f".formatted(value) : "%.1f".formatted(value);
  }

  private void addCells(String label, List<String> cells) {
    text.append(
            ("%-34s".formatted(label)
                    + cells.stream().map("%10s"::formatted).collect(Collectors.joining()))
                .stripTrailing())
        .append('\n');
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
