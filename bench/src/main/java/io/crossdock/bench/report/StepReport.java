package io.crossdock.bench.report;

import java.util.List;

/** The report of a command that performs one step for another benchmark. */
public record StepReport(double elapsedSeconds, List<Check> checks) implements Report {
  @Override
  public void appendText(ReportText text) {
    text.addValue("Elapsed time", ReportText.formatNumber(elapsedSeconds) + " s");
  }
}
