package io.crossdock.bench.scenario;

import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The measurements and checks of one scenario, in the order in which it adds them. */
record ScenarioReport(
    Map<String, Distribution> distributions, Map<String, Double> figures, List<Check> checks)
    implements Report {
  ScenarioReport() {
    this(new LinkedHashMap<>(), new LinkedHashMap<>(), new ArrayList<>());
  }

  /** Adds times in seconds. */
  void addDistribution(String name, Distribution distribution) {
    distributions.put(name, distribution);
  }

  /** Adds a figure that has no target. {@code name} states the unit. */
  void addFigure(String name, double value) {
    figures.put(name, value);
  }

  /** Adds a target that holds if {@code measured <= maximum}, so NaN fails. */
  void checkAtMost(String name, double measured, double maximum) {
    addTarget(name, measured, "at most", maximum, measured <= maximum);
  }

  /** Adds a target that holds if {@code measured >= minimum}, so NaN fails. */
  void checkAtLeast(String name, double measured, double minimum) {
    addTarget(name, measured, "at least", minimum, measured >= minimum);
  }

  private void addTarget(
      String name, double measured, String relation, double target, boolean hasPassed) {
    figures.put(name, measured);
    checks.add(
        Check.of(
            name,
            "%s (target: %s %s)"
                .formatted(
                    ReportText.formatNumber(measured), relation, ReportText.formatNumber(target)),
            hasPassed));
  }

  @Override
  public void appendText(ReportText text) {
    if (!distributions.isEmpty()) {
      text.addDistributionHeader("Times (s)");
      distributions.forEach(text::addDistribution);
    }
    Map<String, Double> untargeted = new LinkedHashMap<>(figures);
    checks.forEach(check -> untargeted.remove(check.name()));
    if (!untargeted.isEmpty()) {
      text.addHeading("Figures");
      untargeted.forEach((name, value) -> text.addValue(name, ReportText.formatNumber(value)));
    }
  }
}
