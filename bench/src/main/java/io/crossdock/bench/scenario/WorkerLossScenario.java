package io.crossdock.bench.scenario;

import static io.crossdock.bench.scenario.Executions.computeThroughput;
import static io.crossdock.bench.scenario.Executions.selectCompleted;
import static io.crossdock.bench.scenario.Executions.selectMatching;
import static io.crossdock.bench.scenario.Executions.summarizeLatencies;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.query.ClosedLoopDriver;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Kills a worker and deletes its disk while the nightly join reads its shuffle and queries saturate
 * the cluster. The first half of the measurement is the baseline. No worker replaces the lost one.
 */
@Command(
    name = "worker-loss",
    description = "Kill a worker that holds shuffle output, under 40 queries and the batch job.")
final class WorkerLossScenario extends FreightScenario {
  /** Whole blocks of the mix, and few enough that each query occurs in the baseline. */
  private static final int DISTINCT_QUERY_COUNT = 200;

  private static final double WINDOW_SECONDS = 10;
  private static final double POLL_INTERVAL_SECONDS = 0.05;

  /** A job that lost a running task or an output. */
  private record AffectedJob(
      String sql, int retriedTaskCount, int lostOutputCount, int recomputedTaskCount) {}

  @Mixin private IntervalOptions interval;

  @Option(names = "--connections", paramLabel = "N", description = "Queries that run at once.")
  private int connectionCount;

  @Override
  List<Execution> runScenario(
      TargetCluster cluster, FreightWorkload workload, Path outputDirectory, ScenarioReport report)
      throws IOException, SQLException, InterruptedException {
    List<ClusterNode> workers =
        cluster
            .findLocalCluster()
            .orElseThrow(() -> new BenchmarkException("worker-loss needs a local cluster"))
            .listNodes("worker");
    List<Query> mix = workload.renderQueries(DISTINCT_QUERY_COUNT);
    double endSeconds = interval.getEndSeconds();
    try (SqlClient client = cluster.createClient();
        SqlClient batchClient = cluster.createClient()) {
      // With projections, the join has no shuffle that the kill could affect.
      batchClient.executeSql("SET disabled_rewrites = 'bucketed_copies'");
      Progress.printStep("Running %d connections for %.0f s", connectionCount, endSeconds);
      RunClock clock = new RunClock();
      Future<List<Execution>> batch =
          Tasks.startTask(
              "batch",
              () -> workload.getNightlyJob().runRepeatedly(batchClient, clock, endSeconds));
      Future<List<Execution>> queries =
          Tasks.startTask(
              "analysts",
              () ->
                  ClosedLoopDriver.runQueries(
                      cluster::createClient, connectionCount, mix, clock, batch::isDone));
      clock.sleepUntil(interval.getFaultSeconds());
      waitUntilShuffleIsRead(client, clock);
      double killSeconds = clock.getSeconds();
      LocalCluster.killNode(workers.getLast());
      LocalCluster.deleteNodeData(workers.getLast());
      Progress.printStep("Killed %s and deleted its directory", workers.getLast().name());

      List<Execution> batchStatements = Tasks.awaitTask(batch);
      List<Execution> executions = Tasks.awaitTask(queries);
      List<AffectedJob> affectedJobs = listAffectedJobs(client);
      checkReruns(affectedJobs, report);
      checkQueries(executions, affectedJobs, killSeconds, report);
      checkBatch(NightlyJob.selectJobRuns(batchStatements), killSeconds, workers.size(), report);
      return Executions.concatenate(executions, batchStatements);
    }
  }

  /** Waits for a run whose shuffles are complete, and which has most of its join ahead. */
  private void waitUntilShuffleIsRead(SqlClient client, RunClock clock)
      throws SQLException, InterruptedException {
    while (clock.getSeconds() < interval.getEndSeconds() - WINDOW_SECONDS) {
      for (String jobId :
          client.mapRows(
              "SELECT job_id FROM system.jobs WHERE state = 'running' AND sql LIKE 'CREATE TABLE%'",
              row -> row.getString(1))) {
        List<Boolean> isStageStarting =
            client.mapRows(
                "SELECT state = 'running' AND finished_task_count <= task_count / 4 FROM system.stages WHERE job_id = '%s'"
                    .formatted(jobId),
                row -> row.getBoolean(1));
        if (!isStageStarting.isEmpty() && isStageStarting.getLast()) {
          return;
        }
      }
      clock.sleepUntil(clock.getSeconds() + POLL_INTERVAL_SECONDS);
    }
    throw new BenchmarkException(
        "no batch run reached its last stage in time; increase --measured-seconds");
  }

