package io.crossdock.bench;

import io.crossdock.bench.cluster.UsageMonitor;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.profile.BreakdownText;
import io.crossdock.bench.profile.TimeBreakdown;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import io.crossdock.bench.stream.StreamReport;
import io.crossdock.bench.stream.StreamWorkload;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The report of {@code bench mixed}. Times are in seconds. A part whose step has failed is null.
 */
public record MixedReport(
    Latencies latency,
    Distribution dashboards,
    BatchTimes batch,
    @Nullable StreamReport streams,
    UsageMonitor.@Nullable Usage usage,
    List<TimeBreakdown> timeBreakdowns,
    List<Check> checks)
    implements Report {
  private static final double AFTER_FAULT_SECONDS = 60;

  /**
   * The latency of one query class. {@code p95Ratio} compares the queries that ran in both states.
   */
  public record ClassLatency(
      Distribution loaded, Distribution idle, double p95Ratio, Distribution duckdb) {}

  /**
   * The latency of the analysts' measured queries.
   *
   * @param maxExcessAfterFault the most by which a query in {@code afterFault} exceeded its idle
   *     time
   */
  public record Latencies(
      Distribution all,
      Map<String, ClassLatency> classes,
      Distribution afterFault,
      double maxExcessAfterFault,
      Distribution duckdb) {
    static Latencies of(
        List<Execution> queries,
        List<Execution> idleStatements,
        List<Execution> duckDbQueries,
        double faultSeconds) {
      Map<Query, Double> idleSeconds = new HashMap<>();
      idleStatements.forEach(
          execution -> idleSeconds.put(execution.query(), execution.getLatencySeconds()));
      Map<String, ClassLatency> classes = new LinkedHashMap<>();
      for (String queryClass :
          Stream.concat(
                  FreightWorkload.STATIC_QUERY_CLASSES.stream(),
                  Stream.of(StreamWorkload.LIVE_QUERY_CLASS))
              .toList()) {
        List<Execution> loaded =
            queries.stream()
                .filter(execution -> execution.query().queryClass().equals(queryClass))
                .toList();
        Distribution idle =
            Distribution.ofLatencies(
                idleStatements.stream()
                    .filter(execution -> execution.query().queryClass().equals(queryClass)));
        Distribution repeated =
            Distribution.ofLatencies(
                loaded.stream().filter(execution -> idleSeconds.containsKey(execution.query())));
        if (!loaded.isEmpty()) {
          classes.put(
              queryClass,
              new ClassLatency(
                  Distribution.ofLatencies(loaded.stream()),
                  idle,
                  repeated.p95() / idle.p95(),
                  Distribution.ofLatencies(
                      duckDbQueries.stream()
                          .filter(
                              execution -> execution.query().queryClass().equals(queryClass)))));
        }
      }
      List<Execution> afterFault =
          queries.stream()
              .filter(execution ->
                  execution.startSeconds() >= faultSeconds
                      && execution.startSeconds() < faultSeconds + AFTER_FAULT_SECONDS)
              .toList();
      double maxExcess =
          afterFault.stream()
              .mapToDouble(execution ->
                  execution.getLatencySeconds()
                      - idleSeconds.getOrDefault(execution.query(), Double.NaN))
              .filter(excess -> !Double.isNaN(excess))
              .max()
              .orElse(Double.NaN);
      return new Latencies(
          Distribution.ofLatencies(queries.stream()),
          classes,
          Distribution.ofLatencies(afterFault.stream()),
          maxExcess,
          Distribution.ofLatencies(duckDbQueries.stream()));
    }

    void appendText(ReportText text) {
      text.addHeading(
          "Analyst latency (s)", "count", "p50", "p95", "p99", "max", "idle p95", "ratio");
      text.addDistribution("all queries", all);
      classes.forEach((name, times) ->
          text.addDistribution(
              name,
              times.loaded(),
              ReportText.formatNumber(times.idle().p95()),
              ReportText.formatNumber(times.p95Ratio())));
      if (afterFault.count() > 0) {
        text.addDistribution("60 s after the fault", afterFault);
        text.addValue(
            "  most above its idle time", ReportText.formatNumber(maxExcessAfterFault) + " s");
      }
      if (duckdb.count() > 0) {
        text.addDistribution("DuckDB alone", duckdb);
        classes.forEach((name, times) -> {
          if (times.duckdb().count() > 0) {
            text.addDistribution("  " + name, times.duckdb());
          }
        });
      }
    }
  }

  /** The batch job's time. {@code loaded} covers the runs that overlap the measured interval. */
  public record BatchTimes(Distribution loaded, Distribution alone, double slowdown) {
    static BatchTimes of(
        List<Execution> batchStatements, List<Execution> idleStatements, IntervalOptions interval) {
      Distribution loaded =
          Distribution.ofLatencies(
              NightlyJob.selectJobRuns(batchStatements).stream()
                  .filter(execution -> execution.endSeconds() > interval.warmupSeconds));
      Distribution alone =
          Distribution.ofLatencies(NightlyJob.selectJobRuns(idleStatements).stream());
      return new BatchTimes(loaded, alone, loaded.p50() / alone.p50());
    }

    void appendText(ReportText text) {
      text.addDistributionHeader("Nightly join (s)");
      text.addDistribution("under load", loaded);
      text.addDistribution("alone", alone);
    }

    Check checkProgress(double maxSlowdown) {
      boolean hasLimit = Double.isFinite(maxSlowdown);
      return Check.of(
          hasLimit
              ? "The batch job overlaps the run at no more than %.1f times its time alone"
                  .formatted(maxSlowdown)
              : "The batch job overlaps the run",
          "%d runs, median %s times".formatted(loaded.count(), ReportText.formatNumber(slowdown)),
          Double.isFinite(loaded.max()) && (!hasLimit || slowdown <= maxSlowdown));
    }
  }

  @Override
  public void appendText(ReportText text) {
    latency.appendText(text);
    if (dashboards.count() > 0) {
      text.addDistributionHeader("Dashboard latency (s)");
      text.addDistribution("all queries", dashboards);
    }
    batch.appendText(text);
    if (streams != null) {
      streams.appendText(text);
    }
    if (usage != null) {
      text.addUsage(usage);
    }
    BreakdownText.appendText(text, timeBreakdowns);
  }
}
