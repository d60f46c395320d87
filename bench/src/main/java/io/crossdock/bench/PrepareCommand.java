package io.crossdock.bench;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.DataOptions;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.command.ShardOptions;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.StepReport;
import io.crossdock.bench.runtime.RunClock;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Does the slow steps of {@code bench mixed} in advance, so that a large cluster does not idle. */
@Command(
    name = "prepare",
    description =
        "Generate the freight data and its expected results. With --url, --cluster-directory or --table-directory, also load the tables.")
final class PrepareCommand extends BenchmarkCommand {
  @Mixin private DataOptions dataOptions;
  @Mixin private ShardOptions shardOptions;

  @Option(names = "--warm-up", description = "Run the --jit-rounds on the loaded tables.")
  private boolean warmsUp;

  @Option(
      names = "--queries",
      paramLabel = "N",
      defaultValue = "0",
      description = "Compute the expected results of this many queries of the mix (default: 0).")
  private int queryCount;

  @Option(
      names = "--jit-rounds",
      paramLabel = "N",
      description = "Warm-up rounds whose expected results are computed with --queries.")
  private int jitRoundCount;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    RunClock clock = new RunClock();
    List<Execution> statements = new ArrayList<>();
    FreightWorkload workload = new FreightWorkload(dataOptions, seed);
    if (clusterOptions.keepsTables()) {
      try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, false);
          SqlClient client = cluster.createClient()) {
        workload.loadMissingTables(cluster, client);
        statements.addAll(workload.warmUpCluster(client, warmsUp ? jitRoundCount : 0));
        writeStatementLog(outputDirectory, statements);
      }
    }
    if (queryCount > 0) {
      workload.computeExpectedResults(
          queryCount, jitRoundCount, shardOptions.getShard(), outputDirectory);
    }
    return new StepReport(clock.getSeconds(), List.of(Check.checkNoErrors(statements)));
  }
}
