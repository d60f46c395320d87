package io.crossdock.bench.nexmark;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The measurements of each round, by query. */
record NexmarkReport(
    long eventCount,
    Map<String, List<Measurement>> crossdock,
    Map<String, List<Measurement>> flink,
    Map<String, Distribution> freshness,
    List<Check> checks)
    implements Report {
  NexmarkReport(long eventCount) {
    this(
        eventCount,
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new ArrayList<>());
  }

  @Override
  public void appendText(ReportText text) {
    text.addHeading("1,000 events per CPU-second", "median", "worst", "Flink", "its best", "ratio");
    crossdock.forEach((name, rounds) -> {
      double[] rates = listRates(rounds);
      List<Double> cells = new ArrayList<>(List.of(Quantiles.median().compute(rates), rates[0]));
      if (flink.containsKey(name)) {
        double[] peerRates = listRates(flink.get(name));
        cells.addAll(
            List.of(
                Quantiles.median().compute(peerRates),
                peerRates[peerRates.length - 1],
                computeRatio(name)));
      }
      text.addRow(name, cells.stream().map(ReportText::formatNumber).toList());
    });
    flink.keySet().stream()
        .filter(Nexmark.loadQueries()::containsKey)
        .mapToDouble(name -> Math.log(computeRatio(name)))
        .average()
        .ifPresent(mean ->
            text.addValue(
                "Nexmark, geometric mean ratio", ReportText.formatNumber(Math.exp(mean))));
    if (!freshness.isEmpty()) {
      text.addDistributionHeader("Freshness of the sink (s)");
      freshness.forEach(text::addDistribution);
    }
  }

  private double computeRatio(String name) {
    return Quantiles.median().compute(listRates(requireNonNull(crossdock.get(name))))
        / Quantiles.median().compute(listRates(requireNonNull(flink.get(name))));
  }

  /** Returns ascending thousands of events per CPU-second. */
  private double[] listRates(List<Measurement> rounds) {
    return rounds.stream()
        .mapToDouble(round -> (double) eventCount / 1000 / round.cpuSeconds())
        .sorted()
        .toArray();
  }
}
