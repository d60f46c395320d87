package io.crossdock.bench.report;

import io.crossdock.bench.query.Execution;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Nearest-rank percentiles of some times in seconds. They are NaN if {@code count} is 0. */
public record Distribution(int count, double p50, double p95, double p99, double max) {
  public static Distribution of(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return new Distribution(
        sorted.length,
        getPercentile(sorted, 50),
        getPercentile(sorted, 95),
        getPercentile(sorted, 99),
        getPercentile(sorted, 100));
  }

  public static Distribution ofLatencies(Stream<Execution> executions) {
    return of(executions.mapToDouble(Execution::getLatencySeconds));
  }

  private static double getPercentile(double[] sorted, int percentage) {
    return sorted.length == 0
        ? Double.NaN
        : sorted[(int) Math.ceilDiv((long) sorted.length * percentage, 100) - 1];
  }
}
