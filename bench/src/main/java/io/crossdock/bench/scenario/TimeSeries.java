package io.crossdock.bench.scenario;

import io.crossdock.bench.report.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Named values, each with the time of the run at which it was measured. Thread-safe. */
final class TimeSeries {
  private record Sample(String name, double seconds, double value) {}

  private final List<Sample> samples = new ArrayList<>();

  synchronized void addValue(String name, double seconds, double value) {
    samples.add(new Sample(name, seconds, value));
  }

  /** Summarizes the values from {@code startSeconds} to before {@code endSeconds}. */
  synchronized Distribution summarize(String name, double startSeconds, double endSeconds) {
    return Distribution.of(
        samples.stream()
            .filter(sample ->
                sample.name().equals(name)
                    && sample.seconds() >= startSeconds
                    && sample.seconds() < endSeconds)
            .mapToDouble(Sample::value));
  }

  /** Writes one line per value: name, time and value. */
  synchronized void writeTable(Path file) throws IOException {
    Files.write(
        file,
        samples.stream()
            .map(sample ->
                "%s\t%.1f\t%.4f".formatted(sample.name(), sample.seconds(), sample.value()))
            .toList());
  }
}
