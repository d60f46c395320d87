package io.crossdock.bench.scenario;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.stream.CheckpointSampler.Sample;
import io.crossdock.bench.stream.StreamReport;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The targets that the scenarios with only streams share. */
final class StreamTargets {
  private static final double MAX_FRESHNESS_P99_SECONDS = 5;
  private static final double MAX_BUFFERED_MEGABYTES = 16;

  private StreamTargets() {}

  static void checkViews(ScenarioReport report, StreamReport views) {
    report.addDistribution("append to visible, all", views.healthyFreshness());
    report.addDistribution("the same, measured", views.freshness());
    report.checks().add(views.checkExactlyOnce());
    report.checks().addAll(views.checkTimeliness());
    report.checkAtMost(
        "Append to visible, p99 (s)", views.freshness().p99(), MAX_FRESHNESS_P99_SECONDS);
  }

  static void checkCheckpoints(ScenarioReport report, List<Sample> checkpoints) {
    report.addDistribution(
        "checkpoints", Distribution.of(checkpoints.stream().mapToDouble(Sample::durationSeconds)));
    report.addDistribution(
        "alignments", Distribution.of(checkpoints.stream().mapToDouble(Sample::alignmentSeconds)));
    report.checkAtMost(
        "Aborted checkpoints",
        (double) checkpoints.stream().filter(checkpoint -> !checkpoint.isCompleted()).count(),
        0);
    report.checkAtMost(
        "Undelivered channel data of one worker (MB)",
        Distribution.of(checkpoints.stream().mapToDouble(Sample::maxBufferedBytes)).max()
            / (1 << 20),
        MAX_BUFFERED_MEGABYTES);
  }

  /** Returns the CPU time of each worker's stream tasks since its start, by its name. */
  static Map<String, Double> readStreamCpuSeconds(SqlClient client) throws SQLException {
    Map<String, Double> seconds = new HashMap<>();
    client.readRows(
        "SELECT name, stream_cpu_ms FROM system.nodes WHERE role = 'worker'",
        row -> seconds.put(row.getString(1), row.getDouble(2) / 1e3));
    return seconds;
  }
}
