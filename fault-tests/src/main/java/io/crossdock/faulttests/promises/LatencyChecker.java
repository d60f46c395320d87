package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Kind;
import io.crossdock.faulttests.promises.Violation.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the time limits of streams. Only a read that starts after a limit and lacks the events is
 * a violation, so the duration of reads does not count as lag.
 */
final class LatencyChecker {
  static final Duration FRESHNESS_LIMIT = Duration.ofSeconds(30);
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);

  /** The number of events in each partition, by the time of Kafka's acknowledgement. */
  private final NavigableMap<Long, Long> eventCountsByNanos = new TreeMap<>();

  private final List<Operation> workerLosses = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();

  private LatencyChecker() {}

  static List<Violation> findViolations(List<Operation> operations, List<FaultInterval> faults) {
    LatencyChecker checker = new LatencyChecker();
    for (Operation operation : operations) {
      if (operation.kind() == Kind.SEND_EVENTS) {
        checker.eventCountsByNanos.put(operation.endNanos(), Long.parseLong(operation.subject()));
      } else if (operation.kind() == Kind.LOSE_WORKER) {
        checker.workerLosses.add(operation);
      }
    }
    for (Operation read : operations) {
      if (read.kind() == Kind.READ_OUTPUT && read.isSuccessful()) {
        checker.checkFreshness(read, faults);
        checker.checkRecovery(read);
      }
    }
    return checker.violations;
  }

  private void checkFreshness(Operation read, List<FaultInterval> faults) {
    Map.Entry<Long, Long> send =
        eventCountsByNanos.floorEntry(read.startNanos() - FRESHNESS_LIMIT.toNanos());
    if (send != null
        && faults.stream().noneMatch(fault -> fault.overlaps(send.getKey(), read.startNanos()))) {
      checkEventCount(Promise.FRESHNESS, read, send.getValue(), send.getKey(), FRESHNESS_LIMIT);
    }
  }

  /** A stream has resumed when it shows an event that was sent after the loss. */
  private void checkRecovery(Operation read) {
    for (Operation loss : workerLosses) {
      if (read.startNanos() - loss.startNanos() >= RECOVERY_LIMIT.toNanos()) {
        // The first send that ends after the loss can have started before it.
        eventCountsByNanos.tailMap(loss.endNanos()).values().stream()
            .skip(1)
            .findFirst()
            .ifPresent(eventCount ->
                checkEventCount(
                    Promise.RECOVERY_TIME, read, eventCount, loss.startNanos(), RECOVERY_LIMIT));
      }
    }
  }

  private void checkEventCount(
      Promise promise, Operation read, long expectedCount, long startNanos, Duration limit) {
    long eventCount = StreamChecker.computeShortestPrefixLength(read);
    if (eventCount < expectedCount && !isMachineOverloaded(startNanos, limit)) {
      violations.add(
          new Violation(
              promise,
              "%s: a partition has %d events, expected %d within %d s of %.3f s"
                  .formatted(
                      read.formatSummary(),
                      eventCount,
                      expectedCount,
                      limit.toSeconds(),
                      startNanos / 1e9)));
    }
  }

  /**
   * Returns whether the producer reached less than a quarter of its nominal rate. It needs only
   * Kafka and a processor, so a stalled master or worker cannot excuse itself.
   */
  private boolean isMachineOverloaded(long startNanos, Duration duration) {
    int sendCount = eventCountsByNanos.subMap(startNanos, startNanos + duration.toNanos()).size();
    return sendCount < duration.dividedBy(EventSender.SEND_DELAY) / 4;
  }
}
