package io.crossdock.bench.serial;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.ReportText;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The times of one workload on each engine.
 *
 * @param total the times of whole rounds
 */
public record Timings(String workload, List<Row> statements, Row total) {
  /** The times of the measured rounds, and of the first round, which can be a warm-up. */
  public record Range(
      double medianSeconds, double minSeconds, double maxSeconds, double firstSeconds) {}

  /** The times of one statement. Every row has those of DuckDB. */
  public record Row(String name, Map<Engine.Kind, Range> engines) {
    double getRatio(Engine.Kind kind) {
      return requireNonNull(engines.get(kind)).medianSeconds()
          / requireNonNull(engines.get(Engine.Kind.DUCKDB)).medianSeconds();
    }

    double getFirstRatio(Engine.Kind kind) {
      Range range = requireNonNull(engines.get(kind));
      return range.firstSeconds() / range.medianSeconds();
    }
  }

  /** Requires that every round of every engine has the same statements in the same order. */
  public static Timings summarizeRounds(
      String workload, Map<Engine.Kind, List<List<Execution>>> rounds, int warmupRoundCount) {
    List<Execution> firstRound = requireNonNull(rounds.get(Engine.Kind.DUCKDB)).getFirst();
    return new Timings(
        workload,
        IntStream.range(0, firstRound.size())
            .mapToObj(index ->
                createRow(
                    firstRound.get(index).query().name(),
                    rounds,
                    warmupRoundCount,
                    round -> round.get(index).getLatencySeconds()))
            .toList(),
        createRow(
            "total",
            rounds,
            warmupRoundCount,
            round -> round.stream().mapToDouble(Execution::getLatencySeconds).sum()));
  }

  private static Row createRow(
      String name,
      Map<Engine.Kind, List<List<Execution>>> rounds,
      int warmupRoundCount,
      ToDoubleFunction<List<Execution>> getSeconds) {
    Map<Engine.Kind, Range> ranges = new EnumMap<>(Engine.Kind.class);
    rounds.forEach((kind, engineRounds) -> {
      List<List<Execution>> measured = engineRounds.subList(warmupRoundCount, engineRounds.size());
      Distribution times = Distribution.of(measured.stream().mapToDouble(getSeconds));
      double minSeconds = measured.stream().mapToDouble(getSeconds).min().orElseThrow();
      double firstSeconds = getSeconds.applyAsDouble(engineRounds.getFirst());
      ranges.put(kind, new Range(times.p50(), minSeconds, times.max(), firstSeconds));
    });
    return new Row(name, ranges);
  }

  /** Adds a table of median (minimum-maximum) in milliseconds, and the ratios to DuckDB's. */
  public void appendText(ReportText text) {
    List<Engine.Kind> kinds = List.copyOf(total.engines().keySet());
    text.addHeading(
        workload + " (ms)",
        kinds.stream().map(kind -> formatCell(formatKind(kind), "")).toArray(String[]::new));
    for (Row row : Stream.concat(statements.stream(), Stream.of(total)).toList()) {
      List<String> cells = new ArrayList<>();
      row.engines()
          .forEach((kind, range) ->
              cells.add(
                  formatCell(
                      "%s (%s-%s)"
                          .formatted(
                              formatMillis(range.medianSeconds()),
                              formatMillis(range.minSeconds()),
                              formatMillis(range.maxSeconds())),
                      kind == Engine.Kind.DUCKDB ? "" : "%.2fx".formatted(row.getRatio(kind)))));
      text.addRow(row.name(), cells);
    }
    for (Engine.Kind kind : kinds) {
      if (kind != Engine.Kind.DUCKDB) {
        text.addValue("geometric mean, " + formatKind(kind), formatMean(row -> row.getRatio(kind)));
      }
    }
    text.addValue(
        "first round / median",
        kinds.stream()
            .map(kind -> formatKind(kind) + " " + formatMean(row -> row.getFirstRatio(kind)))
            .collect(Collectors.joining(", ")));
    text.addValue(
        "largest ratios, " + formatKind(kinds.getFirst()),
        statements.stream()
            .sorted((a, b) ->
                Double.compare(b.getRatio(kinds.getFirst()), a.getRatio(kinds.getFirst())))
            .limit(3)
            .map(row -> "%s %.2f".formatted(row.name(), row.getRatio(kinds.getFirst())))
            .collect(Collectors.joining(", ")));
  }

  private String formatMean(ToDoubleFunction<Row> getRatio) {
    double meanLogarithm =
        statements.stream().mapToDouble(getRatio).map(Math::log).average().orElse(Double.NaN);
    return "%.2f".formatted(Math.exp(meanLogarithm));
  }

  private static String formatCell(String times, String ratio) {
    return "%21s %6s".formatted(times, ratio);
  }

  private static String formatMillis(double seconds) {
    return (seconds < 0.1 ? "%.1f" : "%.0f").formatted(seconds * 1000);
  }

  private static String formatKind(Engine.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
