package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Kind;
import io.crossdock.faulttests.promises.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Checks the reads of one partition of one stream output. */
final class StreamChecker {
  private record Observation(Operation operation, long prefixLength) {}

  private final StreamOutput output;
  private final int partition;
  private final List<Observation> observations;
  private final List<Violation> violations = new ArrayList<>();

  private StreamChecker(List<Operation> operations, StreamOutput output, int partition) {
    this.output = output;
    this.partition = partition;
    observations =
        operations.stream()
            .filter(read -> read.isSuccessful() && read.subject().equals(output.name()))
            .map(read -> new Observation(read, computePrefixLength(read, partition)))
            .sorted(Comparator.comparingLong(Observation::prefixLength))
            .toList();
  }

  static List<Violation> findViolations(List<Operation> operations) {
    List<Violation> violations = new ArrayList<>();
    for (StreamOutput output : StreamOutput.values()) {
      for (int partition = 0; partition < Event.PARTITION_COUNT; partition++) {
        StreamChecker checker = new StreamChecker(operations, output, partition);
        checker.checkContents();
        checker.checkOrder();
        operations.stream()
            .filter(operation -> operation.kind() == Kind.CLOSE_PRODUCER)
            .forEach(checker::checkFinalState);
        violations.addAll(checker.violations);
      }
    }
    return violations;
  }

  /** Returns how many events of {@code partition} a read of an output or its offsets reports. */
  static long computePrefixLength(Operation read, int partition) {
    int column = read.kind() == Kind.READ_OUTPUT ? 2 : 1;
    return read.parseIntegerRows().stream()
        .filter(row -> row[0] == partition)
        .mapToLong(row -> row[column])
        .sum();
  }

  static long computeShortestPrefixLength(Operation read) {
    return IntStream.range(0, Event.PARTITION_COUNT)
        .mapToLong(partition -> computePrefixLength(read, partition))
        .min()
        .orElseThrow();
  }

  private void checkContents() {
    StreamModel model = new StreamModel(output, partition);
    for (Observation observation : observations) {
      Operation read = observation.operation();
      if (read.kind() != Kind.READ_OUTPUT) {
        continue;
      }
      List<String> expectedRows = model.computeRows(observation.prefixLength());
      List<String> actualRows =
          read.rows().stream().filter(row -> row.startsWith(partition + "|")).sorted().toList();
      if (!actualRows.equals(expectedRows)) {
        addViolation(
            Promise.EXACTLY_ONCE,
            "%s: unexpected rows %s, missing rows %s"
                .formatted(
                    formatObservation(observation),
                    actualRows.stream().filter(row -> !expectedRows.contains(row)).toList(),
                    expectedRows.stream().filter(row -> !actualRows.contains(row)).toList()));
      }
    }
  }

  /**
   * Reads of the output and of its committed offsets must form one non-decreasing sequence in real
   * time. So the output is neither ahead of the last completed checkpoint nor behind it.
   */
  private void checkOrder() {
    Observation earliestEnded = null;
    int longerIndex = observations.size();
    for (Observation observation : observations.reversed()) {
      while (observations.get(longerIndex - 1).prefixLength() > observation.prefixLength()) {
        Observation longer = observations.get(--longerIndex);
        if (earliestEnded == null
            || longer.operation().endNanos() < earliestEnded.operation().endNanos()) {
          earliestEnded = longer;
        }
      }
      if (earliestEnded != null && earliestEnded.operation().precedes(observation.operation())) {
        addViolation(
            Promise.CHECKPOINT_DURABILITY,
            formatObservation(observation) + " follows " + formatObservation(earliestEnded));
      }
    }
  }

  private void checkFinalState(Operation closeOperation) {
    long eventCount = closeOperation.parseIntegerRows().getFirst()[0];
    long prefixLength =
        observations.stream()
            .filter(observation -> observation.operation().kind() == Kind.READ_OUTPUT)
            .mapToLong(Observation::prefixLength)
            .max()
            .orElse(0);
    if (prefixLength != eventCount) {
      addViolation(
          prefixLength < eventCount ? Promise.NO_EVENT_DROPPED : Promise.EXACTLY_ONCE,
          "%s finally has %d of %d events".formatted(output, prefixLength, eventCount));
    }
  }

  private static String formatObservation(Observation observation) {
    return observation.operation().formatSummary() + " with prefix " + observation.prefixLength();
  }

  private void addViolation(Promise promise, String description) {
    violations.add(new Violation(promise, "partition " + partition + ": " + description));
  }
}
