package io.crossdock.bench.command;

import io.crossdock.bench.query.Execution;
import java.util.List;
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

  public List<Execution> selectMeasured(List<Execution> executions) {
    return executions.stream()
        .filter(execution -> execution.startSeconds() >= warmupSeconds)
        .toList();
  }

  public double getEndSeconds() {
    return warmupSeconds + measuredSeconds;
  }
}
