package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.CheckpointSampler;
import io.crossdock.bench.stream.StreamOptions;
import io.crossdock.bench.stream.StreamReport;
import io.crossdock.bench.stream.StreamWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.DoublePredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the views alone and then beside a join that saturates the workers' disks. */
@Command(
    name = "spilling-join",
    description = "Compare checkpoints with and without a join that is far larger than memory.")
final class SpillingJoinScenario extends BenchmarkCommand {
  private static final double SAMPLE_INTERVAL_SECONDS = 2;
  private static final double BYTES_PER_MIB = 1 << 20;

  /** The sums over the workers, the largest used share of a pool, and the views' largest lag. */
  private record WorkerSample(
      double seconds,
      double workerCount,
      double poolBytes,
      double maxPoolShare,
      double checkpointBytes,
      double batchBytes,
      double replicaBytes,
      double lagSeconds) {}

  private record CheckpointSample(
      double seenSeconds, boolean isCompleted, double durationSeconds) {}

  @Mixin private IntervalOptions interval;
  @Mixin private StreamOptions streamOptions;

  @Option(
      names = "--baseline-seconds",
      paramLabel = "S",
      description = "Time without the join, after the warm-up. The join starts afterwards.")
  private double baselineSeconds;

  @Option(
      names = "--join-timeout-seconds",
      paramLabel = "S",
      description = "The join is cancelled after this time.")
  private double joinTimeoutSeconds;

  @Option(
      names = "--build-multiple",
      paramLabel = "F",
      description = "Size of each join input, relative to the sum of the workers' memory pools.")
  private double buildMultiple;

  @Option(
      names = "--disk-mib-per-second",
      paramLabel = "F",
      defaultValue = "0",
      description =
          "The write bandwidth to which each worker's disk is capped (default: no cap, and no check of the join's share).")
  private double diskMibPerSecond;