  private static List<AffectedJob> listAffectedJobs(SqlClient client) throws SQLException {
    return client.mapRows(
        "SELECT sql, retried_task_count, lost_output_count, recomputed_task_count FROM system.jobs"
            + " WHERE retried_task_count > 0 OR lost_output_count > 0",
        row -> new AffectedJob(row.getString(1), row.getInt(2), row.getInt(3), row.getInt(4)));
  }

  private static void checkReruns(List<AffectedJob> jobs, ScenarioReport report) {
    report.addFigure("jobs that lost work", jobs.size());
    report.addFigure("tasks rerun", jobs.stream().mapToInt(AffectedJob::retriedTaskCount).sum());
    report.addFigure(
        "outputs lost without a replica",
        jobs.stream().mapToInt(AffectedJob::lostOutputCount).sum());
    report.addFigure(
        "finished tasks rerun", jobs.stream().mapToInt(AffectedJob::recomputedTaskCount).sum());
    report.checkAtMost(
        "Finished tasks rerun beyond their job's lost outputs",
        jobs.stream()
            .mapToInt(job -> Math.max(0, job.recomputedTaskCount() - job.lostOutputCount()))
            .sum(),
        0);
  }

  private void checkQueries(
      List<Execution> queries,
      List<AffectedJob> affectedJobs,
      double killSeconds,
      ScenarioReport report) {
    Set<String> affectedSql =
        affectedJobs.stream().map(AffectedJob::sql).collect(Collectors.toSet());
    List<Execution> baseline = selectCompleted(queries, interval.warmupSeconds, killSeconds);
    List<Execution> unaffected =
        selectMatching(
            selectCompleted(queries, killSeconds, killSeconds + WINDOW_SECONDS),
            execution -> !affectedSql.contains(execution.query().sql()));
    report.addDistribution("queries before the kill", summarizeLatencies(baseline));
    report.addDistribution("unaffected, next 10 s", summarizeLatencies(unaffected));
    report.checkAtMost(
        "Latency of queries that lost no work, in the 10 s after the kill, against before",
        Executions.computeSlowdown(unaffected, baseline),
        1.2);

    double normalThroughput = computeThroughput(queries, interval.warmupSeconds, killSeconds);
    double lastStartSeconds = interval.getEndSeconds() - WINDOW_SECONDS;
    report.addFigure("queries/s before the kill", normalThroughput);
    report.checkAtLeast(
        "Lowest query throughput over 10 s, against before the kill",
        DoubleStream.iterate(
                    killSeconds - WINDOW_SECONDS,
                    start -> start <= lastStartSeconds,
                    start -> start + 0.5)
                .map(start -> computeThroughput(queries, start, start + WINDOW_SECONDS))
                .min()
                .orElse(Double.NaN)
            / normalThroughput,
        0.7);
  }

  private void checkBatch(
      List<Execution> runs, double killSeconds, int workerCount, ScenarioReport report) {
    List<Execution> baseline = selectCompleted(runs, interval.warmupSeconds, killSeconds);
    List<Execution> interrupted =
        selectMatching(
            runs, run -> run.startSeconds() < killSeconds && run.endSeconds() >= killSeconds);
    report.addDistribution("batch before the kill", summarizeLatencies(baseline));
    report.addDistribution("batch with the kill", summarizeLatencies(interrupted));
    // Only the part of the run after the kill has fewer workers.
    double normalSeconds = summarizeLatencies(baseline).p50();
    double elapsedSeconds =
        interrupted.isEmpty() ? Double.NaN : killSeconds - interrupted.getFirst().startSeconds();
    double explainedSeconds =
        normalSeconds + Math.max(0, normalSeconds - elapsedSeconds) / (workerCount - 1);
    report.checkAtMost(
        "Batch time with the kill, against what the lost capacity explains",
        summarizeLatencies(interrupted).max() / explainedSeconds,
        1.15);
  }
}
