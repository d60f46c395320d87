package io.crossdock.scheduler.stage;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events with equal times run in the order of their scheduling. */
final class EventQueue {
  private record Event(long timeNanos, long sequenceNumber, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequenceNumber));
  private long nowNanos = 1;
  private long sequenceNumber;

  long getNanos() {
    return nowNanos;
  }

  double getSeconds() {
    return nowNanos / 1e9;
  }

  void scheduleAfter(double delaySeconds, Runnable action) {
    events.add(
        new Event(nowNanos + (long) Math.ceil(delaySeconds * 1e9), sequenceNumber++, action));
  }

  /** Runs {@code action} after {@code delaySeconds}, and then every {@code intervalSeconds}. */
  void scheduleRepeatedly(double delaySeconds, double intervalSeconds, Runnable action) {
    scheduleAfter(
        delaySeconds,
        () -> {
          action.run();
          scheduleRepeatedly(intervalSeconds, intervalSeconds, action);
        });
  }

  /** Runs events until {@code isDone}, or until {@code timeoutSeconds} have passed. */
  void runUntil(BooleanSupplier isDone, double timeoutSeconds) {
    long endNanos = nowNanos + (long) (timeoutSeconds * 1e9);
    while (!isDone.getAsBoolean() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
  }
}
