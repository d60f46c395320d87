package io.crossdock.bench.scenario;

import static java.util.stream.Collectors.groupingBy;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.report.Distribution;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selections and statistics of executed statements. */
final class Executions {
  private Executions() {}

  @SafeVarargs
  static List<Execution> concatenate(List<Execution>... lists) {
    Stream.Builder<Execution> all = Stream.builder();
    for (List<Execution> list : lists) {
      list.forEach(all);
    }
    return all.build().toList();
  }

  static List<Execution> selectMatching(List<Execution> executions, Predicate<Execution> filter) {
    return executions.stream().filter(filter).toList();
  }

  /** Returns the successful statements that ended in the interval. */
  static List<Execution> selectCompleted(
      List<Execution> executions, double startSeconds, double endSeconds) {
    return selectMatching(
        executions,
        execution ->
            execution.result() != null
                && execution.endSeconds() >= startSeconds
                && execution.endSeconds() < endSeconds);
  }

  /** Returns the successful statements per second of the interval. */
  static double computeThroughput(
      List<Execution> executions, double startSeconds, double endSeconds) {
    return selectCompleted(executions, startSeconds, endSeconds).size()
        / (endSeconds - startSeconds);
  }

  static Distribution summarizeLatencies(List<Execution> executions) {
    return Distribution.ofLatencies(executions.stream());
  }

  /**
   * Returns the geometric mean of each execution's latency relative to the geometric mean of the
   * same query in {@code baseline}. Queries that the baseline lacks are ignored.
   */
  static double computeSlowdown(List<Execution> executions, List<Execution> baseline) {
    Map<String, List<Execution>> baselineBySql =
        baseline.stream().collect(groupingBy(execution -> execution.query().sql()));
    return Math.exp(
        executions.stream()
            .mapToDouble(execution ->
                Math.log(execution.getLatencySeconds())
                    - averageLogLatency(
                        baselineBySql.getOrDefault(execution.query().sql(), List.of())))
            .filter(difference -> !Double.isNaN(difference))
            .average()
            .orElse(Double.NaN));
  }

  private static double averageLogLatency(List<Execution> executions) {
    return executions.stream()
        .mapToDouble(execution -> Math.log(execution.getLatencySeconds()))
        .average()
        .orElse(Double.NaN);
  }
}
