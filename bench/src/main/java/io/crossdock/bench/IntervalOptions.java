package io.crossdock.bench;

import picocli.CommandLine.Option;

/** The length of a run with a constant load. */
public final class IntervalOptions {
  @Option(
      names = "--warmup-seconds",
      paramLabel = "S",
      description = "Time under load before the measurement.")
  public double warmupSeconds;

  @Option(
      names = "--measured-seconds",
      paramLabel = "S",
      description = "Length of the measurement.")
  public double measuredSeconds;

  public double getFaultSeconds() {
    return warmupSeconds + measuredSeconds / 2;
  }

  public double getEndSeconds() {
    return warmupSeconds + measuredSeconds;
  }
}
