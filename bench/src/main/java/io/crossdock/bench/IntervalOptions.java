package io.crossdock.bench;

import picocli.CommandLine.Option;

/** The length of a run with a constant load. */
final class IntervalOptions {
  @Option(
      names = "--warmup-seconds",
      paramLabel = "S",
      description = "Time under load before the measurement.")
  double warmupSeconds;

  @Option(
      names = "--measured-seconds",
      paramLabel = "S",
      description = "Length of the measurement.")
  double measuredSeconds;

  double getFaultSeconds() {
    return warmupSeconds + measuredSeconds / 2;
  }

  double getEndSeconds() {
    return warmupSeconds + measuredSeconds;
  }
}
