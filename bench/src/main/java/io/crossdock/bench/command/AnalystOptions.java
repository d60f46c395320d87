package io.crossdock.bench.command;

import io.crossdock.bench.runtime.BenchmarkException;
import picocli.CommandLine.Option;

/** The load of the analysts, and the preparation for it. */
public final class AnalystOptions {
  @Option(
      names = "--query-rate",
      paramLabel = "F",
      description = "Poisson arrivals of analysts' queries per second.")
  public double queriesPerSecond;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Connections that the analysts share.")
  public int connectionCount;

  @Option(
      names = "--jit-rounds",
      paramLabel = "N",
      description = "Serial rounds of all templates and the batch job before the load starts.")
  public int jitRoundCount;

  @Option(
      names = "--reuse-tables",
      description = "Use the tables that 'bench prepare' has loaded with the same data options.")
  public boolean reusesTables;

  public void checkValues(IntervalOptions interval) {
    if (!(queriesPerSecond > 0 && interval.measuredSeconds > 0) || connectionCount < 1) {
      throw new BenchmarkException(
          "--query-rate, --measured-seconds and --connections must be positive");
    }
  }
}
