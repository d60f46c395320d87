package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.DataOptions;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A scenario on a warm cluster with the freight tables, whose answers are compared with DuckDB's.
 */
abstract class FreightScenario extends BenchmarkCommand {
  @Mixin private DataOptions dataOptions;

  @Option(
      names = "--jit-rounds",
      paramLabel = "N",
      description = "Serial rounds of all templates and the batch job before the scenario starts.")
  private int jitRoundCount;

  /** Adjusts {@link #clusterOptions} before the cluster starts. */
  void configureCluster() {}

  boolean needsBrokers() {
    return false;
  }

  /** Adds to {@code report}, and returns the statements that must have succeeded. */
  abstract List<Execution> runScenario(
      TargetCluster cluster, FreightWorkload workload, Path outputDirectory, ScenarioReport report)
      throws IOException, SQLException, InterruptedException;

  /** Creates a user who may read the freight tables, and returns the factory of its clients. */
  static Supplier<SqlClient> createUser(TargetCluster cluster, String userName)
      throws SQLException {
    String password = UUID.randomUUID().toString();
    try (SqlClient client = cluster.createClient()) {
      client.executeSql("CREATE USER %s PASSWORD '%s'".formatted(userName, password));
      client.executeSql("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + userName);
    }
    return () -> cluster.createClient(userName, password);
  }

  @Override
  protected final Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    FreightWorkload workload = new FreightWorkload(dataOptions, seed);
    ScenarioReport report = new ScenarioReport();
    List<Execution> statements = new ArrayList<>();
    configureCluster();
    try (TargetCluster cluster =
        TargetCluster.open(clusterOptions, outputDirectory, needsBrokers())) {
      try (SqlClient client = cluster.createClient()) {
        workload.loadTables(client);
        statements.addAll(workload.warmUpCluster(client, jitRoundCount));
      }
      statements.addAll(runScenario(cluster, workload, outputDirectory, report));
    }
    writeStatementLog(outputDirectory, statements);
    report.checks().addAll(workload.checkResults(statements, outputDirectory));
    report.checks().add(Check.checkNoErrors(statements));
    return report;
  }
}
