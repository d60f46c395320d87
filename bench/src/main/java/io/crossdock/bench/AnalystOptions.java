package io.crossdock.bench;

import picocli.CommandLine.Option;

/** The load of the analysts, and the preparation for it. */
final class AnalystOptions {
  @Option(
      names = "--query-rate",
      paramLabel = "F",
      description = "Poisson arrivals of analysts' queries per second.")
  double queriesPerSecond;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Connections that the analysts share.")
  int connectionCount;

  @Option(
      names = "--jit-rounds",
      paramLabel = "N",
      description = "Serial rounds of all templates and the batch job before the load starts.")
  int jitRoundCount;

  @Option(
      names = "--reuse-tables",
      description = "Use the tables that 'bench prepare' has loaded with the same data options.")
  boolean reusesTables;

  void checkValues(IntervalOptions interval) {
    if (!(queriesPerSecond > 0 && interval.measuredSeconds > 0) || connectionCount < 1) {
      throw new BenchmarkException(
          "--query-rate, --measured-seconds and --connections must be positive");
    }
  }
}
