package io.crossdock.bench;

import io.crossdock.bench.cluster.FaultOptions;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.StepReport;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.stream.RemoteProducer;
import io.crossdock.bench.stream.StreamOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Keeps the events off the network of the machine that measures the analysts' latency. */
@Command(
    name = "produce",
    description =
        "Write the events of a 'bench mixed --remote-producer' that has the same options.")
final class ProduceCommand extends BenchmarkCommand {
  @Mixin private IntervalOptions interval;
  @Mixin private StreamOptions streamOptions;
  @Mixin private FaultOptions faultOptions;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true)) {
      RemoteProducer producer =
          new RemoteProducer(cluster.getBootstrapServers(), faultOptions.requireStartTime());
      faultOptions.waitForStartTime();
      RunClock clock = new RunClock();
      producer.writeEvents(streamOptions, seed, interval.getEndSeconds(), clock);
      return new StepReport(clock.getSeconds(), List.of());
    }
  }
}