  private final List<WorkerSample> workerSamples = new ArrayList<>();
  private final CheckpointSampler sampler = new CheckpointSampler();
  private final List<CheckpointSample> checkpoints = new ArrayList<>();

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        StreamWorkload streams = new StreamWorkload(cluster, streamOptions);
        SqlClient client = cluster.createClient();
        SqlClient joinClient = cluster.createClient()) {
      RunClock clock = new RunClock();
      double joinSeconds = interval.warmupSeconds + baselineSeconds;
      double endSeconds = joinSeconds + interval.measuredSeconds;
      SpillingJoin join =
          SpillingJoin.ofBuildBytes(buildMultiple * sampleWorkers(client, clock).poolBytes());
      Progress.printStep(
          "The join of %,d rows a side starts at %.0f s", join.rowCount(), joinSeconds);
      streams.startEvents(clock, seed, endSeconds, true);
      Future<Execution> joinTask =
          Tasks.startTask(
              "join",
              () -> {
                clock.sleepUntil(joinSeconds);
                return join.runJoin(joinClient, clock, joinSeconds + joinTimeoutSeconds);
              });
      while (clock.getSeconds() < endSeconds) {
        clock.sleepUntil(clock.getSeconds() + SAMPLE_INTERVAL_SECONDS);
        workerSamples.add(sampleWorkers(client, clock));
        sampleCheckpoints(client, clock);
      }
      Execution execution = Tasks.awaitTask(joinTask);
      streams.awaitCompletion();
      sampleCheckpoints(client, clock);
      StreamReport views = streams.verifyViews(List.of(), joinSeconds, Double.POSITIVE_INFINITY);

      ScenarioReport report = new ScenarioReport();
      double overlapEndSeconds = Math.min(endSeconds, execution.endSeconds());
      addCheckpointFigures(report, joinSeconds, overlapEndSeconds);
      addWorkerFigures(report, joinSeconds);
      double middleSeconds = (joinSeconds + overlapEndSeconds) / 2;
      report.checkAtMost(
          "growth of the mean lag from the join's first half to its second (s)",
          computeMeanLag(middleSeconds, overlapEndSeconds)
              - computeMeanLag(joinSeconds, middleSeconds),
          SAMPLE_INTERVAL_SECONDS);
      report.addDistribution("append to visible, with join", views.freshness());
      report.addFigure("join time (s)", execution.getLatencySeconds());
      report.addFigure("groups in the views", (double) views.finalGroupCount());
      report.checks().add(join.checkResult(execution));
      report.checks().add(views.checkExactlyOnce());
      report.checks().addAll(views.checkTimeliness());
      return report;
    }
  }

  private static WorkerSample sampleWorkers(SqlClient client, RunClock clock) throws SQLException {
    return client
        .mapRows(
            """
            SELECT count(*), sum(memory_limit_bytes), max(1.0 * memory_used_bytes / memory_limit_bytes),
                   sum(checkpoint_written_bytes), sum(batch_written_bytes), sum(replica_written_bytes),
                   (SELECT max(lag_seconds) FROM system.source_offsets)
            FROM system.nodes WHERE role = 'worker' AND state = 'running'
            """,
            row ->
                new WorkerSample(
                    clock.getSeconds(),
                    row.getDouble(1),
                    row.getDouble(2),
                    row.getDouble(3),
                    row.getDouble(4),
                    row.getDouble(5),
                    row.getDouble(6),
                    row.getDouble(7)))
        .getFirst();
  }

  private void sampleCheckpoints(SqlClient client, RunClock clock) throws SQLException {
    double seconds = clock.getSeconds();
    for (CheckpointSampler.Sample sample : sampler.readNewCheckpoints(client)) {
      checkpoints.add(
          new CheckpointSample(seconds, sample.isCompleted(), sample.durationSeconds()));
    }
  }

  private void addCheckpointFigures(ScenarioReport report, double joinSeconds, double endSeconds) {
    Distribution alone =
        summarizeDurations(seconds -> seconds >= interval.warmupSeconds && seconds < joinSeconds);
    // The checkpoint in progress at endSeconds counts too: it may be the one that has stalled.
    double lastSeenSeconds =
        checkpoints.stream()
            .mapToDouble(CheckpointSample::seenSeconds)
            .filter(seconds -> seconds >= endSeconds + SAMPLE_INTERVAL_SECONDS)
            .findFirst()
            .orElse(Double.POSITIVE_INFINITY);
    Distribution withJoin =
        summarizeDurations(seconds -> seconds >= joinSeconds && seconds <= lastSeenSeconds);
    report.addDistribution("checkpoints, without join", alone);
    report.addDistribution("checkpoints, with join", withJoin);
    report.checkAtMost("checkpoint p99, with join / without", withJoin.p99() / alone.p99(), 2);
    report.checkAtMost(
        "aborted checkpoints",
        (double)
            checkpoints.stream()
                .filter(sample ->
                    !sample.isCompleted() && sample.seenSeconds() >= interval.warmupSeconds)
                .count(),
        0);
  }

  private Distribution summarizeDurations(DoublePredicate isTimeIncluded) {
    return Distribution.of(
        checkpoints.stream()
            .filter(sample -> sample.isCompleted() && isTimeIncluded.test(sample.seenSeconds()))
            .mapToDouble(CheckpointSample::durationSeconds));
  }

  private void addWorkerFigures(ScenarioReport report, double joinSeconds) {
    double workerCount = workerSamples.getFirst().workerCount();
    report.checkAtLeast(
        "fewest running workers",
        workerSamples.stream().mapToDouble(WorkerSample::workerCount).min().orElseThrow(),
        workerCount);
    // The pool grants a tenth more than its capacity while a lower class spills.
    report.checkAtMost(
        "largest used share of a memory pool",
        workerSamples.stream().mapToDouble(WorkerSample::maxPoolShare).max().orElseThrow(),
        1.1);
    double checkpointRate = computeWriteRate(WorkerSample::checkpointBytes, joinSeconds);
    double batchRate = computeWriteRate(WorkerSample::batchBytes, joinSeconds);
    double replicaRate = computeWriteRate(WorkerSample::replicaBytes, joinSeconds);
    report.addFigure("checkpoint MiB/s a worker", checkpointRate);
    report.addFigure("join MiB/s a worker", batchRate);
    report.addFigure("replica MiB/s a worker", replicaRate);
    if (diskMibPerSecond > 0) {
      report.checkAtLeast(
          "share of the remaining bandwidth for the join and its replicas",
          (batchRate + replicaRate) / (diskMibPerSecond - checkpointRate),
          0.7);
    }
  }

  private double computeMeanLag(double startSeconds, double endSeconds) {
    return workerSamples.stream()
        .filter(sample -> sample.seconds() >= startSeconds && sample.seconds() < endSeconds)
        .mapToDouble(WorkerSample::lagSeconds)
        .average()
        .orElse(Double.NaN);
  }

  /** Returns the mean MiB/s of a worker, over the sample intervals in which the join wrote. */
  private double computeWriteRate(ToDoubleFunction<WorkerSample> counter, double joinSeconds) {
    return IntStream.range(1, workerSamples.size())
        .mapToObj(index -> workerSamples.subList(index - 1, index + 1))
        .filter(pair ->
            pair.getFirst().seconds() >= joinSeconds
                && pair.getLast().batchBytes() > pair.getFirst().batchBytes())
        .mapToDouble(pair ->
            (counter.applyAsDouble(pair.getLast()) - counter.applyAsDouble(pair.getFirst()))
                / (pair.getLast().seconds() - pair.getFirst().seconds())
                / pair.getLast().workerCount()
                / BYTES_PER_MIB)
        .average()
        .orElse(Double.NaN);
  }
}
