package io.crossdock.bench;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.DataOptions;
import io.crossdock.bench.command.ShardOptions;
import io.crossdock.bench.data.DatasetUploader;
import io.crossdock.bench.data.FreightGenerator;
import io.crossdock.bench.data.FreightModel;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.StepReport;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Generates the history on several machines, none of which holds all of it. */
@Command(
    name = "generate",
    description =
        "Generate a share of the freight files, and upload it to the blob store of --cluster-directory.")
final class GenerateCommand extends BenchmarkCommand {
  @Mixin private DataOptions dataOptions;
  @Mixin private ShardOptions shardOptions;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    if (clusterOptions.clusterDirectory == null || dataOptions.serverDataLocation == null) {
      throw new BenchmarkException(
          "'bench generate' needs --cluster-directory and --server-data-location");
    }
    RunClock clock = new RunClock();
    FreightModel model = dataOptions.getFreightModel();
    Path directory = Files.createDirectory(outputDirectory.resolve("data"));
    try {
      FreightGenerator.writeShard(model, shardOptions.getShard(), directory);
      DatasetUploader.uploadFiles(
          directory,
          dataOptions.serverDataLocation + "/" + FreightGenerator.formatDatasetName(model),
          new LocalCluster(clusterOptions.clusterDirectory).readEnvironment(),
          shardOptions.getShard());
    } finally {
      LocalCluster.deleteDirectory(directory);
    }
    return new StepReport(clock.getSeconds(), List.of());
  }
}
