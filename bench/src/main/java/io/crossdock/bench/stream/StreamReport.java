package io.crossdock.bench.stream;

import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.ReportText;
import java.util.ArrayList;
import java.util.List;

/**
 * The measurements and checks of the streaming workload. Times are in seconds.
 *
 * @param freshness append to visible, for the events of the measured interval
 * @param healthyFreshness the same for all events whose 30 s bound applies: not in the 90 s after
 *     the fault
 * @param resumeSeconds from the fault until every view shows events appended after it; NaN without
 *     one
 * @param allVisibleSeconds the time at which the last event was visible in every view
 */
public record StreamReport(
    long eventCount,
    double producerLagSeconds,
    Distribution freshness,
    Distribution healthyFreshness,
    double resumeSeconds,
    double allVisibleSeconds,
    long checkedStateCount,
    long uncheckedStateCount,
    long finalGroupCount,
    List<String> failures) {
  private static final double FRESHNESS_LIMIT_SECONDS = 30;
  static final double RECOVERY_INTERVAL_SECONDS = 90;
  private static final double RESUME_LIMIT_SECONDS = 60;
  private static final double PRODUCER_LAG_LIMIT_SECONDS = 10;

  public Check checkExactlyOnce() {
    return Check.of(
        "Each event is counted exactly once",
        "%,d events; %,d final groups and %d intermediate states compared"
            .formatted(eventCount, finalGroupCount, checkedStateCount),
        failures);
  }

  public List<Check> checkTimeliness() {
    List<Check> checks = new ArrayList<>();
    checks.add(
        Check.of(
            "The producer keeps its rate",
            "at most %.1f s behind".formatted(producerLagSeconds),
            producerLagSeconds <= PRODUCER_LAG_LIMIT_SECONDS));
    checks.add(
        Check.of(
            "Events are visible within 30 s",
            "maximum %.1f s".formatted(healthyFreshness.max()),
            healthyFreshness.max() <= FRESHNESS_LIMIT_SECONDS));
    if (!Double.isNaN(resumeSeconds)) {
      checks.add(
          Check.of(
              "Streams resume within 60 s",
              "%.1f s".formatted(resumeSeconds),
              resumeSeconds <= RESUME_LIMIT_SECONDS));
    }
    return checks;
  }

  public void appendText(ReportText text) {
    text.addDistributionHeader("Append to visible (s)");
    text.addDistribution("all measured events", freshness);
    text.addDistribution("outside recovery", healthyFreshness);
    if (!Double.isNaN(resumeSeconds)) {
      text.addValue("fault to next checkpoint", "%.1f s".formatted(resumeSeconds));
    }
  }
}
