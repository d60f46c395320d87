package io.crossdock.bench.profile;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Samples a cluster's system tables during a run. Its queries run on a master, without a worker.
 * The masters' clocks must agree with this machine's.
 */
public final class ClusterProfiler {
  /** The interval of the heartbeats that carry the counters. */
  private static final double MIN_SAMPLE_INTERVAL_SECONDS = 0.5;

  /** Bounds the masters' work for the samples. */
  private static final double MAX_COUNTER_ROWS_PER_SECOND = 20_000;

  /** A master keeps the stages of its last 1,000 jobs. */
  private static final double HISTORY_INTERVAL_SECONDS = 10;

  /** The time after a load's start that is reported apart, because its caches are still empty. */
  private static final double FIRST_INTERVAL_SECONDS = 300;

  private final RunClock clock;
  private final Instant originTime;
  private final CounterSeries counters = new CounterSeries();
  private final Map<String, FinishedJob> jobsById = new HashMap<>();
  private final Map<String, FinishedStage> stagesById = new LinkedHashMap<>();
  private final CheckpointPhases checkpoints = new CheckpointPhases();
  private final Future<?> sampling;
  private int coreCount;
  private volatile boolean isStopped;

  /** Starts to sample. */
  public ClusterProfiler(TargetCluster cluster, RunClock clock) {
    this.clock = clock;
    originTime = Instant.now().minusNanos((long) (clock.getSeconds() * 1e9));
    sampling = Tasks.startTask("profiler", () -> sampleUntilStopped(cluster));
  }

  private boolean sampleUntilStopped(TargetCluster cluster) throws InterruptedException {
    try (SqlClient client = cluster.createClient()) {
      double historySeconds = 0;
      boolean isLastSample = false;
      while (!isLastSample) {
        isLastSample = isStopped;
        double startSeconds = clock.getSeconds();
        double intervalSeconds = HISTORY_INTERVAL_SECONDS;
        try {
          intervalSeconds =
              Math.max(
                  MIN_SAMPLE_INTERVAL_SECONDS,
                  sampleCounters(client) / MAX_COUNTER_ROWS_PER_SECOND);
          if (isLastSample || startSeconds >= historySeconds) {
            historySeconds = startSeconds + HISTORY_INTERVAL_SECONDS;
            sampleHistory(client);
          }
        } catch (SQLException exception) {
          Progress.printStep("Cannot read the system tables: %s", exception);
        }
        clock.sleepUntil(isStopped ? 0 : startSeconds + intervalSeconds);
      }
    }
    return true;
  }

  /** Returns the number of rows. */
  private int sampleCounters(SqlClient client) throws SQLException {
    // The counters are those of the latest heartbeat.
    double seconds = clock.getSeconds() - MIN_SAMPLE_INTERVAL_SECONDS / 2;
    List<CounterSeries.Reading> readings =
        client.mapRows(
            "SELECT worker_name, incarnation, name, total FROM system.worker_counters",
            row ->
                new CounterSeries.Reading(
                    row.getString(1), row.getLong(2), row.getString(3), row.getLong(4)));
    counters.addSample(seconds, readings);
    return readings.size();
  }

  private void sampleHistory(SqlClient client) throws SQLException {
    coreCount =
        client
            .mapRows(
                "SELECT core_count FROM system.nodes WHERE state = 'running'", row -> row.getInt(1))
            .stream()
            .reduce(0, Integer::sum);
    client.readRows(
        "SELECT * FROM system.jobs WHERE state = 'succeeded' AND cpu_ms > 0",
        row ->
            jobsById.put(
                row.getString("job_id"),
                new FinishedJob(
                    row.getString("sql"),
                    readSeconds(row, "submitted_at"),
                    row.getDouble("elapsed_ms") / 1e3,
                    row.getDouble("queue_ms") / 1e3,
                    row.getDouble("cpu_ms") / 1e3)));
    client.readRows(
        "SELECT * FROM system.finished_stages WHERE state = 'succeeded' AND worker_count > 0",
        row ->
            stagesById.put(row.getString("job_id") + "/" + row.getInt("stage_id"), readStage(row)));
    client.readRows(
        "SELECT * FROM system.checkpoints WHERE state = 'completed'",
        row -> checkpoints.addCheckpoint(row, readSeconds(row, "completed_at")));
  }

  private FinishedStage readStage(ResultSet row) throws SQLException {
    return new FinishedStage(
        // The queries of one statement add a dot and their own id.
        row.getString("job_id").replaceFirst("\\..*", ""),
        row.getString("operators") + " (" + row.getString("table_names") + ")",
        row.getInt("worker_count"),
        readSeconds(row, "started_at"),
        readSeconds(row, "p50_finished_at"),
        readSeconds(row, "p90_finished_at"),
        readSeconds(row, "finished_at"),
        row.getDouble("cpu_ms") / 1e3,
        row.getDouble("blocked_ms") / 1e3,
        row.getLong("output_bytes"),
        row.getString("last_worker"),
        readRatio(row, "last_worker_row_ratio"),
        readRatio(row, "last_worker_cpu_ratio"),
        row.getString("operator_times"));
  }

  private static double readRatio(ResultSet row, String columnName) throws SQLException {
    double ratio = row.getDouble(columnName);
    return row.wasNull() ? Double.NaN : ratio;
  }

  private double readSeconds(ResultSet row, String columnName) throws SQLException {
    return Duration.between(originTime, row.getTimestamp(columnName).toInstant()).toNanos() / 1e9;
  }

  /**
   * Takes a last sample, writes every stage to {@code stages.tsv}, and summarizes the start of the
   * warm-up and the measured interval.
   *
   * @param queries the analysts' queries
   * @param batchRuns the runs of the batch job
   */
  public List<TimeBreakdown> summarizeRun(
      List<Execution> queries,
      List<Execution> batchRuns,
      double warmupSeconds,
      double endSeconds,
      Path outputDirectory)
      throws InterruptedException, IOException {
    isStopped = true;
    Tasks.awaitTask(sampling);
    Map<String, String> namesBySql =
        Stream.concat(queries.stream(), batchRuns.stream())
            .map(Execution::query)
            .collect(
                Collectors.toMap(
                    query -> query.sql().strip(), query -> query.name(), (first, _) -> first));
    List<StageProfile.Run> runs = new ArrayList<>();
    for (FinishedStage stage : stagesById.values()) {
      FinishedJob job = jobsById.get(stage.jobId());
      String name = job == null ? null : namesBySql.get(job.sql().strip());
      if (job != null && name != null) {
        runs.add(new StageProfile.Run(name, job, stage));
      }
    }
    Files.write(
        outputDirectory.resolve("stages.tsv"),
        Stream.concat(
                Stream.of(StageProfile.Run.TSV_HEADER),
                runs.stream().map(StageProfile.Run::formatTsvLine))
            .toList());
    TimeBreakdown.Samples samples =
        new TimeBreakdown.Samples(queries, runs, counters, checkpoints, coreCount);
    List<TimeBreakdown> breakdowns = new ArrayList<>();
    if (warmupSeconds > 0) {
      breakdowns.add(
          TimeBreakdown.of("first", 0, Math.min(warmupSeconds, FIRST_INTERVAL_SECONDS), samples));
    }
    breakdowns.add(TimeBreakdown.of("measured", warmupSeconds, endSeconds, samples));
    return breakdowns;
  }
}
